package waves.released.planner;

/** How a guest's pause limit is shared between the final copy and the decision. */
public final class PauseBudget {

  /** No shorter pause limit leaves time for a final copy, the handover and a slow commit. */
  static final double LEAST_LIMIT_S = 0.016;

  private PauseBudget() {}

  /** Whether any switchover can be counted on to keep such a limit. */
  public static boolean canKeep(double limitS) {
    return limitS >= LEAST_LIMIT_S;
  }
}
