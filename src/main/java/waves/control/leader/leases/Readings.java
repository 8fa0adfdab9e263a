package waves.control.leader.leases;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.control.Timing;

/**
 * The leader's calls on one source to read its lanes. A reading is no older than the call that it
 * answers, which dates it without trust in the source's clock.
 */
public final class Readings {
  private static final int MOST_UNANSWERED = 8;

  private record Call(long seq, double atS) {}

  private final Deque<Call> unanswered = new ArrayDeque<>();

  /** Its next grant is to be a call. */
  boolean isDue;

  /** A call has been answered since the source's boosts were last renewed. */
  boolean isFresh;

  /** It has been called a second time in this period, because it answered late. */
  boolean wasRecalled;

  /**
   * What its clock had gained on a destination's, by the last report with a busy lane's reading.
   */
  private double clockGainS;

  private double clockReadAtS = Session.LONG_AGO;
  private double answeredCallAtS = Session.LONG_AGO;

  /** Returns whether this grant is to be a call. */
  public boolean call(long seq, double nowS) {
    if (!isDue) {
      return false;
    }
    isDue = false;
    if (unanswered.size() == MOST_UNANSWERED) {
      unanswered.removeFirst();
    }
    unanswered.add(new Call(seq, nowS));
    return true;
  }

  /** Takes a report with this grant in force, and returns whether it answers a call. */
  boolean hear(long grantSeq) {
    boolean answers = false;
    while (!unanswered.isEmpty() && unanswered.getFirst().seq <= grantSeq) {
      answeredCallAtS = unanswered.removeFirst().atS;
      answers = true;
    }
    isFresh |= answers;
    return answers;
  }

  /** Takes the gain that one lane of a report has seen. */
  void hearClockGain(double gainS, double nowS) {
    clockGainS = Math.max(gainS, nowS == clockReadAtS ? clockGainS : 0);
    clockReadAtS = nowS;
  }

  /** What its clock has gained on its destinations', or infinity if it has not lately said. */
  double clockGainS(double nowS) {
    return nowS - clockReadAtS < Timing.REPORT_S ? clockGainS : Double.POSITIVE_INFINITY;
  }

  /** The earliest at which its latest report can have been made. */
  double earliestS() {
    return answeredCallAtS;
  }

  boolean isAwaited() {
    return isDue || !unanswered.isEmpty();
  }
}
