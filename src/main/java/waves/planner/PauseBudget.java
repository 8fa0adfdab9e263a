package waves.planner;

/** How a guest's pause limit is shared between the final copy and the decision. */
public final class PauseBudget {
  private static final double MOST_GUARD_S = 0.05;
  private static final double GUARD_SHARE = 0.25;
  private static final double COPY_SHARE = 0.75;

  /** The final copy to aim for: short enough that the rest of the pause is mostly the commit. */
  public static final double SHORT_COPY_S = 0.02;

  /** Above this load, rounds shrink so slowly that a short final copy is no longer cheap. */
  private static final double CHEAP_LOAD = 0.7;

  /** Of the longest final copy that the leader accepts, the share that is aimed for at most. */
  private static final double WINDOW_SHARE = 0.9;

  /** A few pages: no hypervisor gets what is left much below this. */
  private static final double LEAST_FINAL_BYTES = 512 << 10;

  private PauseBudget() {}

  /** How long after its stop a guest is given up on, leaving time to decide and to resume it. */
  public static double giveUpS(double limitS) {
    return limitS - Math.min(MOST_GUARD_S, GUARD_SHARE * limitS);
  }

  /** The longest predicted final copy, at the leased rate, for which a guest is stopped. */
  public static double copyS(double limitS) {
    return COPY_SHARE * giveUpS(limitS);
  }

  /** The longest final copy that is aimed for, given {@link #copyS}. */
  public static double longestAimS(double windowS) {
    return WINDOW_SHARE * windowS;
  }

  /**
   * The shortest final copy that is cheap to reach.
   *
   * @param load the share of its rate that the guest needs to stay ready
   * @param members how many VMs commit together
   */
  public static double aimS(double load, double bytesPerS, int members, double windowS) {
    double aimS = SHORT_COPY_S;
    if (members > 1) {
      aimS *= Math.min(load > CHEAP_LOAD ? 2.5 : 2, 1 + members / 4.0);
    } else if (load > CHEAP_LOAD) {
      aimS *= (1 - CHEAP_LOAD) / (1 - Math.min(load, PreCopy.MOST_LOAD));
    }
    return Math.min(longestAimS(windowS), Math.max(aimS, LEAST_FINAL_BYTES / bytesPerS));
  }
}
