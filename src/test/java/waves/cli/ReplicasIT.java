package waves.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.control.proto.Command;
import waves.net.Identity;
import waves.scheduler.IdleAgent;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.Action;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.ReadToken;
import waves.site.SiteReader;

/** The repairs that need an operator, by the commands that the manual gives. */
class ReplicasIT {
  private static final StillDispatcher STILL = new StillDispatcher(60, Map.of());

  @TempDir Path folder;
  private LocalCluster cluster;
  private ApiClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new LocalCluster(folder, 3).startAll(_ -> STILL);
    client = cluster.client(OPERATOR);
    client.evacuate(SiteReader.read(Path.of("examples/demo")));
    long index = client.replica(client.status().leader()).appliedIndex();
    until(() -> client.replica("s0").appliedIndex() >= index);
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aVouchedReplicaRestoresTheMajority() throws IOException {
    cluster.stop("s1");
    cluster.stop("s2");
    cluster.wipe("s1");
    cluster.start("s1", _ -> STILL);
    until(() -> replicas(cluster, "").contains("waves replicas --vouch s1"));
    assertThat(replicas(cluster, "--vouch s9")).startsWith("exit 2").contains("s9");

    assertThat(replicas(cluster, "--vouch s1")).startsWith("exit 0").contains("vouched for s1");

    assertThat(client.status().vms().due()).isEqualTo(14);
  }

  @Test
  void aReplacementBecomesPartOfTheMajority() throws Exception {
    try (LocalCluster next = cluster.replacing("s2", "s3");
        ApiClient nextClient = next.client(OPERATOR);
        var agent = new IdleAgent(cluster, "b-1", List.of())) {
      assertThat(replicas(next, "--replace s2")).startsWith("exit 2").contains("go together");
      cluster.stop("s2");
      assertThat(replicas(next, "--replace s7 --with s3")).contains("must be a member");
      next.start("s3", _ -> STILL);

      // The dead one counts as running until it has been silent for a moment.
      until(() -> !replicas(next, "--replace s2 --with s3").contains("s2 is running"));

      assertThat(replicas(next, "--replace s2 --with s3"))
          .startsWith("exit 0")
          .contains("the members are s0, s1, s3");
      assertThat(replicas(cluster, "")).contains("s3: a member that this cluster file lacks");
      until(() -> replicas(cluster, "--vouch s3").contains("vouched for s3"));
      until(() -> next.file.scheduler("s3").agent().toString().equals(agent.members().get("s3")));
      until(() -> sharesItsPage("s1", "https://" + next.file.scheduler("s3").api()));
      cluster.stop("s0");
      assertThat(nextClient.status().vms().due()).isEqualTo(14);

      // s0 lacks this command, so s3 leads next. The old file does not name it.
      nextClient.command(Command.newBuilder().setSetPaused(true));
      cluster.stop("s1");
      cluster.start("s0", _ -> STILL);
      assertThat(client.status().leader()).isEqualTo("s3");
      until(() -> replicas(cluster, "").startsWith("exit 0"));
      assertThat(replicas(cluster, "")).contains("s3: leader");
    }
  }

  @Test
  void aRevokedUserAndHostStayOutAfterAFailoverUntilTheyHaveNewCertificates() throws Exception {
    String token =
        ReadToken.issue(cluster.credentials(VIEWER), System.currentTimeMillis() + 600_000);
    try (ApiClient viewer = cluster.client(VIEWER);
        var _ = new IdleAgent(cluster, "b-1", List.of())) {
      until(() -> agentsAt("s0") + agentsAt("s1") + agentsAt("s2") == 3);
      assertThat(statusWith(token)).isEqualTo(200);

      assertThat(waves(cluster, "revoke scheduler:s0")).startsWith("exit 2").contains("--replace");
      assertThat(waves(cluster, "revoke vera")).startsWith("exit 2").contains("viewer:NAME");
      assertThat(waves(cluster, "revoke viewer:Vera"))
          .startsWith("exit 1")
          .contains("viewer:vera is another");
      assertThat(waves(cluster, "revoke viewer:vera")).startsWith("exit 0");
      assertThat(waves(cluster, "revoke agent:b-1")).startsWith("exit 0");
      String leader = client.status().leader();
      cluster.stop(leader);
      cluster.start(leader, _ -> STILL);

      assertThat(client.actions()).extracting(Action::detail).contains("revoke agent:b-1");
      until(() -> agentsAt("s0") + agentsAt("s1") + agentsAt("s2") == 0);
      assertThatThrownBy(viewer::status).hasMessageContaining("viewer:vera is revoked");
      until(() -> statusWith(token) == 401);
      try (var other = new IdleAgent(cluster, "b-2", List.of())) {
        until(() -> other.revoked().equals(Set.of("agent:b-1")));
      }
      until(() -> {
        Files.delete(VIEWER.file(cluster.file.credentials()));
        try (ApiClient renewed = cluster.client(VIEWER)) {
          return renewed.status().vms().due() == 14;
        }
      });
    }
  }

  @Test
  void aSchedulerWithNoLeaderKeepsARevokedOperatorOut() throws Exception {
    try (ApiClient gone = cluster.client(Identity.operator("gone"))) {
      cluster.stop("s2");
      client.command(Command.newBuilder().setRevoke("operator:gone"));
      Path kept = folder.resolve("s1/s1/revoked");
      until(() -> Files.exists(kept) && Files.size(kept) > 0);
      cluster.stop("s0");
      cluster.stop("s1");

      // It was down at the time, and has nobody to ask.
      cluster.start("s2", _ -> STILL);
      assertThatThrownBy(() -> gone.vouch("s2")).hasMessageContaining("cannot know who is revoked");
      cluster.stop("s2");
      cluster.start("s1", _ -> STILL);
      assertThatThrownBy(() -> gone.vouch("s1")).hasMessageContaining("operator:gone is revoked");

      // It waits for s0, and so applies nothing.
      cluster.wipe("s2");
      cluster.start("s2", _ -> STILL);
      until(() -> client.replica("s2").waitingFor().equals(List.of("s0")));
      assertThatThrownBy(() -> gone.vouch("s2")).hasMessageContaining("operator:gone is revoked");
    }
  }

  @Test
  @KnownBug(
      value = "revoked-scheduler-is-trusted-after-a-restart",
      failsWith = "to raise a throwable")
  void aSchedulerThatMissedARevocationTellsItsUserNothing() throws Exception {
    try (ApiClient gone = cluster.client(Identity.operator("gone"))) {
      cluster.stop("s2");
      client.command(Command.newBuilder().setRevoke("operator:gone"));
      cluster.stop("s0");
      cluster.stop("s1");
      cluster.start("s2", _ -> STILL);

      assertThatThrownBy(() -> gone.replica("s2")).isInstanceOf(IOException.class);
    }
  }

  @Test
  @KnownBug(value = "what-the-keys-do-not-guard", failsWith = "a name in the clear")
  void aDataFolderTellsItsReaderNoNames() throws Exception {
    client.command(Command.newBuilder().setRevoke("operator:gone"));
    Path kept = folder.resolve("s1/s1/revoked");
    until(() -> Files.exists(kept) && Files.size(kept) > 0);

    assertThat(Files.readString(kept, StandardCharsets.ISO_8859_1))
        .as("a name in the clear")
        .doesNotContain("operator:gone");
  }

  @Test
  void aSchedulerThatHasLostTheOthersTakesNobodysWord() throws Exception {
    cluster.stop("s1");
    cluster.stop("s2");

    assertThatThrownBy(() -> client.vouch("s0")).hasMessageContaining("cannot know who is revoked");
  }

  @Test
  void aReplacedSchedulerCanBeRevoked() throws Exception {
    try (LocalCluster next = cluster.replacing("s2", "s3");
        var agent = new IdleAgent(cluster, "b-1", List.of())) {
      cluster.stop("s2");
      next.start("s3", _ -> STILL);
      until(() -> replicas(cluster, "--replace s3 --with s2").contains("must be a member"));
      until(() -> replicas(next, "--replace s2 --with s3").startsWith("exit 0"));

      assertThat(waves(next, "revoke scheduler:s2")).startsWith("exit 0");

      until(() -> agent.revoked().equals(Set.of("scheduler:s2")));
      assertThat(replicas(next, "")).startsWith("exit 0");

      next.stop("s3");
      cluster.stop("s0");
      cluster.stop("s1");
      cluster.start("s2", _ -> STILL);
      assertThat(replicas(cluster, "")).contains("scheduler:s2 is revoked");
    }
  }

  @Test
  void aReplacementWhoseLeaderFallsIsNotSaidToHaveFailed() throws Exception {
    String leader = client.status().leader();
    List<String> others = Stream.of("s0", "s1", "s2").filter(id -> !id.equals(leader)).toList();
    cluster.stop(others.getFirst());
    var replace =
        HttpRequest.newBuilder(
                URI.create(
                    "https://" + cluster.file.scheduler(leader).api() + "/v1/replica/replace"))
            .header("Content-Type", "application/json")
            .POST(
                BodyPublishers.ofString(
                    "{\"dead\": \"%s\", \"id\": \"s3\", \"raft\": \"%s\"}"
                        .formatted(
                            others.getFirst(), cluster.file.scheduler(others.getFirst()).raft())));

    try (HttpClient http = https(OPERATOR)) {
      var answer = http.sendAsync(replace.build(), BodyHandlers.ofString());
      cluster.stop(others.getLast());

      assertThat(answer.get().statusCode()).as(answer.get().body()).isEqualTo(503);
    }
  }

  @Test
  void theLeaderJudgesTheCallerForWhomAFollowerReads() throws Exception {
    String follower = client.status().leader().equals("s0") ? "s1" : "s0";
    client.command(Command.newBuilder().setRevoke("viewer:vera"));

    try (HttpClient http = https(Identity.scheduler(follower))) {
      var read =
          HttpRequest.newBuilder(
              URI.create(
                  "https://"
                      + cluster.file.scheduler(client.status().leader()).api()
                      + "/v1/actions"));
      var forVera = read.copy().header("Waves-On-Behalf", "1 viewer%3Avera").build();

      assertThat(http.send(read.build(), BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      assertThat(http.send(forVera, BodyHandlers.discarding()).statusCode()).isEqualTo(401);
    }
  }

  private HttpClient https(Identity user) throws IOException {
    return HttpClient.newBuilder()
        .proxy(HttpClient.Builder.NO_PROXY)
        .sslContext(cluster.credentials(user).context(_ -> true))
        .build();
  }

  /** Whether its page can fail over to that origin, and a page from there to it. */
  private boolean sharesItsPage(String id, String origin) throws Exception {
    String own = "https://" + cluster.file.scheduler(id).api();
    try (HttpClient http = https(OPERATOR)) {
      var page = HttpRequest.newBuilder(URI.create(own + "/"));
      var report = HttpRequest.newBuilder(URI.create(own + "/v1/report")).header("Origin", origin);
      return http.send(page.build(), BodyHandlers.ofString()).body().contains(origin)
          && http.send(report.build(), BodyHandlers.discarding())
              .headers()
              .allValues("Access-Control-Allow-Origin")
              .contains(origin);
    }
  }

  private int agentsAt(String id) throws IOException {
    return client.replica(id).agents();
  }

  private int statusWith(String token) throws Exception {
    var anonymous = SSLContext.getInstance("TLS");
    anonymous.init(
        null, new TrustManager[] {cluster.credentials(OPERATOR).trustManager(_ -> true)}, null);
    URI status = URI.create("https://" + cluster.file.scheduler("s0").api() + "/v1/status");
    try (var http = HttpClient.newBuilder().sslContext(anonymous).build()) {
      var request = HttpRequest.newBuilder(status).header("Authorization", "Bearer " + token);
      return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }
  }

  static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(60)).ignoreExceptions().until(condition);
  }

  private static String replicas(LocalCluster of, String options) {
    return waves(of, "replicas " + options);
  }

  static String waves(LocalCluster of, String words) {
    String[] line = (words + " --cluster=").split(" +");
    line[line.length - 1] += of.path;
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    return "exit " + Main.commandLine(line).setOut(out).setErr(out).execute(line) + "\n" + text;
  }
}
