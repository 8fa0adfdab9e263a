package waves.scheduler.counters;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.planner.LinkReading;

/** One link's recent samples, and the rates between them. */
final class CounterHistory {
  private static final int MOST_SAMPLES = 64;
  private static final double LEAST_SPAN_S = 0.35;

  /** The share of a span by which its length may be in doubt. */
  private static final double TOLERANCE = 0.05;

  /**
   * The counters at one time.
   *
   * @param doubtS they were read at most this long before or after {@code atS}
   * @param gapsS how much of the clock's reading so far may be leaps
   */
  record Sample(
      double atS, double doubtS, double gapsS, double octets, @Nullable Double migrationOctets) {}

  private final Deque<Sample> newestFirst = new ArrayDeque<>();

  /** Ignores a sample that is not newer. A counter that fell was reset, and starts afresh. */
  void add(Sample sample) {
    Sample last = newestFirst.peekFirst();
    if (last != null && sample.atS() <= last.atS()) {
      return;
    }
    if (last != null && (sample.octets() < last.octets() || migrationFell(last, sample))) {
      newestFirst.clear();
    }
    newestFirst.addFirst(sample);
    if (newestFirst.size() > MOST_SAMPLES) {
      newestFirst.removeLast();
    }
  }

  /** The rates over the shortest recent span whose length is known well enough. */
  Optional<LinkReading> reading(String link, double bitsPerS, double nowS) {
    Sample last = newestFirst.peekFirst();
    for (Sample first : newestFirst) {
      double spanS = last.atS() - first.atS();
      double doubtS = first.doubtS() + last.doubtS() + last.gapsS() - first.gapsS();
      if (spanS >= LEAST_SPAN_S && doubtS <= TOLERANCE * spanS) {
        Double migration =
            first.migrationOctets() == null || last.migrationOctets() == null
                ? null
                : (last.migrationOctets() - first.migrationOctets()) / spanS;
        double total = (last.octets() - first.octets()) / spanS;
        double ageS = Math.max(0, nowS - last.atS());
        return Optional.of(new LinkReading(link, bitsPerS / 8, total, migration, spanS, ageS));
      }
    }
    return Optional.empty();
  }

  private static boolean migrationFell(Sample before, Sample after) {
    return before.migrationOctets() != null
        && after.migrationOctets() != null
        && after.migrationOctets() < before.migrationOctets();
  }
}
