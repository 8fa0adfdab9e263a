package waves.scheduler;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ControlPlane;
import waves.control.ControlPlane.Standing;
import waves.control.LoopClock;
import waves.control.SchedulerEffects;
import waves.control.Veto;
import waves.control.leader.LeaderView;
import waves.control.ledger.inventory.InventoryIntake;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.proto.Command;
import waves.control.proto.Entry;
import waves.control.proto.HostKey;
import waves.control.proto.Letter;
import waves.control.proto.PastEvacuation;
import waves.control.proto.Reply;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.control.replica.SchedulerCore;
import waves.control.replica.SiteSize;
import waves.net.AgentAuthority;
import waves.net.HandshakeQueue;
import waves.net.ProcessClock;
import waves.net.Revocations;
import waves.planner.links.LinkReading;
import waves.planner.preview.Preview;
import waves.scheduler.api.Cpus;
import waves.scheduler.api.Cursor;
import waves.scheduler.api.FleetFilter;
import waves.scheduler.api.FoundHosts;
import waves.scheduler.api.LedgerCopy;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Paths;
import waves.scheduler.api.Replica;
import waves.scheduler.api.SampledFlows;
import waves.scheduler.api.VmDefinition;
import waves.scheduler.api.VmStatus;
import waves.scheduler.http.Backend;
import waves.scheduler.http.EventSource;
import waves.scheduler.http.SignsOfLife;
import waves.scheduler.logging.EventLog;
import waves.scheduler.raft.DefinitionFolder;
import waves.scheduler.raft.RatisLog;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.raft.ReplicatedLog;
import waves.scheduler.view.DryRun;
import waves.scheduler.view.FleetLists;
import waves.scheduler.view.FlowReport;
import waves.scheduler.view.Previews;
import waves.scheduler.view.StatusCache;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;

/** Brings every event to a {@link SchedulerCore} on the loop, and carries out what it decides. */
final class CoreDriver implements Backend, AutoCloseable {
  private static final Duration LONGEST_YIELD = Duration.ofSeconds(5);

  /** A longer turn of the decision thread is logged, since no switchover is decided during it. */
  private static final Duration SLOW_TURN = Duration.ofMillis(100);

  private final String id;
  private final ProcessClock clock;
  private final ClockWitness witness;
  private final Consumer<Throwable> failed;
  private final Counter faults;
  private final ControlPlane controlPlane;
  private final DecisionLoop loop;
  private final SchedulerCore core;
  private final Opening opening;
  private final HandshakeQueue handshakes;
  private final Optional<AgentAuthority> agentAuthority;
  private final Renewals renewals;
  private final AgentLines agents;
  private final HostDescriptions descriptions = new HostDescriptions();
  private final ExecutorService storing =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("definitions").priority(Thread.MIN_PRIORITY).daemon().factory());
  private final DefinitionStore definitions;
  private final PathCheck paths;
  private final FitCheck cpus;
  private final LogFeed feed;
  private final Intakes intakes = new Intakes(this::knownFiles);
  private final ReplicatedLog log;
  private final SharedRead<Optional<StatusSnapshot>> snapshots =
      new SharedRead<>(() -> read(view -> reader(view).snapshot()));
  private final SharedRead<Optional<StatusSnapshot>> rackSnapshots =
      new SharedRead<>(() -> read(SchedulerCore::readRacks, view -> reader(view).snapshot()));
  private final SharedRead<Optional<StatusSnapshot>> diskSnapshots =
      new SharedRead<>(
          () -> read(SchedulerCore::readRacksAndDisks, view -> reader(view).snapshot()));
  private final StatusCache statusCache;
  private final WarmReads warmReads;
  private final AtomicBoolean polled = new AtomicBoolean();
  private final AtomicInteger plansUnderWay = new AtomicInteger();
  private final ExecutorService planning =
      Executors.newFixedThreadPool(
          3,
          Thread.ofPlatform()
              .name("planning-", 0)
              .priority(Thread.MIN_PRIORITY)
              .daemon()
              .factory());

  CoreDriver(Scheduler.Config config, MeterRegistry meters, Consumer<Throwable> failed)
      throws IOException {
    this.id = config.replica().id();
    this.clock = config.clock();
    witness = new ClockWitness(clock::nowS);
    this.failed = failed;
    controlPlane = config.controlPlane();
    Timer turns =
        Timer.builder("waves.loop.turns")
            .description("Turns of the decision loop")
            .register(meters);
    faults =
        Counter.builder("waves.scheduler.faults")
            .description("Bugs of its own that it met and outlived")
            .register(meters);
    loop = new DecisionLoop(clock::nowS, nanos -> noteTurn(turns, nanos), failed);
    core = new SchedulerCore(config.tuning(), config.dispatchers(), new Effects());
    opening = new Opening(clock::nowS);
    agentAuthority = AgentAuthority.load(config.replica().cluster().credentials(), id);
    renewals = new Renewals(agentAuthority, meters);
    var places = new SchedulerPlaces(config.replica().cluster().schedulers());
    agents = new AgentLines(loop, new FromAgents(), renewals, places);
    paths = new PathCheck(agents::send, loop::post);
    cpus = new FitCheck(agents::send, loop::post, clock::nowS);
    statusCache = new StatusCache(id);
    definitions =
        new DefinitionStore(
            DefinitionFolder.of(config.replica().dataFolder(), id), storing, clock::epochMs);
    statusCache.findSchedulersBy(places::places);
    feed =
        new LogFeed(
            loop,
            core,
            clock,
            witness,
            intakes,
            new EntryLog(meters),
            agents,
            opening,
            definitions,
            failed);
    int halfOfTheCores = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    handshakes =
        new HandshakeQueue(
            halfOfTheCores, () -> !opening.hasServed() || isGuestWaiting(), () -> !leads());
    loop.start(core::wake);
    try {
      log = RatisLog.start(config.replica(), feed);
    } catch (IOException | RuntimeException e) {
      renewals.close();
      loop.close();
      throw e;
    }
    witness.start();
    feed.logIsInHand();
    DryRun dryRun = statusCache.dryRun();
    warmReads = new WarmReads(this::leads, this::glance, () -> drySnapshot(dryRun));
    gauge(
        meters,
        "leader",
        "1 if it leads",
        () -> log.health().state() == ReplicaHealth.State.LEADER ? 1 : 0);
    gauge(
        meters,
        "ready",
        "1 if it is a full member under a leader",
        () -> log.health().ready() ? 1 : 0);
    gauge(meters, "term", "Its Raft term", () -> log.health().term());
    gauge(meters, "agents", "Agents connected to it", agents::count);
    gauge(meters, "loop.queued", "Events waiting for the decision loop", loop::queued);
  }

  private static void noteTurn(Timer turns, long nanos) {
    turns.record(nanos, TimeUnit.NANOSECONDS);
    if (nanos > SLOW_TURN.toNanos()) {
      EventLog.info("slow_turn", "ms", TimeUnit.NANOSECONDS.toMillis(nanos));
    }
  }

  AgentLines agents() {
    return agents;
  }

  HandshakeQueue handshakes() {
    return handshakes;
  }

  /** Keeps the calling thread's work back while a guest waits for this scheduler to start. */
  void yieldToStoppedGuests() {
    Opening.yieldWhile(this::isGuestWaiting, LONGEST_YIELD);
  }

  private boolean isGuestWaiting() {
    return handshakes.hasSeenStoppedGuest() && opening.lasts();
  }

  boolean leads() {
    return feed.leads();
  }

  CloudLog cloudLog() {
    return new CloudLog(loop, core, statusCache, this::leads);
  }

  void counted(LinkReading reading) {
    loop.post(() -> {
      statusCache.counted(reading, clock.nowS());
      core.counted(reading, clock.nowS());
    });
  }

  @Override
  public CompletableFuture<Reply> command(
      Command given, @Nullable InventoryIntake intake, Veto veto) {
    var reply = new CompletableFuture<Reply>();
    Entry.Builder asked =
        intake == null
            ? Entry.newBuilder().setCommand(given)
            : intakes.prepare(given, intake, reply).toBuilder();
    loop.post(() -> core.command(asked, veto, result -> answer(reply, result), clock.nowS()));
    return reply;
  }

  private static void answer(CompletableFuture<Reply> waiting, Reply reply) {
    if (reply.getResult() == Reply.Result.NOT_IN_FORCE) {
      waiting.completeExceptionally(new NotInForce(reply.getMessage()));
    } else {
      waiting.complete(reply);
    }
  }

  @Override
  public CompletableFuture<Optional<StatusSnapshot>> snapshot() {
    return snapshots.get();
  }

  @Override
  public CompletableFuture<Optional<StatusSnapshot>> snapshotOfRacks() {
    polled.set(true);
    return rackSnapshots.get();
  }

  @Override
  public CompletableFuture<Optional<StatusSnapshot>> snapshotOfRacksAndDisks() {
    return diskSnapshots.get();
  }

  @Override
  public CompletableFuture<Optional<Function<FleetFilter, FleetLists>>> fleet() {
    return read(view -> reader(view).fleet());
  }

  @Override
  public CompletableFuture<Optional<List<PastEvacuation>>> past() {
    return read(view -> view.ledger().archive().records());
  }

  @Override
  public CompletableFuture<Optional<ByteString>> offerKey(HostKey key) {
    var held = new CompletableFuture<Optional<ByteString>>();
    loop.post(() ->
        core.offerKey(
            key,
            logged -> {
              ByteString digest =
                  Objects.requireNonNullElse(
                      core.ledger().hostKeys().of(key.getHost()), ByteString.EMPTY);
              held.complete(logged ? Optional.of(digest) : Optional.empty());
            }));
    return held;
  }

  @Override
  public CompletableFuture<Optional<Cursor>> lastEvent() {
    return read(view ->
        new Cursor(
            Long.toString(view.ledger().era().getFoundedEpochMs(), Character.MAX_RADIX),
            view.ledger().events().lastIndex()));
  }

  @Override
  public EventSource events() {
    return feed.events();
  }

  @Override
  public CompletableFuture<Optional<VmStatus>> vm(String name) {
    return read(view -> reader(view).vm(name));
  }

  @Override
  public CompletableFuture<Optional<Measurements>> measurements() {
    return read(view -> reader(view).measurements())
        .thenApplyAsync(copied -> copied.map(Supplier::get), Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Optional<LedgerCopy>> ledger() {
    return check(paths::timeUnknown)
        .thenCompose(_ -> read(view -> reader(view).ledgerCopy()))
        .thenApplyAsync(copied -> copied.map(Supplier::get), Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Optional<SampledFlows>> traffic() {
    return read(FlowReport::of)
        .thenApplyAsync(copied -> copied.map(Supplier::get), Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Optional<Supplier<Preview>>> preview(Command command) {
    return read(view -> Previews.of(view, command, clock.epochMs()));
  }

  @Override
  public CompletableFuture<Optional<FoundHosts>> found() {
    return read(descriptions::found);
  }

  @Override
  public CompletableFuture<Optional<Paths>> paths() {
    return check(paths::start);
  }

  @Override
  public CompletableFuture<Optional<Cpus>> cpus() {
    return check(cpus::start);
  }

  private <T> CompletableFuture<Optional<T>> check(
      Function<LeaderView, CompletableFuture<T>> start) {
    return read(start)
        .thenCompose(started ->
            started
                .map(check -> check.thenApply(Optional::of))
                .orElse(CompletableFuture.completedFuture(Optional.empty())));
  }

  @Override
  public List<VmDefinition> definitions(String vm) throws IOException {
    return definitions.find(vm);
  }

  @Override
  public Replica replica() {
    ReplicaHealth health = log.health();

    return new Replica(
        id,
        health.state(),
        health.detail(),
        log.leaderHint().orElse(null),
        health.term(),
        health.appliedIndex(),
        health.members(),
        health.waitingFor(),
        agents.count(),
        log.members().stream()
            .map(one -> new Replica.Api(one.id(), one.api().toString()))
            .toList());
  }

  @Override
  public SiteSize siteSize() {
    return feed.siteSize();
  }

  @Override
  public boolean isPlanning() {
    return plansUnderWay.get() > 0;
  }

  @Override
  public Revocations revocations() {
    return feed.revocations();
  }

  @Override
  public Optional<AgentAuthority> agentAuthority() {
    return agentAuthority;
  }

  @Override
  public ReplicatedLog log() {
    return log;
  }

  @Override
  public CompletableFuture<?> ping() {
    var done = new CompletableFuture<Boolean>();
    loop.post(() -> done.complete(true));
    return done;
  }

  @Override
  public void close() {
    witness.close();
    warmReads.close();
    renewals.close();
    log.close();
    loop.close();
    planning.shutdownNow();
    storing.shutdownNow();
  }

  private Optional<StatusSnapshot> glance() {
    // A client that polls keeps the caches warm, and would only wait behind this.
    return !polled.getAndSet(false) && loop.call(() -> DryRun.isLarge(core.ledger()))
        ? read(SchedulerCore::glance, view -> reader(view).snapshot()).join()
        : Optional.empty();
  }

  private Optional<StatusSnapshot> drySnapshot(DryRun dryRun) {
    return loop.call(() -> dryRun.snapshot(core.ledger(), clock.epochMs()));
  }

  private SiteIndex knownFiles() {
    return loop.call(() -> core.ledger().fleet().files());
  }

  private StatusReader reader(LeaderView view) {
    return statusCache.reader(view, clock.epochMs());
  }

  private interface Read {
    void begin(SchedulerCore core, Consumer<Optional<LeaderView>> reader, double nowS);
  }

  private <T> CompletableFuture<Optional<T>> read(Function<LeaderView, T> copy) {
    return read(SchedulerCore::read, copy);
  }

  /** A read changes nothing, so its failure is its own and not the loop's. */
  private <T> CompletableFuture<Optional<T>> read(Read read, Function<LeaderView, T> copy) {
    var result = new CompletableFuture<Optional<T>>();
    loop.post(() ->
        read.begin(
            core,
            view -> {
              try {
                result.complete(view.map(copy));
              } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
              }
            },
            clock.nowS()));
    return result;
  }

  private static void gauge(
      MeterRegistry meters, String name, String help, Supplier<Number> value) {
    Gauge.builder("waves.scheduler." + name, value).description(help).register(meters);
  }

  private final class Effects implements SchedulerEffects {
    @Override
    public void submit(long term, Entry entry) {
      // Each decision rests on the one before it. Nothing rests on a command that is only held.
      var _ =
          entry.hasDecision()
              ? log.submit(term, entry.toByteArray())
              : log.submitAside(term, intakes.encode(entry));
    }

    /**
     * The trace shows where an evacuation's time goes. It is off because it logs hundreds of lines
     * a second, so turn it on only to measure. See journal/where-the-time-goes.md.
     */
    @Override
    public @Nullable BiConsumer<String, List<Object>> leaseTrace() {
      return "1".equals(System.getenv("WAVES_TRACE_LEASES"))
          ? (event, fields) -> EventLog.info(event, fields.toArray())
          : null;
    }

    @Override
    public void checkFit() {
      Thread.startVirtualThread(CoreDriver.this::cpus);
    }

    @Override
    public boolean hasControlPlane() {
      return !controlPlane.equals(ControlPlane.NONE);
    }

    @Override
    public void callControlPlane(ControlPlane.Call call, Consumer<Standing> then) {
      Thread.startVirtualThread(() -> {
        Standing standing = standingAfter(call);
        loop.post(() -> then.accept(standing));
      });
    }

    private Standing standingAfter(ControlPlane.Call call) {
      try {
        return call.on(controlPlane);
      } catch (IOException e) {
        return Standing.pending(Objects.toString(e.getMessage(), e.toString()));
      } catch (RuntimeException e) {
        faulted(e);
        return Standing.pending(e.toString());
      }
    }

    @Override
    public void send(String host, ToAgent message) {
      agents.send(host, message);
    }

    @Override
    public void wakeAt(double atS) {
      loop.wakeAt(atS);
    }

    @Override
    public LoopClock loopClock() {
      return feed;
    }

    @Override
    public Map<String, Long> diskGenerations() {
      return log.diskGenerations();
    }

    @Override
    public long epochMs() {
      return clock.epochMs();
    }

    @Override
    public <T> void background(Supplier<T> work, Consumer<T> then) {
      plansUnderWay.incrementAndGet();
      CompletableFuture.supplyAsync(
              () -> {
                yieldToStoppedGuests();
                return work.get();
              },
              planning)
          .whenCompleteAsync(
              (result, error) -> {
                plansUnderWay.decrementAndGet();
                if (error == null) {
                  loop.post(() -> then.accept(result));
                } else {
                  failed.accept(error);
                }
              },
              Thread::startVirtualThread);
    }

    @Override
    public void decideAside(Runnable work, Runnable then) {
      Thread.ofPlatform()
          .name("deciding")
          .daemon()
          .uncaughtExceptionHandler((_, error) -> failed.accept(error))
          .start(() -> {
            work.run();
            loop.post(then);
          });
    }

    @Override
    public void probe(
        Map<String, Map<String, String>> addresses, double withinS, Consumer<Set<String>> then) {
      Thread.startVirtualThread(() -> {
        Set<String> answered = new SignsOfLife().answering(addresses, withinS);
        loop.post(() -> then.accept(answered));
      });
    }

    @Override
    public void faulted(Throwable cause) {
      faults.increment();
      EventLog.error("fault", cause);
    }
  }

  private final class FromAgents implements AgentLines.Listener {
    @Override
    public void connected(String host) {
      core.connected(host, clock.nowS());
    }

    @Override
    public void received(String host, ToScheduler message) {
      if (message.hasProbed()) {
        paths.answered(host, message.getProbed());
      } else if (message.hasCpuAnswer()) {
        cpus.answered(host, message.getCpuAnswer());
      } else if (message.hasDescription()) {
        descriptions.heard(host, message.getDescription());
      } else if (message.hasDefinitions()) {
        definitions.heard(host, message.getDefinitions());
      } else if (message.hasLetter()) {
        Letter letter = message.getLetter();
        agents.send(
            letter.getHost(),
            ToAgent.newBuilder().setLetter(letter.toBuilder().setHost(host)).build());
      } else {
        opening.heard(message.getReport());
        core.received(host, message, clock.nowS());
      }
    }

    @Override
    public void disconnected(String host) {
      descriptions.disconnected(host);
      core.disconnected(host, clock.nowS());
    }
  }
}
