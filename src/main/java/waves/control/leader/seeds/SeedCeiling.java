package waves.control.leader.seeds;

/** The most that it is worth leasing to one seed's stream, by what that has carried. */
final class SeedCeiling {
  /** It always keeps this share of a stream, which is enough to show that it can go on. */
  static final double LEAST_SHARE = 0.02;

  /** One that carries less than this share of its lease is leased little more than it carries. */
  private static final double SHORT_SHARE = 0.6;

  private static final double HEADROOM = 1.25;
  private static final double FULL_SHARE = 0.9;

  /** Its data flows once it has carried what the least share gives in this time. */
  private static final double FLOWS_AFTER_S = 0.5;

  private double bytesPerS = Double.POSITIVE_INFINITY;

  /**
   * The last cut came from a span in which it sent next to nothing, as while Ceph's images are
   * opened. That says nothing of how fast it can go.
   */
  private boolean wasWaiting;

  double bytesPerS() {
    return bytesPerS;
  }

  /** Takes in a whole span. No stream is cut for its first. */
  void measure(
      double spanS,
      double leasedBytes,
      double carriedBytes,
      double streamBytesPerS,
      boolean isFirst) {
    if (carriedBytes < SHORT_SHARE * leasedBytes && !isFirst) {
      wasWaiting = !flows(carriedBytes, streamBytesPerS);
      bytesPerS = Math.max(HEADROOM * carriedBytes / spanS, LEAST_SHARE * streamBytesPerS);
    } else if (carriedBytes > FULL_SHARE * leasedBytes) {
      bytesPerS *= 2;
    }
  }

  /** Takes in the beginning of a span, and returns whether that has ended a cut. */
  boolean liftIfFlowing(double carriedBytes, double streamBytesPerS) {
    boolean lifts = wasWaiting && flows(carriedBytes, streamBytesPerS);
    if (lifts) {
      wasWaiting = false;
      bytesPerS = Double.POSITIVE_INFINITY;
    }
    return lifts;
  }

  private static boolean flows(double carriedBytes, double streamBytesPerS) {
    return carriedBytes > FLOWS_AFTER_S * LEAST_SHARE * streamBytesPerS;
  }
}
