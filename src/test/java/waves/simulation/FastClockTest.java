package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.site.Units;
import waves.world.Fault;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

class FastClockTest {
  @Test
  void aLeaderWhoseClockRunsFastStillLeavesTheTenantsTheirRoom() {
    World calm = Drill.hall(24);
    var busy = Steps.constant(new LinkLoad(40 * Units.GBPS, 25 * Units.GBPS));
    var drift =
        new Fault(5, Fault.Action.CLOCK_DRIFT, Fault.Target.of(Fault.Kind.LEADER), 40, null, 0.08);
    var world =
        new World(calm.site(), calm.guests(), Map.of("link", busy), List.of(), List.of(drift));
    // Uncorrected, it would take 1.85 Gbps of theirs for 40 s, which is 9 GB.
    assertThat(new Drill(world).evacuate().finish().crowdedGb()).isLessThan(1);
  }
}
