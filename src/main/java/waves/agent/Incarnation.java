package waves.agent;

import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.BookedMoves;
import waves.agent.hypervisor.DiskMoves;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.GuestDefinitions;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.Leftovers;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.ShutOffGuests;
import waves.agent.reference.DiskIndexer;
import waves.agent.stream.Route;
import waves.agent.stream.StreamServer;
import waves.agent.stream.StreamSettings;
import waves.control.host.HostAgent;
import waves.control.host.HostEffects;
import waves.control.host.TransferEffects;
import waves.control.proto.Attempt;
import waves.control.proto.Belongs;
import waves.control.proto.Booking;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.Letter;
import waves.control.proto.OfferState;
import waves.control.proto.Outcome;
import waves.control.proto.ToScheduler;
import waves.net.Address;
import waves.net.DialPriority;
import waves.net.ProcessClock;
import waves.net.SecureSocket;

/** The host's decisions and their effects, for as long as one hypervisor attachment lasts. */
final class Incarnation implements HostEffects, Uplink.Listener, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);

  /** Time to hear of a successor, if that is what cut this incarnation off from the hypervisor. */
  private static final double LINGER_S = 2;

  /** Why an incarnation ended. */
  enum End {
    START_OVER,
    /** Only the log has changed, so the next incarnation can use the same connections. */
    JOIN_AGAIN,
    SUPERSEDED
  }

  private final String host;
  private final @Nullable HookProgram onResume;
  private final HealthChecks checks;
  private final ProcessClock clock;
  private final AgentLoop loop;
  private final Uplink schedulers;
  private final Deputy deputy;
  private final GuestEffects guests;
  private final LateEditRelay lateEdits;
  private final WithheldAutostarts autostarts;
  private final Machinery machinery;
  private final StreamSettings settings;
  private final StreamServer streams;
  private final Map<Long, AttemptStream> attempts = new HashMap<>();
  private final Set<Long> neverResumed = new HashSet<>();
  private final BufferReclaimer collector;
  private final PageSampler pageSampler;
  private final HostAgent core;
  private final AgentSeeds seeds;
  private final Optional<DiskIndexer> indexer;
  private double lostAtS = Double.POSITIVE_INFINITY;
  private double wentBackAtS = Double.POSITIVE_INFINITY;
  private boolean superseded;
  private final List<Thread> watches = new ArrayList<>();

  Incarnation(
      String host,
      Map<String, String> addresses,
      StreamSettings settings,
      StreamServer streams,
      Hypervisor hypervisor,
      AgentLoop loop,
      Uplink schedulers,
      Deputy deputy,
      @Nullable HookProgram onResume,
      HealthChecks checks) {
    this.checks = checks;
    this.host = host;
    this.onResume = onResume;
    this.clock = loop.clock();
    this.settings = settings;
    this.streams = streams;
    this.loop = loop;
    this.deputy = deputy;
    machinery = new Machinery(hypervisor, new CommandQueues(), loop, schedulers, deputy.pauses());
    collector = new BufferReclaimer(settings.compression().buffers());
    pageSampler = new PageSampler(machinery, settings.compression(), this::sampledPages);
    autostarts =
        new WithheldAutostarts(
            hypervisor,
            question -> loop.post((agent, _) -> agent.ask(question)),
            vms -> loop.post((agent, nowS) -> agent.withheld(vms, nowS)));
    lateEdits = new LateEditRelay(machinery);
    guests = new GuestEffects(machinery, lateEdits, checks, autostarts);
    boolean real =
        addresses.values().stream()
            .anyMatch(own -> Route.isReal(Address.parse(own), settings.scale()));
    core = new HostAgent(host, new SecureRandom().nextLong(), addresses, real, this);
    seeds = new AgentSeeds(host, machinery, settings, streams, core::hasAttemptOf);
    this.schedulers = schedulers;
    indexer =
        hypervisor
            .capability(References.class)
            .map(own -> new DiskIndexer(own, settings.scale(), clock::nowS, this::indexed));
  }

  /** Runs the loop on the calling thread. */
  End run() throws InterruptedException {
    schedulers.listen(this);
    core.start(clock.nowS());
    watches.add(GuestWatch.start(machinery));
    seeds.watchImages().ifPresent(watches::add);
    indexer.ifPresent(own -> watches.add(own.sweep(machinery.hypervisor())));
    machinery
        .hypervisor()
        .capability(GuestDefinitions.class)
        .ifPresent(own -> watches.add(new DefinitionWatch(own, clock::epochMs).start(schedulers)));
    guests.watchDisks();
    while (!superseded && clock.nowS() < endAtS()) {
      loop.step(core, Math.min(endAtS(), Math.min(collector.dueAtS(), deputy.dueAtS())));
      deputy.beatIfDue(clock.nowS());
      if (core.joined()) {
        schedulers.setNeed(DialPriority.of(core.holdsStoppedGuest(), !core.idle()));
      }
      collectIfDue(clock.nowS());
    }
    deputy.dismissAll();
    if (superseded) {
      return End.SUPERSEDED;
    }
    return lostAtS == Double.POSITIVE_INFINITY ? End.JOIN_AGAIN : End.START_OVER;
  }

  private void collectIfDue(double nowS) {
    if (nowS >= collector.dueAtS()) {
      collector.look(core.idle(), isSwitching(), nowS);
    }
    collector.collectIfOverfull();
  }

  private void sampledPages() {
    collector.littered(clock.nowS());
    collector.collectIfMuch(isSwitching());
  }

  private boolean isSwitching() {
    return core.holdsStoppedGuest()
        || attempts.values().stream().anyMatch(AttemptStream::isHurried);
  }

  void lostHypervisor() {
    startOver("lost the hypervisor");
    loop.post((agent, _) -> agent.cutOff());
  }

  private void startOver(String reason) {
    LOG.warn("{}", reason);
    loop.post((_, nowS) -> lostAtS = Math.min(lostAtS, nowS));
  }

  /** As {@link #startOver}, for a log that will never settle what this incarnation has begun. */
  void startOverUnsettled(String reason) {
    startOver(reason);
    loop.post((_, _) -> neverResumed.clear());
  }

  @Override
  public void logWentBack() {
    LOG.warn("the schedulers' log may have gone back, as after a restore");
    wentBackAtS = Math.min(wentBackAtS, clock.nowS());
  }

  /**
   * Only this incarnation can say that it never resumed a guest, so it outlives its hypervisor
   * until the log has settled those. It never attaches again: a frozen agent that had been replaced
   * would then carry out stale commands.
   *
   * <p>A log that has gone back settles nothing of this incarnation's, and stopped guests wait for
   * the next one. Only a final copy is waited for, since its source can still resume that guest.
   */
  private double endAtS() {
    return Math.min(
        neverResumed.isEmpty() ? lostAtS + LINGER_S : Double.POSITIVE_INFINITY,
        wentBackAtS + (deputy.coversAny() ? LINGER_S : 0));
  }

  @Override
  public void close() {
    schedulers.close();
    attempts.values().forEach(AttemptStream::close);
    seeds.close();
    indexer.ifPresent(DiskIndexer::close);
    SecureSocket.closeQuietly(machinery.hypervisor());
    watches.forEach(Thread::interrupt);
  }

  @Override
  public void send(String scheduler, ToScheduler message) {
    schedulers.send(scheduler, message);
  }

  @Override
  public long epochMs() {
    return clock.epochMs();
  }

  @Override
  public void broadcast(ToScheduler message) {
    schedulers.broadcast(message);
  }

  @Override
  public void received(Letter letter) {
    if (letter.hasLateEdit()) {
      lateEdits.received(letter);
      return;
    } else if (seeds.received(letter)) {
      return;
    }
    Attempt outgoing = core.sending(letter.getAttempt());
    AttemptStream stream = outgoing != null ? sending(outgoing) : attempts.get(letter.getAttempt());
    if (stream != null) {
      stream.received(letter);
    }
  }

  @Override
  public void asked(CpuQuestion question, Consumer<CpuAnswer> reply) {
    guests.answer(question, reply);
  }

  @Override
  public void wakeAt(double atS) {
    loop.wakeAt(atS);
  }

  @Override
  public void refusedGrant(String scheduler, String why) {
    LOG.error("refused a grant scheduler={} cause=\"{}\"", scheduler, why);
  }

  @Override
  public void superseded() {
    superseded = true;
  }

  @Override
  public boolean checksGuests() {
    return checks.areSet();
  }

  @Override
  public boolean hasResumeProgram() {
    return onResume != null;
  }

  @Override
  public void runResumeProgram(String vm) {
    HookProgram program = Objects.requireNonNull(onResume);
    Thread.ofPlatform()
        .name("resume-program")
        .daemon()
        .start(() -> {
          String failure = program.run(vm, host);
          loop.post((agent, nowS) -> agent.programEnded(vm, failure, nowS));
        });
  }

  @Override
  public void list() {
    guests.list();
  }

  @Override
  public void keepBookings(List<Booking> bookings) {
    BookedMoves able = machinery.hypervisor().capability(BookedMoves.class).orElse(null);
    if (able == null) {
      String failure = bookings.isEmpty() ? "" : "its agent does not drive libvirt";
      loop.post((agent, nowS) -> agent.bookingsKept(Map.of(), Map.of(), failure, nowS));
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        Map<Long, OfferState> states = able.keep(bookings);
        Map<Long, String> ofDriver = new HashMap<>();
        for (Booking booking : bookings) {
          ofDriver.put(booking.getId(), able.failureOf(booking.getVm()));
        }
        loop.post((agent, nowS) -> agent.bookingsKept(states, ofDriver, "", nowS));
      } catch (IOException | RuntimeException e) {
        String failure =
            e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString();
        loop.post((agent, nowS) -> agent.bookingsKept(Map.of(), Map.of(), failure, nowS));
      }
    });
  }

  @Override
  public void sample(String vm, double windowS) {
    guests.sample(vm, windowS);
  }

  @Override
  public void sampleCompression(String vm) {
    pageSampler.sample(vm);
  }

  @Override
  public void resetIncoming(List<String> links) {
    streams.reset(links);
  }

  @Override
  public void migrationCores(double cores) {
    settings.compression().cores().limit(cores);
  }

  @Override
  public void compress(Attempt attempt, boolean compress) {
    sending(attempt).compress(compress);
  }

  @Override
  public void prepareStop(Attempt attempt, boolean near) {
    sending(attempt).prepareStop(near);
  }

  @Override
  public void refer(Attempt attempt, double bytesPerS) {
    sending(attempt).refer(bytesPerS);
  }

  @Override
  public void limitReads(Attempt attempt, double bytesPerS) {
    sending(attempt).limitReads(bytesPerS);
  }

  @Override
  public void index(IndexDisks order) {
    indexer.ifPresent(own -> own.obey(order));
  }

  private void indexed(IndexState state) {
    loop.post((agent, _) -> agent.indexed(state));
  }

  @Override
  public double lease(Attempt attempt, List<Lane> lanes, double untilS) {
    Sending sending = sending(attempt);
    sending.lease(lanes, untilS);
    return sending.owedUntilS();
  }

  @Override
  public void assigned(Attempt attempt) {
    guests.expectSending(attempt);
    if (attempt.hasDisks() && attempt.getOutcome() == Outcome.UNDECIDED) {
      seeds.closeStream(attempt.getDisks().getId());
      var _ = sending(attempt); // The destination waits for its offer.
    }
  }

  @Override
  public @Nullable TransferEffects transfers() {
    return machinery.hypervisor().capability(DiskMoves.class).isPresent() ? seeds : null;
  }

  @Override
  public void startSending(Attempt attempt) {
    sending(attempt).start();
  }

  @Override
  public void expectThrottle(Attempt attempt) {
    sending(attempt).expectThrottle();
  }

  @Override
  public void poll(Attempt attempt) {
    sending(attempt).poll();
  }

  @Override
  public void throttle(Attempt attempt, double throttle) {
    sending(attempt).throttle(throttle);
  }

  @Override
  public void stop(Attempt attempt) {
    try {
      deputy.cover(attempt.getId(), attempt.getVm(), clock.nowS());
      sending(attempt).stop();
    } catch (IOException e) {
      sending(attempt).failed(new IOException("the agent cannot brief its deputy: " + e, e));
    }
  }

  @Override
  public boolean dismissDeputy(Attempt attempt) {
    return deputy.dismiss(attempt.getId());
  }

  @Override
  public List<LaneReading> readLanes(Attempt attempt) {
    return attempts.get(attempt.getId()) instanceof Sending sending
        ? sending.readLanes()
        : List.of();
  }

  @Override
  public double carriedBytes(Attempt attempt) {
    return attempts.get(attempt.getId()) instanceof Sending sending ? sending.carriedBytes() : 0;
  }

  @Override
  public double closeStream(Attempt attempt) {
    neverResumed.remove(attempt.getId());
    AttemptStream stream = attempts.remove(attempt.getId());
    if (stream != null) {
      stream.close();
      collector.littered(clock.nowS());
    }
    return stream instanceof Sending sending ? sending.owedUntilS() : NOTHING_OWED;
  }

  @Override
  public void release(Attempt attempt, boolean resume) {
    guests.release(attempt, resume);
  }

  @Override
  public void receive(Attempt attempt) {
    seeds.closeStream(attempt.getDisks().getId());
    var receiving = new Receiving(attempt, machinery, streams, settings.compression());
    attempts.put(attempt.getId(), receiving);
    neverResumed.add(attempt.getId());
    receiving.start();
  }

  @Override
  public void inspect(Attempt attempt) {
    guests.inspect(attempt);
  }

  @Override
  public void resume(Attempt attempt) {
    neverResumed.remove(attempt.getId());
    guests.resume(attempt);
  }

  @Override
  public void destroy(Attempt attempt) {
    if (attempt.getSource().equals(host)) {
      guests.recallCards(attempt);
    }
    guests.destroy(attempt);
  }

  @Override
  public void pause(Attempt attempt) {
    guests.pause(attempt);
  }

  @Override
  public void settle(Attempt attempt, Outcome outcome) {
    Ending atSource = outcome == Outcome.LANDED ? Ending.LEFT : Ending.STAYED;
    if (atSource == Ending.LEFT && attempt.getSource().equals(host)) {
      indexer.ifPresent(own -> own.forget(attempt.getVm()));
      guests.recallCards(attempt);
    }
    guests.settle(
        attempt,
        attempt.getSource().equals(host) ? atSource : Ending.TURNED_BACK,
        outcome == Outcome.REVERTED && core.mayHaveRun(attempt.getId()));
  }

  @Override
  public void landed(Attempt attempt) {
    lateEdits.landed(attempt);
    guests.settleArrival(machinery.hypervisorOf(attempt), attempt.getVm(), attempt.getId());
  }

  @Override
  public void joined() {
    seeds.joined();
    guests.settleEarlierArrivals();
    for (Hypervisor each : ShutOffGuests.withMover(machinery.hypervisor())) {
      each.capability(Leftovers.class)
          .ifPresent(driver -> new ForgottenArrivals(driver, machinery, autostarts).clear());
    }
    watches.add(autostarts.watch());
  }

  @Override
  public void answered(Belongs answer) {
    autostarts.answered(answer);
  }

  private Sending sending(Attempt attempt) {
    return (Sending)
        attempts.computeIfAbsent(attempt.getId(), _ -> new Sending(attempt, machinery, settings));
  }
}
