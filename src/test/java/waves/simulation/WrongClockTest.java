package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.Inventory;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.world.Fault;
import waves.world.World;

/** A time that is logged by a wrong clock would stay wrong once the clock is mended. */
class WrongClockTest {
  private static final World WINDOWED = Drill.hall(2, vm -> WindowsTest.timed(vm, 20.0, 80.0));

  private static Reply evacuate(Drill drill, Evacuate.Builder how) {
    how.setInventory(Inventories.encode(drill.simulation.scene.world.site()));
    return drill.pass(2).ask(Command.newBuilder().setEvacuate(how));
  }

  private static Drill withSchedulersAhead(World world, double aheadS) {
    var drill = new Drill(world);
    drill.schedulers().forEach(node -> node.wallOffsetS = aheadS);
    return drill;
  }

  @ParameterizedTest
  @ValueSource(doubles = {27, -27})
  void windowsDoNotCountFromAWrongClock(double aheadS) {
    Drill drill = withSchedulersAhead(WINDOWED, aheadS);
    Reply reply = evacuate(drill, Evacuate.newBuilder());
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
    assertThat(reply.getMessage()).contains("the leader's clock differs");

    drill.schedulers().forEach(node -> node.wallOffsetS = 0);
    assertThat(evacuate(drill, Evacuate.newBuilder()).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }

  @Test
  void norDoADrainsWindows() {
    Drill drill = withSchedulersAhead(WINDOWED, -27).pass(2);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(WINDOWED.site())));

    assertThat(
            drill
                .ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")))
                .getMessage())
        .contains("the leader's clock differs");
  }

  /** A large inventory reaches the leader without the rows that the ledger has already. */
  @Test
  void surveyedWindowsCountThoughTheCommandLacksTheirRows() {
    Drill drill = withSchedulersAhead(WINDOWED, 27).pass(2);
    Inventory files = Inventories.encode(WINDOWED.site());
    drill.ask(Command.newBuilder().setSurvey(files));

    Evacuate.Builder abridged = Evacuate.newBuilder().setInventory(files.toBuilder().clearVms());
    assertThat(drill.ask(Command.newBuilder().setEvacuate(abridged)).getMessage())
        .contains("the leader's clock differs");
  }

  @Test
  void aStartIsNotJudgedByAWrongClock() {
    Drill drill = withSchedulersAhead(Drill.hall(2), 45);
    Reply reply = evacuate(drill, Evacuate.newBuilder().setStartEpochMs(Scene.EPOCH_MS + 30_000));
    assertThat(reply.getResult()).isEqualTo(Reply.Result.REFUSED);
  }

  @Test
  void norIsADrainsStart() {
    Drill drill = withSchedulersAhead(Drill.hall(2), 45).pass(2);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(Drill.hall(2).site())));
    var drain = AskDrain.newBuilder().addHosts("a0").setStartEpochMs(Scene.EPOCH_MS + 30_000);

    assertThat(drill.ask(Command.newBuilder().setDrain(drain)).getMessage())
        .contains("the leader's clock differs");
  }

  @Test
  void norDoTheWindowsOfAMoveToATargetCountFromIt() {
    Drill drill = withSchedulersAhead(WINDOWED, -27).pass(2);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(WINDOWED.site())));
    var move = MoveVms.newBuilder().addVms(WINDOWED.site().vms().getFirst().name()).setTo("b");

    assertThat(drill.ask(Command.newBuilder().setMove(move)).getMessage())
        .contains("the leader's clock differs");
  }

  @Test
  void anEvacuationThatNamesNoTimeNeedsNoClock() {
    Drill drill = withSchedulersAhead(Drill.hall(2), 45);
    assertThat(evacuate(drill, Evacuate.newBuilder()).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }

  @Test
  void oneHostsWrongClockRefusesNothing() {
    var drill = new Drill(WINDOWED);
    drill.simulation.halls.host("a0").node.wallOffsetS = 3_600;
    assertThat(evacuate(drill, Evacuate.newBuilder()).getResult()).isEqualTo(Reply.Result.ACCEPTED);
  }

  @ParameterizedTest
  @CsvSource({
    "27, 5, REFUSED, clock differs",
    "27, 60, REFUSED, no agent answers",
    "0, 5, ACCEPTED, ''"
  })
  void silenceConfirmsNoClock(double aheadS, double silentS, Reply.Result result, String words) {
    Drill drill = withSchedulersAhead(WINDOWED, aheadS).pass(3);
    WINDOWED.site().hosts().forEach(host -> drill.fault(Fault.Action.PAUSE, host.name(), silentS));
    Reply reply = evacuate(drill, Evacuate.newBuilder());
    assertThat(reply.getResult()).isEqualTo(result);
    assertThat(reply.getMessage()).contains(words);
  }

  @ParameterizedTest
  @ValueSource(doubles = {36, -36})
  void aClockThatLeapsWhileOneHostHasYetToAnswerIsCheckedAgain(double leapS) {
    Drill drill = new Drill(WINDOWED).pass(3).fault(Fault.Action.PAUSE, "b0", 4);
    drill.simulation.scene.agenda.after(
        2.5, () -> drill.schedulers().forEach(node -> node.wallOffsetS = leapS));

    assertThat(evacuate(drill, Evacuate.newBuilder()).getMessage())
        .contains("the leader's clock differs");
  }
}
