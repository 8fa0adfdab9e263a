package waves.control;

/** The times on which schedulers and agents agree. */
public final class Timing {
  /** How long a lease lasts on its holder's clock. */
  public static final double LEASE_S = 1.5;

  /** An agent's clock may run up to 10% slower than a leader's. */
  public static final double LEAST_PACE = 0.9;

  /** How long a leader takes a lease to last. */
  public static final double LEASE_WAIT_S = LEASE_S / LEAST_PACE;

  /**
   * A boost ends at least this long before its lease. The low rate that follows leaves room for a
   * new leader, which knows nothing of the boost, to lease the whole budget.
   */
  public static final double BOOST_CLEARANCE_S = 0.6;

  /** How far back the leader of an overbooked link looks, and so must know the true time. */
  public static final double TIMELINE_S = 1.25;

  /** The most seconds that a fast clock counts in a true one. More was a leap or a freeze. */
  public static final double MOST_PACE = 1.25;

  /** Between a source's reports, each of which asks for a new lease. */
  public static final double REPORT_S = 0.25;

  /** Between the reports of a host that only receives. */
  public static final double QUIET_REPORT_S = 1;

  /** How recently the leader and the destination must have been heard for a guest to stop. */
  public static final double JUST_HEARD_S = 0.4;

  /** Between the leader's regular rounds of decisions. */
  public static final double TICK_S = 0.1;

  /** A lane that has acknowledged nothing for this long is closed. */
  public static final double STALLED_S = 1;

  /** A watchdog ends the throttle of a copy that stands still for this long, as in a freeze. */
  public static final double THROTTLED_STALL_S = 2.5;

  private Timing() {}
}
