package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.scheduler.api.Verdict;
import waves.site.Site;
import waves.site.SiteReader;
import waves.world.World;

/** The way back from a night into several halls. */
class ReturnFromHallsTest {
  @ParameterizedTest
  @ValueSource(strings = {"one cancelled", "all cancelled", "late"})
  void itIsMissedAsANightIs(String how) throws IOException {
    var drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    drill.evacuate().pass(120).ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    switch (how) {
      case "one cancelled" ->
          drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().addVms("mail")));
      case "all cancelled" ->
          drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
      default -> drill.pass(700);
    }
    drill.ask(Command.newBuilder().setSetPaused(false));

    assertThat(drill.pass(120).lookAtRacks().status().verdict().outcome())
        .isEqualTo(Verdict.Outcome.MISSED);
  }

  @Test
  void theVmsThatCameHomeAreNoCaveat() throws IOException {
    var drill = new Drill(World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {})));
    drill.evacuate().pass(120);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    Verdict verdict = drill.pass(120).lookAtRacks().status().verdict();
    assertThat(drill.runs("mail")).hasSizeGreaterThan(1).endsWith("a-1");
    assertThat(verdict.outcome()).isEqualTo(Verdict.Outcome.DONE);
    assertThat(verdict.caveats()).isEmpty();
    assertThat(drill.lookAtRacks().drains())
        .singleElement()
        .matches(drain -> drain.name().equals("evacuation") && drain.moved() > 0)
        .satisfies(drain -> assertThat(drain.toHalls()).containsExactly("hall-a"));
    drill.finish();
  }

  @Test
  void theNightThatInterruptsItDoesNotReportItsPauses() throws IOException {
    World world = World.asGuessed(SiteReader.read(Path.of("examples/drains"), _ -> {}));
    Drill drill = new Drill(world).evacuate().pass(120);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    drill.until(
        () -> drill.ledger().fleet().all().stream().anyMatch(vm -> vm.journey().getPauseS() > 0));
    assertThat(drill.ledger().fleet().vmsLeft()).isPositive();
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));

    assertThat(drill.ledger().fleet().all()).allMatch(vm -> vm.journey().getPauseS() == 0);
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

  @Test
  void aTrialMoveAndItsMoveBackAreNoReturn() throws IOException {
    Site site = SiteReader.read(Path.of("examples/drains"), _ -> {});
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    for (boolean back : List.of(false, true)) {
      drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("mail").setBack(back)));
      drill.pass(120);
    }

    assertThat(drill.runs("mail")).hasSize(3);
    assertThat(drill.lookAtRacks().status().verdict().caveats()).isNotEmpty();
    drill.finish();
  }
}
