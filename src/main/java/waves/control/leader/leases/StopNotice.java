package waves.control.leader.leases;

/**
 * Tells a source that its guest is about to be stopped, so that it first ends the work that would
 * otherwise use up the downtime limit. Only a source that reports such work gets a notice. None of
 * this is logged.
 */
public final class StopNotice {
  /** The members of a large group may never be prepared all at once, and then stop as they are. */
  private static final double PATIENCE_S = 15;

  /** The guest may be unfit to stop for a moment while its source prepares. */
  private static final double STANDS_S = 1;

  private double awaitedSinceS = LeaderAttempt.NEVER;
  private double givenAtS = Session.LONG_AGO;

  /**
   * For a unit that is otherwise fit to stop. Returns whether it should wait.
   *
   * @param ownWork this source has reported work to do first
   * @param unitsWork some source of the unit has
   */
  public boolean holdsBack(boolean ownWork, boolean unitsWork, double nowS) {
    awaitedSinceS = unitsWork ? Math.min(awaitedSinceS, nowS) : LeaderAttempt.NEVER;
    if (nowS - awaitedSinceS >= PATIENCE_S) {
      return false;
    } else if (ownWork || stands(nowS)) {
      givenAtS = nowS;
    }
    return unitsWork;
  }

  /** Whether a grant that is sent now carries the notice. */
  public boolean stands(double nowS) {
    return nowS - givenAtS < STANDS_S;
  }
}
