package waves.control.leader.leases;

import waves.site.Units;

/**
 * The most that is worth leasing to one stream, where {@code stream_gbps} is far more than any has
 * carried. A lone stream cannot tell its own limit from its host's. So a ceiling lasts only if a
 * {@link HostRate} finds that its host carries more on two streams.
 */
final class StreamCeiling {
  /** Any stream carries about this, unless something else holds it up. */
  private static final double LEAST_BYTES_PER_S = 10 * Units.GBPS;

  private double fastestBytesPerS;
  private double bytesPerS = Double.POSITIVE_INFINITY;
  private double untilS;

  /** Infinite if there is none. */
  double bytesPerS() {
    return bytesPerS;
  }

  void shown(double carriedBytesPerS) {
    fastestBytesPerS = Math.max(fastestBytesPerS, carriedBytesPerS);
  }

  /** Whether a host that carried so much may only have met the limit of one stream. */
  boolean mayExplain(double carriedBytesPerS, double listedStreamBytesPerS) {
    return HostRate.isSameRate(carriedBytesPerS, supposedBytesPerS())
        && supposedBytesPerS() < HostRate.SHORT_SHARE * listedStreamBytesPerS;
  }

  void holdUntil(double atS) {
    bytesPerS = supposedBytesPerS();
    untilS = Math.max(untilS, atS);
  }

  void age(double nowS) {
    bytesPerS = nowS < untilS ? bytesPerS : Double.POSITIVE_INFINITY;
  }

  private double supposedBytesPerS() {
    return Math.max(LEAST_BYTES_PER_S, fastestBytesPerS);
  }
}
