package waves.control.leader.cloud;

import waves.control.ControlPlane.Standing;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;

/** One call to the control plane that is made again and again, and its latest answer. */
public final class RepeatedCall {
  private static final double AGAIN_S = 1;
  private static final double UNMENDED_AGAIN_S = 10;

  /** An operator is told of a call that has been pending for so long. */
  private static final double SLOW_S = 30;

  private Standing standing = Standing.pending("");
  private double dueAtS = Session.LONG_AGO;
  private double undoneSinceS = LeaderAttempt.NEVER;
  private boolean underWay;

  public boolean isDue(double nowS) {
    return !underWay && nowS >= dueAtS;
  }

  boolean isUnderWay() {
    return underWay;
  }

  void begin(double nowS) {
    underWay = true;
    undoneSinceS = Math.min(undoneSinceS, nowS);
  }

  void answered(Standing answer, double nowS) {
    underWay = false;
    standing = answer;
    dueAtS = nowS + (cannotMend() ? UNMENDED_AGAIN_S : AGAIN_S);
    if (answer.kind() != Standing.Kind.PENDING) {
      undoneSinceS = LeaderAttempt.NEVER;
    }
  }

  public boolean cannotMend() {
    return standing.kind() == Standing.Kind.CANNOT_MEND;
  }

  /** The control plane's latest words, or empty. */
  String why() {
    return standing.why();
  }

  public boolean needsAttention(double nowS) {
    return cannotMend() || nowS - undoneSinceS > SLOW_S;
  }
}
