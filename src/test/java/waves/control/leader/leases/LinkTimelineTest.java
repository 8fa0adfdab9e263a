package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.leader.leases.LinkTimeline.Future;
import waves.control.leader.leases.LinkTimeline.Limits;

/** The link carries 1,000 bytes a second, so a byte is a millisecond of it. */
class LinkTimelineTest {
  private static final double NOW_S = 100;
  private static final Limits LIMITS = new Limits(1000, 1000, 17, 80);

  /** So much is exposed, and the lanes have 1,300 for so long and then 650. */
  private static Future boosted(double exposedBytes, double forS) {
    double[] bytes = new double[(int) Math.round(forS / LinkTimeline.SLOT_S) + 1];
    for (int slot = 0; slot < bytes.length; slot++) {
      bytes[slot] = exposedBytes + 1300 * slot * LinkTimeline.SLOT_S;
    }
    return new Future(bytes, 650);
  }

  @Test
  void aQuarterOfASecondMayPassTheRoomOnlyByABurst() {
    var timeline = new LinkTimeline(900, NOW_S);
    assertThat(timeline.holds(boosted(10, 0.07), LIMITS, 0, NOW_S)).isTrue();
    assertThat(timeline.holds(boosted(10, 0.08), LIMITS, 0, NOW_S)).isFalse();
  }

  @Test
  void aSecondMayNotPassTheBudgetAtAll() {
    var timeline = new LinkTimeline(990, NOW_S);
    assertThat(timeline.holds(boosted(0, 0.002), LIMITS, 0, NOW_S)).isTrue();
    assertThat(timeline.holds(boosted(0, 0.03), LIMITS, 0, NOW_S)).isFalse();
  }

  @Test
  void aSecondKeepsRoomToSendWhatIsExposedOnceMore() {
    var timeline = new LinkTimeline(980, NOW_S);
    assertThat(timeline.holds(boosted(5, 0), LIMITS, 0, NOW_S)).isTrue();
    assertThat(timeline.holds(boosted(12, 0), LIMITS, 0, NOW_S)).isFalse();
  }

  @Test
  void anIdlePastPaysForNoBurstThatIsYetToBegin() {
    var timeline = new LinkTimeline(0, NOW_S);
    assertThat(timeline.holds(boosted(70, 0.04), LIMITS, 0, NOW_S)).isTrue();
    assertThat(timeline.holds(boosted(70, 0.1), LIMITS, 0, NOW_S)).isFalse();
  }

  @Test
  void timeThatTheLeadersClockMayHaveGainedCountsForNothing() {
    var timeline = new LinkTimeline(900, NOW_S);
    assertThat(timeline.holds(boosted(10, 0.05), LIMITS, 0.02, NOW_S)).isFalse();
    assertThat(timeline.holds(boosted(0, 0), LIMITS, 5, NOW_S + 5)).isFalse();
    assertThat(timeline.holds(boosted(10, 0.05), LIMITS, 0, NOW_S + 5)).isTrue();
  }
}
