package waves.scheduler.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.planner.links.LinkReading;
import waves.site.BadInput;

class PrometheusCountersTest {
  private static final String NORTH_SPEED = speed("north", "8e9");
  private static final String NORTH_OCTETS = octets("north");
  private static final LinkReading NORTH = new LinkReading("north", 1e9, 20, null, 15, 30);

  private final Map<String, String> series =
      new ConcurrentHashMap<>(
          Map.of("time()", "1045.0, \"1045\"", "speed", NORTH_SPEED, "out[5m]", NORTH_OCTETS));
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private volatile @Nullable String wanted;
  @TempDir Path folder;

  PrometheusCountersTest() throws IOException {
    server.createContext("/api/v1/query", this::answer);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void samplesKeepTheirAgeOnTheServersOwnClock() throws Exception {
    assertThat(read(counters(null))).containsExactly(NORTH);
  }

  @Test
  void theWayInHasReadingsOfItsOwn() throws Exception {
    series.put("in[5m]", NORTH_OCTETS);
    assertThat(read(counters(null))).containsExactly(NORTH, NORTH.ofWayIn());
  }

  @Test
  void portsWithNoDescriptionOrNoSpeedAreSkipped() throws Exception {
    series.put("speed", String.join(",", speed("", "1e9"), speed("odd", "NaN"), NORTH_SPEED));
    series.put("out[5m]", String.join(",", octets(""), octets(""), octets("odd"), NORTH_OCTETS));
    assertThat(read(counters(null))).containsExactly(NORTH);
  }

  @Test
  void aSwitchWithAThousandPortsScrapedEverySecondIsRead() throws Exception {
    series.put("out[5m]", NORTH_OCTETS + unnamedPorts(300));
    series.put("out[75s]", NORTH_OCTETS + unnamedPorts(75));
    PrometheusCounters counters = counters(null);
    assertThat(read(counters)).containsExactly(NORTH);
    series.remove("out[5m]");
    assertThat(read(counters)).as("it does not try the long answer again").containsExactly(NORTH);
  }

  private static String unnamedPorts(int samples) {
    String sample = "[1799333613.123, \"123456789012345\"]";
    String values = sample + ("," + sample).repeat(samples - 1);
    return ",{%s, \"values\": [%s]}".formatted(labels(""), values).repeat(1000);
  }

  @Test
  void portsOfOneNameAddUp() throws Exception {
    series.put("speed", NORTH_SPEED + "," + NORTH_SPEED);
    series.put("out[5m]", NORTH_OCTETS + "," + NORTH_OCTETS);
    assertThat(read(counters(null)))
        .containsExactly(new LinkReading("north", 2e9, 40, null, 15, 30));
  }

  @Test
  void aSeriesThatHasEndedDoesNotHideTheOthers() throws Exception {
    String ended = "{%s, \"values\": [[940, \"7\"], [955, \"900\"]]}".formatted(port(2));
    series.put("speed", NORTH_SPEED.replace(labels("north"), port(1)));
    series.put("out[5m]", NORTH_OCTETS.replace(labels("north"), port(1)) + "," + ended);
    assertThat(read(counters(null))).containsExactly(NORTH);
  }

  @Test
  void aStuckPortStaysInDoubtOnceItsLastChangeHasLeftTheRange() throws Exception {
    String speed = NORTH_SPEED.replace(labels("north"), "%s");
    series.put("speed", speed.formatted(port(1)) + "," + speed.formatted(port(2)));
    String counts = "{%s, \"values\": [[985, \"%s\"], [1000, \"%s\"], [1015, \"%s\"]]}";
    String busy = counts.formatted(port(1), "1e9", "2e9", "3e9") + ",";
    PrometheusCounters counters = counters(null);
    series.put("out[5m]", busy + counts.formatted(port(2), "1e9", "2e9", "3e9"));
    assertThat(read(counters)).singleElement().matches(reading -> !reading.partial());
    series.put("out[5m]", busy + counts.formatted(port(2), "3e9", "3e9", "3e9"));
    assertThat(read(counters)).singleElement().matches(LinkReading::partial);
  }

  @Test
  void aPortThatStuckBeforeTheSchedulerStartedIsInDoubt() throws Exception {
    String speed = NORTH_SPEED.replace(labels("north"), "%s");
    series.put("speed", speed.formatted(port(1)) + "," + speed.formatted(port(2)));
    String counts = "{%s, \"values\": [[985, \"%s\"], [1000, \"%s\"], [1015, \"%s\"]]}";
    series.put(
        "out[5m]",
        counts.formatted(port(1), "1e9", "2e9", "3e9")
            + ","
            + counts.formatted(port(2), "3e9", "3e9", "3e9"));

    assertThat(read(counters(null)).getFirst().partial()).as("in doubt").isTrue();
  }

  @Test
  void aPortWithASpeedAndNoCountLeavesItsLinkUnknown() throws Exception {
    String speed = NORTH_SPEED.replace(labels("north"), "%s");
    series.put("speed", speed.formatted(port(1)) + "," + speed.formatted(port(2)));
    series.put("out[5m]", NORTH_OCTETS.replace(labels("north"), port(1)));
    assertThat(read(counters(null))).singleElement().matches(LinkReading::partial);
  }

  private static String port(int index) {
    return "\"metric\": {\"ifAlias\": \"north\", \"ifIndex\": \"%d\"}".formatted(index);
  }

  @Test
  void aLabelThatNoSeriesHasIsAnError() {
    series.put("out[5m]", octets(""));
    assertThatThrownBy(() -> read(counters(null))).hasMessageContaining("label 'ifAlias'");
  }

  @Test
  void credentialsComeFromAFileThatMayBeRotated() throws Exception {
    Path file = Files.writeString(folder.resolve("auth"), "Basic olga:pass word\r\n");
    PrometheusCounters counters = counters(file);
    wanted = "Basic b2xnYTpwYXNzIHdvcmQ=";
    assertThat(read(counters)).containsExactly(NORTH);

    Files.writeString(file, "Bearer s3cret\n");
    assertThatThrownBy(() -> read(counters))
        .hasMessage("HTTP status 401: it refuses the credentials in " + file);
    wanted = "Bearer s3cret";
    assertThat(read(counters)).containsExactly(NORTH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://u:s3cret@127.0.0.1", "http://u:s3cret @127.0.0.1", "u:s3cret@127.0.0.1"})
  void aPasswordInAUrlIsRefusedAndNotRepeated(String url) {
    assertThatThrownBy(() -> Endpoint.of(url, null))
        .isInstanceOf(BadInput.class)
        .hasNoCause()
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void neitherAQueryNorABadFileIsRepeated() throws IOException {
    assertThat(Endpoint.of("http://127.0.0.1:1/snmp?auth=s3cret", null))
        .hasToString("http://127.0.0.1:1/snmp");
    Path file = Files.writeString(folder.resolve("auth"), "s3cret");
    assertThatThrownBy(() -> counters(file))
        .hasMessage(file + " must hold one line: Basic USER:PASSWORD, or Bearer TOKEN");
  }

  private PrometheusCounters counters(@Nullable Path credentials) throws IOException {
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    var queries =
        new PrometheusCounters.Queries("out", "ours", "in", "ours_in", "speed", "ifAlias");
    return new PrometheusCounters(Endpoint.of(url, credentials), queries, () -> 7);
  }

  private static List<LinkReading> read(PrometheusCounters counters) throws Exception {
    return counters.read(Duration.ZERO);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String given = exchange.getRequestHeaders().getFirst("Authorization");
    String query = exchange.getRequestURI().getQuery().substring("query=".length());
    boolean allowed = Objects.equals(given, wanted);
    String body =
        allowed
            ? "{\"data\": {\"result\": [" + series.getOrDefault(query, "") + "]}}"
            : "refused: " + given;
    exchange.sendResponseHeaders(allowed ? 200 : 401, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private static String speed(String link, String bitsPerS) {
    return "{%s, \"value\": [1045, \"%s\"]}".formatted(labels(link), bitsPerS);
  }

  private static String octets(String link) {
    return "{%s, \"values\": [[985, \"0\"], [1000, \"100\"], [1015, \"400\"]]}"
        .formatted(labels(link));
  }

  private static String labels(String link) {
    return link.isEmpty() ? "\"metric\": {}" : "\"metric\": {\"ifAlias\": \"" + link + "\"}";
  }
}
