package waves.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static waves.world.Defects.Kind.MISMATCHED;
import static waves.world.Defects.Kind.NO_START;
import static waves.world.Defects.Kind.UNMIGRATABLE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Glances;
import waves.control.Timing;
import waves.control.host.Holding;
import waves.control.host.HostAgent;
import waves.control.host.HostEffects;
import waves.control.host.HypervisorAnswer;
import waves.control.host.TransferEffects;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.Compressibility;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.IndexDisks;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.site.Host;
import waves.site.OnDisk;
import waves.site.Power;
import waves.world.Fault;
import waves.world.GuestMemory;

/** A host: the production agent, and its effects on a modelled hypervisor and modelled streams. */
final class SimulatedHost implements HostEffects, SimulatedProcess.Program {
  /** The standard error of a hypervisor's sample of dirty pages. */
  private static final double SAMPLE_ERROR = 0.02;

  /** The same for how a few pages compress, since they stand for all of a guest's memory. */
  private static final double COMPRESSION_SAMPLE_ERROR = 0.05;

  final Host listed;
  final SimulatedProcess node;
  final SimulatedHypervisor hypervisor;
  final SimulatedBrake brake;
  final SimulatedCores cores;

  final List<SimulatedConnection> lines = new ArrayList<>();

  private final SimulatedSwitch virtualSwitch;
  private final SimulatedTransfers transfers;
  private final SimulatedIndexes indexes;
  private final Halls halls;
  private final Scene scene;
  private final List<Stream> outgoing = new ArrayList<>();
  private final Set<Long> incoming = new HashSet<>();
  private @Nullable SimulatedConnection lastUsed;
  private @Nullable HostAgent agent;
  private boolean dozing;

  SimulatedHost(Halls halls, Host host) {
    this.halls = halls;
    listed = host;
    scene = halls.scene;
    hypervisor = new SimulatedHypervisor(halls, host, this::rouse, this::glance);
    brake = new SimulatedBrake(host.migrationBytesPerS());
    cores = new SimulatedCores(this, host.migrationCores());
    node = new SimulatedProcess(host.name(), host.hall(), scene, this);
    virtualSwitch = new SimulatedSwitch(halls, node);
    transfers = new SimulatedTransfers(halls, this);
    indexes = new SimulatedIndexes(halls, this);
  }

  @Override
  public void start() {
    HostEffects effects = halls.parts.agent(node.name, this);
    agent =
        new HostAgent(
            node.name, scene.random.nextLong(), Map.of("*", "localhost:0"), false, effects);
    virtualSwitch.reset();
    tell(agent -> {
      agent.start(node.nowS());
      virtualSwitch.deliver(agent);
    });
  }

  @Override
  public void wake() {
    // Routine listings of guests that have not changed send nothing, and so are left out.
    boolean flowsDue = agent != null && agent.flowsDueAtS() <= node.nowS();
    dozing = agent != null && !flowsDue && agent.resting() && hypervisor.isAsListed();
    if (agent != null && dozing) {
      node.wakeAt(agent.flowsDueAtS());
    } else if (agent != null) {
      if (flowsDue) {
        virtualSwitch.deliver(agent);
      }
      agent.wake(node.nowS());
    }
  }

  private void rouse() {
    virtualSwitch.follow(hypervisor.running());
    if (dozing) {
      wakeAt(node.nowS());
    }
  }

  /** As an agent's watch on its guests does. */
  private void glance() {
    tell(
        Glances.EVERY.toMillis() / 1e3,
        agent ->
            agent.glanced(
                hypervisor.guests().stream()
                    .filter(guest -> !guest.getShutOff())
                    .map(Guest::getVm)
                    .collect(toSet()),
                node.nowS()));
  }

  @Override
  public void killed() {
    agent = null;
    incoming.clear();
    transfers.killed();
    indexes.killed();
    halls.streams.forEach(Stream::checkAdmission);
    // Lanes are set to reset, so the kernel drops what it held for them.
    List.copyOf(outgoing).forEach(Stream::close);
    outgoing.clear();
  }

  /** A driver's watchdog cancels a throttled copy that stands still. */
  @Override
  public void frozen() {
    double sinceS = scene.nowS();
    scene.agenda.after(
        Timing.THROTTLED_STALL_S,
        () -> {
          for (Stream stream : List.copyOf(outgoing)) {
            if (node.isFrozenSince(sinceS) && stream.throttle() > 0 && !stream.guestStopped()) {
              closeStream(stream.attempt);
              fail(stream.attempt, "a throttled copy stood still");
            }
          }
        });
  }

  void received(String scheduler, ToAgent message) {
    if (agent != null) {
      agent.received(scheduler, message, node.nowS());
    }
  }

  boolean admits(Attempt attempt) {
    return incoming.contains(attempt.getId()) || transfers.admits(attempt.getId());
  }

  void arrived(Attempt attempt) {
    if (agent != null) {
      agent.arrived(attempt.getId(), node.nowS());
    }
  }

  void sentAll(Stream stream) {
    if (agent != null && outgoing(stream.attempt) != null) {
      agent.sentAll(stream.attempt.getId(), stream::unansweredBytes, node.nowS());
    }
  }

  void confirmed(Stream stream) {
    if (agent != null && outgoing(stream.attempt) != null) {
      agent.confirmed(stream.attempt.getId(), node.nowS());
    }
  }

  private void failToLoad(Attempt attempt) {
    if (admits(attempt)) {
      closeStream(attempt);
      fail(attempt, MISMATCHED.words);
    }
  }

  /** The hypervisor's process for this attempt's VM dies, whichever attempt is sending it. */
  void crash(Attempt attempt) {
    boolean receiving = hypervisor.condition(attempt.getVm()) == GuestState.INCOMING;
    hypervisor.crash(attempt);
    if (receiving && admits(attempt)) {
      closeStream(attempt);
      fail(attempt, "the hypervisor died");
    }
    breakStreamsOf(attempt.getVm(), "the hypervisor died");
  }

  /** As its tenant does, whether or not it is being copied. */
  void shutDown(String vm) {
    hypervisor.delete(vm);
    breakStreamsOf(vm, "the guest was shut down");
  }

  /**
   * Returns whether the guest was paused here. A copy that began while it was paused then fails.
   */
  boolean resumeAsOwner(String vm) {
    boolean resumed = hypervisor.resumeAsOwner(vm);
    if (resumed && streamOf(vm) != null) {
      breakStreamsOf(vm, "the guest was resumed during its copy");
    }
    return resumed;
  }

  /** Returns whether the guest was here, in its owner's hands, and in the other state. */
  boolean turnAsOwner(String vm, Power power) {
    if (!hypervisor.turnAsOwner(vm, power)) {
      return false;
    }
    if (streamOf(vm) instanceof Stream stream) {
      closeStream(stream.attempt);
      failByOwner(stream.attempt);
    }
    return true;
  }

  private void failByOwner(Attempt attempt) {
    tell(agent -> agent.ownerActed(attempt.getId(), node.nowS()));
    fail(attempt, attempt.getShutOff() ? "its owner started it" : "the guest was shut off");
  }

  private void breakStreamsOf(String vm, String why) {
    for (Stream stream : List.copyOf(outgoing)) {
      if (stream.attempt.getVm().equals(vm)) {
        closeStream(stream.attempt);
        fail(stream.attempt, why);
      }
    }
  }

  @Override
  public void send(String scheduler, ToScheduler message) {
    if (lastUsed == null || !lastUsed.scheduler().equals(scheduler)) {
      lastUsed =
          lines.stream().filter(line -> line.scheduler().equals(scheduler)).findAny().orElseThrow();
    }
    lastUsed.toScheduler(message);
  }

  @Override
  public long epochMs() {
    return node.epochMs();
  }

  @Override
  public void broadcast(ToScheduler message) {
    lines.forEach(line -> line.toScheduler(message));
  }

  @Override
  public void wakeAt(double atS) {
    dozing = false;
    node.wakeAt(atS);
  }

  @Override
  public void refusedGrant(String scheduler, String why) {
    throw new IllegalStateException(
        "%s refused a grant of %s: %s".formatted(node.name, scheduler, why));
  }

  @Override
  public void superseded() {
    throw new IllegalStateException("the only agent of " + node.name + " took itself for replaced");
  }

  @Override
  public void list() {
    query(agent -> {
      virtualSwitch.deliverDrawn(agent);
      agent.listed(
          hypervisor.list(),
          halls.images.facts(listed).toBuilder().setTakesShutOff(true).build(),
          node.nowS());
    });
  }

  @Override
  public void sample(String vm, double windowS) {
    double fromS = scene.nightS();
    node.after(
        windowS,
        () -> {
          if (hypervisor.condition(vm) == GuestState.RUNNING && !hypervisor.isShutOff(vm)) {
            Stream stream = streamOf(vm);
            double throttle = stream == null ? 0 : stream.throttle();
            double memoryBytes =
                hypervisor.guests().stream()
                    .filter(guest -> guest.getVm().equals(vm))
                    .mapToDouble(guest -> (double) guest.getMemoryBytes())
                    .sum();
            double bytes =
                MemoryCopy.dirtied(
                        scene.world.guest(vm), memoryBytes, throttle, fromS, fromS + windowS)
                    * scene.random.nextGaussian(1, SAMPLE_ERROR);
            Map<String, Double> disks = halls.images.writeRates(vm, scene.world);
            tell(agent -> agent.sampled(vm, windowS, bytes, disks, node.nowS()));
          }
        });
  }

  @Override
  public void sampleCompression(String vm) {
    tell(
        Delays.COMPRESSION_SAMPLE_S,
        agent -> {
          if (hypervisor.condition(vm) == GuestState.RUNNING && !hypervisor.isShutOff(vm)) {
            GuestMemory memory = scene.world.memory(vm, scene.nightS());
            double error = scene.random.nextGaussian(0, COMPRESSION_SAMPLE_ERROR);
            double packed = sampled(memory.packed(), error);
            var figures =
                Compressibility.newBuilder()
                    .setPacked(packed)
                    .setCoreBytesPerS(memory.coreBytesPerS() * (1 - error));
            if (halls.indexed.contains(vm)) {
              OnDisk truth = memory.onDisk();
              figures
                  .getDiskMatchBuilder()
                  .setPreparation(halls.indexedFor.getOrDefault(vm, 0L))
                  .setOnDisk(
                      sampled(
                          truth.share(), scene.random.nextGaussian(0, COMPRESSION_SAMPLE_ERROR)))
                  .setPackedRest(sampled(truth.packedRest(), error))
                  .setHashBytesPerS(truth.hashBytesPerS() * (1 - error));
            }
            agent.sampledCompression(vm, figures.build());
          }
        });
  }

  /** Where a share is all of the memory, no choice of pages says otherwise. */
  private static double sampled(double share, double error) {
    return share * (1 + error * (1 - share));
  }

  @Override
  public void index(IndexDisks order) {
    indexes.index(order);
  }

  @Override
  public void refer(Attempt attempt, double bytesPerS) {
    stream(attempt).refer(bytesPerS);
  }

  @Override
  public void limitReads(Attempt attempt, double bytesPerS) {
    stream(attempt).limitReads(bytesPerS);
  }

  @Override
  public void compress(Attempt attempt, boolean compress) {
    stream(attempt).compress(compress);
  }

  @Override
  public double lease(Attempt attempt, List<Lane> lanes, double untilS) {
    stream(attempt).lease(lanes, untilS);
    return NOTHING_OWED;
  }

  @Override
  public void startSending(Attempt attempt) {
    Stream stream = stream(attempt);
    command(() -> {
      if (scene.has(UNMIGRATABLE, attempt.getVm())) {
        fail(attempt, UNMIGRATABLE.words);
      } else if (!halls.controlPlane.take(attempt)) {
        fail(attempt, "the control plane has no open offer for it");
      } else if (attempt.hasDisks()
          && transfers.failure(attempt.getDisks()) instanceof String why) {
        transfers.failed(attempt.getDisks(), why);
        fail(attempt, why);
      } else if (hypervisor.condition(attempt.getVm()) == GuestState.RUNNING
          && hypervisor.isShutOff(attempt.getVm()) != attempt.getShutOff()) {
        failByOwner(attempt);
      } else if (hypervisor.condition(attempt.getVm()) == GuestState.RUNNING
          && streamOf(attempt.getVm()) == null) {
        hypervisor.beginSending(attempt);
        stream.start();
      } else {
        fail(attempt, "the hypervisor refused to send the guest");
      }
    });
  }

  @Override
  public void poll(Attempt attempt) {
    query(agent -> {
      Stream stream = outgoing(attempt);
      Progress progress = stream == null ? Progress.getDefaultInstance() : stream.progress();
      agent.progressed(attempt.getId(), progress, node.nowS());
    });
  }

  @Override
  public void throttle(Attempt attempt, double throttle) {
    Stream stream = outgoing(attempt);
    if (stream != null) {
      command(() -> stream.throttle(throttle));
    }
  }

  @Override
  public void stop(Attempt attempt) {
    Stream stream = outgoing(attempt);
    node.after(
        attempt.getShutOff() ? Delays.BAR_S : Delays.COMMAND_S,
        () -> {
          if (stream != null && stream.stop()) {
            turned(attempt);
            halls.reached(Fault.Step.STOPPED, attempt);
            if (scene.has(MISMATCHED, attempt.getVm())) {
              requireNonNull(halls.hosts.get(attempt.getDestination())).failToLoad(attempt);
            }
          } else {
            tell(agent -> agent.neverStopped(attempt.getId(), node.nowS()));
            fail(attempt, "the hypervisor refused to stop the guest");
          }
        });
  }

  @Override
  public List<LaneReading> readLanes(Attempt attempt) {
    return outgoing(attempt) instanceof Stream stream ? stream.readLanes() : List.of();
  }

  @Override
  public double carriedBytes(Attempt attempt) {
    return outgoing(attempt) instanceof Stream stream ? stream.progress().getCarriedBytes() : 0;
  }

  @Override
  public double closeStream(Attempt attempt) {
    Stream stream = outgoing(attempt);
    if (stream != null) {
      outgoing.remove(stream);
      stream.close();
    }
    if (incoming.remove(attempt.getId())) {
      halls.refreshStreamOf(attempt);
    }
    return NOTHING_OWED;
  }

  @Override
  public void release(Attempt attempt, boolean resume) {
    command(() -> {
      Stream stream = streamOf(attempt.getVm());
      if (stream != null) {
        stream.close();
      }
      if (hypervisor.condition(attempt.getVm()) == GuestState.ABSENT) {
        carriedOut(
            attempt, new HypervisorAnswer(HypervisorAnswer.Kind.FOREIGN, "the guest is gone"));
      } else {
        carriedOut(attempt, resume ? resumed(attempt) : HypervisorAnswer.DONE);
      }
    });
  }

  @Override
  public void receive(Attempt attempt) {
    command(() -> {
      long bootBytes =
          attempt.getBootBytes() > 0 ? attempt.getBootBytes() : attempt.getMemoryBytes();
      if (scene.has(NO_START, node.name)) {
        fail(attempt, NO_START.words);
      } else if (hypervisor.receive(attempt, bootBytes)) {
        incoming.add(attempt.getId());
        halls.refreshStreamOf(attempt);
        tell(agent -> agent.prepared(attempt.getId(), node.nowS()));
      } else {
        fail(attempt, "the host already has a copy of the guest");
      }
    });
  }

  @Override
  public void inspect(Attempt attempt) {
    command(() -> {
      Holding holding = hypervisor.holding(attempt);
      boolean proved = attempt.getDoubted() && hypervisor.neverResumed(attempt);
      tell(agent -> {
        if (proved) {
          agent.neverResumed(attempt.getId());
        }
        agent.inspected(attempt.getId(), holding, node.nowS());
      });
    });
  }

  @Override
  public void resume(Attempt attempt) {
    command(() -> {
      int life = node.life();
      halls.reached(Fault.Step.RESUME, attempt);
      // The command of an agent that dies just now may or may not have left it.
      if (life == node.life()) {
        node.run(() -> carriedOut(attempt, resumed(attempt)));
      } else if (scene.random.nextBoolean()) {
        hypervisor.resume(attempt);
      }
    });
  }

  @Override
  public void destroy(Attempt attempt) {
    command(() -> {
      closeStream(attempt);
      carriedOut(attempt, hypervisor.destroy(attempt));
    });
  }

  @Override
  public void pause(Attempt attempt) {
    command(() -> {
      hypervisor.stop(attempt);
      carriedOut(attempt, HypervisorAnswer.DONE);
    });
  }

  @Override
  public TransferEffects transfers() {
    return transfers;
  }

  @Override
  public void keepBookings(List<Booking> bookings) {
    query(agent ->
        agent.bookingsKept(
            halls.controlPlane.keep(node.name, bookings), Map.of(), "", node.nowS()));
  }

  @Override
  public void settle(Attempt attempt, Outcome outcome) {
    if (attempt.getSource().equals(node.name)) {
      halls.controlPlane.settle(attempt, outcome);
    }
    if (outcome == Outcome.LANDED && attempt.getSource().equals(node.name)) {
      halls.images.setAside(attempt.getDisks(), attempt.getId());
    }
    carriedOut(attempt, HypervisorAnswer.DONE);
  }

  private HypervisorAnswer resumed(Attempt attempt) {
    GuestState before = hypervisor.condition(attempt.getVm());
    HypervisorAnswer answer = hypervisor.resume(attempt);
    if (hypervisor.condition(attempt.getVm()) != before) {
      turned(attempt);
    }
    return answer;
  }

  /** The hypervisor dates each stop and resume, as QEMU's events do. */
  private void turned(Attempt attempt) {
    if (agent != null) {
      agent.turned(attempt.getId(), node.nowS());
    }
  }

  private Stream stream(Attempt attempt) {
    Stream stream = outgoing(attempt);
    if (stream == null) {
      stream = new Stream(halls, attempt, this);
      outgoing.add(stream);
    }
    return stream;
  }

  private @Nullable Stream outgoing(Attempt attempt) {
    for (int i = 0; i < outgoing.size(); i++) {
      if (outgoing.get(i).id == attempt.getId()) {
        return outgoing.get(i);
      }
    }
    return null;
  }

  @Nullable Stream streamOf(String vm) {
    for (Stream stream : outgoing) {
      if (stream.copying() && stream.attempt.getVm().equals(vm)) {
        return stream;
      }
    }
    return null;
  }

  private void carriedOut(Attempt attempt, HypervisorAnswer answer) {
    tell(agent -> agent.carriedOut(attempt.getId(), answer, node.nowS()));
  }

  private void fail(Attempt attempt, String why) {
    tell(agent -> agent.failed(attempt.getId(), why, node.nowS()));
  }

  private void command(Runnable work) {
    node.after(Delays.COMMAND_S, work);
  }

  void tell(Consumer<HostAgent> event) {
    tell(Delays.COMMAND_S, event);
  }

  /** A command that changes nothing, and its answer, as one event. */
  private void query(Consumer<HostAgent> answer) {
    tell(2 * Delays.COMMAND_S, answer);
  }

  private void tell(double delayS, Consumer<HostAgent> event) {
    HostAgent told = agent;
    if (told != null) {
      node.after(delayS, () -> event.accept(told));
    }
  }
}
