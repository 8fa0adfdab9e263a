package waves.scheduler.counters;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import waves.planner.LinkReading;
import waves.site.Json;

/**
 * Counters from a Prometheus server. It asks for raw samples and not for {@code rate()}, whose
 * result is stamped with the time of the query however old its samples are. Ages are taken on the
 * server's own clock.
 */
public final class PrometheusCounters implements CounterSource {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final String RANGE = "[5m]";

  /**
   * What to ask for. Each gives one series a link.
   *
   * @param octets a series selector
   * @param migrationOctets a series selector, which may match nothing
   * @param bitsPerS any expression; 0 for a link that is down
   * @param linkLabel the label that holds the link's name
   */
  public record Queries(String octets, String migrationOctets, String bitsPerS, String linkLabel) {}

  private final URI server;
  private final Queries queries;
  private final DoubleSupplier clockS;

  public PrometheusCounters(URI server, Queries queries, DoubleSupplier clockS) {
    this.server = server;
    this.queries = queries;
    this.clockS = clockS;
  }

  @Override
  public List<LinkReading> read(Duration waited) throws IOException, InterruptedException {
    double askedS = clockS.getAsDouble();
    double serverS = Fetcher.number(query("time()").path(1).asText());
    Map<String, JsonNode> speeds = byLink(queries.bitsPerS());
    Map<String, JsonNode> migration = byLink(queries.migrationOctets() + RANGE);
    Map<String, JsonNode> octets = byLink(queries.octets() + RANGE);
    if (octets.isEmpty()) {
      throw new IOException(queries.octets() + " has no samples in the last five minutes");
    }
    double serverNowS = serverS + clockS.getAsDouble() - askedS;
    List<LinkReading> readings = new ArrayList<>();
    for (var entry : octets.entrySet()) {
      String link = entry.getKey();
      JsonNode speed = speeds.get(link);
      // A port that has left the switch's table keeps its old samples for a while.
      if (speed != null) {
        Map<Double, Double> ours =
            migration.containsKey(link) ? samples(migration.get(link)) : Map.of();
        var history = new CounterHistory();
        samples(entry.getValue())
            .forEach((atS, all) ->
                history.add(new CounterHistory.Sample(atS, 0, 0, all, ours.get(atS))));
        double bitsPerS = Fetcher.number(speed.path("value").path(1).asText());
        history.reading(link, bitsPerS, serverNowS).ifPresent(readings::add);
      }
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

  private static Map<Double, Double> samples(JsonNode series) throws IOException {
    Map<Double, Double> byTime = new TreeMap<>();
    for (JsonNode sample : series.path("values")) {
      byTime.put(sample.path(0).asDouble(), Fetcher.number(sample.path(1).asText()));
    }
    return byTime;
  }

  private Map<String, JsonNode> byLink(String query) throws IOException, InterruptedException {
    Map<String, JsonNode> byLink = new HashMap<>();
    for (JsonNode series : query(query)) {
      String link = series.path("metric").path(queries.linkLabel()).asText();
      if (link.isEmpty()) {
        throw new IOException(
            query + " gives a series with no label '" + queries.linkLabel() + "'");
      }
      if (byLink.put(link, series) != null) {
        throw new IOException(query + " gives more than one series for link " + link);
      }
    }
    return byLink;
  }

  private JsonNode query(String query) throws IOException, InterruptedException {
    String base = server.toString().replaceAll("/+$", "");
    URI uri = URI.create(base + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
    return Json.MAPPER.readTree(Fetcher.get(uri)).path("data").path("result");
  }
}
