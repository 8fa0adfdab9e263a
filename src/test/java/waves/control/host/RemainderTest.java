package waves.control.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.proto.Lane;

class RemainderTest {
  private static Lane lane(String link, double bytesPerS, long allowanceBytes) {
    return Lane.newBuilder()
        .setLink(link)
        .setBytesPerS(bytesPerS)
        .setAllowanceBytes(allowanceBytes)
        .build();
  }

  private final Remainder remainder = Remainder.of(List.of(lane("one", 8000, 800)), _ -> 300);

  @Test
  void itKeepsWhatIsOnTheWayAndALittleMore() {
    assertThat(remainder.lanes()).containsExactly(lane("one", 1000, 400));
  }

  @Test
  void itCoversWhatWasSentBeforeItTookEffect() {
    assertThat(remainder.covering(_ -> 650).lanes()).containsExactly(lane("one", 1000, 650));
    assertThat(remainder.covering(_ -> 0)).isEqualTo(remainder);
  }

  @Test
  void noLaterGrantRaisesItOrOpensALane() {
    assertThat(remainder.limit(List.of(lane("one", 9000, 900), lane("two", 9000, 900))))
        .containsExactly(lane("one", 1000, 400));
    assertThat(remainder.limit(List.of(lane("one", 10, 1)))).containsExactly(lane("one", 10, 1));
  }
}
