package waves.scheduler.counters;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkReading;

/**
 * One port's recent samples, and the rates between them. Many switches refresh their counters only
 * every few seconds, and do not say so. Their rates are taken between changes, not between polls.
 */
public final class CounterHistory {
  private static final int MOST_SAMPLES = 64;
  private static final int MOST_CHANGES = 32;
  private static final double LEAST_SPAN_S = 0.15;

  /** The share of a span by which its length may be in doubt. */
  private static final double TOLERANCE = 0.05;

  /** Past this length a span may be in more doubt, for which its reading leaves a margin. */
  private static final double LONG_SPAN_S = 2;

  private static final double LONG_SPAN_TOLERANCE = 0.15;

  /** A counter that has never been seen to change is taken for an idle link's after this long. */
  private static final double FIRST_CHANGE_S = 15;

  /** And so is one that has changed once, this long after that. */
  private static final double SECOND_CHANGE_S = 65;

  /** Where a counter of 32 bits starts again. */
  private static final double WRAP_OCTETS = 0x1p32;

  /** A part that rises by this many times its whole was not read at the same time. */
  private static final double OUT_OF_STEP = 1.5;

  private static final double OUT_OF_STEP_FOR_S = 120;

  /**
   * The counters at one time.
   *
   * @param doubtS they were read at most this long before or after {@code atS}
   * @param gapsS how much of the clock's reading so far may be leaps
   */
  public record Sample(
      double atS, double doubtS, double gapsS, double octets, @Nullable Double migrationOctets) {}

  /** Two successive samples that differ. The switch took the new value between them. */
  record Change(Sample before, Sample after) {
    double leastSinceS(Change older) {
      return before.atS - older.after.atS - doubtS(older.after, before);
    }

    double mostSinceS(Change older) {
      return after.atS + after.doubtS - (older.before.atS - older.before.doubtS);
    }
  }

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final List<Change> changes = new ArrayList<>();

  /** Null until the counter has changed twice. */
  private @Nullable RefreshPeriod period;

  private double changedAtS;

  /** It has fallen, and has never been seen past 32 bits. */
  private boolean wraps;

  private double changeGapS;
  private double outOfStepUntilS = Double.NEGATIVE_INFINITY;

  /** Ignores a sample that is not newer. A counter that fell was reset, and starts afresh. */
  public void add(Sample sample) {
    Sample last = samples.peekFirst();
    if (last != null && sample.atS <= last.atS) {
      return;
    }
    if (last != null && sample.octets != last.octets) {
      changeGapS = sample.atS - changedAtS;
      wraps =
          (wraps || sample.octets < last.octets)
              && Math.max(sample.octets, last.octets) < WRAP_OCTETS;
    }
    double migrationRise = last == null ? 0 : migrationRise(last, sample);
    if (last != null && migrationRise > OUT_OF_STEP * Math.max(0, sample.octets - last.octets)) {
      outOfStepUntilS = sample.atS + OUT_OF_STEP_FOR_S;
    }
    if (last == null || sample.octets < last.octets || migrationRise < 0) {
      samples.clear();
      changes.clear();
      period = null;
      changedAtS = sample.atS;
    } else if (sample.octets > last.octets) {
      changes.addFirst(new Change(last, sample));
      if (changes.size() > MOST_CHANGES) {
        changes.removeLast();
      }
      period = changes.size() < 2 ? null : RefreshPeriod.of(changes);
      changedAtS = sample.atS;
    }
    samples.addFirst(sample);
    if (samples.size() > MOST_SAMPLES) {
      samples.removeLast();
    }
  }

  /** Whether it counted more than so much in either of its last two changes. */
  boolean hasRisenBy(double octets) {
    return changes.stream()
        .limit(2)
        .anyMatch(change -> change.after.octets - change.before.octets > octets);
  }

  /** Whether it goes on counting, but no more than so much at once. */
  boolean hasTurnedQuiet(double octets) {
    return changes.size() >= 2 && !hasRisenBy(octets);
  }

  /** Whether it has been watched for long enough to say that it did not. */
  boolean isOnStandby(double octets) {
    boolean watched =
        !changes.isEmpty()
            || (!samples.isEmpty() && samples.getFirst().atS - changedAtS > FIRST_CHANGE_S);
    return watched && !hasRisenBy(octets);
  }

  /** Whether it has counted more than so much in all, and nothing since it has been watched. */
  boolean standsStillAbove(double octets) {
    return changes.isEmpty() && !samples.isEmpty() && samples.getFirst().octets > octets;
  }

  double sampledAtS() {
    return samples.isEmpty() ? Double.NEGATIVE_INFINITY : samples.getFirst().atS;
  }

  /**
   * The latest rates that are known well enough. A counter that may wrap unseen between two changes
   * gives none, and migration's part is left out unless it is refreshed with the total.
   */
  public Optional<LinkReading> reading(String link, double bitsPerS, double nowS) {
    if (samples.size() < 2 || (wraps && changeGapS * bitsPerS / 8 >= WRAP_OCTETS)) {
      return Optional.empty();
    }
    Sample last = samples.getFirst();
    var port = new Port(link, bitsPerS / 8, last.atS > outOfStepUntilS, nowS);
    double stillS = last.atS - changedAtS;
    if (last.octets == (last.migrationOctets == null ? 0 : last.migrationOctets)) {
      return betweenPolls(port, last).map(reading -> reading.as(LinkReading.Kind.UNSHARED));
    } else if (period == null) {
      return withNoPeriod(port, stillS);
    } else if (!period.isCached()) {
      return betweenPolls(port, period.showsIdle(stillS) ? last : changes.getFirst().after);
    } else if (period.showsIdle(stillS)) {
      return Optional.of(port.reading(last, last, period.mostS(), last.atS - period.mostS(), 0));
    }
    Change change = changes.getFirst();
    double endS = (change.before.atS + change.after.atS) / 2;
    double errorShare = period.likelyS() / period.leastS() - 1;
    return Optional.of(
        port.reading(change.before, change.after, period.likelyS(), endS, errorShare));
  }

  /** A counter that stands still may be an idle link's or a cached one. Only time tells. */
  private Optional<LinkReading> withNoPeriod(Port port, double stillS) {
    if (stillS > (changes.isEmpty() ? FIRST_CHANGE_S : SECOND_CHANGE_S)) {
      return betweenPolls(port, samples.getFirst());
    } else if (stillS > 0) {
      return Optional.of(LinkReading.pending(port.link, port.capacityBytesPerS));
    }
    return samples.size() == 2 ? betweenPolls(port, samples.getFirst()) : Optional.empty();
  }

  /** Over the shortest span that ends with this sample, and whose length is known well enough. */
  private Optional<LinkReading> betweenPolls(Port port, Sample last) {
    for (Sample first : samples) {
      double spanS = last.atS - first.atS;
      boolean lenient = spanS >= LONG_SPAN_S && first.gapsS == last.gapsS;
      double mostDoubtS = (lenient ? LONG_SPAN_TOLERANCE : TOLERANCE) * spanS;
      if (spanS >= LEAST_SPAN_S && doubtS(first, last) <= mostDoubtS) {
        return Optional.of(port.reading(first, last, spanS, last.atS, doubtS(first, last) / spanS));
      }
    }
    return Optional.empty();
  }

  private static double doubtS(Sample first, Sample last) {
    return first.doubtS + last.doubtS + last.gapsS - first.gapsS;
  }

  private static double migrationRise(Sample before, Sample after) {
    return before.migrationOctets == null || after.migrationOctets == null
        ? 0
        : after.migrationOctets - before.migrationOctets;
  }

  /** What a reading is asked for. */
  private record Port(String link, double capacityBytesPerS, boolean inStep, double nowS) {
    LinkReading reading(Sample first, Sample last, double spanS, double endS, double errorShare) {
      Double migration =
          !inStep || first.migrationOctets == null || last.migrationOctets == null
              ? null
              : (last.migrationOctets - first.migrationOctets) / spanS;
      double total = (last.octets - first.octets) / spanS;
      double ageS = Math.max(0, nowS - endS);
      return new LinkReading(link, capacityBytesPerS, total, migration, spanS, ageS, errorShare);
    }
  }
}
