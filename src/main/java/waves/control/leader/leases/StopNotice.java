package waves.control.leader.leases;

import waves.control.proto.Progress;

/**
 * Tells a source that its guest is about to be stopped, so that it first ends the work that would
 * otherwise use up the downtime limit. Only a source that reports such work gets a notice. None of
 * this is logged.
 */
public final class StopNotice {
  /**
   * The members of a large group may never be prepared all at once, and then stop as they are. A
   * notice also stands for this long, since a source that loses it has to start over, and its guest
   * is often unfit to stop while a round of its disks is under way.
   */
  private static final double PATIENCE_S = 15;

  private double awaitedSinceS = LeaderAttempt.NEVER;
  private double givenAtS = Session.LONG_AGO;
  private boolean hasBeenPrepared;
  private double diskSentBytes;

  /**
   * For a unit that is otherwise fit to stop. Returns whether it should wait.
   *
   * @param own this source's latest figures
   * @param unitsWork some source of the unit has reported work to do first
   */
  public boolean holdsBack(Progress own, boolean unitsWork, double nowS) {
    hasBeenPrepared |= !own.getUnprepared();
    // A first catching up ends by itself, and an order in the middle of it is sure to be late.
    if (!hasBeenPrepared && own.getDiskSentBytes() > diskSentBytes) {
      awaitedSinceS = nowS;
    }
    diskSentBytes = own.getDiskSentBytes();
    awaitedSinceS = unitsWork ? Math.min(awaitedSinceS, nowS) : LeaderAttempt.NEVER;
    if (own.getUnprepared() || stands(nowS)) {
      givenAtS = nowS;
    }
    return unitsWork && nowS - awaitedSinceS < PATIENCE_S;
  }

  /** Whether a grant that is sent now carries the notice. */
  public boolean stands(double nowS) {
    return nowS - givenAtS < PATIENCE_S;
  }
}
