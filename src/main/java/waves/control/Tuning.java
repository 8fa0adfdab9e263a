package waves.control;

/**
 * The figures of a lease that depend on the network.
 *
 * @param windowS a lane's allowance, as a time at its rate, until the path proves to need more
 * @param leastAllowanceBytes the allowance of an open lane, however slow
 * @param spareShare of each budget, what is neither leased nor allowed
 */
public record Tuning(double windowS, long leastAllowanceBytes, double spareShare) {
  /** The real bytes that a lane needs for its handshake, or for a small frame. */
  public static final long LEAST_REAL_ALLOWANCE_BYTES = 4096;

  public static final double DEFAULT_WINDOW_S = 0.005;

  /**
   * The widest window, and the longest stall that a lane makes up for. Bursts then stay under 2% of
   * a budget, unless the operator has asked for more.
   */
  public static final double MOST_BURST_S = 0.017;

  /** The allowance of a lane that is open and has no rate. It only keeps the connection. */
  public long idleAllowanceBytes() {
    return leastAllowanceBytes / 16;
  }

  /** How far the window may grow. */
  public double mostWindowS() {
    return Math.max(windowS, MOST_BURST_S);
  }

  /** For a cluster in which one real byte stands for {@code scale} modelled ones. */
  public static Tuning forScale(double scale, double windowS) {
    return new Tuning(windowS, Math.round(LEAST_REAL_ALLOWANCE_BYTES * scale), 0);
  }

  public Tuning sparing(double share) {
    return new Tuning(windowS, leastAllowanceBytes, share);
  }
}
