package waves.control.leader.grants;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import waves.control.Timing;
import waves.control.leader.leases.Session;

/**
 * How fast this leader's clock runs beside the agents'. The links' counters are timed by it, so one
 * that ran fast would see fewer tenants than there are. No lease depends on this.
 */
public final class ClockCheck {
  private static final double SPAN_S = 0.2;

  /** Less than this cannot be told from a report that was held up. */
  private static final double LEAST_EXCESS = 0.01;

  /** A few spans show a change at once. Many keep it in sight while some reports are held up. */
  private static final int FEW = 3;

  private static final int MANY = 15;

  /** The newest first. */
  private final double[] latest = DoubleStream.generate(() -> 1).limit(MANY).toArray();

  /** Takes the report that a host has just made. */
  public void hear(Session session) {
    double theirsS = session.latest.sentAtS() - session.timed.sentAtS();
    double oursS = session.latest.arrivedAtS() - session.timed.arrivedAtS();
    if (oursS < SPAN_S) {
      return;
    }
    session.timed = session.latest;
    if (theirsS > 0 && oursS < Timing.MOST_PACE * theirsS) {
      System.arraycopy(latest, 0, latest, 1, MANY - 1);
      latest[0] = oursS / theirsS;
    }
  }

  /** Seconds of this clock to one of most agents', or 1 unless it is plainly fast. */
  public double pace() {
    double pace = Math.max(median(FEW), median(MANY));
    return pace > 1 + LEAST_EXCESS ? pace : 1;
  }

  private double median(int spans) {
    double[] sorted = Arrays.copyOf(latest, spans);
    Arrays.sort(sorted);
    return sorted[spans / 2];
  }
}
