package waves.scheduler.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.SetBudget;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.OldCertificates;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.Ack;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.ReadToken;
import waves.scheduler.api.VmStatus;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.Vm;

/** The API of three real schedulers, as an HTTP client sees it. */
class ApiIT {
  private static final String PAUSE = "{\"id\": \"%s\", \"set_paused\": false}";
  private static final StillDispatcher DISPATCHER =
      new StillDispatcher(60, Map.of("wiki", "No room."));

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static ApiClient client;

  @BeforeAll
  static void start() throws IOException {
    cluster = new LocalCluster(folder, 3).startAll(_ -> DISPATCHER);
    client = cluster.client(OPERATOR);
    assertThat(client.evacuate(SiteReader.read(Path.of("examples/demo"))).vms()).isEqualTo(14);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void anAcknowledgedCommandAndItsIdOutliveTheLeader() throws IOException {
    var budget = SetBudget.newBuilder().setLink("south").setBytesPerS(1e8);
    Command.Builder command = Command.newBuilder().setId("once").setSetBudget(budget);
    Ack first = client.command(command);
    String leader = client.status().leader();
    cluster.stop(leader);

    assertThat(client.status().links().getLast().budgetBytesPerS()).isEqualTo(1e8);
    assertThat(client.command(command)).isEqualTo(first);
    assertThat(client.actions()).filteredOn(action -> action.id().equals("once")).hasSize(1);

    cluster.start(leader, _ -> DISPATCHER);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> send(null, at(leader, "/readyz")).statusCode() == 200);
  }

  @Test
  void onlyHealthIsOpenToStrangers() throws Exception {
    for (var path : description().path("paths").properties()) {
      var request =
          path.getValue().has("get") ? leader(path.getKey()) : post(leader(path.getKey()), "{}");
      assertThat(send(null, request).statusCode())
          .as(path.getKey())
          .isEqualTo(path.getKey().endsWith("z") ? 200 : 401);
    }
    assertThatThrownBy(() -> send(Identity.agent("a-1"), leader("/v1/status")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aSessionEndsWithItsCertificate() throws Exception {
    var brief = Identity.viewer("brief");
    var request = leader("/v1/replica").build();
    Instant end = Instant.now().plusSeconds(3);
    OldCertificates.issue(cluster.file.credentials(), brief, end);
    try (var http =
        HttpClient.newBuilder()
            .sslContext(Credentials.load(cluster.file.credentials(), brief).context(_ -> true))
            .build()) {
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> {
            try {
              return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 401;
            } catch (IOException tooLateForAHandshake) {
              return true;
            }
          });
    }
    assertThat(Instant.now()).isAfter(end.minusSeconds(1));
  }

  @Test
  void viewersSchedulersAndTokensChangeNothing() throws Exception {
    String token =
        "Bearer "
            + ReadToken.issue(cluster.credentials(OPERATOR), System.currentTimeMillis() + 600_000);
    for (var path : description().path("paths").properties()) {
      if (path.getValue().has("post")) {
        var request = post(leader(path.getKey()), PAUSE.formatted("forbidden"));
        // Joining goes by its own token alone.
        int refused = path.getKey().equals("/v1/join") ? 401 : 403;
        assertThat(send(VIEWER, request).statusCode()).isEqualTo(refused);
        assertThat(send(Identity.scheduler("s0"), request).statusCode()).isEqualTo(refused);
        assertThat(send(null, request.header("Authorization", token)).statusCode())
            .isEqualTo(refused);
      }
    }
    assertThat(client.actions()).extracting(Action::id).doesNotContain("forbidden");
    assertThat(send(null, follower("/v1/status").header("Authorization", token)).statusCode())
        .isEqualTo(200);
  }

  @Test
  void onlyAnOperatorsCertificateReadsDefinitions() throws Exception {
    String token =
        ReadToken.issue(cluster.credentials(OPERATOR), System.currentTimeMillis() + 600_000);
    var request = follower("/v1/definitions?name=mail");

    assertThat(send(OPERATOR, request).statusCode()).isEqualTo(200);
    assertThat(send(VIEWER, request).statusCode()).isEqualTo(403);
    assertThat(send(null, request.header("Authorization", "Bearer " + token)).statusCode())
        .isEqualTo(403);
  }

  @Test
  void aTokenThatIsExpiredStretchedOrForeignIsRefused(@TempDir Path other) throws Exception {
    long now = System.currentTimeMillis();
    long soon = now + 600_000;
    List<String> tokens =
        List.of(
            ReadToken.issue(cluster.credentials(VIEWER), now - 1),
            ReadToken.issue(cluster.credentials(VIEWER), now + Duration.ofDays(30).toMillis()),
            ReadToken.issue(cluster.credentials(VIEWER), soon)
                .replace("." + soon, "." + (soon + 1)),
            ReadToken.issue(cluster.credentials(Identity.agent("a-1")), soon),
            ReadToken.issue(new LocalCluster(other, 1).credentials(VIEWER), soon),
            "a.b.c");
    for (String token : tokens) {
      assertThat(
              send(null, leader("/v1/status").header("Authorization", "Bearer " + token))
                  .statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void aCommandIsLoggedInTheCertificatesName() throws Exception {
    String body = "{\"id\": \"named\", \"user\": \"someone else\", \"set_paused\": false}";
    assertThat(send(OPERATOR, post(leader("/v1/commands"), body)).statusCode()).isEqualTo(200);
    assertThat(client.actions())
        .filteredOn(action -> action.id().equals("named"))
        .extracting(Action::user)
        .containsExactly("olga");
  }

  @Test
  void aFollowerFetchesReadsAndRedirectsCommands() throws Exception {
    var read = send(VIEWER, follower("/v1/vm?name=wiki"));
    assertThat(Json.MAPPER.readValue(read.body(), VmStatus.class).reason()).isEqualTo("No room.");
    var command = send(OPERATOR, post(follower("/v1/commands"), PAUSE.formatted("redirected")));
    assertThat(command.statusCode()).isEqualTo(307);
    assertThat(command.headers().firstValue("Location"))
        .contains(leader("/v1/commands").build().uri().toString());
  }

  @Test
  void badRequestsGetTheirCauseAndReachNoLog() throws Exception {
    Map<String, String> causes =
        Map.of(
            "{",
            "not a command",
            "{\"set_paused\": true}",
            "needs an id",
            "{\"id\": \"bad\"}",
            "asks for nothing",
            "{\"id\": \"bad\", \"set_pause\": true}",
            "set_pause",
            "{\"id\": \"bad\", \"survey\": {}}",
            "hall",
            "{\"id\": \"bad\", \"survey\": {\"flow_from\": [0]}}",
            "one length",
            "{\"id\": \"bad\", \"survey\": {\"flow_from\": [0], \"flow_to\": [1],"
                + " \"flow_bytes_per_s\": [1]}}",
            "beyond the end");
    for (var bad : causes.entrySet()) {
      var response = send(OPERATOR, post(leader("/v1/commands"), bad.getKey()));
      assertThat(response.statusCode()).as(bad.getKey()).isEqualTo(400);
      assertThat(response.body()).contains(bad.getValue());
    }
    var form =
        leader("/v1/commands")
            .header("Content-Type", "text/plain")
            .POST(BodyPublishers.ofString(PAUSE.formatted("bad")));
    assertThat(send(OPERATOR, form).statusCode()).isEqualTo(415);
    assertThat(send(VIEWER, leader("/v1/vm?name=nobody")).statusCode()).isEqualTo(404);
    assertThat(send(VIEWER, leader("/v1/vms?state=asleep")).statusCode()).isEqualTo(400);
    assertThat(client.actions()).extracting(Action::id).doesNotContain("bad");
  }

  @Test
  void aBodyPastTheLimitIsRefusedBeforeItIsSent() throws Exception {
    var api = cluster.file.scheduler(client.status().leader()).api();
    var sockets = cluster.credentials(OPERATOR).context(_ -> true).getSocketFactory();
    try (var socket = sockets.createSocket(api.host(), api.port())) {
      String head =
          "POST /v1/commands HTTP/1.1\r\n"
              + "Host: s\r\n"
              + "Content-Type: application/json\r\n"
              + "Content-Length: %d\r\n\r\n";
      socket
          .getOutputStream()
          .write(head.formatted(Bodies.MAX_BYTES + 1).getBytes(StandardCharsets.US_ASCII));
      assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII))
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void anEvacuationThatWillNotFitNeedsAnyway() throws Exception {
    Site demo = SiteReader.read(Path.of("examples/demo"));
    var huge = new Vm("huge", "a-1", 1L << 40, 1, "", "", "", 1, 0, null, null, List.of());
    Site site = demo.withVms(Stream.concat(demo.vms().stream(), Stream.of(huge)).toList());
    var evacuate = Evacuate.newBuilder().setInventory(Inventories.encode(site));

    Ack refused = client.command(Command.newBuilder().setEvacuate(evacuate));
    assertThat(refused.accepted()).isFalse();
    assertThat(refused.doesNotFit()).isTrue();
    assertThat(refused.message()).contains("no host for 1 VM", "anyway");
    assertThat(client.vms()).hasSize(14);
    String repeat = "{\"id\": \"again\", \"evacuate\": {}}";
    assertThat(send(OPERATOR, post(leader("/v1/commands"), repeat)).statusCode()).isEqualTo(200);

    var fitting = Evacuate.newBuilder().setInventory(Inventories.encode(demo));
    for (boolean anyway : List.of(false, true)) {
      var late = Command.newBuilder().setId(refused.id()).setEvacuate(fitting.setAnyway(anyway));
      assertThat(client.command(late)).isEqualTo(refused);
    }
  }

  @Test
  void aRefusalForAnUnknownRackIsLogged() throws IOException {
    var evacuate = Evacuate.newBuilder().addRacks("nowhere" + "!".repeat(100_000));
    Ack refused = client.command(Command.newBuilder().setId("rack").setEvacuate(evacuate));

    assertThat(refused.doesNotFit()).isFalse();
    assertThat(refused.message()).contains("no rack nowhere").hasSizeLessThan(5_000);
    assertThat(client.actions())
        .filteredOn(action -> action.id().equals("rack"))
        .extracting(Action::accepted)
        .containsExactly(false);
  }

  @Test
  void theDescriptionIsPublishedAndEveryAnswerFitsIt() throws Exception {
    JsonNode description = description();
    Path published = Path.of("docs/openapi.json");
    Path served = Path.of("target/openapi.json");
    Json.write(served, description);
    assertThat(Json.read(published, JsonNode.class))
        .as("copy %s to %s", served, published)
        .isEqualTo(description);
    for (var path : description.path("paths").properties()) {
      JsonNode schema = path.getValue().at("/get/responses/200/content/application~1json/schema");
      if (!schema.isMissingNode()) {
        Identity reader = path.getKey().equals("/v1/definitions") ? OPERATOR : VIEWER;
        var response = send(reader, leader(path.getKey() + "?name=mail"));
        assertThat(response.statusCode()).as(path.getKey()).isEqualTo(200);
        assertThat(
                new SchemaCheck(description)
                    .misfits(Json.MAPPER.readTree(response.body()), schema, path.getKey()))
            .isEmpty();
      }
    }
  }

  @Test
  void theAlertRulesAndTheDashboardUseOnlyMetricsThatTheLeaderServes() throws Exception {
    String metrics = send(VIEWER, leader("/metrics")).body();
    assertThat(metrics).contains("waves_vms{state=\"blocked\"} 1.0", "waves_scheduler_leader 1.0");
    // This cluster makes no forecast, and so has no time of finishing.
    String rules =
        Files.readString(Path.of("packaging/prometheus/alerts.yml"))
            + Files.readString(Path.of("packaging/prometheus/dashboard.json"))
                .replace("waves_finish_timestamp_seconds", "");
    assertThat(
            Pattern.compile("waves_[a-z_]+").matcher(rules).results().map(found -> found.group()))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
    assertThat(send(VIEWER, follower("/metrics")).body())
        .contains("waves_scheduler_leader 0.0")
        .doesNotContain("waves_vms");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id': 'w', 'exclude': {'vms': ['mail']}}                       | exclude.excluded
          {'id': 'w', 'cordon': {'host': 'b-1', 'cordoned': null}}        | cordon.cordoned
          {'id': 'w', 'allowStaging': {'everything': true}}               | allow_staging.allowed
          {'id': 'w', 'set_paused': false} {'id': 'x', 'set_paused': true} | more than one command
          {'id': 'w', 'set_paused': true, 'set_paused': false}            | Duplicate field
          {'id': 'w\\ud800', 'set_paused': true}                          | surrogate
          """)
  void aCommandIsTakenWholeOrNotAtAll(String body, String cause) throws Exception {
    var answer = send(OPERATOR, post(leader("/v1/commands"), body.replace('\'', '"')));
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains(cause);
  }

  @Test
  void headAnswersAsGetWould(@TempDir Path other) throws Exception {
    assertThat(send(null, leader("/readyz").HEAD()).statusCode()).isEqualTo(200);
    assertThat(send(null, leader("/v1/status").HEAD()).statusCode()).isEqualTo(401);
    try (var minority = new LocalCluster(other, 3)) {
      minority.start("s0", _ -> DISPATCHER);
      var ready = URI.create("https://" + minority.file.scheduler("s0").api() + "/readyz");
      var tls = minority.credentials(VIEWER).context(_ -> true);
      try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
        var head = HttpRequest.newBuilder(ready).HEAD().build();
        assertThat(http.send(head, BodyHandlers.discarding()).statusCode()).isEqualTo(503);
      }
    }
  }

  private static JsonNode description() throws Exception {
    return Json.MAPPER.readTree(send(VIEWER, leader("/v1/openapi.json")).body());
  }

  private static HttpRequest.Builder leader(String path) throws IOException {
    return at(client.status().leader(), path);
  }

  private static HttpRequest.Builder follower(String path) throws IOException {
    return at(client.status().leader().equals("s0") ? "s1" : "s0", path);
  }

  private static HttpRequest.Builder at(String id, String path) {
    return HttpRequest.newBuilder(URI.create("https://" + cluster.file.scheduler(id).api() + path));
  }

  private static HttpRequest.Builder post(HttpRequest.Builder request, String json) {
    return request.header("Content-Type", "application/json").POST(BodyPublishers.ofString(json));
  }

  private static HttpResponse<String> send(@Nullable Identity as, HttpRequest.Builder request)
      throws Exception {
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(null, new TrustManager[] {cluster.credentials(VIEWER).trustManager(_ -> true)}, null);
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(as == null ? tls : cluster.credentials(as).context(_ -> true))
            .build()) {
      return http.send(request.build(), BodyHandlers.ofString());
    }
  }
}
