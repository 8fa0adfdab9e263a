package waves.cli.servers;

import java.io.Writer;
import java.util.Set;
import waves.planner.dispatch.WaveDispatcher;
import waves.scheduler.StandbyWarmUp;
import waves.simulation.Setup;
import waves.simulation.Simulation;
import waves.world.generate.Generator;
import waves.world.generate.Recipe;

/** A follower's rehearsal: the simulator empties a small hall with the leader's own code. */
final class SimulatedLead implements StandbyWarmUp.Rehearsal {
  private static final int VMS = 300;
  private static final int SHRINK = 10;

  @Override
  public void run(Runnable rest) {
    var hall = Generator.generate(new Recipe(VMS, 1, Set.of())).shrink(SHRINK);
    var setup = new Setup(1, 1, SHRINK, 1, WaveDispatcher::new);
    var _ = new Simulation(hall, setup, Writer.nullWriter()).run((_, _) -> rest.run());
  }
}
