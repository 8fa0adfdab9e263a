package waves.simulation;

import static java.lang.Double.POSITIVE_INFINITY;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.world.Defects.Kind.MISMATCHED;
import static waves.world.Defects.Kind.NO_START;
import static waves.world.Defects.Kind.UNMIGRATABLE;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.MoveVms;
import waves.planner.assessment.Assessment;
import waves.planner.work.Blocked;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.World;

/** Guests that cannot move live, and destinations that take none. */
class ImmovableGuestsTest {
  @Test
  void aSurveyNamesWhatTheHypervisorKnowsAndTheNightNeverTriesIt() {
    World world = with(Drill.hall(3), UNMIGRATABLE, POSITIVE_INFINITY, "vm1");
    var drill = new Drill(world);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    StatusSnapshot snapshot = drill.pass(0.5).look(StatusReader::snapshot);
    var measured = drill.look(StatusReader::measurements).get();
    assertThat(measured.uncheckedHosts()).isZero();
    assertThat(snapshot.status().coldMoves()).extracting(VmStatus::vm).containsExactly("vm1");
    Assessment plan = drill.whatIf().ofHall(world.site());
    assertThat(plan.fits()).isFalse();
    assertThat(plan.blocked()).extracting(Blocked::vm).containsExactly("vm1");

    Status status = status(drill.evacuate().pass(30));
    assertThat(status.state()).isEqualTo(Status.State.BLOCKED);
    assertThat(status.finishEpochMs()).isNull();
    assertThat(status.late()).isTrue();
    VmStatus vm = status.blocked().getFirst();
    assertThat(vm.reason()).contains(UNMIGRATABLE.words, "move it cold");
    assertThat(vm.attempts()).isZero();
    assertThat(drill.look(StatusReader::snapshot).report().notices())
        .anyMatch(notice -> notice.label().equals("cold move") && notice.subject().equals("vm1"));
    assertThat(drill.finish().moved()).isEqualTo(2);
  }

  @Test
  void aSurveyLooksAgainAtOnce() {
    World world = Drill.hall(2);
    var drill = new Drill(world);
    Command.Builder survey = Command.newBuilder().setSurvey(Inventories.encode(world.site()));
    drill.ask(survey);
    hypervisor(drill.pass(1), "a0").stop("vm0");
    drill.ask(survey);
    assertThat(status(drill.pass(0.5)).coldMoves()).extracting(VmStatus::vm).containsExactly("vm0");
  }

  @Test
  void aGuestThatIsStoppedIsBlockedUntilItRunsAgain() {
    var drill = new Drill(Drill.hall(2));
    hypervisor(drill, "a0").stop("vm0");
    assertThat(vm(drill.evacuate().pass(15), "vm0").reason())
        .contains("it is paused", "no other host has run the guest")
        .doesNotContain("end this copy");
    assertThat(vm(drill, "vm0").attempts()).isLessThanOrEqualTo(1);
    hypervisor(drill, "a0").resume("vm0");
    assertThat(vm(drill.pass(35), "vm0").state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void theAdviceForAGuestThatIsAskedBackKeepsItsWay() {
    var drill = new Drill(Drill.hall(1)).evacuate().pass(20);
    hypervisor(drill, vm(drill, "vm0").host()).stop("vm0");
    drill.pass(25);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(vm(drill.pass(15), "vm0").fix()).isEqualTo("waves move --back vm0");
  }

  @Test
  void theAdviceForAGuestOfADrainDoesNotSendItOutOfItsHall() {
    World world = Drill.hall(1);
    var drill = new Drill(world);
    hypervisor(drill, "a0").stop("vm0");
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.pass(5).ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));
    assertThat(vm(drill.pass(15), "vm0").fix()).isEqualTo("waves drain --retry vm0");
  }

  @Test
  void theDrainThatIsNamedIsTheOneThatComesFirst() {
    World world = Drill.hall(1);
    var drill = new Drill(world);
    hypervisor(drill, "a0").stop("vm0");
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    AskDrain.Builder drain = AskDrain.newBuilder().addHosts("a0");
    drill.pass(5).ask(Command.newBuilder().setDrain(drain.clone().setName("far").addToHalls("b")));
    drill.ask(Command.newBuilder().setDrain(drain.setName("near")));
    assertThat(vm(drill.pass(15), "vm0").reason()).endsWith("Drain far is to move it.");
  }

  @Test
  void aGuestThatIsLargerThanListedIsBlockedAndASmallerOneIsStartedAtItsTrueSize() {
    World world = Drill.hall(2);
    Site listed =
        world
            .site()
            .withVms(
                List.of(
                    world.site().vms().get(0).withMemory(2L << 30),
                    world.site().vms().get(1).withMemory(8L << 30)));
    var drill = new Drill(world);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(listed)));
    drill.pass(1).simulation.begin(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    assertThat(vm(drill.pass(30), "vm0").reason())
        .contains("has 4.000 GiB of memory, and the inventory says 2.000");
    assertThat(hypervisor(drill, vm(drill, "vm1").host()).guests().getFirst().getMemoryBytes())
        .isEqualTo(4L << 30);

    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    assertThat(vm(drill.pass(30), "vm0").state()).isEqualTo(VmStatus.State.MOVED);
  }

  @Test
  void aGuestThatTheInventoryRulesOutIsNeverTried() {
    var cold =
        new Vm("vm0", "a0", 4L << 30, 2, "", "", "", 0.3, 0.99, 0.0, null, List.of())
            .withColdMoveReason("it has a GPU");
    World world = Drill.hall(2, vm -> vm.name().equals("vm0") ? cold : vm);
    var drill = new Drill(world).evacuate().pass(20);
    assertThat(status(drill).coldMoves()).extracting(VmStatus::vm).containsExactly("vm0");
    assertThat(vm(drill, "vm0").reason()).contains("it has a GPU", "cold_move_reason");
    assertThat(vm(drill, "vm0").attempts()).isZero();
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void aGuestThatNoDestinationLoadsIsBlockedWithTheReasonAndRetriedWhenAsked() {
    var drill = new Drill(with(Drill.hall(4), MISMATCHED, 100, "vm0")).evacuate().pass(300);
    VmStatus vm = vm(drill, "vm0");
    assertThat(vm.state()).isEqualTo(VmStatus.State.BLOCKED);
    assertThat(vm.reason()).contains(MISMATCHED.words).doesNotContain("loosen");
    assertThat(vm.fix()).isEqualTo("waves move vm0");
    assertThat(vm.attempts()).isEqualTo(4);
    assertThat(status(drill).hosts().failing()).isEmpty();

    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    assertThat(status(drill.pass(10)).state()).isEqualTo(Status.State.DONE);
    assertThat(status(drill).coldMoves()).isEmpty();
    drill.finish();
  }

  @Test
  void itHoldsUpItsDeclaredGroupAndNoOther() {
    World world = Drill.hall(4, vm -> vm.name().equals("vm3") ? vm : Drill.inGroup(vm));
    var drill = new Drill(with(world, MISMATCHED, POSITIVE_INFINITY, "vm1")).evacuate().pass(120);
    Status status = status(drill);
    assertThat(status.blocked()).extracting(VmStatus::vm).containsExactly("vm0", "vm1", "vm2");
    assertThat(status.blocked().getFirst().reason()).contains("must move with vm1");
    assertThat(status.coldMoves()).extracting(VmStatus::vm).containsExactly("vm1");
    assertThat(drill.ledger().attempts().all()).isEmpty();
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void aNewLeaderBlocksItAgain() {
    var drill = new Drill(with(Drill.hall(2), UNMIGRATABLE, 200, "vm0")).evacuate().pass(20);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(10);
    assertThat(vm(drill, "vm0").reason()).contains(UNMIGRATABLE.words);
    assertThat(drill.finish().moved()).isEqualTo(2);
  }

  @Test
  void aDestinationOnWhichNoGuestStartsIsNamedAndAvoided() {
    World world = withDestinations(Drill.hall(12), 2);
    var drill = new Drill(with(world, NO_START, POSITIVE_INFINITY, "b0")).evacuate().pass(40);
    Status status = status(drill);
    assertThat(status.state()).isEqualTo(Status.State.DONE);
    assertThat(status.hosts().failing())
        .singleElement()
        .satisfies(host -> assertThat(host.reason()).contains("b0", NO_START.words));
    assertThat(drill.ledger().attempts().lastId()).isLessThanOrEqualTo(12 + 8);
    drill.finish();
  }

  @Test
  void theOnlyDestinationIsNamedAndIsUsedOnceTheOperatorReopensIt() {
    World world = withDestinations(Drill.hall(6), 1);
    var drill = new Drill(with(world, NO_START, 20, "b0")).evacuate().pass(30);
    assertThat(status(drill).blocked())
        .hasSize(6)
        .allSatisfy(vm -> assertThat(vm.reason()).contains("b0", NO_START.words));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b0")));
    Status status = status(drill.pass(20));
    assertThat(status.state()).isEqualTo(Status.State.DONE);
    assertThat(status.hosts().failing()).isEmpty();
  }

  @Test
  void aSoundGuestIsNotListedForAColdMoveHoweverManyTrialsItsOnlyDestinationFails() {
    World world = withDestinations(Drill.hall(3, ImmovableGuestsTest::spread), 3);
    var drill = new Drill(with(world, NO_START, POSITIVE_INFINITY, "b1")).evacuate();
    Status status = status(drill.pass(600));
    assertThat(status.coldMoves()).isEmpty();
    assertThat(status.blocked())
        .singleElement()
        .satisfies(vm -> assertThat(vm.fix()).isEqualTo("waves cordon --undo b1"));
  }

  private static Vm spread(Vm vm) {
    return new Vm(
        vm.name(),
        vm.host(),
        vm.memoryBytes(),
        2,
        "",
        "",
        "apart",
        0.3,
        0.99,
        0.0,
        null,
        List.of());
  }

  @Test
  void aDestinationThatMendsIsUsedAgainUnasked() {
    World world = with(withDestinations(Drill.hall(6), 1), NO_START, 500, "b0");
    var drill = new Drill(world).evacuate();
    assertThat(drill.finish().moved()).isEqualTo(6);
    assertThat(drill.ledger().attempts().lastId()).isLessThan(60);
  }

  @Test
  void faultyGuestsDoNotKeepSoundOnesFromTheOnlyDestination() {
    World world = withDestinations(Drill.hall(8), 1);
    world = with(world, MISMATCHED, POSITIVE_INFINITY, "vm0", "vm1", "vm2", "vm3", "vm4");
    var drill = new Drill(world).evacuate();
    assertThat(drill.finish().moved()).isEqualTo(3);
    assertThat(status(drill).coldMoves()).hasSize(5);
    assertThat(drill.events(Event.Stopped.class)).hasSizeLessThanOrEqualTo(3 + 5 * 4);
  }

  @ParameterizedTest
  @CsvSource({"1, vm0 vm1 vm2", "1, vm5 vm6 vm7", "3, vm0 vm1 vm2", "3, vm5 vm6 vm7"})
  void threeFaultyGuestsNeverMakeASoundHostFailing(int destinations, String faulty) {
    World world = withDestinations(Drill.hall(8), destinations);
    List<String> vms = Splitter.on(' ').splitToList(faulty);
    var drill = new Drill(with(world, MISMATCHED, POSITIVE_INFINITY, vms.toArray(String[]::new)));
    drill.evacuate();
    for (int second = 0; second < 200; second++) {
      assertThat(status(drill.pass(1)).hosts().failing()).as("at %d s", second).isEmpty();
    }
    assertThat(status(drill).coldMoves()).extracting(VmStatus::vm).containsExactlyElementsOf(vms);
    assertThat(drill.finish().moved()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 6, 0", "1, 8, 4", "3, 8, 0", "3, 14, 2"})
  void noNumberOfFaultyGuestsMakesASoundHostFailing(int destinations, int faulty, int sound) {
    World world = withDestinations(Drill.hall(faulty + sound), destinations);
    String[] vms = IntStream.range(0, faulty).mapToObj(i -> "vm" + i).toArray(String[]::new);
    var drill = new Drill(with(world, MISMATCHED, POSITIVE_INFINITY, vms)).evacuate();
    for (int second = 0; second < 200; second++) {
      assertThat(status(drill.pass(1)).hosts().failing()).as("at %d s", second).isEmpty();
    }
    assertThat(status(drill).vms().moved()).isEqualTo(sound);
  }

  @Test
  void pausesThatEndAThrottledCopyDoNotCountAgainstItsGuest() {
    var drill = new Drill(Drill.writing(Drill.hall(1), 3000, "vm0")).evacuate();
    for (int i = 0; i < 4; i++) {
      int before = drill.events(Event.Throttled.class).size();
      drill.until(() ->
          drill.events(Event.Throttled.class).stream()
              .skip(before)
              .anyMatch(event -> event.throttle() > 0));
      drill.ask(Command.newBuilder().setSetPaused(true));
      long attempt = drill.pass(3).ledger().attempts().ofVm("vm0").getLast().getId();
      SimulatedHost source = requireNonNull(drill.simulation.halls.hosts.get("a0"));
      source.tell(agent -> agent.failed(attempt, "it stood still", source.node.nowS()));
      drill.pass(3).ask(Command.newBuilder().setSetPaused(false));
      assertThat(status(drill).coldMoves()).isEmpty();
    }
    assertThat(drill.finish().moved()).isOne();
  }

  @Test
  void aGuestWhoseHypervisorHangsIsBlockedThoughItsAttemptIsNotClearedAway() {
    var drill = new Drill(Drill.hall(1)).evacuate();
    SimulatedHost source = requireNonNull(drill.simulation.halls.hosts.get("a0"));
    drill.at(
        Fault.Step.STOPPED,
        attempt -> {
          source.hypervisor.storageCuts++;
          source.tell(agent -> agent.failed(attempt.getId(), "no answer", source.node.nowS()));
        });
    Guest hung =
        Guest.newBuilder()
            .setVm("vm0")
            .setState(GuestState.UNKNOWN)
            .setObstacle("it hangs")
            .build();
    drill.untilSeen(Event.Stopped.class).pass(2);
    source.tell(agent -> agent.listed(List.of(hung), source.node.nowS()));
    assertThat(drill.pass(1).ledger().attempts().ofVm("vm0")).hasSize(1);
    assertThat(status(drill).coldMoves()).extracting(VmStatus::vm).containsExactly("vm0");
  }

  private static World with(World world, Defects.Kind kind, double untilS, String... targets) {
    return world.withDefects(
        new Defects(
            Stream.of(targets)
                .collect(toMap(target -> new Defects.Defect(kind, target), _ -> untilS))));
  }

  private static World withDestinations(World world, int count) {
    Site site = world.site();
    return world.withSite(
        site.withHosts(
            site.hosts().stream()
                .filter(host ->
                    host.hall().equals("a") || Integer.parseInt(host.name().substring(1)) < count)
                .toList()));
  }

  private static SimulatedHypervisor hypervisor(Drill drill, String host) {
    return requireNonNull(drill.simulation.halls.hosts.get(host)).hypervisor;
  }

  private static Status status(Drill drill) {
    return drill.look(StatusReader::snapshot).status();
  }

  private static VmStatus vm(Drill drill, String name) {
    return drill.look(reader -> reader.vm(name));
  }
}
