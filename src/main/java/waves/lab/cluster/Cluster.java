package waves.lab.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import waves.lab.link.LinkNews;
import waves.lab.relay.Cut;
import waves.lab.relay.Relay;
import waves.lab.relay.RelayMeter;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.ClusterFile.Scheduler;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Replica;
import waves.scheduler.raft.ReplicaHealth.State;
import waves.site.Json;
import waves.world.WorldWriter;

/** This machine's share of a lab's processes, from their start to their end. */
public final class Cluster implements AutoCloseable {
  /** The key of {@link #control} in the cluster file. */
  public static final String CONTROL = "control";

  private static final Identity OPERATOR = Identity.operator("lab");
  private static final Duration START_LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration ROOM_POLL = Duration.ofMillis(20);

  /** Agents. One alone would leave its core idle while it waits for the schedulers. */
  private static final int STARTING_A_CORE = 2;

  /** A process that a signal ended has this much more than the signal's number for its status. */
  static final int SIGNALLED = 128;

  private static final int LOG_LINES_SHOWN = 12;

  private final LabPlan plan;
  private final LabLayout layout;
  private final Watcher watcher;
  private final ChildProcesses processes;
  private final Consoles consoles = new Consoles();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<LinkFeed> feeds = new ArrayList<>();
  private final Set<String> mayExit = ConcurrentHashMap.newKeySet();
  private final Path sockets;
  private final @Nullable LinkCores cores;
  private @Nullable Relay relay;
  private @Nullable HallNetwork hallNetwork;
  private volatile @Nullable String failure;

  public Cluster(LabPlan plan, Watcher watcher) throws IOException {
    this.plan = plan;
    this.layout = plan.layout();
    this.watcher = watcher;
    cores = LinkCores.of(layout, watcher);
    processes = new ChildProcesses(plan.folder(), this::exited);
    // The path of a UNIX socket has room for about a hundred characters.
    sockets = Files.createTempDirectory("waves");
    layout.links().forEach(link -> feeds.add(new LinkFeed(http, link, plan.credentials())));
  }

  /** Starts this machine's processes, and returns once its hypervisors and links listen. */
  public void start() throws IOException, InterruptedException {
    WorldWriter.write(plan.world(), plan.folder().site());
    issueCertificates();
    var paths = new ControlPaths(layout, plan.relaysControl());
    if (plan.relaysControl() && !layout.schedulersHere().isEmpty()) {
      relay = new Relay(paths.wiring(plan.distance()), RelayMeter.OPEN);
    }
    if (!layout.agentsHere().isEmpty()) {
      hallNetwork = new HallNetwork(plan);
    }
    var nodes = new Nodes(plan, paths, sockets);
    nodes.useCaches(watcher);
    List<CompletableFuture<Boolean>> listening = new ArrayList<>();
    for (LabLayout.Hypervisor each : layout.hypervisorsHere()) {
      listening.add(consoles.attach(processes.start(nodes.hypervisor(each)), each.hosts()));
    }
    for (LabLayout.LinkEnd link : layout.linksHere()) {
      processes.start(nodes.link(link));
      listening.add(
          feeds.get(layout.links().indexOf(link)).tell(new LinkNews(null, Map.of(), null)));
    }
    for (Scheduler scheduler : layout.schedulersHere()) {
      processes.start(nodes.scheduler(scheduler, sparePct()));
    }
    await("the hypervisors and links", () -> listening.stream().allMatch(each -> each.isDone()));
    startAgents(nodes);
  }

  private void startAgents(Nodes nodes) throws IOException, InterruptedException {
    List<LabLayout.Agent> agents = layout.agentsHere();
    int most = STARTING_A_CORE * Runtime.getRuntime().availableProcessors();
    var newcomers = new StartingAgents(most, layout.schedulers().size(), InstantSource.system());
    for (int i = 0; i < agents.size(); i++) {
      while (!newcomers.haveRoom()) {
        check();
        Thread.sleep(ROOM_POLL);
      }
      check();
      watcher.update(
          (double) i / agents.size(), "started %d of %d agents".formatted(i, agents.size()));
      LabProcess agent = nodes.agent(agents.get(i));
      newcomers.add(plan.folder().log(agent.id()));
      processes.start(agent);
    }
  }

  /** Returns once there is a leader, and every agent is connected to every scheduler. */
  public void awaitReady() throws IOException, InterruptedException {
    try (ApiClient api = client(Duration.ZERO)) {
      for (Scheduler scheduler : layout.schedulers()) {
        await(scheduler.id() + " and its agents", () -> ready(api, scheduler.id()));
      }
    }
    // Not before, since starting takes every core.
    if (cores != null) {
      processes.setLinksApart(cores);
    }
  }

  /** Writes {@code cluster.json} with the processes as they are now. */
  public synchronized void publish() throws IOException {
    Map<String, Object> json = outside().toJson();
    json.put("scale", plan.scale());
    json.put("launcher_pid", ProcessHandle.current().pid());
    json.put(CONTROL, control().toString());
    json.put("processes", processes.list());
    Json.write(plan.folder().clusterFile(), json);
  }

  /** The share of each budget that its schedulers leave unused. */
  public double sparePct() {
    return cores != null && cores.exclusive() ? 0 : Nodes.sparePct(plan);
  }

  /** The socket on which a lab that is left running takes changes to its hall. */
  public Path control() {
    return sockets.resolve(CONTROL);
  }

  public ApiClient client(Duration patience) throws IOException {
    return new ApiClient(outside(), Credentials.load(plan.credentials(), OPERATOR), patience);
  }

  public GuestLocations guests() throws IOException {
    return new GuestLocations(plan.world().site(), plan.folder().path());
  }

  public LabPlan plan() {
    return plan;
  }

  public ChildProcesses processes() {
    return processes;
  }

  public Consoles consoles() {
    return consoles;
  }

  /** Starts the clock by which guests and links change. */
  public void startNight(double zeroS) {
    consoles.startNight(zeroS);
    tellLinks(new LinkNews(zeroS, Map.of(), null));
  }

  /** Makes the chatter follow a switchover. */
  public void switched(String vm, String host) {
    tellLinks(new LinkNews(null, Map.of(vm, host), null));
  }

  /** Replaces the cuts, on the links, within the halls and on the way to the schedulers. */
  public void cut(List<Cut> cuts) {
    if (relay != null) {
      relay.cut(cuts);
    }
    if (hallNetwork != null) {
      hallNetwork.cut(cuts);
    }
    tellLinks(new LinkNews(null, Map.of(), cuts)).completeOnTimeout(null, 2, SECONDS).join();
  }

  /** The nodes that may end by themselves without failing the run, since a fault forces them to. */
  public Set<String> mayExit() {
    return mayExit;
  }

  /** Fails the run from any thread. The first cause stands. */
  public synchronized void fail(String cause) {
    failure = failure == null ? cause : failure;
  }

  /** Throws if the run has failed. */
  public void check() throws IOException {
    String cause = failure;
    if (cause != null) {
      throw new IOException(cause);
    }
  }

  @Override
  public void close() throws IOException {
    processes.stopAll();
    feeds.forEach(LinkFeed::close);
    http.shutdownNow();
    if (relay != null) {
      relay.close();
    }
    if (hallNetwork != null) {
      hallNetwork.close();
    }
    RunFolder.delete(sockets);
  }

  private CompletableFuture<Void> tellLinks(LinkNews news) {
    return CompletableFuture.allOf(
        feeds.stream().map(feed -> feed.tell(news)).toArray(CompletableFuture[]::new));
  }

  private ClusterFile outside() {
    return new ClusterFile(layout.schedulers(), plan.credentials());
  }

  private void issueCertificates() throws IOException {
    CertificateAuthority authority = CertificateAuthority.open(plan.credentials());
    authority.issueSchedulers(outside());
    List<Identity> others = new ArrayList<>(List.of(OPERATOR));
    layout.agentsHere().forEach(agent -> others.add(Identity.agent(agent.host().name())));
    authority.issue(others);
  }

  private boolean ready(ApiClient api, String scheduler) {
    try {
      Replica replica = api.replica(scheduler);
      int all = layout.agents().size();
      watcher.update(
          (double) replica.agents() / all,
          "%d of %d agents have reached %s".formatted(replica.agents(), all, scheduler));
      return replica.agents() >= all
          && (replica.state() == State.LEADER || replica.state() == State.FOLLOWER);
    } catch (IOException notYet) {
      watcher.update(0, "waiting for " + scheduler);
      return false;
    }
  }

  private void await(String what, BooleanSupplier ready) throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(START_LIMIT);
    while (!ready.getAsBoolean()) {
      check();
      if (Instant.now().isAfter(limit)) {
        throw new IOException(
            "gave up waiting for %s; see the logs in %s".formatted(what, plan.folder().path()));
      }
      Thread.sleep(POLL);
    }
  }

  private void exited(LabProcess node, int status) {
    if (mayExit.contains(node.id())) {
      return;
    }
    if (status > SIGNALLED && !node.role().witness()) {
      watcher.note(
          "%s was ended from outside, by signal %d".formatted(node.id(), status - SIGNALLED));
      return;
    }
    Path log = plan.folder().log(node.id());
    String cause = "%s ended with status %d. The end of %s:".formatted(node.id(), status, log);
    try {
      List<String> lines = Files.readAllLines(log);
      List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
      fail(cause + "\n" + String.join("\n", last));
    } catch (IOException unreadable) {
      fail(cause + " " + unreadable);
    }
  }
}
