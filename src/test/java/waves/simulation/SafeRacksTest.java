package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.scheduler.api.HostStatus.State.EMPTY;
import static waves.scheduler.api.HostStatus.State.RESERVED;
import static waves.scheduler.api.HostStatus.State.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.GuestState;
import waves.control.proto.MoveVms;
import waves.control.proto.SetSchedule;
import waves.control.proto.SplitState;
import waves.report.Notice;
import waves.report.Rack.RackState;
import waves.report.Report;
import waves.report.Report.Tone;
import waves.scheduler.api.HostStatus;
import waves.scheduler.api.RackStatus;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus;
import waves.scheduler.view.PastEvacuations;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** Which racks are called safe to power off. Rack {@code rN} of a hall has the one host N. */
class SafeRacksTest {
  @Test
  void aNewLeaderSaysThatAHostDoesNotAnswerOnlyOnceItIsOverdue() {
    Drill drill = emptied();
    SimulatedScheduler first = drill.simulation.log.leader();
    drill.fault(Fault.Action.KILL, "a0", 60).fault(Fault.Action.KILL, Fault.Kind.LEADER, 60);
    drill.until(() ->
        drill.simulation.log.leader() instanceof SimulatedScheduler next && !next.equals(first));
    HostStatus early = rack(drill.pass(0.5), "r0").hosts().getFirst();
    assertThat(early.state()).isEqualTo(UNKNOWN);
    assertThat(early.awaited()).isTrue();
    assertThat(early.reason()).isEqualTo("a0 has yet to list its guests");
    HostStatus late = rack(drill.pass(6), "r0").hosts().getFirst();
    assertThat(late.awaited()).isFalse();
    assertThat(late.reason()).isEqualTo("a0 does not answer");
  }

  @Test
  void aListingThatAMoveHasOutdatedIsAwaited() {
    Drill drill = new Drill(Drill.hall(6)).evacuate().untilSeen(Event.Stopped.class);
    List<HostStatus> seen = new ArrayList<>();
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 60).pass(0.01);
    drill.until(() -> drill.simulation.log.leader() != null);
    for (int i = 0; i < 500; i++) {
      seen.addAll(drill.pass(0.002).look(StatusReader::snapshot).hosts());
    }
    assertThat(seen)
        .filteredOn(host -> host.guests() == null)
        .isNotEmpty()
        .allMatch(HostStatus::awaited);
  }

  @Test
  void noRackIsSafeWhileAMoveBackWaitsBehindAPause() {
    Drill drill = emptied();
    assertThat(status(drill).racks().safe()).containsExactly("r0", "r1", "r2");
    drill.ask(Command.newBuilder().setSetPaused(true));
    moveBack(drill);
    assertThat(status(drill).racks())
        .isEqualTo(
            new Status.Racks(
                3,
                List.of(),
                List.of(),
                List.of(),
                List.of("r0", "r1", "r2"),
                List.of("vm0 was asked to move back"),
                List.of(),
                0));
    assertThat(report(drill).notices()).extracting(Notice::label).contains("reserved");

    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(status(drill.pass(30)).racks().safe()).containsExactly("r1", "r2");
    drill.finish();
  }

  @Test
  void aCordonOrACancelFreesARackFromAMoveBackThatWaitsForItsStart() {
    Drill drill = emptied();
    var later = SetSchedule.newBuilder().setStartEpochMs(Scene.EPOCH_MS + 1_000_000);
    drill.ask(Command.newBuilder().setSetSchedule(later));
    moveBack(drill);
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a0").setCordoned(true)));
    assertThat(status(drill).racks().safe()).containsExactly("r0");
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm0")));
    assertThat(status(drill).racks().safe()).containsExactly("r0", "r1", "r2");
    drill.finish();
  }

  @Test
  void aHostThatIsDeclaredOffWouldTakeAMoveBackOnceItsAgentReturns() {
    Drill drill = emptied().fault(Fault.Action.KILL, "a0", 60).pass(10);
    assertThat(rack(drill, "r0").state()).isEqualTo(UNKNOWN);
    drill.ask(Command.newBuilder().setResolveHostOff("a0"));
    assertThat(rack(drill, "r0").state()).isEqualTo(EMPTY);
    drill.ask(Command.newBuilder().setSetPaused(true));
    moveBack(drill);
    assertThat(rack(drill, "r0").state()).isEqualTo(RESERVED);
  }

  @Test
  void theRacksThatASplitGroupLeftAreKeptForItsWayBackAndNoOthers() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    String last = drill.events(Event.Sending.class).getLast().host();
    Status.Racks racks = status(drill.fault(Fault.Action.KILL, last, 900).pass(60)).racks();
    assertThat(racks.safe()).containsExactly("r5");
    assertThat(racks.reserved()).isNotEmpty();
    assertThat(racks.reservedFor()).containsExactly("group group may turn back");

    assertThat(drill.pass(740).ledger().fleet().vmsLeft()).isEqualTo(5);
    drill.finish();
    assertThat(status(drill.pass(1)).racks().safe()).hasSize(6);
  }

  @Test
  void aGroupThatTurnsBackKeepsOutOfASafeRackThoughItsOwnHostsAreSilent() {
    var drill = new Drill(Drill.groupToStage()).evacuate();
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    String last = drill.events(Event.Sending.class).getLast().host();
    drill.pass(2);
    drill.fault(Fault.Action.KILL, last, 1500).pass(60);
    assertThat(status(drill).racks().safe()).contains("r5");
    drill.until(() -> drill.ledger().fleet().splits().stream().anyMatch(SplitState::getRetreating));
    for (String host : List.of("a0", "a1", "a2", "a3", "a4")) {
      if (!host.equals(last)) {
        drill.fault(Fault.Action.KILL, host, 900);
      }
    }
    assertThat(status(drill.pass(700)).splits()).singleElement().matches(Status.Split::retreating);
    assertThat(drill.finish().moved()).isEqualTo(5);
    assertThat(drill.events(Event.Receiving.class)).noneMatch(copy -> copy.host().equals("a5"));
  }

  @Test
  void swappedHallsAreJudgedByTheNewEvacuationAlone() {
    Drill drill = emptied();
    drill.ask(Command.newBuilder().setSetPaused(true));
    Site site = drill.simulation.scene.world.site();
    var back = new Evacuation("b", "a", 3600.0, null);
    Site swapped =
        new Site(site.links(), site.limits(), back, site.hosts(), site.vms(), site.traffic());
    evacuate(drill, swapped);
    StatusSnapshot past =
        PastEvacuations.snapshot("", drill.ledger().archive().records().getFirst());
    assertThat(past.status().racks().safe()).isEmpty();
    assertThat(past.report().racks()).hasSize(3).allMatch(rack -> rack.state() == RackState.EMPTY);
    List<RackStatus> racks = drill.look(StatusReader::snapshot).racks();
    assertThat(racks).flatExtracting(RackStatus::hosts).allMatch(host -> host.hall().equals("b"));
    assertThat(racks)
        .allMatch(rack -> (rack.state() == EMPTY) == (rack.hosts().getFirst().vms() == 0));
  }

  @Test
  void aVmThatWasNeverSeenIsUnknownAndSoIsItsRackUntilTheOperatorSaysOtherwise() {
    Drill drill = emptied();
    Site site = drill.simulation.scene.world.site();
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.add(new Vm("hidden", "a2", 1L << 30, 1, "", "", "", 0.3, 0, null, null, List.of()));
    evacuate(drill, site.withVms(vms));
    Status status = status(drill.pass(30));
    assertThat(status.racks().unknown()).containsExactly("r2");
    assertThat(status.unknown())
        .extracting(VmStatus::fix)
        .containsExactly("waves resolve --gone hidden");
    assertThat(report(drill).heading().verdict()).isEqualTo("Not confirmed; 1 VM unknown");

    drill.ask(Command.newBuilder().setResolveGone("hidden"));
    assertThat(status(drill).racks().safe()).contains("r2");
    assertThat(drill.lookAtRacks().vms(VmStatus.State.GONE))
        .extracting(VmStatus::vm)
        .containsExactly("hidden");
  }

  @Test
  void aSourceIsSafeThoughADeadDestinationNeverSettlesItsAttempt() {
    var drill = new Drill(Drill.hall(1)).evacuate().untilSeen(Event.Sending.class);
    String dead = drill.events(Event.Receiving.class).getFirst().host();
    drill.fault(Fault.Action.KILL, dead, 900).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff(dead));
    Status status = status(drill.pass(60));
    assertThat(drill.ledger().attempts().awaiting(dead)).isNotEmpty();
    assertThat(status.racks().safe()).containsExactly("r0", "r1");
  }

  @Test
  void statusNamesTheGuestsOfADestinationThatFallsSilentOrIsDeclaredOff() {
    Drill drill = emptied();
    String dead = drill.runs("vm0").getLast();
    Status status = status(drill.fault(Fault.Action.KILL, dead, 900).pass(10));
    assertThat(status.hosts().silentGuests())
        .singleElement()
        .satisfies(guests -> {
          assertThat(guests.host()).isEqualTo(dead);
          assertThat(guests.names()).contains("vm0");
        });
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("not known to run");
    Report report = report(drill);
    assertThat(report.heading().tone()).isEqualTo(Tone.WARNING);
    assertThat(report.notices()).anyMatch(notice -> notice.subject().contains("vm0"));

    drill.ask(Command.newBuilder().setResolveHostOff(dead));
    assertThat(status(drill).gone())
        .anyMatch(vm -> vm.vm().equals("vm0") && vm.reason().contains(dead + ", was declared off"));
  }

  @ParameterizedTest
  @CsvSource({
    "old, PAUSED, 'it is in no inventory, and it is stopped here'",
    "old, INCOMING, 'it is in no inventory, and part of it has arrived here'",
    "vm0, PAUSED, 'the log has it on HOST, and it is stopped here'"
  })
  void aGuestThatTheLogDoesNotExplainIsNamedUntilItEnds(String vm, GuestState state, String why) {
    Drill drill = emptied();
    SimulatedHypervisor host = drill.simulation.halls.host("a2").hypervisor;
    host.receive(Attempt.newBuilder().setVm(vm).setVcpus(1).build(), 1L << 30);
    if (state == GuestState.PAUSED) {
      host.fill(vm, SimulatedHypervisor.State.BLANK);
    }
    String reason = why.replace("HOST", drill.runs("vm0").getLast());
    assertThat(status(drill.pass(30)).hosts().strays())
        .containsExactly(new Status.Stray(vm, "a2", reason));
    assertThat(rack(drill, "r2").reasons()).containsExactly("a2 holds 1 (stray: " + vm + ")");
    assertThat(report(drill).notices()).anyMatch(notice -> notice.subject().equals(vm));

    host.destroy(vm);
    assertThat(status(drill.pass(30)).hosts().strays()).isEmpty();
    assertThat(status(drill).racks().safe()).contains("r2");
  }

  @Test
  void aVmThatComesBackStoppedOnItsHostIsNoLongerGone() {
    Drill drill = emptied();
    SimulatedHypervisor host = drill.simulation.halls.host(drill.runs("vm0").getLast()).hypervisor;
    host.delete("vm0");
    assertThat(status(drill.pass(30)).vms().gone()).isEqualTo(1);
    host.receive(Attempt.newBuilder().setVm("vm0").setVcpus(1).build(), 1L << 30);
    host.fill("vm0", SimulatedHypervisor.State.BLANK);
    assertThat(status(drill.pass(30)).vms().gone()).isZero();
    assertThat(status(drill).hosts().strays()).isEmpty();
  }

  @Test
  void aRackIsNotSafeOnceAGuestHasBeenStartedInIt() {
    Drill drill = emptied();
    assertThat(rack(drill, "r2").state()).isEqualTo(HostStatus.State.EMPTY);
    drill.simulation.halls.host("a2").hypervisor.boot(Drill.hall(3).site().vms().get(2));
    assertThat(rack(drill, "r2").state()).isEqualTo(HostStatus.State.OCCUPIED);
  }

  @Test
  void aFrozenHostMakesOnlyItsOwnRackUnknownAndHoldsUpOneReadAlone() {
    Drill drill = emptied().fault(Fault.Action.PAUSE, "a2", 4);
    assertThat(status(drill).racks().safe()).containsExactly("r0", "r1");
    double beganS = drill.simulation.scene.nowS();
    assertThat(rack(drill, "r2").state()).isEqualTo(UNKNOWN);
    assertThat(drill.simulation.scene.nowS() - beganS).isLessThan(0.5);
    assertThat(status(drill.pass(10)).racks().safe()).containsExactly("r0", "r1", "r2");
  }

  @Test
  void noRackIsSafeWhileAHostThatTheFilesLackHoldsAGuestOrFellSilentWithOne() {
    World world = Drill.hall(2);
    Site whole = world.site();
    Site lacking =
        new Site(
            whole.links(),
            whole.limits(),
            whole.evacuation(),
            whole.hosts().stream().filter(host -> !host.name().equals("a1")).toList(),
            whole.vms().subList(0, 1),
            List.of());
    Drill drill = new Drill(world);
    var request = Evacuate.newBuilder().setInventory(Inventories.encode(lacking));
    drill.simulation.begin(Command.newBuilder().setEvacuate(request));
    assertThat(rack(drill.pass(30), "r0").reasons()).singleElement().asString().contains("a1");
    drill.fault(Fault.Action.KILL, "a1", 40).pass(15);
    assertThat(status(drill).racks().safe()).isEmpty();
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 10).pass(20);
    assertThat(status(drill).racks().safe()).as("after a failover").isEmpty();
    assertThat(drill.ledger().events().safeRacks()).isEmpty();
    evacuate(drill, whole);
    assertThat(status(drill.pass(60)).racks().safe()).containsExactly("r0", "r1", "r2");
    assertThat(drill.ledger().events().safeRacks()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSilentHostThatFilesDropKeepsItsRackUnknownUntilItIsDeclaredOff(boolean droppedFirst) {
    Site one = Drill.hall(2).site();
    Host spare = new Host("a2", "a", "r0", 64L << 30, 16, 1e9);
    Site whole =
        one.withHosts(one.hosts().stream().map(h -> h.name().equals("a2") ? spare : h).toList());
    Site lacking = one.withHosts(one.hosts().stream().filter(h -> !h.name().equals("a2")).toList());
    Drill drill = new Drill(World.asGuessed(whole)).evacuate().pass(30);
    if (droppedFirst) {
      evacuate(drill, lacking);
    }
    drill.fault(Fault.Action.KILL, "a2", 9_000).pass(10);
    evacuate(drill, lacking);

    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 10).pass(1_000);
    assertThat(status(drill).racks().safe()).containsExactly("r1");
    assertThat(status(drill).hosts().unlisted()).containsExactly("a2");
    assertThat(rack(drill, "r0").reasons()).singleElement().asString().contains("--host-off a2");
    assertThat(drill.ledger().events().safeRacks()).containsExactly("r1");

    drill.ask(Command.newBuilder().setResolveHostOff("a2"));
    assertThat(status(drill.pass(5)).racks().safe()).containsExactly("r0", "r1");
    assertThat(status(drill).hosts().unlisted()).isEmpty();
  }

  @Test
  void aRackThatRestsOnTheOperatorsWordSaysSoAndIsUnsafeOnceItsAgentDisprovesIt() {
    Drill drill = wronglyDeclaredOff();
    assertThat(status(drill).racks().safeOnWord()).containsExactly("r0");
    assertThat(rack(drill, "r0").hostsTakenOnWord()).containsExactly("a0");
    assertThat(drill.ledger().events().safeRacks()).contains("r0");

    drill.until(() -> !drill.ledger().agent("a0").getOff());
    assertThat(status(drill).racks().safe()).doesNotContain("r0");
    assertThat(drill.pass(2).ledger().events().safeRacks()).doesNotContain("r0");
    assertThat(drill.ledger().fleet().get("vm0").present()).isTrue();
  }

  @Test
  @KnownBug(value = "live-host-is-taken-as-off", failsWith = "r0")
  void aRackIsNotSafeOnAWrongWordThatNothingCanDisprove() {
    assertThat(status(wronglyDeclaredOff()).racks().safe()).doesNotContain("r0");
  }

  @Test
  void aGuestThatBootsOnAHostThatWasDeclaredOffEndsThatWordWhenItsAgentIsHeard() {
    Drill drill = emptied();
    Runnable powerOn = drill.simulation.injector.cutPower("a0");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a0"));
    drill.simulation.halls.host(drill.runs("vm0").getLast()).shutDown("vm0");

    powerOn.run();
    drill.fault(Fault.Action.CUT, "a0", 20).ask(Command.newBuilder().setSetPaused(true));
    drill
        .simulation
        .halls
        .host("a0")
        .hypervisor
        .boot(drill.simulation.scene.world.site().vms().getFirst());

    assertThat(status(drill.pass(10)).racks().safeOnWord()).containsExactly("r0");
    assertThat(status(drill.pass(13)).racks().safe()).doesNotContain("r0");
  }

  @Test
  void theWordThatAHostIsOffCountsForNothingOnceItsAgentHasConnected() {
    var mute = new AtomicBoolean();
    Parts parts =
        Spoilt.agents(_ ->
            (method, _, passOn) -> mute.get() && method.equals("broadcast") ? null : passOn.get());
    Drill drill = new Drill(Drill.hall(2), parts).evacuate().pass(30);
    Runnable powerOn = drill.simulation.injector.cutPower("a0");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a0"));
    assertThat(status(drill).racks().safeOnWord()).containsExactly("r0");

    // Its request to join is lost.
    mute.set(true);
    powerOn.run();

    assertThat(status(drill.pass(2)).racks().safe()).doesNotContain("r0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatRegainsPowerIsDoubtedBeforeItsAgentConnectsUnlessItIsOffAnyway(boolean anyway) {
    Drill drill = emptied();
    Runnable powerOn = drill.simulation.injector.cutPower("a0");
    drill.pass(10).ask(Command.newBuilder().setResolveHostOff("a0").setAnyway(anyway));
    assertThat(status(drill).racks().safeOnWord()).containsExactly("r0");

    powerOn.run();
    drill.simulation.halls.host("a0").node.freeze();

    assertThat(status(drill).racks().safe().contains("r0")).isEqualTo(anyway);
    if (!anyway) {
      assertThat(rack(drill, "r0").reasons()).singleElement().asString().contains("--anyway");
    }
  }

  /** Its guest runs on, and its agent is away for a minute. */
  private static Drill wronglyDeclaredOff() {
    Drill drill = new Drill(Drill.hall(2));
    drill.survey(drill.simulation.scene.world.site());
    drill.fault(Fault.Action.KILL, "a0", 60).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff("a0"));
    return drill.pass(5);
  }

  private static Drill emptied() {
    return new Drill(Drill.hall(2)).evacuate().pass(30);
  }

  private static void evacuate(Drill drill, Site site) {
    var request = Evacuate.newBuilder().setInventory(Inventories.encode(site));
    drill.ask(Command.newBuilder().setEvacuate(request));
  }

  private static void moveBack(Drill drill) {
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
  }

  private static Status status(Drill drill) {
    return drill.lookAtRacks().status();
  }

  private static Report report(Drill drill) {
    return drill.lookAtRacks().report();
  }

  private static RackStatus rack(Drill drill, String name) {
    return drill.lookAtRacks().racks().stream()
        .filter(rack -> rack.rack().equals(name))
        .findAny()
        .orElseThrow();
  }
}
