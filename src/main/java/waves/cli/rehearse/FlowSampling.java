package waves.cli.rehearse;

import picocli.CommandLine.Option;
import waves.world.World;

/** The option that silences the virtual switches of a lab or a simulation. */
final class FlowSampling {
  @Option(
      names = "--no-flow-samples",
      description = "No host's virtual switch gives flow samples. lab/defects.csv can name some.")
  boolean off;

  World appliedTo(World world) {
    return off ? world.withDefects(world.defects().withNoFlowSamples(world.site())) : world;
  }
}
