package waves.agent.stream;

import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.host.Boosted;
import waves.control.proto.Lane;

/**
 * What a stream may send on one link, in modelled wire bytes.
 *
 * @param allowanceBytes the most that may be unacknowledged, or land in a second beyond the rate
 * @param untilS on the agent's clock; nothing is written from then on
 * @param base for a lease on an overbooked link, the rate that it falls to, and when
 */
public record Lease(double bytesPerS, double allowanceBytes, double untilS, @Nullable Base base) {
  /** The rate that follows a boost. */
  public record Base(double bytesPerS, double fromS) {}

  static final Lease NONE = new Lease(0, 0, Double.NEGATIVE_INFINITY);

  /** On an overbooked link, two frames take this long at the boosted rate. */
  private static final double OVERBOOKED_FRAMES_S = 0.008;

  /** An allowance that is too small for the round trip still has this share for frames. */
  private static final double LEAST_MARGIN_SHARE = 1.0 / 16;

  /** Makes one with a single rate. */
  public Lease(double bytesPerS, double allowanceBytes, double untilS) {
    this(bytesPerS, allowanceBytes, untilS, null);
  }

  /** What a lane of a grant gives. */
  public static Lease of(Lane lane, double untilS) {
    double fromS = Math.min(lane.getBoostUntilS(), untilS - Timing.BOOST_CLEARANCE_S);
    Base base = lane.hasBoostUntilS() ? new Base(lane.getBytesPerS(), fromS) : null;
    return new Lease(Boosted.topBytesPerS(lane), (double) lane.getAllowanceBytes(), untilS, base);
  }

  /** When its rate falls, if it has yet to. */
  public double boostEndsAtS() {
    return base != null && base.bytesPerS < bytesPerS ? base.fromS : Double.POSITIVE_INFINITY;
  }

  /** What is left of it at this time. */
  public Lease at(double nowS) {
    return base != null && nowS >= boostEndsAtS()
        ? new Lease(base.bytesPerS, allowanceBytes, untilS, base)
        : this;
  }

  /**
   * The part of the margin that frames are sized for. On an overbooked link the leader must keep
   * room for a frame from its first token until its answer, so frames stay short there.
   */
  public double frameMarginBytes(double roundTripS, int scale) {
    double marginBytes = marginBytes(roundTripS, scale);
    double leastBytes = (double) Tuning.LEAST_REAL_ALLOWANCE_BYTES * scale;
    return base == null
        ? marginBytes
        : Math.min(
            marginBytes,
            Math.max(leastBytes, OVERBOOKED_FRAMES_S * base.bytesPerS * Tuning.MOST_BOOST));
  }

  /**
   * The part of the allowance that is not in flight at full rate. Frames and bursts must fit in it.
   */
  public double marginBytes(double roundTripS, int scale) {
    double leastBytes =
        Math.max(
            LEAST_MARGIN_SHARE * allowanceBytes,
            (double) Tuning.LEAST_REAL_ALLOWANCE_BYTES * scale);
    return Math.min(allowanceBytes, Math.max(leastBytes, allowanceBytes - bytesPerS * roundTripS));
  }
}
