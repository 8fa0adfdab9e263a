package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.scheduler.api.DrainStatus;
import waves.world.World;

/** A rack whose hosts are out for a drain that gives them back by itself. */
class ProgramRacksTest {
  private final World world = Drill.hall(1);
  private final Drill drill = new Drill(world);

  private List<String> safeRacksUnder(String runner) {
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.ask(
        Command.newBuilder()
            .setDrain(
                AskDrain.newBuilder()
                    .setHall("a")
                    .addRacks("r0")
                    .setPutBack(true)
                    .setRunner(runner)));
    return drill.pass(60).lookAtRacks().status().racks().safe();
  }

  @Test
  void itIsSafeIfOnlyACommandGivesThemBack() {
    assertThat(safeRacksUnder("")).contains("r0");
  }

  @Test
  void underAProgramItsHostsAreEmptyButItIsSafeOnlyOnceTheyAreCordoned() {
    assertThat(safeRacksUnder("me")).doesNotContain("r0");
    assertThat(drill.lookAtRacks().status().drains())
        .flatExtracting(DrainStatus::hosts)
        .extracting(host -> host.stage().name())
        .containsExactly("EMPTY");

    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a0").setCordoned(true)));
    assertThat(drill.lookAtRacks().status().racks().safe()).contains("r0");
  }
}
