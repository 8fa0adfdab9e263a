package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import waves.control.leader.LeaderView;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.report.Notice;
import waves.report.Rack;
import waves.report.Report.Heading;
import waves.report.Report.Tone;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.Verdict.Caveat;
import waves.scheduler.api.Verdict.Kind;
import waves.scheduler.api.Verdict.Outcome;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** When an evacuation is done, and green. Rack {@code rN} of a hall has the one host N. */
class VerdictTest {
  @Test
  void aSoundNightIsGreenThroughoutAndDoneOnlyOnceEveryRackIsSafe() {
    var drill = new Drill(Drill.hall(8)).evacuate();
    drill.until(() -> verdict(drill).tone() == Tone.GOOD);
    Status status = status(drill);
    while (status.state() != Status.State.DONE) {
      assertThat(status.verdict().caveats()).isEmpty();
      status = status(drill);
    }
    drill.until(() -> verdict(drill).outcome() != Outcome.OPEN);
    status = status(drill);
    assertThat(status.verdict())
        .isEqualTo(
            new Verdict(
                Outcome.DONE, Tone.GOOD, "Done", false, List.of(), List.of(), "Done", null));
    assertThat(status.racks().safe()).hasSize(status.racks().total());
  }

  @Test
  void aDroppedHostThatLastHeldAGuestIsADoubtThoughItsAgentIsDead() {
    Drill drill = emptied();
    dropAndBootOn(drill, "a2");
    assertInDoubt(drill, Kind.UNLISTED_HOSTS, "a2");

    drill.fault(Fault.Action.KILL, "a2", 900).pass(20);
    assertInDoubt(drill, Kind.UNLISTED_HOSTS, "a2");
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 900).pass(20);
    assertInDoubt(drill, Kind.UNLISTED_HOSTS, "a2");
    assertThat(status(drill).hosts().unlisted()).containsExactly("a2");
  }

  @Test
  void aDeadHostThatIsDroppedWithItsRackIsADoubtWhileItsHallIsBeingEmptied() {
    Drill drill = emptied().fault(Fault.Action.KILL, "a2", 900).pass(10);
    drop(drill, "a2");
    assertInDoubt(drill, Kind.UNLISTED_HOSTS, "a2");

    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    assertThat(verdict(drill.pass(30)).outcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void aFailoverNeverTurnsAHallWithASilentHostGreen() {
    Drill drill = emptied().fault(Fault.Action.KILL, "a0", 900).pass(10);
    assertInDoubt(drill, Kind.SILENT_HOSTS, "a0");

    SimulatedScheduler first = drill.simulation.log.leader();
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 900);
    drill.until(() ->
        drill.simulation.log.leader() instanceof SimulatedScheduler next && !next.equals(first));
    for (int step = 0; step < 40; step++) {
      Verdict verdict = verdict(drill.pass(0.25));
      assertThat(verdict.tone()).isEqualTo(Tone.WARNING);
      assertThat(verdict.outcome()).isIn(Outcome.OPEN, Outcome.IN_DOUBT);
    }
    assertInDoubt(drill, Kind.SILENT_HOSTS, "a0");
  }

  @Test
  void guestsThatNoFileListsAreWaitedForAndNeverCalledStrays() {
    var drill = new Drill(Drill.hall(3)).pass(5);
    Site headerOnly = drill.simulation.scene.world.site().withVms(List.of());
    var evacuate = Evacuate.newBuilder().setInventory(Inventories.encode(headerOnly));
    drill.simulation.operator.ask(Command.newBuilder().setEvacuate(evacuate), _ -> {});
    // Some of these reads fall between the commits of the files and of the guests' listings.
    List<Status> early = new ArrayList<>();
    SimulatedScheduler leader = requireNonNull(drill.simulation.log.leader());
    Consumer<Optional<LeaderView>> read =
        view ->
            early.add(
                drill.simulation.operator.reader(leader, view.orElseThrow()).snapshot().status());
    for (int step = 0; step < 200; step++) {
      requireNonNull(leader.core()).readRacks(read, leader.node.nowS());
      drill.pass(0.001);
    }

    assertThat(early)
        .filteredOn(status -> status.state() != Status.State.NO_INVENTORY)
        .anyMatch(status -> status.vms().due() == 0)
        .allSatisfy(status -> {
          assertThat(status.state()).isEqualTo(Status.State.MOVING);
          assertThat(status.hosts().strays()).isEmpty();
        });
    // The simulated links carry nothing until its night has begun.
    drill.simulation.begin(Command.newBuilder().setSetPaused(false));
    assertThat(verdict(drill.pass(30)).outcome()).isEqualTo(Outcome.DONE);
    assertThat(status(drill).vms().moved()).isEqualTo(3);
  }

  @Test
  void aStrayIsADoubtOnlyOnAHostThatWasToBeEmptied() {
    var drill = new Drill(Drill.hall(2));
    Site site = drill.simulation.scene.world.site();
    var evacuate = Evacuate.newBuilder().setInventory(Inventories.encode(site)).addRacks("r0");
    drill.simulation.begin(Command.newBuilder().setEvacuate(evacuate));
    leaveStrayOn(drill.pass(30), "a2");
    assertThat(verdict(drill).outcome()).isEqualTo(Outcome.DONE);
    assertThat(verdict(drill).tone()).isEqualTo(Tone.WARNING);

    leaveStrayOn(drill, "a0");
    assertInDoubt(drill, Kind.STRAYS, "on-a0", "on-a2");
  }

  @Test
  void anExcludedVmLeavesItDoneAndACancelledOneDoesNot() {
    var drill = new Drill(Drill.hall(2));
    drill.survey(drill.simulation.scene.world.site());
    drill.ask(
        Command.newBuilder().setExclude(Exclude.newBuilder().addVms("vm0").setExcluded(true)));
    Verdict verdict = verdict(drill.evacuate().pass(30));
    assertThat(verdict.outcome()).isEqualTo(Outcome.DONE);
    assertThat(verdict.tone()).isEqualTo(Tone.WARNING);

    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setExclude(Exclude.newBuilder().addVms("vm0")));
    assertThat(verdict(drill).outcome()).isEqualTo(Outcome.OPEN);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm0")));
    assertThat(verdict(drill).outcome()).isEqualTo(Outcome.MISSED);
    assertThat(drill.lookAtRacks().report().heading())
        .extracting(Heading::verdict, Heading::detail)
        .containsExactly("Paused", "Given up; 1 VM cancelled.");
  }

  @Test
  void aHostThatWasDeclaredOffIsNeverSilentAndItsRackRestsOnThatWord() {
    Drill drill = emptied().fault(Fault.Action.KILL, "a0", 900).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff("a0"));
    assertThat(verdict(drill).outcome()).isEqualTo(Outcome.DONE);
    assertThat(drill.lookAtRacks().report().notices())
        .extracting(Notice::label, Notice::subject)
        .containsExactly(tuple("on your word", "r0"));

    dropAndBootOn(drill, "a2");
    StatusSnapshot snapshot = drill.lookAtRacks();
    assertThat(snapshot.status().hosts().unseenInHall()).isZero();
    assertThat(snapshot.report().racks()).flatMap(Rack::silent).isEmpty();
  }

  @Test
  void aSpreadRuleIsNamedWhileATenantsBootBreaksIt() {
    UnaryOperator<Vm> spread =
        vm ->
            new Vm(vm.name(), vm.host(), 1L << 30, 1, "", "", "dns", 0.3, 0, null, null, List.of());
    var drill = new Drill(Drill.hall(2, spread)).evacuate().pass(30);
    assertThat(verdict(drill).caveats()).isEmpty();
    Vm mate = drill.ledger().fleet().get("vm1").vm();
    String host = drill.runs("vm0").getLast();
    drill.simulation.halls.host(mate.host()).shutDown("vm1");
    drill.pass(150).simulation.halls.host(host).hypervisor.boot(mate.on(host));

    Verdict verdict = verdict(drill.pass(25));
    assertThat(verdict.outcome()).isEqualTo(Outcome.DONE);
    assertThat(verdict.tone()).isEqualTo(Tone.WARNING);
    assertThat(drill.lookAtRacks().report().notices())
        .extracting(Notice::text)
        .containsExactly("vm0 and vm1, of spread group dns, share " + host + ".");

    drill.simulation.halls.host(host).shutDown("vm1");
    assertThat(verdict(drill.pass(150)).caveats()).isEmpty();
  }

  /** Rack r9 holds only a store, which vm0 uses from the other hall. */
  private static Drill hallWithARackOfStorage() {
    World world = Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.on("b0").withStore("nfs") : vm);
    Site site =
        world
            .site()
            .withStores(
                List.of(new Store("nfs", "a", List.of("r9"), 0, "", List.of("r9"), List.of())));
    return new Drill(world.withSite(site));
  }

  private static RackStatus rackOfStorage(Drill drill) {
    StatusSnapshot snapshot = drill.lookAtRacksAndDisks();
    RackStatus last = snapshot.withStorageRacks(snapshot.racks()).getLast();
    assertThat(last.rack()).isEqualTo("r9");
    return last;
  }

  @Test
  void aRackOfStorageIsSafeOnlyWhileItsStoreIsUnusedAndEveryHostIsHeard() {
    Drill drill = hallWithARackOfStorage().evacuate().pass(30);
    assertThat(rackOfStorage(drill).state()).isEqualTo(HostStatus.State.OCCUPIED);
    assertThat(rackOfStorage(drill).reasons()).containsExactly("store nfs serves the disks of vm0");

    drill.simulation.halls.host("b0").shutDown("vm0");
    assertThat(rackOfStorage(drill.pass(150)).state()).isEqualTo(HostStatus.State.EMPTY);

    drill.fault(Fault.Action.KILL, "b1", 900).pass(10);
    assertThat(rackOfStorage(drill).state()).isEqualTo(HostStatus.State.UNKNOWN);
  }

  @Test
  void anUnusedRackOfStorageWaitsForTheRacksOfHosts() {
    Drill drill = hallWithARackOfStorage().evacuate().pass(30);
    drill.simulation.halls.host("b0").shutDown("vm0");
    assertThat(rackOfStorage(drill.pass(150)).state()).isEqualTo(HostStatus.State.EMPTY);

    Vm stray = new Vm("stray", "a0", 1L << 30, 1, "", "", "", 0.3, 0, null, null, List.of());
    drill.simulation.halls.host("a0").hypervisor.boot(stray);
    assertThat(rackOfStorage(drill).reasons())
        .containsExactly("it holds only storage, and waits until rack r0 is safe");
  }

  @Test
  void aStoreInARackOfItsOwnIsADoubtWhileAGuestOfTheOtherHallUsesIt() {
    Drill drill = hallWithARackOfStorage().evacuate().pass(30);
    assertInDoubt(drill, Kind.UNSAFE_RACKS, "in r9, store nfs serves the disks of vm0");

    drill.simulation.halls.host("b0").shutDown("vm0");
    assertThat(verdict(drill.pass(150)).tone()).isEqualTo(Tone.GOOD);
  }

  @Test
  void aGuestThatEndedAtItsSwitchoverIsADoubtUntilTheOperatorSaysThatItIsGone() {
    Drill drill = new Drill(Drill.hall(2)).evacuate();
    drill.until(() -> drill.runs("vm0").getLast().startsWith("b"));
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");
    assertInDoubt(drill.pass(300), Kind.LOST);
    assertThat(verdict(drill).notKnown()).isTrue();

    drill.ask(Command.newBuilder().setResolveGone("vm0"));
    assertThat(verdict(drill).outcome()).isEqualTo(Outcome.DONE);
  }

  private static void assertInDoubt(Drill drill, Kind kind, String... details) {
    StatusSnapshot snapshot = drill.lookAtRacks();
    Verdict verdict = snapshot.status().verdict();
    assertThat(verdict.outcome()).isEqualTo(Outcome.IN_DOUBT);
    assertThat(verdict.caveats())
        .filteredOn(Caveat::doubt)
        .singleElement()
        .satisfies(doubt -> {
          assertThat(doubt.kind()).isEqualTo(kind);
          assertThat(doubt.details()).containsExactlyInAnyOrder(details);
        });
    assertThat(snapshot.report().heading().tone()).isEqualTo(Tone.WARNING);
    assertThat(snapshot.report().heading().verdict()).doesNotContain("Done");
  }

  private static void drop(Drill drill, String host) {
    Site site = drill.simulation.scene.world.site();
    var hosts = site.hosts().stream().filter(one -> !one.name().equals(host)).toList();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(hosts))));
  }

  private static void dropAndBootOn(Drill drill, String host) {
    drop(drill, host);
    var guest = new Vm("late", host, 1L << 30, 1, "", "", "", 0.3, 0, null, null, List.of());
    drill.simulation.halls.host(host).hypervisor.boot(guest);
    drill.pass(25);
  }

  private static void leaveStrayOn(Drill drill, String host) {
    var attempt = Attempt.newBuilder().setVm("on-" + host).setVcpus(1).build();
    drill.simulation.halls.host(host).hypervisor.receive(attempt, 1L << 30);
    drill.pass(25);
  }

  private static Drill emptied() {
    return new Drill(Drill.hall(2)).evacuate().pass(30);
  }

  private static Status status(Drill drill) {
    return drill.lookAtRacks().status();
  }

  private static Verdict verdict(Drill drill) {
    return status(drill).verdict();
  }
}
