package waves.cli.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static waves.scheduler.LocalCluster.OPERATOR;
import static waves.scheduler.LocalCluster.VIEWER;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.agent.Agent;
import waves.agent.AgentConfig;
import waves.agent.HealthChecks;
import waves.agent.hypervisor.HypervisorDriver;
import waves.cli.Main;
import waves.net.Address;
import waves.net.AgentAuthority;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.net.Role;
import waves.scheduler.LocalCluster;
import waves.scheduler.StillDispatcher;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.JoinToken;
import waves.site.Host;
import waves.site.Site;
import waves.site.SiteReader;

/** Hosts join a running cluster by the commands that the manual gives. */
class JoinIT {
  private static final StillDispatcher STILL = new StillDispatcher(60, Map.of());

  private final ExecutorService agents = Executors.newCachedThreadPool();
  private final Path folder;
  private final LocalCluster cluster;

  JoinIT(@TempDir Path folder) throws IOException {
    this.folder = folder;
    cluster = new LocalCluster(folder, 3).startAll(_ -> STILL);
  }

  @AfterEach
  void stop() {
    agents.shutdownNow();
    agents.close();
    cluster.close();
  }

  @Test
  void hostsThatJoinAreWrittenToASite() throws IOException {
    String token = invite("a-*,b-1");
    assertThat(join(token, "a-1", "--hall", "old", "--rack", "r 1")).startsWith("exit 0");
    assertThat(join(token, "a-1")).as("again, with its settings kept").startsWith("exit 0");
    assertThat(join(token, "b-1", "--hall", "new")).startsWith("exit 0");
    assertThat(join(token, "b-1", "--", "--verfy=ping")).startsWith("exit 2").contains("--verfy");
    runAgent("a-1");
    runAgent("b-1");
    try (ApiClient client = cluster.client(VIEWER)) {
      until(() -> client.found().hosts().size() == 2);
    }

    Path site = folder.resolve("site");
    assertThat(operator(cluster, "survey --write-site " + site + " --link old,far,40"))
        .startsWith("exit 2")
        .contains("new, old");
    assertThat(operator(cluster, "survey --write-site " + site + " --link old,new,40"))
        .startsWith("exit 0")
        .contains("No --rack was given to b-1");

    Site written = SiteReader.read(site);
    assertThat(written.hosts()).extracting(Host::rackKey).containsExactly("old/r 1", "new/unknown");
    assertThat(written.vms())
        .extracting(vm -> vm.name() + " " + vm.host() + " " + (vm.memoryBytes() >> 30))
        .containsExactly("on-a-1 a-1 1", "on-b-1 b-1 1");
    assertThat(written.links().getFirst().bytesPerS()).isEqualTo(5e9);

    anOlderCopyOfTheSiteIsRefused(site);
  }

  private void anOlderCopyOfTheSiteIsRefused(Path site) throws IOException {
    cluster.credentials(Identity.operator("ana"));
    String asAna = " --for 1s --as operator:ana";
    String asOlga = " --for 1s --as " + OPERATOR;
    operator(cluster, "survey " + site + asOlga);
    Path newer = folder.resolve("newer");
    assertThat(operator(cluster, "survey --write-site " + newer + asAna))
        .contains("rules in force");
    assertThat(operator(cluster, "survey --dry-run " + newer + asAna)).contains("change nothing");
    Path yaml = newer.resolve("site.yaml");
    Files.writeString(yaml, Files.readString(yaml).replace("downtime_ms: 300", "downtime_ms: 100"));
    String change = "max_downtime_ms goes from \"300\" to \"100\"";
    assertThat(operator(cluster, "survey --dry-run " + newer + asAna))
        .startsWith("exit 0")
        .contains(change);
    assertThat(operator(cluster, "survey " + newer + asAna)).contains(change);

    for (String command : List.of("survey ", "survey --dry-run ")) {
      assertThat(operator(cluster, command + site + asOlga))
          .startsWith("exit 2")
          .contains("would undo what \"ana\" changed", "--overwrite");
    }
    assertThat(operator(cluster, "survey --overwrite " + site + asOlga))
        .contains("max_downtime_ms goes from \"100\" to \"300\"");
  }

  @Test
  void joiningAgainKeepsTheOptionsThatAreNotGivenAgain() throws IOException {
    String token = invite("a-1");
    String program = "/opt/it's a \\ \"$check\"";
    assertThat(
            join(
                token,
                "a-1",
                "--",
                "--advertise=*=a-1:1",
                "--verify",
                "ping",
                "--on-resume",
                program))
        .startsWith("exit 0");
    assertThat(join(token, "a-1", "--", "--verify=tcp:22")).startsWith("exit 0");

    assertThat(new MachineFolder(folder.resolve("a-1")).options(Role.AGENT).words())
        .containsExactly("--advertise=*=a-1:1", "--on-resume", program, "--verify=tcp:22");
  }

  @Test
  void joiningAgainWithAddressesToAdvertiseListensOnThem() throws IOException {
    String token = invite("a-1");
    var machine = new MachineFolder(folder.resolve("a-1"));
    assertThat(join(token, "a-1")).startsWith("exit 0");

    assertThat(join(token, "a-1", "--", "--advertise=north=127.0.0.2:7410")).startsWith("exit 0");
    assertThat(machine.setting(Role.AGENT, "LISTEN")).contains("0.0.0.0:7410");

    assertThat(join(token, "a-1", "--listen=127.0.0.3:9")).startsWith("exit 0");
    assertThat(join(token, "a-1", "--", "--advertise=north=127.0.0.2:7410")).startsWith("exit 0");
    assertThat(machine.setting(Role.AGENT, "LISTEN")).contains("127.0.0.3:9");
  }

  @Test
  void aHostJoinsThoughTheFirstSchedulerHasNoAddress() throws Exception {
    JoinToken said = JoinToken.read(invite("a-1"));
    // Java refuses this name by itself, and asks no resolver.
    String gone =
        said.cluster().replace(cluster.file.scheduler("s0").agent().toString(), "[:::]:1");
    var token =
        new JoinToken(
            said.hosts(),
            said.issuedEpochMs(),
            said.issuedEpochMs() + 600_000,
            gone,
            said.authority());

    assertThat(join(token.signedBy(cluster.credentials(OPERATOR)), "a-1")).startsWith("exit 0");
  }

  @Test
  void aTokenMayHaveBeenSavedOnWindows() throws IOException {
    String text = "\ufeff" + invite("a-1").replaceAll(".{80}", "$0\u00a0\r\n");
    Path file = Files.writeString(folder.resolve("token.txt"), text, StandardCharsets.UTF_16LE);

    assertThat(join(file.toString(), "a-1")).startsWith("exit 0");
  }

  @Test
  void aTokenIsGoodOnlyForItsHostsAndItsTime() throws Exception {
    String token = invite("a-*");
    JoinToken said = JoinToken.read(token);
    long now = System.currentTimeMillis();
    var past = new JoinToken(said.hosts(), now - 2, now - 1, said.cluster(), said.authority());
    String[] parts = token.split("\\.");
    parts[1] = invite("*").split("\\.")[1];

    assertThat(join(token, "b-a-1")).startsWith("exit 1").contains("not for b-a-1");
    assertThat(join(String.join(".", parts), "b-1")).contains("signature is wrong");
    assertThat(join(past.signedBy(cluster.credentials(OPERATOR)), "a-1")).contains("expired");
    assertThat(join(said.signedBy(cluster.credentials(VIEWER)), "a-1")).contains("refused");
    assertThat(join(token.substring(0, 900), "a-1"))
        .startsWith("exit 2")
        .contains("not a whole token");

    assertThat(operator(cluster, "revoke agent:a-1")).startsWith("exit 0");
    assertThat(join(token, "a-1")).contains("a-1 has been revoked");
    assertThat(folder.resolve("a-1")).isEmptyDirectory();
    assertThat(join(invite("a-1"), "a-1")).startsWith("exit 0");
    assertThat(operator(cluster, "revoke " + OPERATOR))
        .startsWith("exit 2")
        .contains("only operator");
    cluster.credentials(Identity.operator("ana"));
    assertThat(operator(cluster, "revoke --as operator:ana " + OPERATOR)).startsWith("exit 0");
    assertThat(join(token, "a-2")).contains(OPERATOR + " is revoked");
  }

  @Test
  @KnownBug(value = "token-replaces-a-joined-hosts-key", failsWith = "another machine's join")
  void aTokenIsOfNoUseOnAnotherMachine() throws IOException {
    assertThat(joinElsewhere(invite("unjoined"), "unjoined"))
        .as("another machine's join")
        .startsWith("exit 1");
  }

  @Test
  void aTokenThatNamesAKeyIsOfNoUseOnAnotherMachine() throws IOException {
    String named =
        waves("join", "--print-key", "--host=a-1", "--out=" + folder.resolve("a-1"))
            .lines()
            .toList()
            .getLast();
    String token = invite(named + ",a-*");

    assertThat(joinElsewhere(token, "a-1")).startsWith("exit 1").contains("another key of a-1");
    assertThat(join(token, "a-1")).startsWith("exit 0");
    assertThat(join(token, "a-1")).as("a repeat").startsWith("exit 0");
    assertThat(JoinToken.boundTo("a-1", stored("a-1").certificate().getPublicKey()))
        .isEqualTo(named);
    assertThat(join(invite(named), "a-2")).contains("not for a-2");
    assertThat(waves("join")).startsWith("exit 2");
  }

  @Test
  void aTokenCannotReplaceTheKeyOfAHostThatHasJoined() throws IOException {
    String token = invite("a-*");
    assertThat(join(token, "a-1")).startsWith("exit 0");
    PublicKey first = stored("a-1").certificate().getPublicKey();

    assertThat(joinElsewhere(token, "a-1"))
        .startsWith("exit 1")
        .contains("another key", "waves revoke agent:a-1");
    assertThat(join(token, "a-1")).startsWith("exit 0");
    assertThat(stored("a-1").certificate().getPublicKey()).isEqualTo(first);

    assertThat(operator(cluster, "revoke agent:a-1")).startsWith("exit 0");
    assertThat(join(invite("a-1"), "a-1")).startsWith("exit 0");
    assertThat(stored("a-1").certificate().getPublicKey()).isNotEqualTo(first);
  }

  @Test
  void norThatOfAHostWhoseCertificateWasHandedOut() throws IOException {
    String token = invite("a-*");
    var machine = new MachineFolder(folder.resolve("a-1"));
    assertThat(join(token, "a-2")).startsWith("exit 0");
    Files.move(folder.resolve("a-2"), machine.path());
    Identity agent = Identity.agent("a-1");
    CertificateAuthority.open(cluster.file.credentials()).issue(List.of(agent));
    Files.copy(agent.file(cluster.file.credentials()), agent.file(machine.credentials()));
    runAgent("a-1");
    try (ApiClient client = cluster.client(VIEWER)) {
      until(() -> client.found().hosts().size() == 1);
    }

    assertThat(joinElsewhere(token, "a-1")).startsWith("exit 1").contains("another key");
    assertThat(join(token, "a-1")).startsWith("exit 0");
  }

  @Test
  void aJoinThatFailsOnceItsKeyIsLoggedCanBeRepeated() throws IOException {
    String token = invite("a-1");
    Path inTheWay = Files.createDirectories(folder.resolve("a-1")).resolve("credentials");
    Files.createFile(inTheWay);
    assertThat(join(token, "a-1")).doesNotStartWith("exit 0");
    assertThat(joinElsewhere(token, "a-1")).contains("another key");
    Files.delete(inTheWay);

    assertThat(join(token, "a-1")).startsWith("exit 0");
  }

  private String joinElsewhere(String token, String host) {
    return waves(
        "join",
        token,
        "--host=" + host,
        "--hypervisor=one-guest:x",
        "--out=" + folder.resolve("elsewhere"));
  }

  @Test
  void anOldCertificateIsRenewed() throws Exception {
    joinThrough("s0", "a-1", Instant.now().minus(Duration.ofDays(200)));

    runAgent("a-1");

    Instant far = Instant.now().plus(Duration.ofDays(360));
    until(() -> stored("a-1").certificate().getNotAfter().toInstant().isAfter(far));
  }

  @Test
  void aHostOutlivesTheRevocationOfTheSchedulerThatLetItIn() throws Exception {
    joinThrough("s2", "a-1", Instant.now());
    Future<?> first = runAgent("a-1");
    try (LocalCluster next = cluster.replacing("s2", "s3");
        ApiClient client = next.client(VIEWER)) {
      until(() -> client.found().hosts().size() == 1);
      cluster.stop("s2");
      next.start("s3", _ -> STILL);
      until(() -> operator(next, "replicas --replace s2 --with s3").startsWith("exit 0"));

      until(() -> !Credentials.describe(stored("a-1").chain()).getSigner().equals("s2"));
      assertThat(operator(next, "revoke scheduler:s2")).startsWith("exit 0");
      first.cancel(true);
      until(() -> client.found().hosts().isEmpty());
      runAgent("a-1");

      until(() -> client.found().hosts().size() == 1);
    }
  }

  @Test
  void aSchedulersFileHoldsItsOwnKeysAndNotTheRoots(@TempDir Path other) throws IOException {
    assertThat(operator(cluster, "invite --scheduler s*")).startsWith("exit 0");
    Path etc = folder.resolve("etc");

    assertThat(waves("join", folder.resolve("s1.join").toString(), "--out=" + etc))
        .startsWith("exit 0");

    try (Stream<Path> files = Files.walk(etc)) {
      assertThat(files.filter(Files::isRegularFile).map(file -> etc.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "cluster.json",
              "scheduler.env",
              "credentials/ca.pem",
              "credentials/scheduler/s1.pem",
              "credentials/signer/s1.pem");
    }
    try (var foreign = new LocalCluster(other, 1)) {
      operator(foreign, "invite --scheduler s0");
      assertThat(waves("join", other.resolve("s0.join").toString(), "--out=" + etc))
          .startsWith("exit 2")
          .contains("another cluster");
    }
  }

  @Test
  void aSchedulerIsNotGivenTheOptionsOfAHost() {
    assertThat(operator(cluster, "invite --scheduler s1")).startsWith("exit 0");
    Path etc = folder.resolve("etc");
    String invitation = folder.resolve("s1.join").toString();

    assertThat(waves("join", invitation, "--hall=old", "--out=" + etc))
        .startsWith("exit 2")
        .contains("--hall is for a host");
    assertThat(etc).doesNotExist();

    assertThat(waves("join", invitation, "--out=" + etc)).startsWith("exit 0");
    assertThat(waves("join", "--out=" + etc)).startsWith("exit 2").contains("scheduler.env");
  }

  /** Leaves the host's files as if this scheduler had let it in at that time. */
  private void joinThrough(String scheduler, String host, Instant then) throws Exception {
    assertThat(join(invite(host), host)).startsWith("exit 0");
    Credentials own = stored(host);
    own.renew(
        AgentAuthority.load(cluster.file.credentials(), scheduler)
            .orElseThrow()
            .certify(host, own.certificate().getPublicKey(), then.toEpochMilli(), then));
  }

  private Credentials stored(String host) throws IOException {
    return Credentials.load(folder.resolve(host, "credentials"), Identity.agent(host));
  }

  private Future<?> runAgent(String host) throws IOException {
    var etc = new MachineFolder(folder.resolve(host));
    URI hypervisor = URI.create(etc.setting(Role.AGENT, "HYPERVISOR").orElseThrow());
    var config =
        new AgentConfig(
            host,
            etc.setting(Role.AGENT, "WAVES_HALL").orElse(""),
            etc.setting(Role.AGENT, "WAVES_RACK").orElse(""),
            ClusterFile.read(etc.clusterFile()),
            hypervisor,
            HypervisorDriver.of(hypervisor),
            new Address("127.0.0.1", 0),
            Map.of(),
            null,
            1,
            ProcessClock.machine(),
            null,
            HealthChecks.NONE);
    return agents.submit(() -> {
      try (var agent = new Agent(config)) {
        agent.run();
      }
      return true;
    });
  }

  private String invite(String hosts) {
    return operator(cluster, "invite --host " + hosts).lines().toList().getLast();
  }

  private String join(String token, String host, String... more) {
    Stream<String> line =
        Stream.of(
            "join",
            token,
            "--host=" + host,
            "--hypervisor=one-guest:x",
            "--out=" + folder.resolve(host));
    return waves(Stream.concat(line, Stream.of(more)).toArray(String[]::new));
  }

  private static String operator(LocalCluster of, String words) {
    return waves((words + " --cluster=" + of.path).split(" "));
  }

  private static String waves(String... line) {
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    return "exit " + Main.commandLine(line).setOut(out).setErr(out).execute(line) + "\n" + text;
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(60)).ignoreExceptions().until(condition);
  }
}
