package waves.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.ledger.history.EventHistory;
import waves.control.ledger.tables.Tables;
import waves.control.proto.Era;
import waves.control.proto.EventRecord;

class ErasTest {
  /** Each digit is one scheduler's generation. */
  @ParameterizedTest
  @CsvSource({
    "'', 111, true",
    "111, 111, true",
    "111, 211, true",
    "111, 221, false",
    "111, 222, false",
    "1, 2, false",
    "11111, 22111, true",
    "11111, 22211, false"
  })
  void anEraEndsOnceAMajorityOfDisksIsInQuestion(String logged, String found, boolean goesOn) {
    Era era = Era.newBuilder().putAllGenerations(disks(logged)).build();
    assertThat(Eras.goesOn(era, disks(found))).isEqualTo(goesOn);
  }

  private static Map<String, Long> disks(String digits) {
    Map<String, Long> disks = new HashMap<>();
    digits.chars().forEach(digit -> disks.put("s" + disks.size(), (long) digit));
    return disks;
  }

  @Test
  void eventsKeepTheirIndexesAcrossErasAndSnapshots() {
    var first = new EventHistory(new Tables());
    first.add(EventRecord.getDefaultInstance(), 0);
    first.skipTo(100);
    first.skipTo(200);
    first.add(EventRecord.getDefaultInstance(), 0);
    first.skipTo(300);
    var history = new EventHistory(new Tables());
    history.restore(first.save());
    assertThat(history.lastIndex()).isEqualTo(201);
    history.add(EventRecord.getDefaultInstance(), 0);

    assertThat(history.after(0, 9))
        .extracting(EventRecord::getIndex)
        .containsExactly(1L, 201L, 301L);
    assertThat(history.after(201, 9)).extracting(EventRecord::getIndex).containsExactly(301L);
    assertThat(history.after(301, 9)).isEmpty();
    for (long lost : new long[] {2, 101, 200, 202, 300}) {
      assertThat(history.after(lost, 9)).as("after %d", lost).isNull();
    }
  }
}
