package waves.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.simulation.RoomNightsTest.meshes;
import static waves.simulation.RoomNightsTest.sampled;
import static waves.site.Units.GBPS;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.planner.Plan;
import waves.planner.api.Outlook;
import waves.planner.dispatch.WaveDispatcher;
import waves.site.Flow;
import waves.site.Host;
import waves.world.Defects;
import waves.world.Fault;
import waves.world.World;

/** Nights of twelve meshes, which fill the link if their VMs cross in a random order. */
class FlowNightsTest {
  private static final World KNOWN = sampled(false, meshes(1), 0);
  private static final World BLIND = sampled(false, List.of(), 0);

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void withNoDataOrWrongDataANightIsAsGoodAsWithTrueData(boolean labelled, boolean wrong) {
    Summary known = new Drill(KNOWN).evacuate().finish();
    List<Flow> data = wrong ? meshes(2) : List.of();
    Summary learnt = new Drill(sampled(labelled, data, 0)).evacuate().finish();
    assertThat(learnt.moved()).isEqualTo(known.moved());
    assertThat(learnt.timeS()).isLessThan(1.01 * known.timeS());
    assertThat(learnt.chatterTb()).isLessThan(1.3 * known.chatterTb());
  }

  @Test
  void halfOfTheHostsAreEnoughToEndANightThatWouldStop() {
    Summary night =
        new Drill(silenced(BLIND, host -> host.name().hashCode() % 2 == 0)).evacuate().finish();
    assertThat(night.blocked()).isEmpty();
    assertThat(night.ratio()).isLessThan(1.1);
  }

  @Test
  void aNightThatChatterHasStoppedGoesOnWhenTheSwitchesBeginToSample() {
    var untilLater =
        silenced(BLIND, _ -> true).defects().mendedAtS().keySet().stream()
            .collect(toMap(defect -> defect, _ -> 900.0));
    var drill = new Drill(BLIND.withDefects(new Defects(untilLater))).evacuate().pass(890);
    assertThat(drill.status()).anyMatch(read -> read.standing() == Event.Standing.BLOCKED);
    assertThat(chatter(drill).measuredBytesPerS()).isNull();
    assertThat(drill.finish().blocked()).isEmpty();
  }

  @Test
  void noiseInTheRatesBringsNoNewOrder() {
    assertThat(plans(KNOWN)).isEqualTo(plans(silenced(KNOWN, _ -> true)));
    assertThat(plans(BLIND)).isLessThanOrEqualTo(plans(KNOWN) + 2);
  }

  @Test
  void aNewLeaderHasTheGraphBackWithinSeconds() {
    var drill = new Drill(BLIND).evacuate().pass(100);
    for (int leaders = 0; leaders < 3; leaders++) {
      drill.until(() -> trueChatter(drill) > 3 * GBPS);
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 10).pass(3);
      Outlook.Chatter chatter = chatter(drill);
      assertThat(chatter.measuredBytesPerS()).isCloseTo(trueChatter(drill), withinPercentage(5));
      assertThat(chatter.plannedBytesPerS()).isCloseTo(trueChatter(drill), withinPercentage(5));
      drill.pass(60);
    }
    assertThat(drill.finish().ratio()).isLessThan(1.08);
  }

  private static World silenced(World world, Predicate<Host> silent) {
    List<Host> hosts = world.site().hosts().stream().filter(silent).toList();
    return world.withDefects(world.defects().withNoFlowSamples(world.site().withHosts(hosts)));
  }

  private static int plans(World world) {
    Set<Plan> plans = Collections.newSetFromMap(new IdentityHashMap<>());
    Parts counting =
        cluster ->
            new WaveDispatcher(
                cluster,
                plan -> {
                  plans.add(plan);
                  return plan;
                });
    new Drill(world, counting).evacuate().finish();
    return plans.size();
  }

  private static Outlook.Chatter chatter(Drill drill) {
    return drill.look(reader -> reader.snapshot().status().chatter());
  }

  private static double trueChatter(Drill drill) {
    return drill.simulation.scene.evidence.reversed().stream()
        .filter(Event.LinkLoad.class::isInstance)
        .mapToDouble(load -> ((Event.LinkLoad) load).chatterBytesPerS())
        .findFirst()
        .orElseThrow();
  }
}
