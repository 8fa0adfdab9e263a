package waves.scheduler.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.planner.LinkReading;

class CountersTest {
  private final ExporterCounters exporter =
      new ExporterCounters(URI.create("http://unused"), () -> 0);

  @Test
  void ratesComeFromTwoSamplesAndATrunksPortsAddUp() throws IOException {
    String page =
        """
        # TYPE waves_link_octets_total counter
        waves_link_speed_bits_per_second{port="1",link="a \\"b\\", link=\\"c\\""} 8e3
        waves_link_speed_bits_per_second{port="2",link="a \\"b\\", link=\\"c\\""} 8000
        waves_link_octets_total{link="a \\"b\\", link=\\"c\\""} %d
        waves_link_migration_octets_total{link="a \\"b\\", link=\\"c\\""} %d
        node_load1 0.5
        """;
    assertThat(exporter.readings(page.formatted(100, 10), 0, 1, 1)).isEmpty();
    assertThat(exporter.readings(page.formatted(600, 110), 0.5, 1.5, 1.5))
        .containsExactly(new LinkReading("a \"b\", link=\"c\"", 2000, 1000, 200.0, 0.5, 0));
  }

  @Test
  void aCounterThatWasResetGivesNoRateUntilItHasTwoNewSamples() throws IOException {
    exporter.readings(page(5000), 0, 0, 0);
    assertThat(exporter.readings(page(10), 1, 1, 1)).isEmpty();
    assertThat(exporter.readings(page(110), 1, 2, 2).getFirst().totalBytesPerS()).isEqualTo(100);
  }

  @Test
  void aSampleTakenAcrossAFreezeIsNotTrustedForItsTime() throws IOException {
    exporter.readings(page(0), 0, 0, 0);
    assertThat(exporter.readings(page(100), 1, 1, 9)).isEmpty();
    assertThat(exporter.readings(page(1000), 1, 10, 10)).as("it may have been a leap").isEmpty();
    assertThat(exporter.readings(page(1100), 1, 11, 11).getFirst().totalBytesPerS()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 19, 3600})
  void aLeapOfTheClockDoesNotThinTheRates(double leapS) throws IOException {
    List<LinkReading> readings = new ArrayList<>();
    for (int poll = 0; poll < 8; poll++) {
      double atS = 0.25 * poll + (poll < 4 ? 0 : leapS);
      readings.addAll(exporter.readings(page(25L * poll), 0.25, atS, atS));
    }
    assertThat(readings).extracting(LinkReading::totalBytesPerS).hasSize(4).containsOnly(100.0);
  }

  @Test
  void anExporterThatIsAlwaysSlowIsReadOverALongSpan() throws IOException {
    List<LinkReading> readings = List.of();
    for (int poll = 0; poll < 25; poll++) {
      readings = exporter.readings(page(100L * poll), 0.25, poll, poll + 0.75);
    }
    assertThat(readings).containsExactly(new LinkReading("a", 1000, 100, null, 15, 0.375));
  }

  @Test
  void aPageWithoutLinksIsAnError() {
    assertThatThrownBy(() -> exporter.readings("<html>", 0, 0, 0))
        .hasMessageContaining("no waves_link_octets_total");
  }

  @Test
  void samplesFromPrometheusKeepTheirAgeOnItsOwnClock() throws Exception {
    Map<String, String> results =
        Map.of(
            "time()", "[1045.0, \"1045\"]",
            "speed", "[{\"metric\": {\"ifAlias\": \"north\"}, \"value\": [1045, \"8e9\"]}]",
            "out[5m]",
                "[{\"metric\": {\"ifAlias\": \"north\"}, \"values\": [[985, \"0\"], [1000,"
                    + " \"100\"], [1015, \"400\"]]}]",
            "ours[5m]", "[]");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/api/v1/query",
        exchange -> {
          String result =
              results.get(exchange.getRequestURI().getQuery().substring("query=".length()));
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(("{\"data\": {\"result\": " + result + "}}").getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
      var queries = new PrometheusCounters.Queries("out", "ours", "speed", "ifAlias");
      List<LinkReading> readings =
          new PrometheusCounters(uri, queries, () -> 7).read(Duration.ZERO);
      assertThat(readings).containsExactly(new LinkReading("north", 1e9, 20, null, 15, 30));
    } finally {
      server.stop(0);
    }
  }

  private static String page(long octets) {
    return "waves_link_speed_bits_per_second{link=\"a\"} 8000\nwaves_link_octets_total{link=\"a\"} "
        + octets;
  }
}
