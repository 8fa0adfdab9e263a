package waves.scheduler.counters;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkReading;
import waves.scheduler.counters.CounterHistory.Sample;
import waves.scheduler.counters.LinkPorts.Port;

/** Counters in Prometheus's text format, from a page that reads them as it is asked. */
public final class ExporterCounters implements CounterSource {
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Pattern SERIES =
      Pattern.compile("\\s*(waves_link_\\w+)\\s*\\{(.*)}\\s*([0-9.]+(?:[eE][-+]?\\d+)?)(?:\\s.*)?");
  private static final Pattern LABEL =
      Pattern.compile("(\\w+)\\s*=\\s*\"((?:[^\"\\\\]++|\\\\.)*+)\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  /** A read that is later than this may follow a leap of the clock, which would thin the rates. */
  private static final double LATEST_TRUSTED_S = 0.15;

  private static final int USUAL_FETCHES = 5;
  private static final double LEAST_DOUBT_S = 0.01;

  /** The counters of one direction. */
  private static final class Way {
    private final String octetsMetric;
    private final String migrationMetric;
    private final Map<String, LinkPorts> links = new HashMap<>();
    private Map<Port, CounterHistory> histories = Map.of();

    Way(String octetsMetric, String migrationMetric) {
      this.octetsMetric = octetsMetric;
      this.migrationMetric = migrationMetric;
    }

    /**
     * {@code sample} stamps a port's octets, and migration's part of them, with this page's time.
     */
    List<LinkReading> readings(
        Map<String, ListMultimap<String, Series<Double>>> byLink,
        BiFunction<Double, @Nullable Double, Sample> sample,
        double answeredS) {
      Map<Port, CounterHistory> before = histories;
      histories = new HashMap<>();
      List<LinkReading> readings = new ArrayList<>();
      byLink.forEach((link, metrics) -> {
        List<Series<Double>> octets = metrics.get(octetsMetric);
        List<Series<CounterHistory>> counted = new ArrayList<>();
        for (Series<Double> series : octets) {
          var port = Port.after(counted, series);
          CounterHistory history = before.getOrDefault(port, new CounterHistory());
          histories.put(port, history);
          Double ours =
              LinkPorts.partsOf(series, octets.size(), metrics.get(migrationMetric)).stream()
                  .reduce(Double::sum)
                  .orElse(null);
          history.add(sample.apply(series.value(), ours));
          counted.add(new Series<>(series.labels(), history));
        }
        links
            .computeIfAbsent(link, LinkPorts::new)
            .reading(metrics.get(SPEED), counted, answeredS)
            .ifPresent(readings::add);
      });
      return readings;
    }
  }

  private final Endpoint exporter;
  private final DoubleSupplier clockS;
  private final Way out = new Way(OCTETS, MIGRATION_OCTETS);
  private final Way in = new Way(IN_OCTETS, IN_MIGRATION_OCTETS);
  private final List<Double> fetchesS = new ArrayList<>();

  private double lastAnsweredS = Double.NaN;
  private double gapsS;

  public ExporterCounters(Endpoint exporter, DoubleSupplier clockS) {
    this.exporter = exporter;
    this.clockS = clockS;
  }

  @Override
  public List<LinkReading> read(Duration waited) throws IOException, InterruptedException {
    double askedS = clockS.getAsDouble();
    String page = exporter.get();
    return readings(page, (double) waited.toMillis() / 1000, askedS, clockS.getAsDouble());
  }

  List<LinkReading> readings(String page, double waitedS, double askedS, double answeredS)
      throws IOException {
    Map<String, ListMultimap<String, Series<Double>>> byLink = parse(page);
    if (byLink.isEmpty()) {
      throw new IOException(
          "the page has no %s and %s with a label '%s'".formatted(OCTETS, SPEED, LINK_LABEL));
    }
    double fetchS = answeredS - askedS;
    double lastFetchS = fetchesS.isEmpty() ? 0 : fetchesS.getLast();
    double lateS = answeredS - lastAnsweredS - waitedS - 2 * lastFetchS;
    gapsS += lateS > LATEST_TRUSTED_S ? lateS : 0;
    lastAnsweredS = answeredS;
    double doubtS = doubtS(fetchS);
    BiFunction<Double, @Nullable Double, Sample> sample =
        (all, ours) -> new Sample(askedS + fetchS / 2, doubtS, gapsS, all, ours);
    List<LinkReading> readings = out.readings(byLink, sample, answeredS);
    in.readings(byLink, sample, answeredS).forEach(reading -> readings.add(reading.ofWayIn()));
    return readings;
  }

  /**
   * An exporter reads its counters at the same point of each request. So a delay that is always the
   * same puts no span in doubt, and only its changes do.
   */
  private double doubtS(double fetchS) {
    double unusualS =
        fetchesS.isEmpty() ? fetchS : Math.abs(fetchS - Quantiles.median().compute(fetchesS));
    fetchesS.add(fetchS);
    if (fetchesS.size() > USUAL_FETCHES) {
      fetchesS.removeFirst();
    }
    return Math.min(fetchS / 2, LEAST_DOUBT_S + unusualS / 2);
  }

  @Override
  public Duration period() {
    return PERIOD;
  }

  @Override
  public String toString() {
    return exporter.toString();
  }

  /** The series that have a value, by metric, of the links that have both a speed and octets. */
  private static Map<String, ListMultimap<String, Series<Double>>> parse(String page) {
    Map<String, ListMultimap<String, Series<Double>>> byLink = new TreeMap<>();
    for (String line : page.lines().toList()) {
      Matcher series = SERIES.matcher(line);
      Double value = series.matches() ? Doubles.tryParse(series.group(3)) : null;
      if (value == null || !Double.isFinite(value)) {
        continue;
      }
      Map<String, String> labels = new HashMap<>();
      for (Matcher label = LABEL.matcher(series.group(2)); label.find(); ) {
        labels.put(label.group(1), unescape(label.group(2)));
      }
      String link = labels.get(LINK_LABEL);
      if (link != null) {
        byLink
            .computeIfAbsent(link, _ -> ArrayListMultimap.create())
            .put(series.group(1), new Series<>(labels, value));
      }
    }
    byLink.values().removeIf(link -> !link.containsKey(SPEED) || !link.containsKey(OCTETS));
    return byLink;
  }

  private static String unescape(String value) {
    return ESCAPE
        .matcher(value)
        .replaceAll(m -> m.group(1).equals("n") ? "\n" : Matcher.quoteReplacement(m.group(1)));
  }
}
