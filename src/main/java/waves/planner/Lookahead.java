package waves.planner;

/**
 * How far moves run ahead of the order while those before them wait for a host or a rack. Whatever
 * runs ahead leaves its neighbours behind. The rehearsal and the dispatcher share these bounds.
 */
public final class Lookahead {
  /** Any move may pass this many that wait. */
  public static final int NEAR = 12;

  /** The links can idle while they need less than this share of the time of some rack. */
  static final double IDLE_SHARE = 0.9;

  private Lookahead() {}

  /** Whether only the moves that feed the busiest ports gain anything by running ahead. */
  public static boolean linksCanIdle(double linksS, double rackS) {
    return linksS < IDLE_SHARE * rackS;
  }
}
