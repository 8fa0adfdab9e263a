package waves.planner;

import java.util.Optional;
import waves.site.Vm;

/**
 * How a guest dirties its memory: at a steady rate, on pages drawn uniformly from a hot set.
 *
 * @param bytesPerS writes, counting a page each time that it is written
 */
public record Writes(double bytesPerS, double hotBytes) {
  public static final Writes IDLE = new Writes(0, 0);

  /** The operator's guess, if the inventory has one. */
  public static Optional<Writes> guess(Vm vm) {
    Long hotBytes = vm.hotBytes();
    return Optional.ofNullable(vm.dirtyBytesPerS())
        .map(rate -> new Writes(rate, hotBytes == null ? vm.memoryBytes() : hotBytes));
  }

  /** The distinct bytes dirtied in that time, starting clean. */
  public double dirtyAfter(double seconds) {
    return dirtyAfter(0, seconds);
  }

  /** The distinct bytes dirty after that time, starting with some dirty already. */
  public double dirtyAfter(double dirtyBytes, double seconds) {
    if (bytesPerS <= 0 || dirtyBytes >= hotBytes) {
      return dirtyBytes;
    }
    return dirtyBytes - (hotBytes - dirtyBytes) * Math.expm1(-bytesPerS * seconds / hotBytes);
  }

  /**
   * What is dirty after a sweep of that length, which sends only dirty pages and each as it is
   * then. It tends to the size at which the guest dirties clean pages as fast as they are sent.
   */
  double sweptAfter(double dirtyBytes, double sentBytesPerS, double seconds) {
    if (bytesPerS <= 0 || hotBytes <= 0) {
      return Math.max(0, dirtyBytes - sentBytesPerS * seconds);
    }
    double excessBytes = dirtyBytes - settledBytes(sentBytesPerS);
    return Math.max(0, dirtyBytes + excessBytes * Math.expm1(-bytesPerS * seconds / hotBytes));
  }

  /** How long such a sweep takes between two sizes: infinite if it settles above the second. */
  double sweepS(double fromBytes, double toBytes, double sentBytesPerS) {
    if (bytesPerS <= 0 || hotBytes <= 0) {
      return (fromBytes - toBytes) / sentBytesPerS;
    }
    double excessBytes = toBytes - settledBytes(sentBytesPerS);
    return excessBytes > 0
        ? hotBytes / bytesPerS * Math.log1p((fromBytes - toBytes) / excessBytes)
        : Double.POSITIVE_INFINITY;
  }

  private double settledBytes(double sentBytesPerS) {
    return hotBytes * (1 - sentBytesPerS / bytesPerS);
  }

  /** The same guest slowed by a share from 0 to 1. */
  public Writes throttled(double throttle) {
    return new Writes(bytesPerS * (1 - throttle), hotBytes);
  }
}
