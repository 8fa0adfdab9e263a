package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Exclude;
import waves.control.proto.GuestState;
import waves.control.proto.MoveVms;
import waves.control.proto.SetSchedule;
import waves.control.proto.SteerDrain;
import waves.planner.assessment.Assessment;
import waves.planner.work.Goal;
import waves.report.VmRow;
import waves.scheduler.api.Measurements;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.VmStatus;
import waves.scheduler.api.WhatIf;
import waves.scheduler.view.StatusReader;
import waves.site.Evacuation;
import waves.site.Host;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;

/** What status, the report and the check of a hall say, against what has happened. */
class TrueStatusTest {
  @Test
  @KnownBug(value = "stopped-guest-forgotten-at-failover", failsWith = "the stopped guests")
  void aGuestThatItsCutOffSourceHasResumedIsNotListedAsStopped() {
    var drill = new Drill(Drill.hall(1));
    drill
        .at(Fault.Step.STOPPED, _ -> drill.fault(Fault.Action.CUT_OUT, "a0", 300))
        .evacuate()
        .pass(60);

    assertThat(drill.runs("vm0")).containsExactly("a0", "a0");
    assertThat(status(drill).stopped()).as("the stopped guests").isEmpty();
  }

  @Test
  void aVmThatIsGoneNamesTheHostOfAStoppedGuestOfItsName() {
    var drill =
        new Drill(
            Drill.hall(1),
            Spoilt.listings((host, listing) -> {
              if (host.equals("b1")) {
                listing.addGuestsBuilder().setVm("vm0").setState(GuestState.PAUSED);
              }
            }));
    drill.survey(Drill.hall(1).site());
    drill
        .fault(Fault.Action.KILL, "a0", 600)
        .pass(30)
        .ask(Command.newBuilder().setResolveHostOff("a0").setAnyway(true));

    assertThat(drill.look(reader -> reader.vm("vm0")).reason())
        .contains("b1 holds a stopped guest");
  }

  @Test
  void aGuestThatADeadSourceLeftStoppedIsStillListedByTheNextLeader() {
    Drill drill = sourceDiesInThePause(300).pass(20);
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 300).pass(5);

    assertThat(status(drill).stopped())
        .singleElement()
        .extracting(VmStatus::copy)
        .satisfies(copy -> assertThat(copy.stoppedForS()).isGreaterThan(20));
    assertThat(status(drill).verdict().headline())
        .isEqualTo("1 VM not running, as far as is known");
  }

  @Test
  void aGuestIsListedAsStoppedThoughItsSourceAndTheLeaderAreLostTogether() {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(
        Fault.Step.RECEIVED,
        _ ->
            drill
                .fault(Fault.Action.KILL, "a0", 300)
                .fault(Fault.Action.KILL, Fault.Kind.LEADER, 5));
    drill.evacuate().untilSeen(Event.Stopped.class);
    assertThat(status(drill.pass(10)).stopped()).hasSize(1);

    drill.pass(60).fault(Fault.Action.KILL, Fault.Kind.LEADER, 300);
    assertThat(status(drill.pass(5)).stopped()).hasSize(1);
  }

  @Test
  void aGuestThatIsBootedOnAnotherHostIsFoundThereWithinASecond() {
    Drill drill = new Drill(Drill.hall(1));
    drill.evacuate().untilSeen(Event.Destroyed.class).pass(2);
    drill.simulation.halls.host(drill.ledger().fleet().get("vm0").host().name()).shutDown("vm0");
    drill.pass(0.5);
    drill.simulation.halls.host("a0").hypervisor.boot(Drill.hall(1).site().vms().getFirst());

    assertThat(drill.pass(1).ledger().fleet().get("vm0").host().name()).isEqualTo("a0");
  }

  @Test
  void soIsOneWhoseMoveWasCancelledInThePause() {
    Drill drill = sourceDiesInThePause(300);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm0")));
    drill.pass(5).fault(Fault.Action.KILL, Fault.Kind.LEADER, 300).pass(5);
    assertThat(status(drill).stopped()).hasSize(1);
  }

  @Test
  void aGuestThatWasBootedElsewhereIsNotCalledStoppedForItsDeadSource() {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.simulation.injector.cutPower("a0"));
    drill.evacuate().untilSeen(Event.Stopped.class).pass(10);
    drill.ask(Command.newBuilder().setResolveHostOff("a0"));
    drill.simulation.halls.host("b1").hypervisor.boot(Drill.hall(1).site().vms().getFirst());

    assertThat(drill.pass(25).ledger().fleet().get("vm0").host().name()).isEqualTo("b1");
    assertThat(status(drill).stopped()).isEmpty();
  }

  @Test
  void aPauseThatOutlastedItsSourceIsNotReportedAsAShortOne() {
    Drill drill = sourceDiesInThePause(10).pass(60);

    assertThat(row(drill).state()).isEqualTo(VmRow.MOVED);
    assertThat(row(drill).pauseS()).isNull();
  }

  @Test
  void aDestinationsOutageIsNotReportedAsAPause() {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 3));
    drill
        .evacuate()
        .until(() -> drill.runs("vm0").stream().anyMatch(host -> host.startsWith("b")))
        .pass(1);
    drill.fault(Fault.Action.KILL, drill.runs("vm0").getLast(), 15).pass(40);

    assertThat(row(drill).state()).isEqualTo(VmRow.MOVED);
    assertThat(row(drill).pauseS()).isNull();
  }

  @Test
  void aCopyIsChargedThoughItsSourceAndTheLeaderAreLostTogether() {
    Drill drill = new Drill(Drill.hall(1, vm -> vm.withMemory(32L << 30))).evacuate();
    drill.until(() -> !drill.ledger().attempts().all().isEmpty()).pass(6);
    drill.fault(Fault.Action.KILL, "a0", 3).fault(Fault.Action.KILL, Fault.Kind.LEADER, 3).pass(90);

    double sent = drill.events(Event.Sent.class).stream().mapToDouble(Event.Sent::bytes).sum();
    assertThat(row(drill).attempts()).isEqualTo(2);
    assertThat(row(drill).sentBytes()).isBetween(Math.round(0.95 * sent), Math.round(1.01 * sent));
  }

  @Test
  void aMoveBackAfterTheDeadlineDoesNotMakeTheNightLate() {
    Drill drill = new Drill(Drill.hall(2)).evacuate().pass(60);
    Status done = status(drill);
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(done.epochMs() + 1000)));
    drill
        .pass(5)
        .ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(status(drill).late()).isFalse();

    Status after = status(drill.pass(60));
    assertThat(after.vms().staying()).isOne();
    assertThat(after.late()).isFalse();
    assertThat(after.finishEpochMs()).isLessThanOrEqualTo(done.finishEpochMs());
  }

  @Test
  void aBlockedMoveFromAnotherRackDoesNotMakeARackLate() {
    assertThat(rackBeside(vm -> vm.withColdMoveReason("has a GPU")).late()).isFalse();
  }

  @Test
  void aSlowMoveFromAnotherRackDoesNotMakeARackLate() {
    Status status = rackBeside(vm -> vm.withRules(vm.rules().withWindow(Moment.after(7200), null)));
    assertThat(status.vms().moving()).isOne();
    assertThat(status.late()).as("the rack is late").isFalse();
  }

  @Test
  void aRacksForecastIsItsOwnBesideALongerMove() {
    Status beside = rackBeside(vm -> vm.withMemory(62L << 30));
    Status alone = rackBeside(vm -> vm.withColdMoveReason("has a GPU"));
    assertThat(beside.finishEpochMs()).isCloseTo(alone.finishEpochMs(), within(3000L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRackFitsBesideAMoveThatIsSlowOrBlocked(boolean blocked) {
    UnaryOperator<Vm> other =
        vm ->
            blocked
                ? vm.withColdMoveReason("has a GPU")
                : vm.withRules(vm.rules().withWindow(Moment.after(7200), null));
    World world = Drill.hall(3, vm -> vm.name().equals("vm1") ? other.apply(vm) : vm);
    Drill drill = new Drill(world);
    drill.ask(
        Command.newBuilder()
            .setEvacuate(
                Evacuate.newBuilder()
                    .setInventory(Inventories.encode(world.site()))
                    .addRacks("r0")));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    WhatIf whatIf = drill.pass(1).whatIf();
    Assessment rack =
        whatIf.evacuate(world.site(), Evacuate.newBuilder().addRacks("r2").build()).plan();
    assertThat(rack.fits()).isTrue();
    assertThat(rack.timeS()).isLessThan(20);
    assertThat(whatIf.ofHall(world.site()).fits()).isFalse();
  }

  /** Status while the rack of vm0 is being emptied, and vm1 was asked to move as well. */
  private static Status rackBeside(UnaryOperator<Vm> other) {
    World world =
        Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.withMemory(48L << 30) : other.apply(vm));
    Drill drill = new Drill(world);
    drill.ask(
        Command.newBuilder()
            .setEvacuate(
                Evacuate.newBuilder()
                    .setInventory(Inventories.encode(world.site()))
                    .addRacks("r0")));
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    Status status = status(drill.pass(20));
    assertThat(drill.ledger().attempts().ofVm("vm0")).hasSize(1);
    return status;
  }

  @Test
  void aPreviewGoesByTheColdMoveReasonOfTheFilesThatItIsGiven() {
    World cold =
        Drill.hall(2, vm -> vm.name().equals("vm0") ? vm.withColdMoveReason("has a GPU") : vm);
    Drill drill = new Drill(cold);
    drill.survey(cold.site());
    drill.pass(1);

    assertThat(drill.whatIf().ofHall(cold.site()).fits()).isFalse();
    assertThat(drill.whatIf().ofHall(withoutVm0(cold)).fits()).isFalse();
    assertThat(drill.whatIf().ofHall(Drill.hall(2).site()).fits()).isTrue();
  }

  @Test
  void aMissedDeadlineStaysMissedWhenTheNightIsGivenUp() {
    Drill drill =
        new Drill(
                Drill.hall(
                    2, vm -> vm.name().equals("vm0") ? vm.withColdMoveReason("has a GPU") : vm))
            .evacuate()
            .pass(60);
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(
                SetSchedule.newBuilder().setDeadlineEpochMs(status(drill).epochMs() + 1000)));
    drill.pass(5).ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));

    assertThat(status(drill).late()).isTrue();
  }

  @Test
  void aVmThatTheFilesDropIsCheckedWithItsRules() {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm0")
                    ? vm.withRules(VmRules.NONE.withPlacement(List.of("gpu"), false, ""))
                    : vm);
    Drill drill = new Drill(world);
    drill.survey(world.site());

    assertThat(drill.whatIf().ofHall(withoutVm0(world)).blocked()).hasSize(1);
  }

  @Test
  void aVmThatTheFilesDropIsCheckedWithItsMeasuredWrites() {
    World world = Drill.writing(Drill.hall(2, vm -> vm.withLimits(0.3, 0)), 5000, "vm0");
    Drill drill = new Drill(world);
    drill.survey(world.site());

    assertThat(drill.whatIf().ofHall(withoutVm0(world)).blocked()).hasSize(1);
  }

  @Test
  void aReturnAfterACancelledOneIsCheckedAgain() {
    Drill drill = new Drill(Drill.hall(2)).evacuate().pass(60);
    long later = status(drill).epochMs() + 3_600_000;
    drill.ask(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setBack(true).setStartEpochMs(later)));
    Evacuate back = Evacuate.newBuilder().setBack(true).build();
    assertThat(drill.whatIf().evacuate(back).addsVms()).isFalse();
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));

    WhatIf.Result again = drill.whatIf().evacuate(back);
    assertThat(again.addsVms()).isTrue();
    assertThat(again.goals().values()).extracting(Goal::home).containsExactly("a0", "a1");
  }

  @Test
  void aSecondSurveySamplesEveryGuestAgain() {
    World idle = Drill.hall(1);
    long hot = 4L << 30;
    var load =
        new Steps<>(
            new GuestLoad(5e6, hot), List.of(new Steps.Change<>(100, new GuestLoad(2e9, hot))));
    Drill drill =
        new Drill(
            new World(
                idle.site().withEvacuation(new Evacuation("a", "b", 21600.0, null)),
                Map.of("vm0", load),
                idle.links(),
                idle.traffic(),
                idle.faults()));
    drill.survey(idle.site());
    // A world's loads count from the first evacuate, here of an empty host.
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addHosts("a1")));
    drill.pass(110).ask(Command.newBuilder().setSurvey(Inventories.encode(idle.site())));

    assertThat(measured(drill.pass(15)).guests().getFirst().dirtyBytesPerS()).isGreaterThan(1e9);
  }

  private static Drill sourceDiesInThePause(double forS) {
    Drill drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.fault(Fault.Action.KILL, "a0", forS));
    return drill.evacuate().untilSeen(Event.Stopped.class);
  }

  private static Site withoutVm0(World world) {
    return world.site().withVms(world.site().vms().subList(1, 2));
  }

  private static Measurements measured(Drill drill) {
    return drill.look(reader -> reader.measurements().get());
  }

  private static Status status(Drill drill) {
    return drill.look(StatusReader::snapshot).status();
  }

  private static VmRow row(Drill drill) {
    return drill.look(StatusReader::snapshot).report().vms().getFirst();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aLateNightStaysLateThoughItsLastVmEndsOrIsExcluded(boolean ends, boolean late) {
    World world = Drill.hall(2, vm -> vm.name().equals("vm1") ? vm.withLimits(0.005, 0) : vm);
    Drill drill = new Drill(world).evacuate().pass(30);
    long deadlineEpochMs = status(drill).epochMs() + (late ? 1_000 : 100_000);
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(deadlineEpochMs)));
    if (ends) {
      drill
          .fault(Fault.Action.KILL, "a1", 600)
          .pass(40)
          .ask(Command.newBuilder().setResolveHostOff("a1").setAnyway(true));
    } else {
      drill
          .pass(5)
          .ask(
              Command.newBuilder()
                  .setExclude(Exclude.newBuilder().addVms("vm1").setExcluded(true)));
    }

    Status after = status(drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(120));

    assertThat(after.late()).isEqualTo(late);
    assertThat(requireNonNull(after.finishEpochMs()) > deadlineEpochMs).isEqualTo(late);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasGivenUpFirst(boolean inTime) {
    World world = Drill.hall(2, vm -> vm.name().equals("vm1") ? vm.withLimits(0.005, 0) : vm);
    Drill drill = new Drill(world).evacuate().pass(30);
    long deadlineEpochMs = status(drill).epochMs() + 10_000;
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(deadlineEpochMs)));
    drill
        .pass(inTime ? 0 : 20)
        .ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    drill.pass(20).simulation.halls.host("a1").shutDown("vm1");
    drill.pass(5).ask(Command.newBuilder().setResolveGone("vm1"));

    assertThat(status(drill.pass(5)).late()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"back, true", "back, false", "schedule, true"})
  void andOneWhoseLateVmIsAskedBackOrThatIsScheduledAgain(String next, boolean leaves) {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm1")
                    ? vm.withRules(vm.rules().withWindow(Moment.after(leaves ? 50 : 900), null))
                    : vm);
    Drill drill = new Drill(world).evacuate().pass(30);
    long nowEpochMs = status(drill).epochMs();
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(nowEpochMs + 1_000)));
    drill.pass(60);
    drill.ask(
        next.equals("back")
            ? Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1").setBack(true))
            : Command.newBuilder()
                .setSetSchedule(SetSchedule.newBuilder().setStartEpochMs(nowEpochMs + 9_000_000)));

    Status after = status(drill.pass(150));
    assertThat(after.late()).isTrue();
    assertThat(after.deadlineEpochMs()).isEqualTo(nowEpochMs + 1_000);
  }

  /** vm1 has always lived in hall b, and leaves it after the deadline of a punctual return. */
  private static Drill movingAfterAReturn() {
    World world = Drill.hall(2, vm -> vm.name().equals("vm1") ? vm.on("b2") : vm);
    Drill drill = new Drill(world).evacuate().pass(30);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    long deadlineEpochMs = status(drill.pass(30)).epochMs() + 1_000;
    drill.ask(
        Command.newBuilder()
            .setSetSchedule(SetSchedule.newBuilder().setDeadlineEpochMs(deadlineEpochMs)));
    assertThat(status(drill.pass(5)).late()).isFalse();
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    assertThat(drill.pass(30).runs("vm1")).hasSize(2);
    return drill;
  }

  @Test
  void aPunctualReturnIsNotLateOnceALaterMoveIsUndone() {
    Drill drill = movingAfterAReturn();
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1").setBack(true)));

    assertThat(status(drill.pass(30)).late()).isFalse();
  }

  @Test
  void norWhileThatVmIsAway() {
    assertThat(status(movingAfterAReturn()).late()).as("the return is late").isFalse();
  }

  @Test
  void aReturnIsGivenUpThoughItsCancelledVmIsInAFurtherHall() {
    Site two = Drill.hall(2).site();
    var site =
        new Site(
            List.of(two.links().getFirst(), new Link("east", "a", "c", 40 * Units.GBPS, 0)),
            two.limits(),
            two.evacuation(),
            Stream.concat(
                    two.hosts().stream(),
                    Stream.of(new Host("c0", "c", "r0", 64L << 30, 16, 25 * Units.GBPS)))
                .toList(),
            two.vms(),
            List.of());
    var drill = new Drill(World.asGuessed(site));
    drill.survey(site);
    drill.simulation.begin(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().setName("d").addHosts("a0").addToHalls("c")));
    drill
        .pass(30)
        .ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName("d").setEnd(true)));
    drill.ask(drill.simulation.evacuation());
    drill.pass(30).ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("vm0")));

    Verdict verdict = status(drill.pass(60)).verdict();

    assertThat(drill.runs("vm0").getLast()).isEqualTo("c0");
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.MISSED);
  }
}
