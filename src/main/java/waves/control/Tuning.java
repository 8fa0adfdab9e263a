package waves.control;

/**
 * What depends on how a cluster is run.
 *
 * @param leastAllowanceBytes the allowance of an open lane, however slow
 * @param spareShare of each budget, what is neither leased nor allowed
 * @param sharedCores whether every host runs on the same few cores as the schedulers
 */
public record Tuning(long leastAllowanceBytes, double spareShare, boolean sharedCores) {
  /** The real bytes that a lane needs for its handshake, or for a small frame. */
  public static final long LEAST_REAL_ALLOWANCE_BYTES = 4096;

  /**
   * What a window holds beyond the round trip, for frames and late answers, until more is needed.
   */
  public static final double LEAST_MARGIN_S = 0.005;

  /**
   * The longest stall that a lane makes up for, and the longest burst that a link's room need not
   * make way for. Bursts then stay under 2% of a budget.
   */
  public static final double MOST_BURST_S = 0.017;

  /** A boost lifts a lane's rate to at most this many times that of its lease. */
  public static final int MOST_BOOST = 2;

  /** A group of so many has its hosts to itself while it is stopped. */
  public static final int LARGE_GROUP = 16;

  /** The allowance of a lane that is open and has no rate. It only keeps the connection. */
  public long idleAllowanceBytes() {
    return leastAllowanceBytes / 16;
  }

  /** For a cluster in which one real byte stands for {@code scale} modelled ones. */
  public static Tuning forScale(double scale) {
    return new Tuning(Math.round(LEAST_REAL_ALLOWANCE_BYTES * scale), 0, false);
  }

  public Tuning sparing(double share) {
    return new Tuning(leastAllowanceBytes, share, sharedCores);
  }

  public Tuning onSharedCores(boolean shared) {
    return new Tuning(leastAllowanceBytes, spareShare, shared);
  }
}
