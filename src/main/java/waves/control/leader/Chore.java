package waves.control.leader;

import java.util.function.LongSupplier;
import waves.control.leader.grants.LogSpeed;
import waves.control.leader.grants.Peak;

/**
 * A kind of work on the leader's thread that no stopped guest needs, such as steering or answering
 * reads. Nothing interrupts it, so it runs inside a pause only while it is known to be quick.
 */
final class Chore {
  private static final double QUICK_S = 0.01;
  private static final double MEMORY_S = 2;

  /** The wall clock times it, and may be stepped. */
  private static final double SLOWEST_S = 1;

  private final LongSupplier epochMs;
  private final LogSpeed log;
  private final Peak slowest = new Peak(MEMORY_S);
  private boolean untried = true;

  Chore(LongSupplier epochMs, LogSpeed log) {
    this.log = log;
    this.epochMs = epochMs;
  }

  boolean isQuick(double nowS) {
    return !untried && slowest.at(nowS) <= QUICK_S;
  }

  /** The next run has more to do than the last ones had. */
  void expectMore() {
    untried = true;
  }

  void run(Runnable work, double nowS) {
    untried = false;
    long beganMs = epochMs.getAsLong();
    work.run();
    double spanS = Math.min((epochMs.getAsLong() - beganMs) / 1000.0, SLOWEST_S);
    slowest.note(spanS, nowS);
    if (spanS > QUICK_S) {
      log.choreTook(spanS, nowS);
    }
  }
}
