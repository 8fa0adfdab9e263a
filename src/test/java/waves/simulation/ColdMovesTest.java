package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.EventRecord;
import waves.control.proto.Guest;
import waves.control.proto.Leave;
import waves.planner.api.ClusterView;
import waves.planner.assessment.Assessment;
import waves.planner.work.Obstacle;
import waves.planner.work.SeedWait;
import waves.scheduler.api.VmStatus;
import waves.site.Host;
import waves.site.Power;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** Moves of VMs that are shut off. Here vm0 is, on a0 in rack r0. */
class ColdMovesTest {
  @ParameterizedTest
  @EnumSource(names = {"SHUT_OFF", "SAVED"})
  void aVmArrivesAsItWasAndIsNeverStarted(Power power) {
    var drill = new Drill(Drill.hall(1, vm -> vm.withPower(power))).evacuate().pass(30);

    assertThat(status(drill))
        .returns(VmStatus.State.MOVED, VmStatus::state)
        .returns(power, VmStatus::power);
    assertThat(drill.events(Event.Running.class)).hasSize(2).allMatch(Event.Running::paused);
    assertThat(status(drill).sentBytes() > 1e8).isEqualTo(power == Power.SAVED);
    assertThat(safeRacks(drill)).contains("r0");
    assertThat(drill.finish().longestPauseMs()).isZero();
  }

  @Test
  void aVmThatNoFilesListIsFoundAndMoved() {
    var drill = new Drill(Drill.hall(2)).evacuate().pass(30);
    host(drill, "a0")
        .hypervisor
        .boot(Drill.hall(3).site().vms().getLast().withPower(Power.SHUT_OFF));

    assertThat(drill.pass(30).ledger().fleet().get("vm2").host().hall()).isEqualTo(target(drill));
    assertThat(drill.ledger().fleet().get("vm2").shutOff()).isTrue();
  }

  @Test
  void theyShareAHostThatCouldStartOnlyOneAndShunThoseThatCouldStartNone() {
    World world = Drill.hall(3, vm -> vm.withPower(Power.SAVED));
    Site site = world.site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.replaceAll(host ->
        host.hall().equals("a")
            ? host
            : host.withMemory(host.name().equals("b2") ? 4L << 30 : 3L << 30));
    var drill = new Drill(world.withSite(site.withHosts(hosts)));

    assertThat(drill.evacuate().finish().moved()).isEqualTo(3);
    assertThat(host(drill, "b2").hypervisor.shutOff()).hasSize(3);
  }

  @Test
  void aSurveyWaitsForNoMeasurementOfIt() {
    World world = Drill.hall(2, ColdMovesTest::firstOff);

    Assessment plan = new Drill(world).survey(world.site());

    assertThat(plan).returns(2, Assessment::vms).returns(1.0, Assessment::measuredShare);
  }

  @Test
  void aStartDuringItsCopyMakesTheMoveLive() {
    var drill =
        new Drill(Drill.hall(1, vm -> vm.withPower(Power.SAVED)))
            .evacuate()
            .untilSeen(Event.Sending.class);

    assertThat(host(drill, "a0").turnAsOwner("vm0", Power.ON)).isTrue();

    assertThat(drill.finish().moved()).isEqualTo(1);
    assertThat(drill.events(Event.Running.class).getLast().paused()).isFalse();
    assertThat(kinds(drill))
        .contains(EventRecord.Kind.STARTED)
        .doesNotContain(EventRecord.Kind.BLOCKED);
  }

  @Test
  void aShutdownDuringItsCopyMakesTheMoveCold() {
    var drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class);

    assertThat(host(drill, "a0").turnAsOwner("vm0", Power.SHUT_OFF)).isTrue();

    assertThat(drill.finish().moved()).isEqualTo(1);
    assertThat(drill.events(Event.Running.class).getLast().paused()).isTrue();
    assertThat(kinds(drill))
        .contains(EventRecord.Kind.SHUT_OFF)
        .doesNotContain(EventRecord.Kind.GONE);
  }

  @Test
  void aMemberThatIsShutOffDuringItsCopyWaitsForItsSeedBeforeItsNextAttempt() {
    Set<Object> beingChecked = new HashSet<>();
    var wait = new SeedWait(new Obstacle("its seed is being checked", null), false, 1, 0, 0);
    Tap seeds =
        (method, args, passOn) ->
            method.equals("seedWait") && beingChecked.contains(args.getFirst())
                ? wait
                : passOn.get();
    var drill =
        new Drill(
            Drill.hall(2, vm -> Drill.inGroup(vm).withMemory(32L << 30)),
            cluster ->
                Policies.waves(Order.GRAPH).dispatcher(Tap.on(ClusterView.class, cluster, seeds)));
    drill.evacuate().until(() -> drill.events(Event.Receiving.class).size() == 2);

    beingChecked.add("vm0");
    host(drill, "a0").turnAsOwner("vm0", Power.SHUT_OFF);
    assertThat(drill.pass(4).events(Event.Receiving.class)).hasSize(2);

    beingChecked.clear();
    assertThat(drill.finish().moved()).isEqualTo(2);
    assertThat(drill.events(Event.Receiving.class)).hasSize(3);
  }

  @Test
  void aGuestThatCannotMoveLiveMovesOnceItIsShutOff() {
    World world =
        Drill.hall(
            3,
            vm ->
                vm.withLimits(0.3, 0).withColdMoveReason(vm.name().equals("vm0") ? "a GPU" : null));
    var drill = new Drill(Drill.writing(world, 5000, "vm1")).evacuate().pass(300);
    assertThat(safeRacks(drill)).doesNotContain("r0", "r1");

    host(drill, "a0").turnAsOwner("vm0", Power.SHUT_OFF);
    host(drill, "a1").turnAsOwner("vm1", Power.SHUT_OFF);

    assertThat(safeRacks(drill.pass(10))).contains("r0", "r1");
  }

  @Test
  void aDefinitionThatAFailedLiveMoveLeftAtItsDestinationDoesNotHoldUpResolve() {
    var drill =
        new Drill(
            Drill.hall(1),
            Spoilt.listings((host, listing) -> {
              if (host.startsWith("b")
                  && listing.getGuestsCount() == 0
                  && listing.getIncarnation() > 1) {
                listing
                    .addShutOff("vm0")
                    .addShutOffGuests(Guest.newBuilder().setVm("vm0").setShutOff(true));
              }
            }));
    drill
        .evacuate()
        .at(
            Fault.Step.RESUME,
            attempt -> {
              host(drill, attempt.getDestination()).crash(attempt);
              drill.fault(Fault.Action.KILL, attempt.getDestination(), 1);
            });
    // The drill's operator resolves a guest whose copy never ran.
    assertThat(kinds(drill.pass(30))).contains(EventRecord.Kind.REVERTED);
  }

  @Test
  void aHostThatComesBackLiftsItsBarThoughFilesHaveDroppedTheOtherHost() {
    World world = Drill.hall(1, ColdMovesTest::firstOff);
    var drill = new Drill(world);
    List<Runnable> cures = new ArrayList<>();
    drill
        .evacuate()
        .at(Fault.Step.STOPPED, _ -> cures.add(drill.simulation.injector.cutPower("a0")));
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a0"));
    String dropped = drill.pass(5).events(Event.Receiving.class).getFirst().host();
    Site fewer =
        world
            .site()
            .withHosts(
                world.site().hosts().stream()
                    .filter(host -> !host.name().equals(dropped))
                    .toList());
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(fewer)));
    assertThat(drill.ledger().attempts().all()).isEmpty();

    cures.getFirst().run();

    assertThat(safeRacks(drill.pass(30))).contains("r0");
    assertThat(host(drill, status(drill).host()).hypervisor.shutOff()).containsExactly("vm0");
    assertThat(drill.ledger().agent("a0").getForgottenList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDestinationThatWasDeclaredOffKeepsTheOnlyDefinition(boolean hadLiftedItsBar) {
    var drill = new Drill(Drill.hall(1, ColdMovesTest::firstOff));
    List<Runnable> cures = new ArrayList<>();
    drill.at(
        Fault.Step.RESUME,
        attempt -> {
          if (hadLiftedItsBar) {
            drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 6);
          } else {
            cures.add(drill.simulation.injector.cutPower(attempt.getDestination()));
          }
        });
    drill.evacuate().untilSeen(Event.Stopped.class).pass(3);
    String destination = drill.events(Event.Receiving.class).getFirst().host();
    if (hadLiftedItsBar) {
      cures.add(drill.simulation.injector.cutPower(destination));
    }
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff(destination));
    host(drill, "a0").hypervisor.delete("vm0");
    assertThat(status(drill.pass(10)).reason()).contains("only definition is on " + destination);

    cures.getFirst().run();

    assertThat(status(drill.pass(30)).state()).isEqualTo(VmStatus.State.MOVED);
    assertThat(host(drill, destination).hypervisor.shutOff()).containsExactly("vm0");
    assertThat(Ordeal.leftovers(drill.simulation)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"left", "gone", "undefined"})
  void itsStoreStaysInUseWhenItsHostIsDeclaredOffUntilItIsLeftOrGivenUp(String end) {
    World world = Drill.hall(1, vm -> firstOff(vm).withStore("nfs"));
    Site site = world.site().withStores(List.of(new Store("nfs", "a", List.of("r1"), 0, "")));
    var drill = new Drill(world.withSite(site));
    drill.survey(site);
    Runnable powerOn = drill.simulation.injector.cutPower("a0");
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff("a0"));

    assertThat(drill.evacuate().pass(300).lookAtRacks().racks().get(1).reasons())
        .containsExactly("store nfs serves the disks of vm0");
    assertThat(status(drill).reason()).contains("waves leave vm0");

    switch (end) {
      case "left" -> drill.ask(Command.newBuilder().setLeave(Leave.newBuilder().addVms("vm0")));
      case "gone" -> drill.ask(Command.newBuilder().setResolveGone("vm0"));
      default -> {
        host(drill, "a0").hypervisor.delete("vm0");
        powerOn.run();
        assertThat(status(drill.pass(30)).reason()).contains("a0 has not listed it since");
      }
    }
    assertThat(safeRacks(drill.pass(5))).contains("r1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatDropThatHostDoNotGiveItsDisksUp(boolean left) {
    World world = Drill.hall(1, vm -> firstOff(vm).withStore("nfs"));
    Site site = world.site().withStores(List.of(new Store("nfs", "a", List.of("r1"), 0, "")));
    var drill = new Drill(world.withSite(site));
    drill.survey(site);
    drill.simulation.injector.cutPower("a0");
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff("a0"));
    Site fewer = site.withVms(List.of()).withHosts(site.hosts().stream().skip(1).toList());
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(fewer)));
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));

    assertThat(drill.pass(30).lookAtRacks().racks())
        .singleElement()
        .satisfies(rack ->
            assertThat(rack.reasons()).containsExactly("store nfs serves the disks of vm0"));
    assertThat(drill.lookAtRacks().report()).isNotNull();
    assertThat(status(drill).reason()).contains("waves leave vm0");

    drill.ask(
        left
            ? Command.newBuilder().setLeave(Leave.newBuilder().addVms("vm0"))
            : Command.newBuilder().setResolveGone("vm0"));
    assertThat(safeRacks(drill.pass(5))).contains("r1");
  }

  @Test
  void filesThatRestoreThatHostDoNotOutrankItsWordOnWhereTheVmIs() {
    World world = Drill.hall(1, ColdMovesTest::firstOff);
    Site site = world.site();
    var drill = new Drill(world).evacuate().pass(30);
    String holder = status(drill).host();
    Runnable powerOn = drill.simulation.injector.cutPower(holder);
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff(holder));
    List<Host> others = site.hosts().stream().filter(one -> !one.name().equals(holder)).toList();
    Site fewer = site.withVms(List.of()).withHosts(others);
    Site wrong = site.withVms(List.of(site.vms().getFirst().on(others.getLast().name())));

    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(fewer)));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(wrong)));

    assertThat(status(drill.pass(30)).host()).isEqualTo(holder);
    powerOn.run();
    assertThat(drill.pass(30).ledger().fleet().residents(holder)).containsExactly("vm0");
  }

  @Test
  void aGroupCommitsWithItsShutOffMemberWhoseBarIsNoPartOfThePause() {
    var drill = new Drill(Drill.hall(3, vm -> firstOff(Drill.inGroup(vm))));

    Summary summary = drill.evacuate().finish();

    assertThat(summary)
        .returns(3, Summary::moved)
        .returns(0, Summary::aborts)
        .returns(0, Summary::stagedGroups);
    assertThat(summary.longestPauseMs()).isLessThan(1000 * Delays.BAR_S);
  }

  @Test
  void aGroupWaitsForAMemberThatItsOwnerUndefinesAndDefinesAgain() {
    World world = Drill.hall(2, vm -> firstOff(Drill.inGroup(vm)));
    var drill = new Drill(world);
    drill.survey(world.site());
    host(drill.pass(5), "a0").shutDown("vm0");

    assertThat(drill.pass(25).evacuate().pass(30).events(Event.Receiving.class)).isEmpty();
    host(drill, "a0").hypervisor.boot(world.site().vms().getFirst());
    assertThat(drill.pass(60).ledger().fleet().get("vm1").host().hall()).isEqualTo(target(drill));
    assertThat(status(drill).state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aVmThatIsLeftStaysAndHoldsUpNeitherItsGroupNorItsRack() {
    World world = Drill.hall(2, vm -> firstOff(Drill.inGroup(vm)));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.pass(5).ask(Command.newBuilder().setLeave(Leave.newBuilder().addVms("vm0")));

    assertThat(safeRacks(drill.evacuate().pass(30))).contains("r0", "r1");
    assertThat(host(drill, "a0").hypervisor.shutOff()).containsExactly("vm0");
    assertThat(drill.lookAtRacks().status().racks().shutOff()).containsExactly("vm0 on a0");

    drill.ask(Command.newBuilder().setLeave(Leave.newBuilder().addVms("vm0").setUndo(true)));
    assertThat(host(drill.pass(30), "a0").hypervisor.shutOff()).isEmpty();
  }

  @Test
  void requestsThatLeaveShutOffVmsDoNotMoveThem() {
    World world = Drill.hall(2, ColdMovesTest::firstOff);
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.simulation.begin(
        Command.newBuilder().setEvacuate(Evacuate.newBuilder().setLeaveShutOff(true)));

    assertThat(safeRacks(drill.pass(30))).contains("r0", "r1");
    assertThat(drill.events(Event.Receiving.class))
        .extracting(Event.Receiving::vm)
        .containsExactly("vm1");
  }

  @Test
  void aDrainMovesItAndItsReturnBringsItBack() {
    World world = Drill.hall(2, ColdMovesTest::firstOff);
    var drill = new Drill(world);
    drill.survey(world.site());

    drill.simulation.begin(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));
    assertThat(host(drill.pass(20), "a0").hypervisor.shutOff()).isEmpty();

    var end = Command.newBuilder();
    end.getSteerDrainBuilder().setName("a0").setEnd(true);
    drill.ask(end);
    var back = Command.newBuilder();
    back.getMoveBuilder().addVms("vm0").setBack(true);
    drill.ask(back);
    assertThat(host(drill.pass(20), "a0").hypervisor.shutOff()).containsExactly("vm0");
  }

  @Test
  void aLeftoverNeverPassesForItsVmEvenOnceThatIsDeleted() {
    World world = Drill.hall(2);
    var drill = new Drill(world);
    drill.survey(world.site());
    host(drill.pass(5), "a2")
        .hypervisor
        .boot(world.site().vms().getFirst().withPower(Power.SHUT_OFF));
    assertThat(safeRacks(drill.pass(25).evacuate().pass(30))).contains("r2");

    host(drill, drill.ledger().fleet().get("vm0").host().name()).shutDown("vm0");

    assertThat(drill.pass(200).lookAtRacks().racks().get(2).reasons().getFirst())
        .contains("vm0 may be an old definition");
    assertThat(host(drill, "a2").hypervisor.shutOff()).containsExactly("vm0");
  }

  @Test
  void ofTwoDefinitionsThatNothingTellsApartNeitherMovesUntilOneIsStarted() {
    World world = Drill.hall(2);
    var drill = new Drill(world);
    drill.survey(world.site());
    Vm twice = Drill.hall(3).site().vms().getLast().withPower(Power.SHUT_OFF);
    host(drill, "a1").hypervisor.boot(twice);
    host(drill.pass(25), "a2").hypervisor.boot(twice);

    assertThat(safeRacks(drill.pass(25).evacuate().pass(30))).containsExactly("r0");

    host(drill, "a2").turnAsOwner("vm2", Power.ON);
    assertThat(safeRacks(drill.pass(30))).containsExactly("r0", "r1", "r2");
    assertThat(host(drill, "a1").hypervisor.shutOff()).containsExactly("vm2");
  }

  @Test
  void anOlderAgentIsSentNoShutOffVmAndSendsNone() {
    List<String> older = new ArrayList<>(List.of("a0", "b0", "b1", "b2"));
    var drill =
        new Drill(
            Drill.hall(2, vm -> vm.withPower(Power.SHUT_OFF)),
            Spoilt.listings((host, listing) -> {
              if (older.contains(host)) {
                listing.clearShutOffGuests().clearTakesShutOff();
              }
            }));

    assertThat(safeRacks(drill.evacuate().pass(30))).containsExactly("r2");
    assertThat(drill.lookAtRacks().racks().getFirst().reasons().getFirst()).contains("upgrade it");
    assertThat(drill.events(Event.Receiving.class)).isEmpty();

    older.removeAll(Set.of("a0", "b1"));
    drill.fault(Fault.Action.KILL, "a0", 1).fault(Fault.Action.KILL, "b1", 1).pass(60);
    assertThat(host(drill, "b1").hypervisor.shutOff()).containsExactly("vm0", "vm1");
  }

  @Test
  void aCloudsShutOffServerStaysWithItsReason() {
    var drill =
        new Drill(Drill.managed(Drill.hall(1, ColdMovesTest::firstOff))).evacuate().pass(30);

    assertThat(drill.lookAtRacks().racks().getFirst().reasons().getFirst())
        .contains("a control plane manages a0");
    assertThat(drill.events(Event.Receiving.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void promisesHoldUnderFaults(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.COLD, seed, Policies.waves(Order.GRAPH)).run().failures())
        .isEmpty();
  }

  private static Vm firstOff(Vm vm) {
    return vm.name().equals("vm0") ? vm.withPower(Power.SHUT_OFF) : vm;
  }

  private static String target(Drill drill) {
    return drill.ledger().fleet().site().evacuation().to();
  }

  private static SimulatedHost host(Drill drill, String name) {
    return drill.simulation.halls.host(name);
  }

  private static VmStatus status(Drill drill) {
    return drill.look(status -> status.vm("vm0"));
  }

  private static List<String> safeRacks(Drill drill) {
    return drill.lookAtRacks().status().racks().safe();
  }

  private static List<EventRecord.Kind> kinds(Drill drill) {
    return requireNonNull(drill.ledger().events().after(0, 1000)).stream()
        .map(EventRecord::getKind)
        .toList();
  }
}
