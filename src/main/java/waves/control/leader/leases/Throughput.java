package waves.control.leader.leases;

import org.jspecify.annotations.Nullable;
import waves.control.proto.Progress;

/** What one stream carries of what it is leased, over the spans in which it had plenty to send. */
final class Throughput {
  static final double LEAST_SPAN_S = 0.2;

  /** Tokens wait for a whole frame, so a span must hold many frames. */
  private static final int LEAST_MARGINS_A_SPAN = 10;

  /**
   * A stream that has caught up is not measured again, so a shortfall is believed only so long. It
   * is then trusted with the most that it has shown.
   */
  private static final double BELIEVED_S = 2;

  /** What its leases gave in one span, and what it forwent of that while it waited for each end. */
  record Span(double leasedBytes, double forSourceBytes, double forDestinationBytes) {}

  final ShownRate shown = new ShownRate();

  private @Nullable Progress from;
  private double fromS;
  private double measuredAtS = Session.LONG_AGO;
  private double shortBytesPerS = Double.POSITIVE_INFINITY;
  private boolean starved;

  /** Takes a busy stream's report, and returns the span that it ends, if it ends one. */
  @Nullable Span hear(Progress progress, double atS, double leasedBytesPerS, long marginBytes) {
    Span span = null;
    if (from != null) {
      double lengthS = atS - fromS;
      double leasedBytes = progress.getLeasedBytes() - from.getLeasedBytes();
      if (lengthS < LEAST_SPAN_S || leasedBytes < LEAST_MARGINS_A_SPAN * (double) marginBytes) {
        return null;
      }
      double carriedBytes = progress.getCarriedBytes() - from.getCarriedBytes();
      double forgoneBytes = Math.max(0, leasedBytes - carriedBytes);
      double forDestinationBytes =
          progress.getBackedUp()
              ? forgoneBytes
              : Math.min(forgoneBytes, progress.getStalledBytes() - from.getStalledBytes());
      span = new Span(leasedBytes, forgoneBytes - forDestinationBytes, forDestinationBytes);
      measuredAtS = atS;
      double share = carriedBytes / leasedBytes;
      shortBytesPerS =
          share < HostRate.SHORT_SHARE
              ? share * Math.max(leasedBytes / lengthS, leasedBytesPerS)
              : Double.POSITIVE_INFINITY;
      if (share < HostRate.SHORT_SHARE) {
        shown.fellShort();
      }
      starved = share < HostRate.SHORT_SHARE && span.forSourceBytes() > forDestinationBytes;
    }
    from = progress;
    fromS = atS;
    return span;
  }

  /** The stream is opening, cut off, or running out of things to send. */
  void interrupt(double atS) {
    from = null;
    if (atS - measuredAtS > BELIEVED_S) {
      shortBytesPerS = Double.POSITIVE_INFINITY;
      starved = false;
    }
  }

  /** What it can be expected to carry on this lease. */
  double likelyBytesPerS(double leasedBytesPerS) {
    return Math.min(shown.trustedBytesPerS(leasedBytesPerS), shortBytesPerS);
  }

  /** Whether its last span fell short for want of bytes from its source. */
  boolean isStarved() {
    return starved;
  }
}
