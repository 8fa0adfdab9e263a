package waves.planner.room;

import static java.util.Objects.requireNonNullElse;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The share of a link that others last took at each of its speeds. Capacity that comes back from an
 * outage brings its tenants with it, whether or not its counters show them.
 */
final class KnownShares {
  private final NavigableMap<Double, Double> byCapacity = new TreeMap<>();

  /** What is known of a faster link outdates what was known of a slower one. */
  void counted(double capacityBytesPerS, double othersBytesPerS) {
    if (capacityBytesPerS > 0) {
      byCapacity.headMap(capacityBytesPerS).clear();
      byCapacity.put(capacityBytesPerS, Math.min(1, othersBytesPerS / capacityBytesPerS));
    }
  }

  /** By the last count at this speed or above, or else at the nearest. 0 with none. */
  double othersBytesPerS(double capacityBytesPerS) {
    if (byCapacity.isEmpty()) {
      return 0;
    }
    var known =
        requireNonNullElse(byCapacity.ceilingEntry(capacityBytesPerS), byCapacity.lastEntry());
    return known.getValue() * capacityBytesPerS;
  }
}
