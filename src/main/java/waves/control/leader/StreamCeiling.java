package waves.control.leader;

import waves.site.Units;

/**
 * The most that is worth leasing to one stream, where {@code stream_gbps} is more than any has
 * carried. Without it one stream would be leased a whole host, which would then pass for slow.
 */
final class StreamCeiling {
  /** A stream that carries less than this is held up by something else, such as its host. */
  private static final double LEAST_BYTES_PER_S = 10 * Units.GBPS;

  /** Only a stream that is about as fast as the fastest speaks for all. */
  private static final double ALIKE_SHARE = 0.8;

  private static final double FILLED_SHARE = 0.98;
  private static final double STEP = 1.05;

  private double fastestBytesPerS;
  private double bytesPerS = Double.POSITIVE_INFINITY;

  /** Infinite if there is none. */
  double bytesPerS() {
    return bytesPerS;
  }

  /** A stream has carried this share of its lease. Returns whether the ceiling explains that. */
  boolean explains(double leasedBytesPerS, double share) {
    double carriedBytesPerS = share * leasedBytesPerS;
    fastestBytesPerS = Math.max(fastestBytesPerS, carriedBytesPerS);
    double shownBytesPerS = Math.max(LEAST_BYTES_PER_S, fastestBytesPerS);
    if (carriedBytesPerS >= ALIKE_SHARE * fastestBytesPerS
        && shownBytesPerS < HostRate.SHORT_SHARE * leasedBytesPerS) {
      bytesPerS = shownBytesPerS;
      return true;
    }
    bytesPerS = Math.max(bytesPerS, (share >= FILLED_SHARE ? STEP : 1) * carriedBytesPerS);
    return false;
  }

  void lift() {
    bytesPerS = Double.POSITIVE_INFINITY;
  }
}
