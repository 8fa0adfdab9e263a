package waves.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.Grant;
import waves.control.proto.Join;
import waves.control.proto.Members;
import waves.control.proto.Outcome;
import waves.control.proto.Step;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.proto.Welcome;
import waves.net.Acceptor;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;

/** A real agent, with this test as its only scheduler. */
@Timeout(60)
class AgentTest implements Connection.Listener<ToScheduler, ToAgent> {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Identity SCHEDULER = Identity.scheduler("s");

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final BlockingQueue<ToScheduler> heard = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection<ToAgent>> connections = new LinkedBlockingQueue<>();
  private final CompletableFuture<IOException> hungUp = new CompletableFuture<>();
  private Acceptor scheduler;
  private Agent agent;
  private Future<?> running;
  private Connection<ToAgent> connection;
  private Join join;

  @BeforeEach
  void startAndWelcome() throws Exception {
    CertificateAuthority.open(folder).issue(List.of(SCHEDULER, Identity.agent("b")));
    scheduler = new Acceptor(ANY_PORT, 4);
    scheduler.start(
        Credentials.load(folder, SCHEDULER),
        _ -> true,
        Connection.handler(ToScheduler.parser(), this));
    agent = new Agent(config(ANY_PORT, Map.of("link-1", new Address("relay", 7))));
    running =
        threads.submit(() -> {
          agent.run();
          return "superseded";
        });
    connection = connections.take();
    join = next(ToScheduler::hasJoin).getJoin();
    welcome(1);
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
    threads.close();
    agent.close();
    scheduler.close();
    MortalDriver.KILLERS.clear();
  }

  @Test
  void aSecondAgentOnItsPortLeavesItAlone() {
    assertThat(join.getAddressesMap()).containsEntry("link-1", "relay:7");
    Address taken = Address.parse(join.getAddressesOrThrow(AgentConfig.OTHER_LINKS));
    assertThatIOException()
        .isThrownBy(() -> new Agent(config(taken, Map.of())))
        .withMessageContaining("cannot listen on " + taken);
    assertThat(MortalDriver.KILLERS).hasSize(1);
  }

  @Test
  void refusesAnAddressThatNoSourceCouldDial() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> config(new Address("0.0.0.0", 7000), Map.of()))
        .withMessageContaining("no source can dial");
  }

  @Test
  void hangsUpOnASchedulerThatIsRevoked() {
    var news = Members.newBuilder().putRevokedEpochMs(SCHEDULER.toString(), Long.MAX_VALUE);

    connection.send(ToAgent.newBuilder().setMembers(news).build());

    assertThat(hungUp).succeedsWithin(Duration.ofSeconds(30));
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () -> assertThat(folder.resolve("agent")).isDirectoryContaining("glob:**.revoked"));
  }

  @Test
  void endsWhenALaterIncarnationHasJoined() {
    welcome(2);
    assertThat(running).succeedsWithin(Duration.ofSeconds(30));
  }

  /** After any other status, its unit would start it again. */
  @Test
  void aReplacedAgentsProcessExitsWithTwo() throws Exception {
    endsWhenALaterIncarnationHasJoined();
    heard.clear();
    connections.clear();
    String cluster =
        """
        {"credentials": ".", "schedulers": [
          {"id": "s", "raft": "127.0.0.1:1", "agent": "127.0.0.1:%d", "api": "127.0.0.1:2"}]}
        """;
    Path file =
        Files.writeString(folder.resolve("cluster.json"), cluster.formatted(scheduler.port()));
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "waves.cli.Main",
                "agent",
                "--host=b",
                "--cluster=" + file,
                "--listen=127.0.0.1:0",
                "--sflow=127.0.0.1:0",
                "--hypervisor=qemu:"
                    + Files.createDirectory(folder.resolve("qemu"))
                    + "?start=/bin/true")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofSeconds(50))
          .until(() -> !connections.isEmpty() || !process.isAlive());
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      connection = connections.take();
      join = next(ToScheduler::hasJoin).getJoin();
      welcome(2);
      welcome(3);
      assertThat(process.waitFor()).isEqualTo(2);
      assertThat(log).content().contains("another agent has taken over host b");
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void dialsASchedulerThatItsFileLacks() throws Exception {
    try (var port = new Acceptor(ANY_PORT, 4)) {
      announceFresh(port);

      welcome(2);
      assertThat(running).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void stillDialsItOnceItHasStartedOver() throws Exception {
    try (var port = new Acceptor(ANY_PORT, 4)) {
      announceFresh(port);
      scheduler.close();

      MortalDriver.KILLERS.take().run();

      assertThat(connections.poll(30, SECONDS)).as("a connection to the new one").isNotNull();
    }
  }

  private void announceFresh(Acceptor port) throws Exception {
    Identity fresh = Identity.scheduler("fresh");
    CertificateAuthority.open(folder).issue(List.of(fresh));
    port.start(
        Credentials.load(folder, fresh), _ -> true, Connection.handler(ToScheduler.parser(), this));
    var members = Members.newBuilder().putAddresses("fresh", "127.0.0.1:" + port.port());
    connection.send(ToAgent.newBuilder().setMembers(members).build());
    connection = connections.take();
  }

  @Test
  void followsASchedulerToItsNewAddress() throws Exception {
    try (var port = new Acceptor(ANY_PORT, 4)) {
      port.start(
          Credentials.load(folder, SCHEDULER),
          _ -> true,
          Connection.handler(ToScheduler.parser(), this));
      var members = Members.newBuilder().putAddresses("s", "127.0.0.1:" + port.port());
      connection.send(ToAgent.newBuilder().setMembers(members).build());
      assign(Outcome.UNDECIDED);
      awaitStep(Step.PREPARED);

      scheduler.close();
      connection.close();

      connection = connections.take();
      welcome(2);
      assertThat(running).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void joinsAnewWhenItsSchedulersHaveBecomeAnotherCluster() throws Exception {
    for (var founders : List.of(List.of(1L), List.of(1L, 2L), List.<Long>of())) {
      connection.send(
          ToAgent.newBuilder().setMembers(Members.newBuilder().addAllFounders(founders)).build());
    }
    MortalDriver.KILLERS.take();
    assertThat(MortalDriver.KILLERS.poll(2, SECONDS)).as("a new attachment").isNull();

    connection.send(ToAgent.newBuilder().setMembers(Members.newBuilder().addFounders(3)).build());

    next(message -> message.hasJoin() && message.getJoin().getNonce() != join.getNonce());
  }

  @Test
  void alsoWhileItIsReceivingAGuestThatTheNewClusterWillNeverSettle() throws Exception {
    assign(Outcome.UNDECIDED);
    awaitStep(Step.PREPARED);
    for (long founder : List.of(1L, 2L)) {
      connection.send(
          ToAgent.newBuilder().setMembers(Members.newBuilder().addFounders(founder)).build());
    }
    next(message -> message.hasJoin() && message.getJoin().getNonce() != join.getNonce());
  }

  @Test
  void joinsANewEraOverTheConnectionThatItHas() throws Exception {
    assign(Outcome.UNDECIDED);
    awaitStep(Step.PREPARED);

    connection.send(ToAgent.newBuilder().setGrant(Grant.newBuilder().setEra(7)).build());

    long before = join.getNonce();
    join = next(message -> message.hasJoin() && message.getJoin().getNonce() != before).getJoin();
    assertThat(hungUp).isNotDone();
    assertThat(connections).isEmpty();
    welcome(2);
    assertThat(next(ToScheduler::hasListing).getListing().getIncarnation()).isEqualTo(2);
  }

  @Test
  void warmsUpWithoutTouchingItsHypervisor() throws Exception {
    agent.warmUp();
    assertThat(MortalDriver.KILLERS).hasSize(1);
  }

  @Test
  void outlivesItsHypervisorToVouchForAGuestThatItNeverResumed() throws Exception {
    assign(Outcome.UNDECIDED);
    awaitStep(Step.PREPARED);
    MortalDriver.KILLERS.take().run();
    assertThat(MortalDriver.KILLERS.poll(3, SECONDS)).as("a new attachment").isNull();

    assign(Outcome.COMMITTED);
    awaitStep(Step.LOST);
    assign(Outcome.REVERTED);
    next(message -> message.hasJoin() && message.getJoin().getNonce() != join.getNonce());
    assertThat(MortalDriver.KILLERS).hasSize(1);
  }

  private AgentConfig config(Address listen, Map<String, Address> advertised) {
    Address address = new Address(ANY_PORT.host(), scheduler.port());
    var only = new ClusterFile.Scheduler(SCHEDULER.name(), address, address, address);
    return new AgentConfig(
        "b",
        "",
        "",
        new ClusterFile(List.of(only), folder),
        URI.create("mortal:b"),
        new MortalDriver(),
        listen,
        advertised,
        null,
        1,
        ProcessClock.machine(),
        null,
        HealthChecks.NONE);
  }

  private void welcome(long incarnation) {
    var welcome = Welcome.newBuilder().setIncarnation(incarnation).setNonce(join.getNonce());
    connection.send(ToAgent.newBuilder().setWelcome(welcome).build());
  }

  private void assign(Outcome outcome) {
    var attempt =
        Attempt.newBuilder()
            .setId(1)
            .setVm("vm")
            .setSource("a")
            .setDestination("b")
            .setDestinationIncarnation(1)
            .setOutcome(outcome);
    connection.send(
        ToAgent.newBuilder().setAssignments(Assignments.newBuilder().addAttempts(attempt)).build());
  }

  private void awaitStep(Step step) throws InterruptedException {
    next(message ->
        message.getReport().getAttemptsList().stream().anyMatch(side -> side.getStep() == step));
  }

  private ToScheduler next(Predicate<ToScheduler> wanted) throws InterruptedException {
    while (true) {
      ToScheduler message = heard.take();
      if (wanted.test(message)) {
        return message;
      }
    }
  }

  @Override
  public void opened(Connection<ToAgent> opened) {
    connections.add(opened);
  }

  @Override
  public void received(Connection<ToAgent> from, ToScheduler message) {
    heard.add(message);
  }

  @Override
  public void closed(Connection<ToAgent> closed, IOException cause) {
    hungUp.complete(cause);
  }
}
