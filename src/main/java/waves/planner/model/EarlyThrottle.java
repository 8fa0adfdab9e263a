package waves.planner.model;

/**
 * A throttle begins once round one is over. In a group that needs one, it begins with the copy only
 * where that saves much of the night and does not last long.
 */
public final class EarlyThrottle {
  private static final double LEAST_SAVED_SHARE = 0.02;
  public static final double MOST_S = 120;

  private EarlyThrottle() {}

  /**
   * The bytes that it saves one member, with so much dirty, of a group that has this long to go.
   */
  public static double saving(Writes own, Writes slowed, double dirtyBytes, double toGoS) {
    return own.dirtyAfter(dirtyBytes, toGoS / 2) - slowed.dirtyAfter(dirtyBytes, toGoS / 2);
  }

  /** Whether saving this much is worth it, in a night that carries so many bytes. */
  public static boolean pays(double savedBytes, double toGoS, double nightBytes) {
    return toGoS <= MOST_S && savedBytes >= LEAST_SAVED_SHARE * nightBytes;
  }
}
