package waves.control.host;

import waves.control.proto.Order;
import waves.control.proto.Progress;

/**
 * A source's throttle, as asked for and as its hypervisor shows it. QEMU changes its own only while
 * the guest writes fast, and gives up a copy that may be throttled once that stands still.
 */
final class Throttle {
  /** With an order's way here and a poll, a lowered limit then holds within 3 s. */
  private static final double LONGEST_EXCESS_S = 1.75;

  /** QEMU goes no lower, and may apply this much unasked. */
  private static final double FLOOR = 0.01;

  /** At less, a stream is read so seldom that its hypervisor may find it standing still. */
  private static final double TRICKLE_BYTES_PER_S = 1e6;

  /** A hypervisor's giving up may be heard of this long after the rate is back. */
  private static final double STALL_NEWS_S = 3;

  private boolean expected;
  private double asked;
  private double seen;
  private double limit = 1;
  private double overSinceS = Side.NEVER;
  private double starvedAtS = Double.NEGATIVE_INFINITY;

  void expect() {
    expected = true;
  }

  /** Returns whether that is a change. */
  boolean ask(double share) {
    boolean changed = share != asked;
    asked = share;
    return changed;
  }

  boolean isAsked() {
    return asked > 0;
  }

  /** The guest has stopped, or its copy has ended. */
  void end() {
    asked = 0;
    seen = 0;
  }

  /** What it costs the guest. */
  double inForce() {
    return seen > FLOOR ? Math.max(asked, seen) : asked;
  }

  void hear(Order order, double nowS) {
    limit = order.hasMaxThrottle() ? order.getMaxThrottle() : 1;
    compare(nowS);
  }

  void hear(Progress progress, double nowS) {
    seen = progress.getThrottle();
    compare(nowS);
  }

  private void compare(double nowS) {
    overSinceS = seen > limit + 1e-9 ? Math.min(overSinceS, nowS) : Side.NEVER;
  }

  /** Whether only the end of the copy will bring it within the guest's limit. */
  boolean isStuckOverLimit(double nowS) {
    return nowS - overSinceS >= LONGEST_EXCESS_S;
  }

  /** Takes the rate that the copy has had until now. */
  void leased(double bytesPerS, double nowS) {
    if (bytesPerS < TRICKLE_BYTES_PER_S) {
      starvedAtS = nowS;
    }
  }

  /** Whether the leader's own orders may be why the copy has just failed. */
  boolean explainsFailure(double nowS) {
    return isStuckOverLimit(nowS) || (expected && nowS - starvedAtS < STALL_NEWS_S);
  }
}
