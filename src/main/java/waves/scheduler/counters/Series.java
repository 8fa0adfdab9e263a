package waves.scheduler.counters;

import java.util.Map;

/**
 * One series of a link's metric.
 *
 * @param labels all but the metric's name
 */
record Series<T>(Map<String, String> labels, T value) {
  /** Whether the two are of one port, or one is of the whole of which the other is a part. */
  boolean overlaps(Series<?> other) {
    return isPartOf(other) || other.isPartOf(this);
  }

  boolean isPartOf(Series<?> whole) {
    return labels.entrySet().containsAll(whole.labels.entrySet());
  }
}
