package waves.site.imports;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The time that flow records cover. They fall into stretches, parted by gaps in which no flow was
 * under way and which are far longer than the usual one. The stretches add up, as captures from
 * different times, but for those that are put down to a wrong clock.
 *
 * @param strayRecords how many records' times were not believed, or were far longer than the rest
 */
record CoveredTime(double seconds, int stretches, int strayRecords) {
  private static final double LEAST_BREAK_S = 300;
  private static final double USUAL_GAPS_IN_A_BREAK = 20;

  /** Exporters cut a lasting flow into records, commonly of an hour at most. */
  private static final double LONGEST_USUAL_RECORD_S = 2 * 3600;

  private static final double USUAL_RECORDS_IN_THE_LONGEST = 20;

  /** A stray stretch has few records, and under this share of the fullest one's and of its time. */
  private static final double STRAY_SHARE = 0.25;

  private static final int FEW_RECORDS = 10;

  /** Nobody joins captures that are so far apart: a clock was never set. */
  private static final double YEAR_S = 365 * 86_400;

  /** One record's times. */
  record Span(double startS, double endS) {
    double seconds() {
      return endS - startS;
    }

    /** Whether no exporter has cut it, so that it may be far longer than the capture. */
    boolean isUncut() {
      return seconds() > LONGEST_USUAL_RECORD_S && seconds() < YEAR_S;
    }
  }

  private record Stretch(double endS, double seconds, int records) {
    /**
     * A capture lasts while its records are written, which is as their flows end. A long flow may
     * have begun well before it, so only the usual length of a record is added.
     */
    static Stretch of(List<Span> spans) {
      double usualS = median(spans.stream().mapToDouble(Span::seconds));
      double beginS =
          spans.stream()
              .mapToDouble(span -> Math.max(span.startS(), span.endS() - usualS))
              .min()
              .orElseThrow();
      double endS = spans.stream().mapToDouble(Span::endS).max().orElseThrow();
      return new Stretch(endS, endS - beginS, spans.size());
    }

    boolean isStrayBeside(Stretch fullest) {
      return Math.abs(endS - fullest.endS) > YEAR_S
          || (records < Math.min(FEW_RECORDS, STRAY_SHARE * fullest.records)
              && seconds < STRAY_SHARE * fullest.seconds);
    }
  }

  static CoveredTime of(List<Span> records) {
    double longestS =
        Math.max(
            LONGEST_USUAL_RECORD_S,
            USUAL_RECORDS_IN_THE_LONGEST * median(records.stream().mapToDouble(Span::seconds)));
    List<Stretch> all =
        stretches(
            records.stream()
                .filter(span -> span.seconds() >= 0 && span.seconds() <= longestS)
                .sorted(comparingDouble(Span::startS))
                .toList());
    List<Stretch> believed =
        all.stream().max(Comparator.comparingInt(Stretch::records)).stream()
            .flatMap(fullest -> all.stream().filter(stretch -> !stretch.isStrayBeside(fullest)))
            .toList();
    return new CoveredTime(
        believed.stream().mapToDouble(Stretch::seconds).sum(),
        believed.size(),
        records.size() - believed.stream().mapToInt(Stretch::records).sum());
  }

  private static List<Stretch> stretches(List<Span> byStart) {
    double usualGapS =
        median(
            IntStream.range(1, byStart.size())
                .mapToDouble(i -> byStart.get(i).startS() - byStart.get(i - 1).startS())
                .filter(gapS -> gapS > 0));
    double breakS = Math.max(LEAST_BREAK_S, USUAL_GAPS_IN_A_BREAK * usualGapS);
    List<Stretch> all = new ArrayList<>();
    int first = 0;
    double reachedS = Double.NEGATIVE_INFINITY;
    for (int next = 1; next <= byStart.size(); next++) {
      reachedS = Math.max(reachedS, byStart.get(next - 1).endS());
      if (next == byStart.size() || byStart.get(next).startS() - reachedS > breakS) {
        all.add(Stretch.of(byStart.subList(first, next)));
        first = next;
      }
    }
    return all;
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
