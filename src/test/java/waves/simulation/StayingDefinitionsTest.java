package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Guest;
import waves.control.proto.Leave;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.VmStatus;
import waves.simulation.SimulatedHypervisor.Data;
import waves.site.Host;
import waves.site.Power;
import waves.site.Site;
import waves.site.Store;
import waves.site.Units;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/**
 * Which definitions of vm0 stay, and what they keep occupied. Host aN is alone in rack rN, and the
 * store stands in r3.
 */
class StayingDefinitionsTest {
  private static final Vm VM = Drill.hall(1).site().vms().getFirst();
  private static final Data LOCAL = data("first", "");
  private static final Data ON_STORE = data("first", "nfs");

  /** A drill reads status only through a VM of its site. */
  private static final Vm BYSTANDER = Drill.hall(3).site().vms().getLast().on("b3");

  private final Site site =
      Drill.hall(3)
          .site()
          .withVms(List.of(BYSTANDER))
          .withStores(List.of(new Store("nfs", "a", List.of("r3"), 0, "")));
  private final Drill drill =
      Drill.restorable(World.asGuessed(site), (_, listing) -> changeMarks(listing));

  /** Without them, the agents cannot tell whether a definition has run. */
  private boolean hasMarks = true;

  private long writesByHand;

  private void changeMarks(Listing.Builder listing) {
    for (Guest.Builder guest : listing.getShutOffGuestsBuilderList()) {
      if (hasMarks) {
        guest.getUseMarkBuilder().setDisks(writesByHand);
      } else {
        guest.clearUseMark();
      }
    }
  }

  private static Data data(String uuid, String store) {
    OpenFile disk =
        OpenFile.newBuilder().setKey(1).setStore(store).setTrace(OpenFile.Trace.LOCAL).build();
    return new Data(uuid, disk, 0);
  }

  @Test
  void aRowOfTheFilesDoesNotChooseBetweenTwoDefinitions() {
    define("a0", LOCAL);
    define("a1", LOCAL);
    survey(VM);

    assertThat(evacuate()).containsExactly("r2", "r3");
    assertThat(reason(0)).contains("vm0 may be an old definition");

    hypervisor("a0").delete("vm0");
    drill.pass(30);
    assertThat(evacuate()).containsExactly("r0", "r1", "r2", "r3");
    assertThat(hypervisor("a1").shutOff()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDefinitionOfAVmThatRunsElsewhereIsALeftoverUnlessItIsSaved(boolean saved) {
    hypervisor("b0").boot(VM, LOCAL);
    hypervisor("a0").boot(VM.withPower(saved ? Power.SAVED : Power.SHUT_OFF), LOCAL);
    survey();

    assertThat(evacuate().contains("r0")).isEqualTo(!saved);
  }

  /** The ways in which nobody watches a0. */
  enum Gap {
    AGENT_IS_DOWN,
    NO_LEADER,
    SHORT_SILENCE,
    LONG_SILENCE
  }

  private void through(Gap gap, boolean runs) {
    switch (gap) {
      case AGENT_IS_DOWN -> drill.fault(Fault.Action.KILL, "a0", 20);
      case NO_LEADER -> drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 20);
      case SHORT_SILENCE -> drill.fault(Fault.Action.PAUSE, "a0", 3);
      case LONG_SILENCE -> drill.fault(Fault.Action.PAUSE, "a0", 20);
    }
    drill.pass(0.5);
    for (Power power : runs ? List.of(Power.ON, Power.SHUT_OFF) : List.<Power>of()) {
      assertThat(drill.simulation.halls.host("a0").turnAsOwner("vm0", power)).isTrue();
      drill.pass(1);
    }
    drill.pass(40);
  }

  @ParameterizedTest
  @EnumSource
  void aLeftoverOutlastsAGapInTheWatchUnlessItRanThen(Gap gap) {
    hypervisor("b0").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    turn("b0", Power.SHUT_OFF);
    assertThat(evacuate()).contains("r0");

    through(gap, false);
    assertThat(safeRacks()).contains("r0");

    through(gap, true);
    assertThat(safeRacks()).doesNotContain("r0");
  }

  @ParameterizedTest
  @EnumSource
  void aLeftoverThatRanUnseenBesideItsVmStays(Gap gap) {
    hypervisor("b0").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    assertThat(evacuate()).contains("r0");

    through(gap, true);

    assertThat(safeRacks()).doesNotContain("r0");
    assertThat(reason(0)).contains("vm0 has run both here and on b0");
  }

  @Test
  void aDefinitionThatIsMadeAndRunWhileNoLeaderIsUpIsNoLeftoverOfAVmThatUsedToRun() {
    hypervisor("b0").boot(VM, LOCAL);
    survey();
    assertThat(evacuate()).contains("r0");

    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 20).pass(1);
    turn("b0", Power.SHUT_OFF);
    hypervisor("a0").boot(VM, LOCAL);
    turn("a0", Power.SHUT_OFF);
    drill.fault(Fault.Action.PAUSE, "b0", 13).pass(60);

    assertThat(safeRacks()).doesNotContain("r0");
    turn("b0", Power.ON);
    assertThat(safeRacks()).doesNotContain("r0");
  }

  @Test
  void aVmDoesNotMoveFromItsOldDefinitionOnceANewOneHasRunUnseen() {
    hypervisor("a0").boot(VM, LOCAL);
    survey();
    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 20).pass(1);
    turn("a0", Power.SHUT_OFF);
    hypervisor("a1").boot(VM, LOCAL);
    turn("a1", Power.SHUT_OFF);
    drill.pass(30);

    assertThat(evacuate()).containsExactly("r2", "r3");

    hypervisor("a0").delete("vm0");
    drill.pass(30);
    assertThat(evacuate()).containsExactly("r0", "r1", "r2", "r3");
    assertThat(hypervisor("a1").shutOff()).isEmpty();
  }

  @Test
  void aLeftoverThatWasWrittenWhileNoLeaderWasUpWaitsForWordOfItsVm() {
    hypervisor("b0").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    assertThat(evacuate()).contains("r0");

    drill.fault(Fault.Action.KILL, Fault.Kind.ALL_SCHEDULERS, 10).pass(1);
    turn("b0", Power.SHUT_OFF);
    writesByHand = 1;
    drill.fault(Fault.Action.PAUSE, "b0", 20);
    for (int i = 0; i < 30; i++) {
      drill.pass(i == 0 ? 6 : 1);
      assertThat(safeRacks()).doesNotContain("r0");
    }
  }

  @Test
  @KnownBug(value = "left-vm-with-no-mark-runs-unseen", failsWith = "racks that are safe")
  void aLeftVmWhoseAgentListsNoMarkIsInDoubtAfterATimeWithNoLeader() {
    hasMarks = false;
    define("a0", LOCAL);
    survey();
    leave();
    evacuate();

    through(Gap.NO_LEADER, true);

    assertThat(safeRacks()).as("racks that are safe").doesNotContain("r0");
  }

  @Test
  void aLoggedMarkDoesNotVouchForALeftVmWhoseAgentComesBackWithoutOne() {
    define("a0", LOCAL);
    survey();
    leave();
    assertThat(evacuate()).contains("r0");

    hasMarks = false;
    through(Gap.AGENT_IS_DOWN, true);

    assertThat(safeRacks()).doesNotContain("r0");
  }

  @Test
  void aLeftoverThatRanUnseenOnItsVmsOwnDiskHoldsNothingNewer() {
    hypervisor("b0").boot(VM, ON_STORE);
    define("a0", ON_STORE);
    survey();
    turn("b0", Power.SHUT_OFF);

    through(Gap.AGENT_IS_DOWN, true);

    assertThat(evacuate()).contains("r0");
  }

  @ParameterizedTest
  @EnumSource
  void aDecisionToLeaveAVmOutlastsAGapInTheWatchUnlessItRanThen(Gap gap) {
    define("a0", ON_STORE);
    survey();
    leave();
    drill.ask(Command.newBuilder().setSetPaused(true));
    assertThat(evacuate()).contains("r0", "r3");

    through(gap, false);
    assertThat(safeRacks()).contains("r0", "r3");

    through(gap, true);
    assertThat(safeRacks()).doesNotContain("r0", "r3");

    leave();
    assertThat(safeRacks()).contains("r0", "r3");
  }

  @Test
  void aLeftVmWhoseAgentCannotTellOfItsRunsIsInDoubtAfterAGapAndDoesNotMove() {
    hasMarks = false;
    define("a0", ON_STORE);
    survey();
    leave();
    assertThat(evacuate()).contains("r0", "r3");

    through(Gap.AGENT_IS_DOWN, false);

    assertThat(drill.lookAtRacks().status().racks().unknown()).contains("r0");
    assertThat(safeRacks()).doesNotContain("r3");
    assertThat(reason(0)).contains("may have been used", "`waves leave vm0`");
    assertThat(hypervisor("a0").shutOff()).containsExactly("vm0");
    leave();
    assertThat(safeRacks()).contains("r0", "r3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeftoverMayHaveRunWhileItsAgentWasAwayIfItHasADiskOfItsOwn(boolean hasOwnDisk) {
    hasMarks = false;
    Data data = hasOwnDisk ? LOCAL : ON_STORE;
    hypervisor("b0").boot(VM, data);
    define("a0", data);
    survey();
    assertThat(evacuate()).contains("r0");
    turn("b0", Power.SHUT_OFF);

    drill.fault(Fault.Action.KILL, "a0", 5).pass(10);

    assertThat(safeRacks().contains("r0")).isEqualTo(!hasOwnDisk);
    turn("b0", Power.ON);
    assertThat(safeRacks()).contains("r0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeftoverMayHaveRunWhileItsHostWasSilent(boolean vmsHostIsSilentToo) {
    hasMarks = false;
    hypervisor("b0").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    assertThat(evacuate()).contains("r0");
    if (vmsHostIsSilentToo) {
      hasMarks = false;
      drill.fault(Fault.Action.CUT, "b0", 600).pass(10);
    }
    turn("b0", Power.SHUT_OFF);

    drill.fault(Fault.Action.PAUSE, "a0", 20).pass(40);

    assertThat(safeRacks()).doesNotContain("r0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberWhoseDefinitionIsInDoubtHoldsItsGroupUntilItIsLeftOrIsTheOnlyOne(boolean left) {
    Vm mate = Drill.inGroup(Drill.hall(2).site().vms().getLast());
    hypervisor("a1").boot(mate);
    define("a0", LOCAL);
    define("a2", LOCAL);
    survey(Drill.inGroup(VM), mate);

    assertThat(evacuate()).containsExactly("r3");
    var retry = Command.newBuilder();
    retry.getMoveBuilder().addVms("vm0");
    drill.ask(retry);
    assertThat(drill.pass(30).look(status -> status.vm("vm0")).reason())
        .contains("may be an old definition");

    if (left) {
      leave();
    } else {
      hypervisor("a2").delete("vm0");
    }
    drill.pass(60);
    assertThat(safeRacks()).contains("r0", "r1");
  }

  @Test
  void aMemberThatAnEvacuationHasLeftStaysLeftWhenAllIsCancelled() {
    Vm mate = Drill.inGroup(Drill.hall(2).site().vms().getLast());
    hypervisor("a1").boot(mate);
    define("a0", ON_STORE);
    survey(Drill.inGroup(VM), mate);
    drill.simulation.begin(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setAnyway(true).setLeaveShutOff(true)));
    drill.pass(60);

    var cancel = Command.newBuilder();
    cancel.getCancelBuilder().setEverything(true);
    drill.ask(cancel);
    drill.pass(30);

    assertThat(safeRacks()).containsExactly("r0", "r1", "r2", "r3");
    assertThat(drill.ledger().fleet().splits()).isEmpty();
    assertThat(hypervisor("a0").shutOff()).containsExactly("vm0");
  }

  @Test
  void aDefinitionThatHasRunAsAStrayIsNoLeftover() {
    hypervisor("b0").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    drill.fault(Fault.Action.KILL, "b0", 60).pass(1);
    turn("b0", Power.SHUT_OFF);
    turn("a0", Power.ON);
    turn("a0", Power.SHUT_OFF);
    drill.pass(60);

    assertThat(evacuate()).doesNotContain("r0");
  }

  @Test
  void aLeftoverStaysOneWhileItsVmIsLeft() {
    hypervisor("a1").boot(VM, LOCAL);
    define("a0", LOCAL);
    survey();
    turn("a1", Power.SHUT_OFF);
    leave();

    assertThat(evacuate()).contains("r0", "r1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aStoreIsOccupiedByDefinitionsThatStayAlsoOnceTheirHostsAreOff(String hall) {
    define(hall + 0, ON_STORE);
    define(hall + 1, ON_STORE);
    survey();
    assertThat(evacuate()).doesNotContain("r3");

    powerOff(hall + 0);
    powerOff(hall + 1);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 3).pass(20);
    assertThat(reason(3)).startsWith("store nfs serves the disks of vm0 (shut off on " + hall);

    leave();
    assertThat(safeRacks()).contains("r3");
  }

  @Test
  void aStoreIsGivenUpOnlyForTheDrainThatLeavesItsVm() {
    define("b0", ON_STORE);
    survey();
    drain(AskDrain.newBuilder().addHosts("b0"));

    assertThat(evacuate()).doesNotContain("r3");
  }

  @Test
  void aStoreGoesDownWithADrainThatLeavesItsVm() {
    define("a3", ON_STORE);
    survey();
    drain(AskDrain.newBuilder().setHall("a").addRacks("r3"));

    assertThat(drill.lookAtRacksAndDisks().status().drains())
        .singleElement()
        .returns(DrainStatus.State.DONE, DrainStatus::state);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeCountsOnceItsHostIsOff(boolean startsAfterwards) {
    define("a0", LOCAL);
    if (!startsAfterwards) {
      hypervisor("b0").boot(VM, data("second", ""));
    }
    survey();
    powerOff("a0");
    if (startsAfterwards) {
      hypervisor("b0").boot(VM, data("second", ""));
    }

    assertThat(evacuate()).doesNotContain("r0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredRowDoesNotHideTheHostThatTheVmHasGoneTo(boolean oldHostAnswers) {
    hypervisor("b0").boot(VM, LOCAL);
    survey();
    turn("b0", Power.SHUT_OFF);
    int backup = drill.simulation.log.size();
    hypervisor("b0").delete("vm0");
    define("a0", LOCAL);
    if (!oldHostAnswers) {
      drill.simulation.injector.cutPower("b0");
    }
    drill.restore(backup).pass(30);

    assertThat(evacuate().contains("r0")).isEqualTo(oldHostAnswers);
    assertThat(hypervisor("a0").shutOff().isEmpty()).isEqualTo(oldHostAnswers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatDropADeadHostLeaveItsRackOccupiedUntilItsVmIsLeftOrGivenUp(boolean left) {
    define("a0", LOCAL);
    drill.survey(withA0InR1());
    powerOff("a0");
    drill.survey(site.withHosts(site.hosts().stream().skip(1).toList()));

    assertThat(evacuate()).containsExactly("r2", "r3");
    assertThat(reason(0)).contains("holds the shut-off VM vm0");

    if (left) {
      leave();
    } else {
      drill.ask(Command.newBuilder().setResolveGone("vm0"));
    }
    assertThat(safeRacks()).contains("r1");
  }

  @Test
  void aVmThatIsLeftIsNotCalledGoneUntilItIsRemoved() {
    define("a0", LOCAL);
    survey();
    leave();
    evacuate();

    VmStatus left = drill.look(status -> status.vm("vm0"));
    assertThat(left)
        .returns(VmStatus.State.STAYING, VmStatus::state)
        .returns("It is left on a0 on purpose. It is shut off.", VmStatus::reason);
    assertThat(drill.lookAtRacks().status().vms().staying()).isZero();

    hypervisor("a0").delete("vm0");
    assertThat(drill.pass(30).look(status -> status.vm("vm0")).state())
        .isEqualTo(VmStatus.State.GONE);
  }

  @Test
  void aDefinitionThatWasListedJustBeforeItsHostDiedCounts() {
    survey();
    evacuate();
    define("a0", ON_STORE);
    assertThat(safeRacks()).doesNotContain("r0");

    powerOff("a0");

    assertThat(safeRacks()).doesNotContain("r0", "r3");
  }

  @Test
  void aRackIsSafeOnlyOnAWordIfFilesHaveDroppedAHostOfItThatIsOff() {
    drill.survey(withA0InR1());
    powerOff("a0");
    drill.survey(site.withHosts(site.hosts().stream().skip(1).toList()));
    assertThat(evacuate()).contains("r1");

    assertThat(drill.lookAtRacks().status().racks().safeOnWord())
        .as("safe on a word")
        .contains("r1");
  }

  @Test
  void aVmThatHasRunSinceItWasLeftNeedsANewDecision() {
    define("a0", LOCAL);
    survey();
    leave();
    drill.fault(Fault.Action.KILL, "a0", 20);
    turn("a0", Power.ON);
    turn("a0", Power.SHUT_OFF);
    drill.ask(Command.newBuilder().setSetPaused(true));

    assertThat(evacuate()).as("racks that are safe").doesNotContain("r0");
  }

  private Site withA0InR1() {
    return site.withHosts(
        site.hosts().stream()
            .map(host ->
                host.name().equals("a0")
                    ? new Host("a0", "a", "r1", host.memoryBytes(), 16, 25 * Units.GBPS)
                    : host)
            .toList());
  }

  private SimulatedHypervisor hypervisor(String host) {
    return drill.simulation.halls.host(host).hypervisor;
  }

  private void define(String host, Data data) {
    hypervisor(host).boot(VM.withPower(Power.SHUT_OFF), data);
  }

  private void turn(String host, Power power) {
    assertThat(drill.simulation.halls.host(host).turnAsOwner("vm0", power)).isTrue();
    drill.pass(5);
  }

  private void survey(Vm... rows) {
    Site files = site.withVms(Lists.asList(BYSTANDER, rows));
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(files)));
    drill.pass(10);
  }

  private void leave() {
    drill.ask(Command.newBuilder().setLeave(Leave.newBuilder().addVms("vm0")));
  }

  private void drain(AskDrain.Builder asked) {
    drill.simulation.begin(Command.newBuilder().setDrain(asked.setLeaveShutOff(true)));
    drill.pass(10);
  }

  private void powerOff(String host) {
    drill.simulation.injector.cutPower(host);
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff(host));
  }

  /** Returns the racks that are then safe. */
  private List<String> evacuate() {
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setAnyway(true)));
    drill.pass(30);
    return safeRacks();
  }

  private List<String> safeRacks() {
    return drill.lookAtRacksAndDisks().status().racks().safe();
  }

  private String reason(int rack) {
    return drill.lookAtRacksAndDisks().racks().get(rack).reasons().getFirst();
  }
}
