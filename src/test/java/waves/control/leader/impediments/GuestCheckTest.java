package waves.control.leader.impediments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.site.Vm;

class GuestCheckTest {
  @ParameterizedTest
  @CsvSource({"ab-12, cd-34, true", "ab12, ab-12, false", "'', cd-34, false", "ab-12, '', false"})
  void aGuestIsNotMovedByTheRowOfAnotherVmOfItsName(String inRow, String own, boolean held) {
    var row = new Vm("web", "a1", 1 << 30, 1, "", "", "", 0.3, 0, null, null, List.of());
    Guest guest = Guest.newBuilder().setState(GuestState.RUNNING).setUuid(own).build();
    assertThat(GuestCheck.obstacle(row.withUuid(inRow), guest, false) != null).isEqualTo(held);
  }
}
