package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.world.World;

/** A generated hall with little spare room, one slow destination, and a blocked group of 100. */
class BlockedGroupTest {
  @Test
  void theGroupLeavesTheFastHostsToTheVmsThatCanMove() {
    World world = ExactBench.hall(87027);
    Plan plan = ForecastBench.plan(world);
    Summary night = ForecastBench.simulate(world);
    assertThat(night.blocked()).hasSameSizeAs(plan.blocked()).hasSizeGreaterThan(100);
    assertThat(night.timeS()).isCloseTo(plan.forecast().timeS(), withinPercentage(3));
  }
}
