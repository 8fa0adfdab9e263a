package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;

/**
 * A guest of host "old" is booted on "new" at 10 s. Status names the new host, and then the old.
 */
class HearsayTest {
  @Test
  void statusMayGoBackToAnOldHostOnlyByFilesThatWereOvertaken() {
    assertThat(isJudged(files(9, 21), files(11, 19))).isFalse();
    assertThat(isJudged(files(9, 18), files(11, 19))).isTrue();
    assertThat(isJudged(files(9, 21), files(8, 19))).isTrue();
  }

  private static boolean isJudged(Event one, Event other) {
    var hearsay = new Hearsay();
    hearsay.bootedElsewhere("vm", "old", 10);
    Event stale = read(22, "old");
    return hearsay
        .sift(List.of(new Event.Running(10, "vm", "new", 0, 0), other, read(20, "new"), one, stale))
        .contains(stale);
  }

  private static Event files(double sentS, double atS) {
    return new Event.Request(
        sentS, atS, Event.Action.HALLS, List.of("a", "b"), 0, Event.Outcome.ACKNOWLEDGED);
  }

  private static Event read(double atS, String host) {
    return new Event.StatusRead(atS, atS, "vm", host, Event.Standing.WAITING, "");
  }
}
