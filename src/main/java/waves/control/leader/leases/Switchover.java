package waves.control.leader.leases;

import static com.google.common.base.Preconditions.checkState;

import waves.control.Timing;

/**
 * One attempt's way from a running guest to an outcome, as far as this leader has taken it. None of
 * it is logged. A guest that an earlier leader stopped is found in {@code RUNNING}.
 *
 * <pre>
 * RUNNING <-> DEFERRED
 *    |  ^
 *    v  | called off
 *  ORDERED
 * </pre>
 *
 * In any state a record of its outcome may be on its way through the log.
 */
public final class Switchover {
  /** An order to stop is repeated for this share of the time that the switchover has. */
  private static final double ORDER_SHARE = 0.25;

  private enum State {
    RUNNING,

    /**
     * It was fit to stop at the latest review, and its window or the {@link
     * waves.control.leader.moves.StopGate} was shut.
     */
    DEFERRED,

    ORDERED
  }

  public final StopNotice notice = new StopNotice();

  private State state = State.RUNNING;
  private boolean deciding;
  private double fitAtS = LeaderAttempt.NEVER;
  private double slowLogSinceS = LeaderAttempt.NEVER;
  private double firstOrderedAtS = LeaderAttempt.NEVER;
  private double orderedAtS = LeaderAttempt.NEVER;
  private double giveUpS = LeaderAttempt.NEVER;
  private double mayStandForS;
  private double finalCopyS = Double.NaN;
  private double stoppedAtS = LeaderAttempt.NEVER;
  private double committingSinceS = LeaderAttempt.NEVER;

  /** The last order, until the source has reported from a time when it could no longer obey it. */
  private double unansweredSinceS = LeaderAttempt.NEVER;

  private double obeyableUntilS;

  /** Notes that it is fit to stop, and returns when it first was. */
  double fit(double nowS) {
    fitAtS = Math.min(fitAtS, nowS);
    return fitAtS;
  }

  /** A deferral lasts for one review. */
  public void reconsider() {
    state = state == State.DEFERRED ? State.RUNNING : state;
  }

  /** Returns for how long a slow log has kept it waiting. */
  public double defer(boolean logIsSlow, double nowS) {
    enter(State.DEFERRED);
    slowLogSinceS = logIsSlow ? Math.min(slowLogSinceS, nowS) : LeaderAttempt.NEVER;
    return logIsSlow ? nowS - slowLogSinceS : 0;
  }

  /**
   * Has the next grant order the stop.
   *
   * @param copyS how long its final copy should take
   * @param allowedS after how long it is given up
   * @param standS for how long its guest may stand still, even if that ends later
   */
  public void order(double copyS, double allowedS, double standS, double nowS) {
    enter(State.ORDERED);
    slowLogSinceS = LeaderAttempt.NEVER;
    firstOrderedAtS = Math.min(firstOrderedAtS, nowS);
    orderedAtS = nowS;
    finalCopyS = copyS;
    giveUpS = allowedS;
    mayStandForS = standS;
    unansweredSinceS = nowS;
    obeyableUntilS = nowS + ORDER_SHARE * allowedS + Timing.JUST_HEARD_S;
  }

  private void enter(State next) {
    checkState(state == State.RUNNING && !deciding, "%s cannot follow %s", next, state);
    state = next;
  }

  public void callOff() {
    state = State.RUNNING;
    orderedAtS = LeaderAttempt.NEVER;
    giveUpS = LeaderAttempt.NEVER;
    mayStandForS = 0;
  }

  /** Takes a report that its source sent at this time or later. */
  public void heard(boolean stillCopying, double sentAtS) {
    if (!stillCopying || sentAtS > obeyableUntilS) {
      unansweredSinceS = LeaderAttempt.NEVER;
    }
  }

  /**
   * When it was given an order that it may have obeyed unheard. To call it off does not undo that.
   */
  public double unansweredSinceS() {
    return unansweredSinceS;
  }

  /** Its source has reported it stopped. The first report stands. */
  void stopped(double atS) {
    stoppedAtS = stoppedAtS == LeaderAttempt.NEVER ? atS : stoppedAtS;
  }

  public void committing(double nowS) {
    committingSinceS = nowS;
  }

  /** A record of its outcome has been submitted. */
  public void submitted() {
    deciding = true;
  }

  public void applied() {
    deciding = false;
  }

  public boolean isDeciding() {
    return deciding;
  }

  boolean isDeferred() {
    return state == State.DEFERRED;
  }

  boolean isOrdered() {
    return state == State.ORDERED;
  }

  /** The time that a grant sent now gives its source to stop and be ready in, or 0 for no stop. */
  public double stopForS(double nowS) {
    double sinceOrderS = nowS - orderedAtS;
    return sinceOrderS >= 0 && sinceOrderS <= ORDER_SHARE * giveUpS ? giveUpS - sinceOrderS : 0;
  }

  /** What the order in force allows. */
  public double giveUpS() {
    return giveUpS;
  }

  /** The same, counted from when the hypervisor stops the guest. 0 if no order is in force. */
  public double mayStandForS() {
    return mayStandForS;
  }

  /** When it was ordered to stop, or did stop if no order is in force. */
  public double sinceS() {
    return Math.min(orderedAtS, stoppedAtS);
  }

  public double firstOrderedAtS() {
    return firstOrderedAtS;
  }

  public double stoppedAtS() {
    return stoppedAtS;
  }

  public double committingSinceS() {
    return committingSinceS;
  }

  /** By what was left when it was ordered to stop; NaN if another leader ordered that. */
  public double finalCopyS() {
    return finalCopyS;
  }
}
