package waves.control.leader;

import java.util.Arrays;

/**
 * How fast this leader's clock runs beside the agents'. The links' counters are timed by it, so one
 * that ran fast would see fewer tenants than there are. No lease depends on this.
 */
final class ClockCheck {
  private static final double SPAN_S = 0.2;

  /** Less than this cannot be told from a report that was held up. */
  private static final double LEAST_EXCESS = 0.01;

  /** More than this was a leap or a freeze, which is over. */
  private static final double MOST_PACE = 1.25;

  private final double[] latest = {1, 1, 1};
  private int next;

  /** Takes the report that a host has just made. */
  void hear(Session session) {
    double theirsS = session.latest.sentAtS() - session.timed.sentAtS();
    double oursS = session.latest.arrivedAtS() - session.timed.arrivedAtS();
    if (oursS < SPAN_S) {
      return;
    }
    session.timed = session.latest;
    if (theirsS > 0 && oursS < MOST_PACE * theirsS) {
      latest[next] = oursS / theirsS;
      next = (next + 1) % latest.length;
    }
  }

  /** Seconds of this clock to one of most agents', or 1 unless it is plainly fast. */
  double pace() {
    double[] sorted = latest.clone();
    Arrays.sort(sorted);
    double median = sorted[sorted.length / 2];
    return median > 1 + LEAST_EXCESS ? median : 1;
  }
}
