package waves.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjDoubleConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.leader.LeaderView;
import waves.control.ledger.Ledger;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Listing;
import waves.control.proto.Reply;
import waves.control.replica.SchedulerCore;
import waves.planner.assessment.Assessment;
import waves.scheduler.api.WhatIf;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/** A scripted night. Guest {@code vmN} lives alone on host {@code aN}; one link has 28 Gbps. */
final class Drill {
  private static final double PATIENCE_S = 600;

  final Simulation simulation;
  final StringWriter schedule = new StringWriter();

  Drill(World world) {
    this(world, Policies.waves(Order.GRAPH));
  }

  Drill(World world, Parts parts) {
    this(world, parts, 0);
  }

  Drill(World world, Parts parts, double roundTripS) {
    this(world, new Setup(1, 3, 1, 1, parts).apart(roundTripS));
  }

  Drill(World world, Setup setup) {
    simulation = new Simulation(world, setup, schedule);
  }

  /** Kills every scheduler for a time, just as the first source becomes ready. */
  static Drill losingSchedulersAtReady(World world, double forS) {
    List<Drill> armed = new ArrayList<>();
    var drill =
        new Drill(
            world,
            Spoilt.agents(_ ->
                (method, _, passOn) -> {
                  if (method.equals("dismissDeputy") && !armed.isEmpty()) {
                    armed.removeFirst().fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, forS);
                  }
                  return passOn.get();
                }));
    armed.add(drill);
    return drill;
  }

  /** Its agents start over when the log goes back, as real ones do. */
  static Drill restorable(World world) {
    return restorable(world, (_, _) -> {});
  }

  /** The same, and each host's listings are changed on their way. */
  static Drill restorable(World world, BiConsumer<String, Listing.Builder> change) {
    Drill[] made = new Drill[1];
    made[0] =
        new Drill(
            world,
            Spoilt.agents(host ->
                (method, args, passOn) -> {
                  Spoilt.changeListing(method, args, listing -> change.accept(host, listing));
                  if (method.equals("logWentBack")) {
                    made[0]
                        .simulation
                        .halls
                        .host(host)
                        .node
                        .after(0, () -> made[0].fault(Fault.Action.KILL, host, 0.2));
                  }
                  return passOn.get();
                }));
    made[0].simulation.log.disks = Map.of("all", 1L);
    return made[0];
  }

  /** Guests of 4 GiB that write 20 MB/s. */
  static World hall(int vms) {
    return hall(vms, UnaryOperator.identity());
  }

  static World hall(int vms, UnaryOperator<Vm> change) {
    List<Host> hosts = new ArrayList<>();
    for (String hall : List.of("a", "b")) {
      for (int i = 0; i <= vms; i++) {
        hosts.add(new Host(hall + i, hall, "r" + i, 64L << 30, 16, 25 * Units.GBPS));
      }
    }
    List<Vm> guests =
        IntStream.range(0, vms)
            .mapToObj(i ->
                new Vm(
                    "vm" + i,
                    "a" + i,
                    4L << 30,
                    2,
                    "",
                    "",
                    "",
                    0.3,
                    0.99,
                    20 * Units.MB,
                    null,
                    List.of()))
            .map(change)
            .toList();
    return World.asGuessed(
        new Site(
            List.of(new Link("link", "a", "b", 40 * Units.GBPS, 0)),
            new Limits(0.7, 100 * Units.GBPS, 10 * Units.GBPS, 0.3, 0.99, 600, 4, false),
            new Evacuation("a", "b", 3600.0, null),
            hosts,
            guests,
            List.of()));
  }

  /** Guests of 48 GiB, each of which takes over half a minute. */
  static World ofLargeGuests(int vms) {
    return hall(
        vms,
        vm ->
            new Vm(
                vm.name(),
                vm.host(),
                48L << 30,
                2,
                "",
                "",
                "",
                0.3,
                0.99,
                20 * Units.MB,
                null,
                List.of()));
  }

  /** The same world, with every host under a control plane. */
  static World managed(World world) {
    Site site = world.site();
    return world.withSite(
        site.withHosts(
            site.hosts().stream()
                .map(host ->
                    host.withLabels(
                        Lists.asList(Host.MANAGED, host.labels().toArray(String[]::new))))
                .toList()));
  }

  static Vm inGroup(Vm vm) {
    return new Vm(
        vm.name(),
        vm.host(),
        vm.memoryBytes(),
        vm.vcpus(),
        "",
        "group",
        "",
        vm.maxDowntimeS(),
        vm.maxThrottle(),
        vm.dirtyBytesPerS(),
        vm.hotBytes(),
        List.of());
  }

  /** The same world, in which these guests really write so fast, all over their memory. */
  static World writing(World world, double megabytesPerS, String... vms) {
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(world.guests());
    for (String vm : vms) {
      guests.put(vm, Steps.constant(new GuestLoad(megabytesPerS * Units.MB, 4L << 30)));
    }
    return new World(world.site(), guests, world.links(), world.traffic(), world.faults());
  }

  /** A group of five that converge one by one, but not together, and may not be throttled. */
  static World groupToStage() {
    World world = hall(5, vm -> inGroup(vm).withLimits(0.3, 0));
    return writing(
        world.withSite(world.site().withStaging()), 800, "vm0", "vm1", "vm2", "vm3", "vm4");
  }

  Drill evacuate() {
    simulation.begin(simulation.evacuation());
    return this;
  }

  /** The plan after a minute's survey. */
  Assessment survey(Site site) {
    ask(Command.newBuilder().setSurvey(Inventories.encode(site)));
    return pass(60).whatIf().ofHall(site);
  }

  WhatIf whatIf() {
    return look(
        reader -> new WhatIf(reader.ledgerCopy().get(), reader.measurements().get(), null, 0));
  }

  Drill pass(double spanS) {
    simulation.pass(spanS);
    return this;
  }

  Drill until(BooleanSupplier done) {
    double giveUpS = simulation.scene.nowS() + PATIENCE_S;
    while (!done.getAsBoolean()) {
      assertThat(simulation.scene.nowS()).as("the time waited for").isLessThan(giveUpS);
      simulation.pass(0.001);
    }
    return this;
  }

  Drill untilSeen(Class<? extends Event> kind) {
    return until(() -> !events(kind).isEmpty());
  }

  /** Acts the first time that any switchover reaches the step, before anything follows from it. */
  Drill at(Fault.Step step, Consumer<Attempt> action) {
    List<Attempt> reached = new ArrayList<>();
    simulation.halls.watchSteps((now, attempt) -> {
      if (now == step && reached.isEmpty()) {
        reached.add(attempt);
        action.accept(attempt);
      }
    });
    return this;
  }

  Drill fault(Fault.Action action, Fault.Kind target, double forS) {
    simulation.injector.inject(Fault.of(0, action, Fault.Target.of(target), forS));
    return this;
  }

  Drill fault(Fault.Action action, String host, double forS) {
    simulation.injector.inject(Fault.of(0, action, new Fault.Target(Fault.Kind.AGENT, host), forS));
    return this;
  }

  /** Restores every scheduler from a backup of the log's first entries. */
  Drill restore(int entries) {
    fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 1).simulation.log.restore(entries);
    return this;
  }

  Reply ask(Command.Builder command) {
    List<Reply> replies = new ArrayList<>();
    simulation.operator.ask(command, reply -> replies.add(requireNonNull(reply)));
    until(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  List<Event.StatusRead> status() {
    List<Event.StatusRead> reads = new ArrayList<>();
    List<String> vms = simulation.scene.world.site().vms().stream().map(Vm::name).toList();
    simulation.operator.read(vms, reads::addAll);
    until(() -> !reads.isEmpty());
    return reads;
  }

  /** What the API would answer now. The audit is told which racks it calls safe. */
  <T> T look(Function<StatusReader, T> read) {
    return look(read, core -> core::read);
  }

  /** The same, for the reads that call racks safe. */
  StatusSnapshot lookAtRacks() {
    return look(StatusReader::snapshot, core -> core::readRacks);
  }

  /** As {@code waves racks} reads. */
  StatusSnapshot lookAtRacksAndDisks() {
    return look(StatusReader::snapshot, core -> core::readRacksAndDisks);
  }

  private <T> T look(
      Function<StatusReader, T> read,
      Function<SchedulerCore, ObjDoubleConsumer<Consumer<Optional<LeaderView>>>> kind) {
    return view(
        view ->
            read.apply(simulation.operator.reader(requireNonNull(simulation.log.leader()), view)),
        kind);
  }

  <T> T view(
      Function<LeaderView, T> read,
      Function<SchedulerCore, ObjDoubleConsumer<Consumer<Optional<LeaderView>>>> kind) {
    // A status read waits for a leader, but is answered only once there is an inventory.
    if (!(simulation.log.leader() instanceof SimulatedScheduler known)
        || !(known.core() instanceof SchedulerCore core)
        || core.ledger().hasInventory()) {
      status();
    }
    List<T> answers = new ArrayList<>();
    SimulatedScheduler leader = requireNonNull(simulation.log.leader());
    kind.apply(requireNonNull(leader.core()))
        .accept(view -> answers.add(read.apply(view.orElseThrow())), leader.node.nowS());
    until(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  Set<SimulatedProcess> schedulers() {
    return simulation.log.replicas.stream().map(replica -> replica.node).collect(toSet());
  }

  Ledger ledger() {
    return requireNonNull(simulation.ledger());
  }

  <T extends Event> List<T> events(Class<T> kind) {
    return simulation.scene.evidence.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** The hosts on which the guest has been started, in order. */
  List<String> runs(String vm) {
    return events(Event.Running.class).stream()
        .filter(running -> running.vm().equals(vm))
        .map(Event.Running::host)
        .toList();
  }

  Summary judge() {
    List<Event> evidence = simulation.finish((_, _) -> {});
    return Audit.judge(new RunEvidence(simulation.scene.world, List.of(evidence)));
  }

  /** Runs to the end, where every promise must have held and nothing may be left over. */
  Summary finish() {
    Summary summary = judge();
    assertThat(summary.findings()).isEmpty();
    assertThat(Ordeal.leftovers(simulation)).isEmpty();
    return summary;
  }
}
