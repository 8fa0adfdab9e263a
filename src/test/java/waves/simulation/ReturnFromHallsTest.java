package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.scheduler.api.Verdict;
import waves.site.SiteReader;
import waves.world.World;

/** The way back from a night into several halls. */
class ReturnFromHallsTest {
  @Test
  void theVmsThatCameHomeAreNoCaveat() throws IOException {
    var drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    drill.evacuate().pass(120);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    Verdict verdict = drill.pass(120).lookAtRacks().status().verdict();
    assertThat(drill.runs("mail")).hasSizeGreaterThan(1).endsWith("a-1");
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.DONE);
    assertThat(verdict.caveats()).isEmpty();
    drill.finish();
  }

  @Test
  void aVmThatOnlyADrainMovedBetweenTheTargetsStays() throws IOException {
    var drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    drill.evacuate().pass(120);
    drill.ask(
        Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("c-1").addToHalls("hall-b")));
    drill.pass(120).ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));

    drill.finish();
    assertThat(drill.runs("backup")).hasSize(2);
  }
}
