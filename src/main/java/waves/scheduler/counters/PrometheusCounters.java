package waves.scheduler.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import waves.planner.links.LinkReading;
import waves.site.Json;

/**
 * Counters from a Prometheus server. It asks for raw samples and not for {@code rate()}, whose
 * result is stamped with the time of the query however old its samples are. Ages are taken on the
 * server's own clock.
 */
public final class PrometheusCounters implements CounterSource {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final String RANGE = "[5m]";

  /** Ports that are so many are scraped often, and this still shows a counter that is idle. */
  private static final String SHORT_RANGE = "[75s]";

  /** An answer for that range is this long if one for the whole may be too long. */
  private static final long CROWDED_BYTES = Endpoint.MAX_BYTES / 8;

  private static final double MISSED_SCRAPES = 1.5;

  /**
   * What to ask for. The series of one link add up, and one that names no link is skipped.
   *
   * @param octets a series selector
   * @param migrationOctets a series selector, which may match nothing
   * @param inOctets like {@code inMigrationOctets}, for the way into the hall being emptied. Either
   *     may match nothing
   * @param bitsPerS any expression; 0 for a link that is down
   * @param linkLabel the label that holds the link's name
   */
  public record Queries(
      String octets,
      String migrationOctets,
      String inOctets,
      String inMigrationOctets,
      String bitsPerS,
      String linkLabel) {}

  private final Endpoint server;
  private final Queries queries;
  private final DoubleSupplier clockS;
  private final Map<String, LinkPorts> linksOut = new HashMap<>();
  private final Map<String, LinkPorts> linksIn = new HashMap<>();

  /** The selectors that match too many samples for the whole range. */
  private final Set<String> crowded = new HashSet<>();

  public PrometheusCounters(Endpoint server, Queries queries, DoubleSupplier clockS) {
    this.server = server;
    this.queries = queries;
    this.clockS = clockS;
  }

  @Override
  public List<LinkReading> read(Duration waited) throws IOException, InterruptedException {
    double askedS = clockS.getAsDouble();
    double serverS = number(result(query("time()")).path(1));
    ListMultimap<String, JsonNode> speeds = byLink(query(queries.bitsPerS()));
    ListMultimap<String, JsonNode> migration = byLink(samples(queries.migrationOctets()));
    ListMultimap<String, JsonNode> octets = byLink(samples(queries.octets()));
    if (octets.isEmpty() || Double.isNaN(serverS)) {
      throw new IOException(
          "%s has no samples with a label '%s' in the last five minutes"
              .formatted(queries.octets(), queries.linkLabel()));
    }
    ListMultimap<String, JsonNode> inOctets = byLink(samples(queries.inOctets()));
    ListMultimap<String, JsonNode> inMigration =
        inOctets.isEmpty() ? inOctets : byLink(samples(queries.inMigrationOctets()));
    double serverNowS = serverS + clockS.getAsDouble() - askedS;
    List<LinkReading> readings = readings(linksOut, speeds, octets, migration, serverNowS);
    readings(linksIn, speeds, inOctets, inMigration, serverNowS)
        .forEach(reading -> readings.add(reading.ofWayIn()));
    return readings;
  }

  /** Those of one direction. */
  private static List<LinkReading> readings(
      Map<String, LinkPorts> links,
      ListMultimap<String, JsonNode> speeds,
      ListMultimap<String, JsonNode> octets,
      ListMultimap<String, JsonNode> migration,
      double serverNowS) {
    List<LinkReading> readings = new ArrayList<>();
    for (String link : octets.keySet()) {
      List<Series<Double>> known =
          speeds.get(link).stream()
              .map(port -> new Series<>(labels(port), number(port.path("value").path(1))))
              .filter(speed -> !speed.value().isNaN())
              .toList();
      links
          .computeIfAbsent(link, LinkPorts::new)
          .reading(known, histories(live(octets.get(link)), live(migration.get(link))), serverNowS)
          .ifPresent(readings::add);
    }
    return readings;
  }

  @Override
  public Duration period() {
    return PERIOD;
  }

  @Override
  public String toString() {
    return server.toString();
  }

  /** Each port's samples, with migration's part where that was sampled at the same time. */
  private static List<Series<CounterHistory>> histories(
      List<Series<NavigableMap<Double, Double>>> ports,
      List<Series<NavigableMap<Double, Double>>> migration) {
    List<Series<CounterHistory>> histories = new ArrayList<>();
    for (var port : ports) {
      var parts = LinkPorts.partsOf(port, ports.size(), migration);
      var history = new CounterHistory();
      port.value()
          .forEach((atS, all) -> {
            double sum = parts.stream().mapToDouble(at -> at.getOrDefault(atS, Double.NaN)).sum();
            Double ours = parts.isEmpty() || Double.isNaN(sum) ? null : sum;
            history.add(new CounterHistory.Sample(atS, 0, 0, all, ours));
          });
      histories.add(new Series<>(port.labels(), history));
    }
    return histories;
  }

  /**
   * The samples of each series, by their times. One that has ended, as when a port's labels change,
   * stays in the answer for minutes. It is left out once the others have gone on without it.
   */
  private static List<Series<NavigableMap<Double, Double>>> live(List<JsonNode> answer) {
    List<Series<NavigableMap<Double, Double>>> all = new ArrayList<>();
    for (JsonNode series : answer) {
      NavigableMap<Double, Double> samples = new TreeMap<>();
      for (JsonNode sample : series.path("values")) {
        samples.put(sample.path(0).asDouble(), number(sample.path(1)));
      }
      samples.values().removeIf(value -> value.isNaN());
      if (!samples.isEmpty()) {
        all.add(new Series<>(labels(series), samples));
      }
    }
    double newestS = all.stream().mapToDouble(series -> series.value().lastKey()).max().orElse(0);
    all.removeIf(series -> {
      double lastS = series.value().lastKey();
      double gapS = lastS - requireNonNullElse(series.value().lowerKey(lastS), lastS);
      return newestS - lastS > MISSED_SCRAPES * gapS;
    });
    return all;
  }

  private static Map<String, String> labels(JsonNode series) {
    Map<String, String> labels = new HashMap<>();
    series
        .path("metric")
        .properties()
        .forEach(label -> labels.put(label.getKey(), label.getValue().asText()));
    labels.remove("__name__");
    return labels;
  }

  /** NaN for what cannot be a time, a count or a speed. */
  private static double number(JsonNode text) {
    double value = text.asDouble(Double.NaN);
    return value >= 0 && Double.isFinite(value) ? value : Double.NaN;
  }

  private ListMultimap<String, JsonNode> byLink(String answer) throws IOException {
    ListMultimap<String, JsonNode> byLink = ArrayListMultimap.create();
    for (JsonNode series : result(answer)) {
      byLink.put(series.path("metric").path(queries.linkLabel()).asText(), series);
    }
    byLink.removeAll("");
    return byLink;
  }

  private String samples(String selector) throws IOException, InterruptedException {
    if (!crowded.contains(selector)) {
      try {
        return query(selector + RANGE);
      } catch (IOException tooLongPerhaps) {
        crowded.add(selector);
      }
    }
    String answer = query(selector + SHORT_RANGE);
    if (answer.length() < CROWDED_BYTES) {
      crowded.remove(selector);
    }
    return answer;
  }

  private String query(String query) throws IOException, InterruptedException {
    return server.get("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
  }

  private static JsonNode result(String answer) throws IOException {
    return Json.MAPPER.readTree(answer).path("data").path("result");
  }
}
