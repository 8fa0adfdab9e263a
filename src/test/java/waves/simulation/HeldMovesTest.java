package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.world.World;

/** What holds a move back holds it whatever its group looks like, and whatever later files omit. */
class HeldMovesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatWasAlwaysInBothHallsWaitsLikeAnyOther(boolean paused) {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.ask(Command.newBuilder().setSetPaused(paused));
    long startMs = Scene.EPOCH_MS + (paused ? 0 : 600_000);
    drill.simulation.begin(
        Command.newBuilder().setEvacuate(Evacuate.newBuilder().setStartEpochMs(startMs)));

    assertThat(drill.pass(300).ledger().attempts().lastId()).isZero();
    assertThat(drill.look(StatusReader::snapshot).vms().getFirst().reason())
        .contains(paused ? "paused" : "start time");

    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(600).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void aVmThatMustMoveColdStaysOnThatListThoughTheFilesLeaveItOut() {
    World world = Drill.hall(2, vm -> vm.withColdMoveReason("licence"));
    Site site = world.site();
    var drill = new Drill(world).evacuate().pass(5);
    drill.ask(
        Command.newBuilder().setSurvey(Inventories.encode(site.withVms(site.vms().subList(0, 1)))));

    assertThat(drill.pass(5).look(StatusReader::snapshot).status().coldMoves()).hasSize(2);
  }

  @Test
  void aSurveyCountsTheTrueMemoryOfAGuestThatHasOutgrownItsRow() {
    World hall =
        Drill.hall(2, vm -> vm.name().equals("vm1") ? vm.on("b0").withMemory(62L << 30) : vm);
    Site site = hall.site().withHosts(hall.site().hosts().subList(0, 4));
    Site stale = site.withVms(site.vms().stream().map(vm -> vm.withMemory(4L << 30)).toList());

    assertThat(new Drill(hall.withSite(site)).survey(stale).blocked()).hasSize(1);
  }
}
