package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.GuestHistory;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.Timing;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Journey;
import waves.control.proto.SetBudget;
import waves.world.Fault;
import waves.world.Fault.Action;
import waves.world.Fault.Kind;

/** The bytes, the pause and the throttle in the log are the guest's own. */
class CostRecordTest {
  @ParameterizedTest
  @EnumSource
  void thoughTheSchedulersFail(Fault.Step step) {
    var drill = new Drill(Drill.hall(1));
    drill.at(step, _ -> drill.fault(Action.KILL, Kind.ALL_SCHEDULERS, 10));
    check(drill.evacuate());
  }

  @Test
  void thoughTheyFailOnceTheSourceIsReady() {
    check(Drill.losingSchedulersAtReady(Drill.hall(1), 10).evacuate());
  }

  @ParameterizedTest
  @CsvSource({"a0, CUT_OUT", "b0, CUT_OUT", "a0, CUT_IN", "b0, CUT_IN"})
  void thoughMessagesAreHeldUp(String host, Action cut) {
    var drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.RESUME, _ -> drill.fault(cut, host, 0.3));
    assertThat(check(drill.evacuate()).getPauseS()).isLessThan(0.3);
  }

  @ParameterizedTest
  @CsvSource({
    "BUSY_SOURCE, 0.05",
    "BUSY_SOURCE, 0.5",
    "BUSY_SOURCE, 1866",
    "BUSY_DESTINATION, 60",
    "LEADER, 0.05",
    "LEADER, 20"
  })
  void thoughAClockLeapsAtAnyStep(Kind clock, double leapS) {
    for (Fault.Step step : Fault.Step.values()) {
      var drill = new Drill(Drill.hall(1));
      drill.simulation.injector.inject(
          new Fault(0, Action.CLOCK_JUMP, Fault.Target.of(clock), 1, step, leapS));
      check(drill.evacuate());
    }
  }

  @ParameterizedTest
  @CsvSource({"a0, 0.5", "a0, 1500", "b0, 60"})
  void thoughAClockLeapsWhileTheGuestIsStoppedAndNobodyLeads(String host, double leapS) {
    var drill = Drill.losingSchedulersAtReady(Drill.hall(1), 3);
    drill.evacuate().untilSeen(Event.FaultBegan.class).pass(1);
    leap(drill, host, leapS);
    assertThat(check(drill).getPauseS()).isBetween(3.0, 6.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1500})
  void thoughTheSourceLeapsWhileFrozenInAPauseAndTheLeaderChanges(double leapS) {
    var drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.fault(Action.PAUSE, "a0", 3));
    drill.evacuate().untilSeen(Event.FaultBegan.class).fault(Action.KILL, Kind.LEADER, 5);
    leap(drill, "a0", leapS);
    assertThat(check(drill).getPauseS()).isCloseTo(3, within(0.05));
  }

  @Test
  void thoughTheSourceLeapsInAPauseThatOutlastsBothTheLeaderAndTheDestination() {
    var drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.fault(Action.PAUSE, "a0", 3));
    drill.evacuate().untilSeen(Event.FaultBegan.class).fault(Action.KILL, Kind.LEADER, 5);
    leap(drill.fault(Action.KILL, "b0", 1), "a0", 1500);
    assertThat(check(drill).getPauseS()).isCloseTo(3, within(0.05));
  }

  @ParameterizedTest
  @CsvSource({"0.5, false", "1500, false", "0.5, true", "1500, true"})
  void thoughTheSourceLeapsInAThrottle(double leapS, boolean nobodyLeads) {
    Drill drill = throttled();
    if (nobodyLeads) {
      drill.fault(Action.KILL, Kind.ALL_SCHEDULERS, 3).pass(0.2);
    }
    leap(drill, "a0", leapS);
    check(drill);
  }

  @Test
  void thoughTheSourcesAgentDiesInAThrottle() {
    Drill drill = throttled().fault(Action.KILL, "a0", 1);
    Summary seen = drill.finish();
    Journey logged = drill.ledger().fleet().get("vm0").journey();
    assertThat(seen.aborts()).isEqualTo(1);
    // What the guest lost after its agent's last report is not known.
    assertThat(logged.getThrottleS()).isCloseTo(seen.throttleS(), within(Timing.REPORT_S + 0.05));
    double sentBytes = drill.events(Event.Sent.class).stream().mapToDouble(Event.Sent::bytes).sum();
    assertThat(logged.getSentBytes()).isBetween(sentBytes - 1.25e9 * Timing.REPORT_S, sentBytes);
  }

  /** It wakes to a lapsed lease, and is frozen again before its hypervisor hears of that. */
  @Test
  void aThrottleWhoseEndWasHeldUpIsALowerBound() {
    Drill drill = throttled().pass(0.4).fault(Action.PAUSE, "a0", 1.4).pass(1.4);
    Summary seen = drill.fault(Action.PAUSE, "a0", 5.4).finish();

    Journey logged = drill.ledger().fleet().get("vm0").journey();
    assertThat(logged.getThrottleS()).isLessThan(seen.throttleS() - 1);
    assertThat(logged.getCopyUndercounted()).isTrue();
  }

  @Test
  void aThrottleWithNoFaultIsExact() {
    assertThat(check(throttled()).getCopyUndercounted()).isFalse();
  }

  @Test
  void thoughTheLeaderThatSawALeapIsGone() {
    Drill drill = throttled();
    leap(drill, "a0", 1500);
    check(drill.pass(0.5).fault(Action.KILL, Kind.ALL_SCHEDULERS, 3));
  }

  @Test
  void thoughTheSourceIsFrozenInAThrottleAndTheMoveIsCancelledMeanwhile() {
    Drill drill = throttled().fault(Action.PAUSE, "a0", 8);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    assertThat(check(drill.pass(9)).getThrottleS()).isGreaterThan(2);
  }

  /** The new leader aborts the attempt, for its source's silence, without ever having heard it. */
  @Test
  void bytesCountThoughTheLeaderThatHeardOfThemIsGone() {
    Drill drill = halfCopied().fault(Action.PAUSE, "a0", 40).fault(Action.KILL, Kind.LEADER, 5);
    Journey logged = check(drill);
    assertThat(logged.getAttempts()).isEqualTo(2);
    double sentBytes = drill.events(Event.Sent.class).stream().mapToDouble(Event.Sent::bytes).sum();
    // The source's last look at its progress may be a report old.
    assertThat(logged.getSentBytes()).isBetween(sentBytes - 1.25e9 * Timing.REPORT_S, sentBytes);
  }

  @Test
  void aCopyIsKeptThoughANewLeaderHasLittleRoomAndHasNotHeardOfIt() {
    Drill drill = halfCopied().fault(Action.PAUSE, "a0", 12);
    var budget = SetBudget.newBuilder().setLink("link");
    drill.fault(Action.KILL, Kind.LEADER, 5).pass(1);
    drill.ask(Command.newBuilder().setSetBudget(budget.clone().setBytesPerS(15e6)));
    drill.pass(8).ask(Command.newBuilder().setSetBudget(budget));
    Journey logged = check(drill);
    assertThat(logged.getLastFailure()).isEmpty();
    assertThat(logged.getAttempts()).isOne();
  }

  @Test
  void aPauseInWhichAHostAndTheLeaderBothLeapIsNotTooLong() {
    var drill = new Drill(Drill.hall(1));
    drill.at(Fault.Step.STOPPED, _ -> drill.fault(Action.PAUSE, "a0", 0.9));
    drill.evacuate().untilSeen(Event.FaultBegan.class).pass(0.3);
    leap(drill, "a0", 50);
    requireNonNull(drill.simulation.log.leader()).node.changeClock(45, 0);

    assertThat(drill.pass(60).ledger().fleet().get("vm0").journey().getPauseS()).isLessThan(1.1);
  }

  @Test
  void leapsOfTheLeaderAndTheDestinationAfterAPauseDoNotShortenIt() {
    Drill drill = justCommitted();
    String destination = owner(drill);
    drill.fault(Action.CUT_OUT, destination, 10).pass(1);
    requireNonNull(drill.simulation.log.leader()).node.changeClock(50, 0);
    leap(drill, destination, 20);

    assertThat(drill.pass(60).ledger().fleet().get("vm0").journey().getPauseS())
        .isBetween(0.04, 0.3);
  }

  @Test
  void aLeapOfTheDestinationThatNoOtherClockSawLeavesABound() {
    Drill drill = justCommitted();
    String destination = owner(drill);
    drill
        .fault(Action.CUT, destination, 4)
        .fault(Action.KILL, "a0", 30)
        .fault(Action.KILL, Kind.LEADER, 5);
    leap(drill, destination, 60);

    Journey logged = drill.pass(60).ledger().fleet().get("vm0").journey();

    assertThat(logged.getPauseS()).isLessThan(6);
    assertThat(logged.getPauseUnknown()).isTrue();
  }

  @Test
  void aPauseWhoseEndIsLostWithItsDestinationIsNotTimed() {
    Drill drill = justCommitted();
    drill.fault(Action.KILL, owner(drill), 600);
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff(owner(drill)).setAnyway(true));

    assertThat(drill.ledger().fleet().get("vm0").journey().getPauseUnknown()).isTrue();
  }

  @Test
  void thoughTheSourceIsCutOffAndFrozenJustAfterTheResume() {
    var drill = new Drill(Drill.hall(1));
    drill.at(
        Fault.Step.RESUME,
        attempt ->
            drill
                .fault(Action.CUT_OUT, attempt.getDestination(), 5)
                .fault(Action.CUT, "a0", 3)
                .fault(Action.PAUSE, "a0", 0.5));
    check(drill.evacuate());
  }

  /** The small guest stops before the log has heard of its copy. */
  @ParameterizedTest
  @ValueSource(longs = {4096, 256})
  void aStopThatOnlyALostLeaderAndALostSourceKnewIsNotTimed(long mebibytes) {
    var drill = new Drill(Drill.hall(1, vm -> vm.withMemory(mebibytes << 20)));
    drill.at(
        Fault.Step.STOPPED,
        attempt ->
            drill
                .fault(Action.KILL, Kind.LEADER, 5)
                .fault(Action.KILL, "a0", 600)
                .fault(Action.KILL, attempt.getDestination(), 5));
    drill.evacuate().pass(30).ask(Command.newBuilder().setResolveHostOff("a0").setAnyway(true));

    assertThat(drill.ledger().fleet().get("vm0").journey().getPauseUnknown()).isTrue();
  }

  @Test
  void aShortLeapThatNoOtherClockSawDoesNotCount() {
    Drill drill = justCommitted();
    String destination = owner(drill);
    drill
        .fault(Action.CUT, destination, 2)
        .fault(Action.KILL, "a0", 30)
        .fault(Action.KILL, Kind.LEADER, 5);
    leap(drill, destination, 1);

    Journey logged = drill.pass(60).ledger().fleet().get("vm0").journey();

    double trueS =
        drill.events(Event.Running.class).getLast().atS()
            - drill.events(Event.Stopped.class).getFirst().atS();
    assertThat(logged.getPauseS()).as("the logged pause").isLessThan(trueS + 0.1);
  }

  /** The leap ends the switchover, and the first report that the leader answers is held up. */
  @Test
  void aLateReportLeavesNoPartOfALeapInThePause() {
    var drill = new Drill(Drill.hall(1));
    drill.evacuate().untilSeen(Event.Stopped.class).fault(Action.CUT_OUT, "a0", 0.45);
    leap(drill, "a0", 7);

    Journey logged = drill.pass(0.9).ledger().fleet().get("vm0").journey();

    double trueS =
        drill.events(Event.Running.class).getLast().atS()
            - drill.events(Event.Stopped.class).getFirst().atS();
    assertThat(logged.getPauseS()).as("the logged pause").isLessThan(trueS + 0.01);
    assertThat(logged.getPauseUnknown()).as("it is flagged as a lower bound").isTrue();
  }

  /** The destination is far enough not to have heard yet. */
  private static Drill justCommitted() {
    var drill = new Drill(Drill.hall(1), Policies.waves(Order.GRAPH), 0.04);
    return drill
        .evacuate()
        .until(() -> drill.ledger().fleet().get("vm0").host().hall().equals("b"));
  }

  private static String owner(Drill drill) {
    return drill.ledger().fleet().get("vm0").host().name();
  }

  private static Drill halfCopied() {
    var drill = new Drill(Drill.writing(Drill.hall(1, vm -> vm.withLimits(0.3, 0)), 50, "vm0"));
    return drill.evacuate().untilSeen(Event.Sending.class).pass(1.7);
  }

  private static Drill throttled() {
    var drill = new Drill(Drill.writing(Drill.hall(1), 2000, "vm0")).evacuate();
    return drill
        .until(() -> drill.events(Event.Throttled.class).stream().anyMatch(t -> t.throttle() > 0))
        .pass(0.6);
  }

  private static void leap(Drill drill, String host, double leapS) {
    drill.simulation.halls.host(host).node.changeClock(leapS, 0);
  }

  private static Journey check(Drill drill) {
    List<Event> evidence = drill.simulation.finish((_, _) -> {});
    GuestHistory guest =
        new RunEvidence(drill.simulation.scene.world, List.of(evidence)).guests().iterator().next();
    double pauseS =
        guest.pauses().stream().mapToDouble(GuestHistory.Pause::lengthS).max().orElse(0);
    Journey logged = drill.ledger().fleet().get("vm0").journey();
    assertThat(logged.getPauseS()).isCloseTo(pauseS, within(0.01));
    // Drift is allowed for, so a leap may leave a tenth of the time between two reports behind.
    assertThat(logged.getThrottleS()).isCloseTo(guest.throttleS(), within(0.03));
    return logged;
  }
}
