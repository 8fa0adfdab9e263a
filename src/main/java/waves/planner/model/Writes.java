package waves.planner.model;

import java.util.Optional;
import waves.site.Vm;

/**
 * How a guest dirties its memory: at steady rates, on pages drawn uniformly from a hot set and from
 * a tail, which is the rest of its memory. Rates count a page each time that it is written.
 */
public record Writes(double hotBytesPerS, double hotBytes, double tailBytesPerS, double tailBytes) {

  public static final Writes IDLE = new Writes(0, 0);

  /** Enough to find the tail's part of what is dirty to within a hundredth of the whole. */
  private static final int NEWTON_STEPS = 3;

  /** A region of no size takes no writes. */
  public Writes {
    hotBytesPerS = hotBytes > 0 ? hotBytesPerS : 0;
    tailBytesPerS = tailBytes > 0 ? tailBytesPerS : 0;
    tailBytes = tailBytesPerS > 0 ? tailBytes : 0;
  }

  /** With no tail. */
  public Writes(double bytesPerS, double hotBytes) {
    this(bytesPerS, hotBytes, 0, 0);
  }

  /** The operator's guess, if the inventory has one. */
  public static Optional<Writes> guess(Vm vm) {
    Long hotBytes = vm.hotBytes();
    return Optional.ofNullable(vm.dirtyBytesPerS())
        .map(rate -> new Writes(rate, hotBytes == null ? vm.memoryBytes() : hotBytes));
  }

  /** With writes all over disks of that size, on which an attempt must converge too. */
  public Writes withDisks(double diskBytesPerS, long diskBytes) {
    return diskBytesPerS == 0
        ? this
        : new Writes(
            hotBytesPerS, hotBytes, tailBytesPerS + diskBytesPerS, tailBytes + (double) diskBytes);
  }

  /** All its writes. */
  public double bytesPerS() {
    return hotBytesPerS + tailBytesPerS;
  }

  /** The most that can ever be dirty. */
  public double workingSetBytes() {
    return hotBytes + tailBytes;
  }

  /** The distinct bytes dirtied in that time, starting clean. */
  public double dirtyAfter(double seconds) {
    return grown(0, hotBytes, hotBytesPerS, seconds) + grown(0, tailBytes, tailBytesPerS, seconds);
  }

  /** The distinct bytes dirty after that time, starting with some that it dirtied before. */
  public double dirtyAfter(double dirtyBytes, double seconds) {
    if (seconds == 0) {
      return dirtyBytes;
    }
    double inTail = inTail(dirtyBytes);
    return grown(dirtyBytes - inTail, hotBytes, hotBytesPerS, seconds)
        + grown(inTail, tailBytes, tailBytesPerS, seconds);
  }

  /** How fast it dirties clean pages once so much is dirty: what a second's wait then costs. */
  public double growthBytesPerS(double dirtyBytes) {
    double inTail = inTail(dirtyBytes);
    return growth(dirtyBytes - inTail, hotBytes, hotBytesPerS)
        + growth(inTail, tailBytes, tailBytesPerS);
  }

  /** The same guest slowed by a share from 0 to 1. */
  public Writes throttled(double throttle) {
    return throttle == 0 ? this : scaled(1 - throttle);
  }

  /** The same guest at so many times its rates. */
  public Writes scaled(double factor) {
    return new Writes(factor * hotBytesPerS, hotBytes, factor * tailBytesPerS, tailBytes);
  }

  /**
   * What is dirty after a sweep of that length, which sends only dirty pages and each as it is
   * then. It tends to the size at which the guest dirties clean pages as fast as they are sent. A
   * sweep is too short to fill a tail, whose writes only take their part of the rate.
   */
  public double sweptAfter(double dirtyBytes, double sentBytesPerS, double seconds) {
    double netBytesPerS = sentBytesPerS - tailBytesPerS;
    if (hotBytesPerS <= 0) {
      return Math.max(0, dirtyBytes - netBytesPerS * seconds);
    }
    double excessBytes = dirtyBytes - settledBytes(netBytesPerS);
    return Math.max(0, dirtyBytes + excessBytes * Math.expm1(-hotBytesPerS * seconds / hotBytes));
  }

  /** How long such a sweep takes between two sizes: infinite if it settles above the second. */
  double sweepS(double fromBytes, double toBytes, double sentBytesPerS) {
    double netBytesPerS = sentBytesPerS - tailBytesPerS;
    if (hotBytesPerS <= 0) {
      return (fromBytes - toBytes) / Math.max(0, netBytesPerS);
    }
    double excessBytes = toBytes - settledBytes(netBytesPerS);
    return excessBytes > 0
        ? hotBytes / hotBytesPerS * Math.log1p((fromBytes - toBytes) / excessBytes)
        : Double.POSITIVE_INFINITY;
  }

  private double settledBytes(double sentBytesPerS) {
    return hotBytes * (1 - sentBytesPerS / hotBytesPerS);
  }

  /** The tail's part of what is dirty, found from how long the guest takes to dirty that much. */
  private double inTail(double dirtyBytes) {
    if (tailBytesPerS <= 0 || dirtyBytes <= 0) {
      return 0;
    }
    double ageS = Math.max(dirtyBytes / bytesPerS(), (dirtyBytes - hotBytes) / tailBytesPerS);
    double tail = 0;
    for (int step = 0; step <= NEWTON_STEPS; step++) {
      double hot = grown(0, hotBytes, hotBytesPerS, ageS);
      tail = grown(0, tailBytes, tailBytesPerS, ageS);
      double slope = growth(hot, hotBytes, hotBytesPerS) + growth(tail, tailBytes, tailBytesPerS);
      double missing = dirtyBytes - hot - tail;
      if (slope <= 0 || missing <= 1e-3 * dirtyBytes) {
        break;
      }
      ageS += missing / slope;
    }
    return Math.max(tail, dirtyBytes - hotBytes);
  }

  private static double grown(double dirtyBytes, double size, double bytesPerS, double seconds) {
    if (bytesPerS <= 0 || dirtyBytes >= size) {
      return dirtyBytes;
    }
    return dirtyBytes - (size - dirtyBytes) * Math.expm1(-bytesPerS * seconds / size);
  }

  private static double growth(double dirtyBytes, double size, double bytesPerS) {
    return dirtyBytes < size ? bytesPerS * (1 - dirtyBytes / size) : 0;
  }
}
