package waves.control.leader.leases;

import waves.control.proto.Progress;

/**
 * The most that one stream can be counted on to carry, whatever it is leased. A lease may be far
 * above what any host can do, and a guest that is stopped by it alone would overstay its pause.
 */
final class ShownRate {
  /** Any stream is trusted with this, so a guest that has caught up can always stop. */
  private static final double LEAST_BYTES_PER_S = 10e6;

  private double fromS = Double.NaN;
  private double fromBytes;
  private double ownBytesPerS;
  private double othersBytesPerS;
  private boolean fellShort;

  /**
   * Takes each report, and returns the most that this stream or any other has carried for a span.
   *
   * @param anyBytesPerS what this last returned, for any stream
   */
  double hear(Progress progress, double atS, double anyBytesPerS) {
    if (atS - fromS >= Throughput.LEAST_SPAN_S) {
      ownBytesPerS =
          Math.max(ownBytesPerS, (progress.getCarriedBytes() - fromBytes) / (atS - fromS));
    }
    if (!(atS - fromS < Throughput.LEAST_SPAN_S)) {
      fromS = atS;
      fromBytes = progress.getCarriedBytes();
    }
    othersBytesPerS = anyBytesPerS;
    return hopedBytesPerS();
  }

  /** It had plenty to send and fell short, so other streams no longer speak for it. */
  void fellShort() {
    fellShort = true;
  }

  /** The part of a lease that some stream has shown to be possible. */
  double possibleBytesPerS(double leasedBytesPerS) {
    return within(hopedBytesPerS(), leasedBytesPerS);
  }

  /** The part of a lease that this one can be counted on for. */
  double trustedBytesPerS(double leasedBytesPerS) {
    return within(fellShort ? ownBytesPerS : hopedBytesPerS(), leasedBytesPerS);
  }

  private double hopedBytesPerS() {
    return Math.max(ownBytesPerS, othersBytesPerS);
  }

  private static double within(double shownBytesPerS, double leasedBytesPerS) {
    double mostBytesPerS = Math.max(shownBytesPerS, LEAST_BYTES_PER_S);
    return mostBytesPerS < HostRate.SHORT_SHARE * leasedBytesPerS ? mostBytesPerS : leasedBytesPerS;
  }
}
