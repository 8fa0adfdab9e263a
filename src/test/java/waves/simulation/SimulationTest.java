package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.world.Fault.Action.KILL_HYPERVISOR;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.proto.Command;
import waves.control.proto.SetVmLimits;
import waves.world.Fault;

class SimulationTest {
  /**
   * The first that {@code bench/faults} runs, and some that once failed. Any change to the draws
   * changes their runs, so a seed that fails also gets a scripted test.
   */
  static LongStream seeds() {
    return LongStream.concat(
        LongStream.rangeClosed(1, 76),
        LongStream.of(
            104, 219, 240, 284, 337, 392, 900, 411, 413, 458, 487, 547, 803, 913, 1016, 1041, 1705,
            1964, 2096, 2363, 2921, 3197, 3831, 3979, 4363, 5286, 6439, 8162, 2005, 2044, 3727,
            4125, 6827, 7151, 23932));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsUnderFaultsAndSteering(long seed) {
    assertThat(ordeal(seed).failures()).as("see bench/faults %d", seed).isEmpty();
  }

  static LongStream seedsWithDrains() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("seedsWithDrains")
  @ValueSource(longs = 1030361) // Files put a deleted member of a group in another target hall.
  void andBesideChurnAndDrains(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.DRAINS, seed, Policies.waves(Order.GRAPH)).run().failures())
        .as("see bench/faults --drains %d", seed)
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seedsWithDrains")
  void andUnderAControlPlane(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.CLOUD, seed, Policies.waves(Order.GRAPH)).run().failures())
        .as("see bench/faults --cloud %d", seed)
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void andUnderAnOperatorWithSecondThoughts(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.MIXED, seed, Policies.waves(Order.GRAPH)).run().failures())
        .as("see bench/faults --mixed %d", seed)
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CACHED, 93000246", // A throttled guest's hypervisor dies while its agent is frozen.
    "DISKS, 93000281" // A source's clock leaps in a pause while the leader is frozen.
  })
  void aCostThatNobodyCouldTimeIsNotReportedAsExact(Ordeal.Kind kind, long seed) {
    assertThat(new Ordeal(kind, seed, Policies.waves(Order.GRAPH)).run().failures()).isEmpty();
  }

  @Test
  void oneSeedGivesOneRun() {
    List<Event> evidence = ordeal(7).evidence();
    assertThat(ordeal(7).evidence()).isEqualTo(evidence);
    assertThat(evidence).hasAtLeastOneElementOfType(Event.FaultBegan.class);
  }

  private static Ordeal.Result ordeal(long seed) {
    return new Ordeal(seed, Policies.waves(Order.GRAPH)).run();
  }

  @ParameterizedTest
  @EnumSource(Fault.Step.class)
  void aDestinationHypervisorThatDiesInTheSwitchoverLosesNoGuest(Fault.Step step) {
    var target = Fault.Target.of(Fault.Kind.BUSY_DESTINATION);
    var fault = new Fault(0, KILL_HYPERVISOR, target, 1, step, 0);
    var drill = new Drill(Drill.hall(1).withFaults(List.of(fault))).evacuate();
    assertThat(drill.finish().moved()).isEqualTo(1);
    assertThat(drill.runs("vm0")).startsWith("a0", "a0").hasSize(3);
  }

  @Test
  void aLeaderWhoseClockLeapsStillWaitsForTheLeasesOfSilentAgents() {
    var drill = new Drill(Drill.hall(12)).evacuate().untilSeen(Event.Sending.class).pass(0.5);
    SimulatedProcess sender =
        drill.simulation.halls.host(drill.events(Event.Sending.class).getFirst().host()).node;
    drill.simulation.injector.partition(
        new Network.Partition(Set.of(sender), drill.schedulers()), 5);
    var leader = Fault.Target.of(Fault.Kind.LEADER);
    drill.simulation.injector.inject(new Fault(0, Fault.Action.CLOCK_JUMP, leader, 5, null, 2));
    assertThat(drill.finish().peakBudgetShare()).isBetween(0.9, 1.0);
  }

  @Test
  void aGroupWhoseMemberFailsInMidCopyTakesItInAgain() {
    var drill = new Drill(Drill.hall(4, vm -> Drill.inGroup(vm).withMemory(16L << 30))).evacuate();
    drill.untilSeen(Event.Sending.class).pass(5).fault(Fault.Action.KILL, "a1", 1);
    Summary summary = drill.finish();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.timeS()).isLessThan(60);
  }

  @Test
  void membersThatAreHeldOnOnePortLeaveRoomForTheLast() {
    var world = Drill.hall(6, vm -> Drill.inGroup(vm).on("a0"));
    var drill = new Drill(Drill.writing(world, 300, "vm0", "vm1", "vm2", "vm3", "vm4", "vm5"));
    assertThat(drill.evacuate().finish().moved()).isEqualTo(6);
  }

  @Test
  void aLoweredThrottleLimitHoldsThoughTheSourcesAgentIsFrozen() {
    var drill = new Drill(Drill.writing(Drill.hall(1), 5000, "vm0")).evacuate();
    drill.untilSeen(Event.Throttled.class).fault(Fault.Action.PAUSE, "a0", 10);
    drill.ask(
        Command.newBuilder()
            .setSetVmLimits(SetVmLimits.newBuilder().setVm("vm0").setMaxThrottle(0)));
    assertThat(drill.judge().findings()).isEmpty();
  }

  @Test
  void theScheduleTellsEachAttemptInOrder() {
    var drill = new Drill(Drill.hall(1)).evacuate();
    drill.finish();
    assertThat(drill.schedule.toString().lines().map(row -> row.split(",")[2]).distinct())
        .containsExactly("event", "start", "rate", "pause", "commit");
  }

  @Test
  void theBaselineRunsItsNumberOfMovesAndThrottlesWhatDoesNotConverge() {
    var world = Drill.writing(Drill.hall(8), 1000, "vm0", "vm1", "vm2", "vm3");
    Summary summary = new Drill(world, Policies.fixed(4, Order.HOST)).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(8);
    assertThat(summary.peakMoves()).isEqualTo(4);
    assertThat(summary.throttleS()).isPositive();
  }

  @Test
  void theEvidenceCoversACommandThatIsCommittedAfterItsClientGaveUp() {
    Drill drill = new Drill(Drill.hall(1)).evacuate();
    drill.simulation.operator.ask(Command.newBuilder().setSetPaused(true), 0.002, _ -> {});
    double committedS =
        drill.until(() -> drill.ledger().controls().paused()).simulation.scene.nowS();

    List<Event.Request> requests = drill.pass(1).events(Event.Request.class);

    assertThat(requests)
        .extracting(Event.Request::outcome)
        .endsWith(Event.Outcome.UNANSWERED, Event.Outcome.ACKNOWLEDGED);
    assertThat(requests.getLast().atS()).isBetween(committedS - 0.001, committedS);
  }
}
