package waves.simulation;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.scheduler.api.VmStatus;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.World;

/** Guests that their owners have paused. */
class PausedGuestsTest {
  @Test
  void aPausedGuestCrossesOnceAndArrivesPausedWithNoDowntime() {
    var drill = new Drill(paused(Drill.writing(Drill.hall(1), 400, "vm0")));
    VmStatus vm = drill.evacuate().pass(30).look(status -> status.vm("vm0"));
    assertThat(vm.state()).isEqualTo(VmStatus.State.MOVED);
    assertThat(vm.pauseS()).isZero();
    assertThat(drill.events(Event.Running.class)).hasSize(2).allMatch(Event.Running::paused);
    Summary summary = drill.finish();
    assertThat(summary.bytesRatio()).isEqualTo(1);
    assertThat(summary.longestPauseMs()).isZero();
  }

  @Test
  void aSwitchoverThatOutlastsTheDowntimeLimitIsNotGivenUp() {
    var drill = new Drill(paused(Drill.hall(1, vm -> vm.withLimits(0.1, 0))));
    drill
        .evacuate()
        .at(
            Fault.Step.STOPPED,
            _ -> drill.fault(Fault.Action.PAUSE, Fault.Kind.BUSY_DESTINATION, 0.5));
    assertThat(drill.finish()).returns(1, Summary::moved).returns(0, Summary::aborts);
  }

  @Test
  void aGuestThatIsResumedDuringItsCopyMovesLive() {
    var drill = new Drill(paused(Drill.hall(1))).evacuate().untilSeen(Event.Sending.class);
    assertThat(drill.simulation.halls.host("a0").resumeAsOwner("vm0")).isTrue();
    assertThat(drill.finish().moved()).isEqualTo(1);
    assertThat(drill.events(Event.Running.class).getLast().paused()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {1, 2, 3, 4, 5, 6, 93_000_041}) // In the last, the leader changes at a commit.
  void promisesHoldUnderFaults(long seed) {
    assertThat(new Ordeal(Ordeal.Kind.PAUSED, seed, Policies.waves(Order.GRAPH)).run().failures())
        .isEmpty();
  }

  private static World paused(World world) {
    return world.withDefects(
        new Defects(Map.of(new Defects.Defect(Defects.Kind.PAUSED, "vm0"), POSITIVE_INFINITY)));
  }
}
