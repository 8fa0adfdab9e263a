package waves.simulation;

import com.google.common.collect.Lists;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import waves.audit.evidence.Event;
import waves.audit.evidence.EvidenceFiles;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Reply;
import waves.control.replica.SchedulerCore;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** One whole evacuation. The same world and setup always give the same run. */
public final class Simulation {
  /** Told how far the night has come. */
  public interface Watcher {
    void passed(double nightS, int vmsLeft);
  }

  public static final String WITNESS = "simulation";

  /** The cluster is up, and has read the links, before the evacuation is asked for. */
  private static final double WARM_UP_S = 3;

  /** How long after the last fault, and after the last byte, the run goes on. */
  private static final double CALM_S = 6;

  private static final double IDLE_S = 600;
  private static final double SCRIPT_TICK_S = 0.02;

  /** The least time without a switchover after which a busy run is given up. */
  private static final double FRUITLESS_S = 3600;

  private static final double JUST_BEGUN_S = 60;

  final Scene scene;
  final Halls halls;
  final Log log;
  final SimulatedFaultInjector injector;
  final Operator operator;

  private final double lastOpeningS;

  private ScriptPlayer script;
  private Runnable trouble = () -> {};
  private double switchedAtS;

  /** Once, a fruitless night goes on for longer, since a VM has just been given another try. */
  private double reprieveS;

  private double busyAtS;
  private double carriedBytes;

  /** Starts the cluster. {@code scheduleCsv} gets the schedule as the night goes. */
  public Simulation(World world, Setup setup, Writer scheduleCsv) {
    for (Fault fault : world.faults()) {
      if (fault.target().kind() == Fault.Kind.SCHEDULER
          && Integer.parseInt(fault.target().name()) >= setup.schedulers()) {
        throw new BadInput(
            "faults.csv names %s, and there are only %d; give more with --schedulers"
                .formatted(fault.target(), setup.schedulers()));
      }
    }
    lastOpeningS = world.site().lastOpeningS(Scene.EPOCH_MS);
    scene = new Scene(world, setup.seed());
    scene.record(new Event.Opened(0, WITNESS, EvidenceFiles.VERSION));
    scene.record(
        new Event.Run(
            0,
            List.of(WITNESS),
            setup.shrink(),
            world.site().limits().allowStaging(),
            0,
            setup.roundTripS(),
            0));
    halls = new Halls(scene, setup, scheduleCsv);
    log = new Log(halls, setup.tuning(), setup.schedulers());
    injector = new SimulatedFaultInjector(halls, log);
    operator = new Operator(halls, log);
    script(List.of(), _ -> {});
    log.replicas.forEach(SimulatedScheduler::start);
    for (SimulatedHost host : halls.hosts.values()) {
      for (SimulatedScheduler replica : log.replicas) {
        var line = new SimulatedConnection(scene, halls.network, host, replica);
        host.lines.add(line);
        replica.lines.put(host.node.name, line);
      }
      host.start();
    }
    log.review();
    scene.agenda.every(
        Delays.COUNTERS_S,
        () -> halls.links.readCounters(reading -> log.replicas.forEach(r -> r.counted(reading))));
    scene.agenda.every(1, this::watch);
    scene.agenda.runUntil(WARM_UP_S);
  }

  /** Adds storms and partial partitions to the first part of the night. */
  public void troubleNetwork(double spanS, double meanGapS) {
    trouble = () -> new NetworkTrouble(halls, log, injector).schedule(spanS, meanGapS);
  }

  /** From now on, freezes each agent for this share of the time. See {@link Stalls}. */
  public void stall(double share, boolean together) {
    new Stalls(halls, share, together).run(Double.POSITIVE_INFINITY);
  }

  /** Has the operator give these commands during the night. {@code notes} hears of refusals. */
  public void script(List<ScriptedCommand> commands, Consumer<String> notes) {
    script = new ScriptPlayer(scene.world, commands, new ScriptEffects(this), notes);
    scene.evidence.forEach(script::saw);
    scene.listener = script::saw;
  }

  /** Has the disks seeded for so long, with the world as it is at time 0. */
  public void prepare(double spanS, DoubleConsumer passedS) {
    operator.ask(
        Command.newBuilder().setSurvey(Inventories.encode(scene.world.site())),
        _ -> operator.ask(Command.newBuilder().setSetPreparing(true), _ -> {}));
    for (double doneS = 0; doneS < spanS; doneS++) {
      pass(Math.min(1, spanS - doneS));
      passedS.accept(doneS);
    }
  }

  /** Evacuates the hall, and returns the evidence as one witness's record. */
  public List<Event> run(Watcher watcher) {
    return run(Evacuate.getDefaultInstance(), watcher);
  }

  /** The same, with these options in the request. */
  public List<Event> run(Evacuate options, Watcher watcher) {
    Site site = scene.world.site();
    begin(
        site.hasEvacuation()
            ? evacuation().mergeEvacuate(options)
            : Command.newBuilder().setSurvey(Inventories.encode(site)));
    return finish(watcher);
  }

  /** The record so far, which grows as the night goes. */
  public List<Event> evidence() {
    return scene.evidence;
  }

  Command.Builder evacuation() {
    return Command.newBuilder()
        .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(scene.world.site())));
  }

  /** Gives the first request. The night, with its faults, starts at the acknowledgement. */
  void begin(Command.Builder request) {
    operator.ask(request, this::startNight);
    while (!scene.nightStarted()) {
      pass(0.01);
    }
  }

  void pass(double spanS) {
    scene.agenda.runUntil(scene.nowS() + spanS);
  }

  /** Runs until nothing more can come of the night, and reads the status of every VM. */
  List<Event> finish(Watcher watcher) {
    runOut(watcher);
    return close();
  }

  void runOut(Watcher watcher) {
    switchedAtS = scene.nowS();
    busyAtS = scene.nowS();
    do {
      pass(1);
      Ledger ledger = ledger();
      if (ledger != null) {
        watcher.passed(scene.nightS(), ledger.fleet().vmsLeft());
      }
    } while (!over());
  }

  /** Reads the status of every VM, and ends the record. */
  List<Event> close() {
    List<List<Event.StatusRead>> answers = new ArrayList<>();
    operator.read(vms(), answers::add);
    double giveUpS = scene.nowS() + Operator.PATIENCE_S;
    do {
      pass(0.1);
    } while (answers.isEmpty() && scene.nowS() < giveUpS);
    while (operator.awaitsRacks() && scene.nowS() < giveUpS) {
      pass(0.1);
    }
    halls.schedule.flush();
    halls.ports.record(scene);
    scene.record(new Event.Closed(scene.nowS(), WITNESS, scene.evidence.size() - 1));
    return scene.evidence;
  }

  /** The site's VMs, and those that tenants have created. */
  List<String> vms() {
    List<String> names = new ArrayList<>(Lists.transform(scene.world.site().vms(), Vm::name));
    names.addAll(halls.created);
    return names;
  }

  /** The leader's ledger, if there is a leader. */
  @Nullable Ledger ledger() {
    SimulatedScheduler leader = log.leader();
    SchedulerCore core = leader == null ? null : leader.core();
    return core != null && core.ledger().hasInventory() ? core.ledger() : null;
  }

  private void startNight(@Nullable Reply reply) {
    if (reply == null || reply.getResult() != Reply.Result.ACCEPTED) {
      throw new IllegalStateException("the first request was not accepted: " + reply);
    }
    scene.startNight();
    halls.links.follow();
    trouble.run();
    if (script.hasCommandsLeft() || !scene.world.script().churn().isEmpty()) {
      scene.agenda.every(SCRIPT_TICK_S, () -> script.play(scene.nightS()));
    }
    scene.world.defects().mendedAtS().values().stream()
        .filter(Double::isFinite)
        .forEach(atS ->
            scene.atNight(
                atS, () -> halls.hosts.values().forEach(host -> host.hypervisor.changed())));
    for (Vm vm : scene.world.site().vms()) {
      double atS = scene.world.defects().pausedUntilS(vm.name());
      if (atS > 0 && Double.isFinite(atS)) {
        scene.atNight(atS, () -> resumeAsOwner(vm.name()));
      }
    }
    scene.world.faults().forEach(fault -> scene.atNight(fault.atS(), () -> injector.inject(fault)));
  }

  /** The owner tries again for as long as a move keeps the guest fenced. */
  private void resumeAsOwner(String vm) {
    Collection<SimulatedHost> hosts = halls.hosts.values();
    if (hosts.stream().noneMatch(host -> host.resumeAsOwner(vm))
        && hosts.stream().anyMatch(host -> host.hypervisor.condition(vm) == GuestState.PAUSED)) {
      scene.agenda.after(1, () -> resumeAsOwner(vm));
    }
  }

  private boolean over() {
    Ledger ledger = ledger();
    double nowS = scene.nowS();
    if (injector.calmS() < CALM_S) {
      return false;
    }
    if (ledger != null
        && !script.hasCommandsLeft()
        && !script.awaitsDrains()
        && !ledger.fleet().hasWork()
        && ledger.attempts().all().isEmpty()
        && ledger.bookings().all().isEmpty()
        && ledger.fleet().all().stream().allMatch(vm -> vm.heldBy() == null)) {
      return true;
    } else if (scene.nightS() < lastOpeningS || script.hasCommandsLeft()) {
      switchedAtS = nowS;
      busyAtS = nowS;
    }
    long deadlineMs = scene.world.site().evacuation().deadlineEpochMs(Scene.EPOCH_MS);
    double fruitlessS = Math.max(FRUITLESS_S, (deadlineMs - Scene.EPOCH_MS) / 1000.0);
    if (nowS - switchedAtS > fruitlessS && reprieveS == 0 && hasJustBegunACopy()) {
      reprieveS = IDLE_S;
    }
    return nowS - switchedAtS > fruitlessS + reprieveS
        || (Math.min(nowS - busyAtS, injector.calmS()) > IDLE_S && !worldWillChange(ledger));
  }

  /** A VM that is tried over and over earns no more time. */
  private boolean hasJustBegunACopy() {
    Set<String> justNow = new HashSet<>();
    Set<String> before = new HashSet<>();
    for (Event event : scene.evidence) {
      double agoS = scene.nowS() - event.atS();
      if (event instanceof Event.Receiving copy && agoS < IDLE_S) {
        (agoS < JUST_BEGUN_S ? justNow : before).add(copy.vm());
      }
    }
    return !halls.streams.isEmpty() && !before.containsAll(justNow);
  }

  /** Whether a link, or a guest that has yet to move, has changed lately or still will. */
  private boolean worldWillChange(@Nullable Ledger ledger) {
    double sinceS = scene.nightS() - IDLE_S;
    return Double.isFinite(scene.world.nextLinkChange(sinceS))
        || scene.world.defects().mendsAfter(scene.nightS() - FRUITLESS_S)
        || (ledger != null
            && ledger.fleet().all().stream()
                .filter(vm -> vm.goal() != null)
                .anyMatch(vm -> Double.isFinite(scene.world.guest(vm.name()).nextChange(sinceS))));
  }

  /** Does what an operator would who follows the hypervisors' logs. */
  private void watch() {
    if (halls.streams.stream().anyMatch(Stream::isOnItsFirstPass)) {
      switchedAtS = scene.nowS();
    }
    if (!halls.switched.isEmpty()) {
      switchedAtS = scene.nowS();
      operator.read(List.copyOf(halls.switched), _ -> {});
      halls.switched.clear();
    }
    Ledger ledger = ledger();
    if (ledger != null) {
      halls.stillborn.removeIf(attempt -> !resolve(ledger.attempts().find(attempt.getId())));
    }
    if (script.awaitsDrains()) {
      operator.readDrains();
    }
    double bytes = halls.links.carriedBytes();
    busyAtS =
        bytes > carriedBytes || halls.streams.stream().anyMatch(Stream::flowsWithinAHall)
            ? scene.nowS()
            : busyAtS;
    carriedBytes = bytes;
  }

  /**
   * Gives the operator's word that a committed guest died at its destination before it ran. Returns
   * whether the attempt still needs watching.
   */
  private boolean resolve(@Nullable Attempt attempt) {
    Outcome outcome = attempt == null ? Outcome.ABORTED : attempt.getOutcome();
    if (attempt != null && outcome == Outcome.COMMITTED) {
      operator.ask(wordOn(attempt.getVm()), _ -> {});
    }
    return outcome == Outcome.COMMITTED || outcome == Outcome.UNDECIDED;
  }

  /** The operator has looked at every host, and so vouches for the silent ones if that is true. */
  Command.Builder wordOn(String vm) {
    return Command.newBuilder()
        .setResolveVm(vm)
        .setAnyway(
            halls.hosts.values().stream()
                .noneMatch(host -> host.hypervisor.running().contains(vm)));
  }
}
