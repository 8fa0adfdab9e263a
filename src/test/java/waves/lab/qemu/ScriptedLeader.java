package waves.lab.qemu;

import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.agent.Agent;
import waves.agent.AgentConfig;
import waves.agent.HealthChecks;
import waves.agent.hypervisor.HypervisorDriver;
import waves.control.proto.Assignments;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.DeleteDisks;
import waves.control.proto.Grant;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;
import waves.control.proto.Join;
import waves.control.proto.Lane;
import waves.control.proto.Letter;
import waves.control.proto.Listing;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.Step;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.proto.Transfer;
import waves.control.proto.TransferReport;
import waves.control.proto.TransferReport.Stage;
import waves.control.proto.Welcome;
import waves.net.Acceptor;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;

/** The only scheduler of two real agents, a and b. It logs and leases whatever its test says. */
final class ScriptedLeader implements Connection.Listener<ToScheduler, ToAgent>, AutoCloseable {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final Identity SELF = Identity.scheduler("s");

  private final Path credentials;
  private final Acceptor port = new Acceptor(ANY_PORT, 8);
  private final Map<String, Host> hosts = new ConcurrentHashMap<>();
  private final Map<Long, Transfer> transfers = new TreeMap<>();
  private final Map<Long, Attempt> attempts = new TreeMap<>();
  private final Map<Long, Order> orders = new TreeMap<>();
  private long seq;

  private static final class Host {
    final Set<Long> settled = ConcurrentHashMap.newKeySet();
    final URI hypervisor;
    @Nullable Thread thread;
    @Nullable Connection<ToAgent> connection;
    long incarnation;
    Join join = Join.getDefaultInstance();
    volatile Report report = Report.getDefaultInstance();
    volatile Listing listing = Listing.getDefaultInstance();
    volatile IndexState index = IndexState.getDefaultInstance();
    long relist;

    Host(URI hypervisor) {
      this.hypervisor = hypervisor;
    }
  }

  ScriptedLeader(Path credentials) throws IOException {
    this.credentials = credentials;
    CertificateAuthority.open(credentials)
        .issue(List.of(SELF, Identity.agent("a"), Identity.agent("b")));
    port.start(
        Credentials.load(credentials, SELF),
        _ -> true,
        Connection.handler(ToScheduler.parser(), this));
  }

  static <T> T until(Callable<T> read, Predicate<T> wanted) {
    return await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(90))
        .until(read, wanted);
  }

  void start(String name, URI hypervisor) throws IOException {
    Host host = hosts.computeIfAbsent(name, _ -> new Host(hypervisor));
    Address address = new Address(ANY_PORT.host(), port.port());
    var cluster =
        new ClusterFile(
            List.of(new ClusterFile.Scheduler(SELF.name(), address, address, address)),
            credentials);
    var agent =
        new Agent(
            new AgentConfig(
                name,
                "",
                "",
                cluster,
                hypervisor,
                HypervisorDriver.of(hypervisor),
                ANY_PORT,
                Map.of(),
                null,
                1,
                ProcessClock.machine(),
                null,
                HealthChecks.NONE));
    host.thread =
        Thread.ofPlatform()
            .start(() -> {
              try (agent) {
                agent.run();
              } catch (IOException | InterruptedException ended) {
                // The test has ended it, or will miss its reports.
              }
            });
    var _ = listing(name);
  }

  /** Ends an agent, which tells nobody, and starts another. */
  void restart(String name) throws IOException {
    stop(host(name));
    start(name, host(name).hypervisor);
  }

  private static void stop(Host host) {
    if (host.thread instanceof Thread running) {
      running.interrupt();
      Uninterruptibles.joinUninterruptibly(running);
    }
  }

  /** One that is made after this call. */
  Listing listing(String name) {
    long relist;
    synchronized (this) {
      relist = ++host(name).relist;
      tellAll();
    }
    return until(
        () -> host(name).listing, made -> made.getRelist() == relist && made.getAnswered());
  }

  synchronized void log(Transfer transfer) {
    transfers.put(transfer.getId(), transfer);
    tellAll();
  }

  /** Loses a transfer as a wiped log does, after which both agents join anew. */
  void forget(Transfer transfer, long... itsAttempts) throws IOException {
    synchronized (this) {
      for (long id : itsAttempts) {
        List.of(attempts, orders).forEach(table -> table.remove(id));
      }
      List.of(transfers, orders).forEach(table -> table.remove(transfer.getId()));
    }
    restart(transfer.getSource());
    restart(transfer.getDestination());
  }

  synchronized Attempt admit(long id, Transfer disks, long memoryBytes, boolean shutOff) {
    return log(
        Attempt.newBuilder()
            .setId(id)
            .setVm(disks.getVm())
            .setMemoryBytes(memoryBytes)
            .setSource(disks.getSource())
            .setDestination(disks.getDestination())
            .setSourceIncarnation(host(disks.getSource()).incarnation)
            .setDestinationIncarnation(host(disks.getDestination()).incarnation)
            .setDisks(disks)
            .setShutOff(shutOff)
            .build(),
        Outcome.UNDECIDED);
  }

  @CanIgnoreReturnValue
  synchronized Attempt log(Attempt attempt, Outcome outcome) {
    attempts.put(attempt.getId(), attempt.toBuilder().setOutcome(outcome).build());
    tellAll();
    return attempt;
  }

  /** Waits until both hosts are done with an attempt or a transfer, and has them forget it. */
  void settle(long id) {
    for (String name : hosts.keySet()) {
      var _ =
          until(
              () -> host(name).report,
              _ ->
                  host(name).settled.contains(id)
                      || attempt(name, id).getStep() == Step.DONE
                      || transfer(name, id).getStage() == Stage.CLEARED);
    }
    synchronized (this) {
      List.of(transfers, attempts, orders).forEach(table -> table.remove(id));
      hosts.keySet().forEach(name -> settleAt(name, id));
    }
  }

  /** Has one host forget it, as a real leader does as soon as that one is done. */
  synchronized void settleAt(String name, long id) {
    host(name).settled.add(id);
    send(host(name), ToAgent.newBuilder().setAssignments(Assignments.newBuilder().addSettled(id)));
  }

  /** The order is repeated in every grant. A rate of 0 takes the lane away. */
  synchronized void order(long id, double bytesPerS, Order.Builder order) {
    if (bytesPerS > 0) {
      order.addLanes(
          Lane.newBuilder().setLink("link").setBytesPerS(bytesPerS).setAllowanceBytes(1 << 20));
    }
    orders.put(id, order.setAttempt(id).build());
    tellAll();
  }

  synchronized void delete(String name, DeleteDisks.Builder order) {
    send(host(name), ToAgent.newBuilder().setDeleteDisks(order));
  }

  /** Returns once the index is complete, or has failed. */
  IndexState index(String name, IndexDisks.Builder order) {
    synchronized (this) {
      host(name).index = IndexState.getDefaultInstance();
      send(host(name), ToAgent.newBuilder().setIndexDisks(order));
    }
    return until(
        () -> host(name).index, state -> state.getComplete() || !state.getFailure().isEmpty());
  }

  TransferReport transfer(String name, long id) {
    return host(name).report.getTransfersList().stream()
        .filter(side -> side.getTransfer() == id)
        .findAny()
        .orElse(TransferReport.getDefaultInstance());
  }

  AttemptReport attempt(String name, long id) {
    return host(name).report.getAttemptsList().stream()
        .filter(side -> side.getAttempt() == id)
        .findAny()
        .orElse(AttemptReport.getDefaultInstance());
  }

  private Host host(String name) {
    return requireNonNull(hosts.get(name));
  }

  @Override
  public synchronized void received(Connection<ToAgent> from, ToScheduler message) {
    String name = from.peer().name();
    Host host = host(name);
    if (message.hasLetter()) {
      Letter letter = message.getLetter();
      send(
          host(letter.getHost()), ToAgent.newBuilder().setLetter(letter.toBuilder().setHost(name)));
      return;
    } else if (message.hasImageQuestion()) { // Each store has only one host.
      send(host, ToAgent.newBuilder().setImageQuestion(message.getImageQuestion()));
    } else if (message.hasImageAnswer()) {
      send(host, ToAgent.newBuilder().setImageAnswer(message.getImageAnswer()));
    } else if (message.hasIndexState()) {
      host.index = message.getIndexState();
    } else if (message.hasJoin()) {
      host.connection = from;
      welcome(host, message.getJoin());
    } else if (message.getReport().getIncarnation() == host.incarnation) {
      host.report = message.getReport();
    } else if (message.getListing().getIncarnation() == host.incarnation) {
      host.listing = message.getListing();
    }
    grant(host);
  }

  private void welcome(Host host, Join join) {
    if (join.getNonce() != host.join.getNonce()) {
      host.join = join;
      host.incarnation++;
      host.report = Report.getDefaultInstance();
      host.listing = Listing.getDefaultInstance();
      attempts.replaceAll((_, open) ->
          open.getOutcome() == Outcome.UNDECIDED
              ? open.toBuilder().setOutcome(Outcome.ABORTED).build()
              : open);
    }
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setIncarnation(host.incarnation)
            .setNonce(join.getNonce())
            .addAllAttempts(attempts.values())
            .addAllTransfers(transfers.values());
    send(host, ToAgent.newBuilder().setWelcome(welcome));
  }

  private void tellAll() {
    for (Host host : hosts.values()) {
      var news =
          Assignments.newBuilder()
              .addAllAttempts(Maps.filterKeys(attempts, id -> !host.settled.contains(id)).values())
              .addAllTransfers(transfers.values());
      send(host, ToAgent.newBuilder().setAssignments(news));
      grant(host);
    }
  }

  private void grant(Host host) {
    Grant.Builder grant =
        Grant.newBuilder()
            .setTerm(1)
            .setSeq(++seq)
            .setIncarnation(host.incarnation)
            .setAskedAtS(host.report.getSentAtS())
            .setHeardAtS(host.report.getSentAtS())
            .setLeaseS(60)
            .setListingSeq(host.listing.getSeq())
            .setRelist(host.relist)
            .setMigrationCores(1)
            .addAllOrders(orders.values());
    for (Host other : Sets.difference(Set.copyOf(hosts.values()), Set.of(host))) {
      grant.getOrdersBuilderList().stream()
          .flatMap(order -> order.getLanesBuilderList().stream())
          .forEach(
              lane -> lane.setAddress(other.join.getAddressesOrThrow(AgentConfig.OTHER_LINKS)));
    }
    send(host, ToAgent.newBuilder().setGrant(grant));
  }

  private static void send(Host host, ToAgent.Builder message) {
    if (host.connection != null) {
      host.connection.send(message.build());
    }
  }

  @Override
  public void opened(Connection<ToAgent> opened) {}

  @Override
  public void closed(Connection<ToAgent> closed, IOException cause) {}

  @Override
  public void close() {
    hosts.values().forEach(ScriptedLeader::stop);
    port.close();
  }
}
