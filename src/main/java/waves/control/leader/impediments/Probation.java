package waves.control.leader.impediments;

import org.jspecify.annotations.Nullable;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Obstacle;

/** A guest or a host that is left alone after its failures, and tried again ever more rarely. */
final class Probation {
  static final double SHORTEST_S = 60;
  static final double LONGEST_S = 1800;

  private @Nullable Impediment impediment;
  private double waitS;
  private double trialAtS;

  /** Null until it has first been imposed. */
  @Nullable Impediment impediment() {
    return impediment;
  }

  boolean inForce() {
    return impediment != null && !impediment.onTrial();
  }

  boolean onTrial() {
    return impediment != null && impediment.onTrial();
  }

  void impose(Obstacle obstacle, double leastS, double nowS) {
    impediment = new Impediment(obstacle, false);
    waitS = Math.clamp(2 * waitS, leastS, LONGEST_S);
    trialAtS = nowS + waitS;
  }

  boolean isTrialDue(double nowS) {
    return inForce() && nowS >= trialAtS;
  }

  /** Returns whether it had been in force. */
  boolean beginTrial() {
    Impediment before = impediment;
    if (before == null || before.onTrial()) {
      return false;
    }
    impediment = new Impediment(before.obstacle(), true);
    return true;
  }
}
