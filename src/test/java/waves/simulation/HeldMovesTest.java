package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.SetSchedule;
import waves.scheduler.view.StatusReader;
import waves.site.Site;
import waves.world.World;

/** What holds a move back holds it whatever later files omit. */
class HeldMovesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatWasAlwaysInBothHallsWaitsForTheStart(boolean paused) {
    Drill drill = evacuatingASplitGroup(paused, 400);

    assertThat(drill.pass(300).ledger().attempts().lastId()).isZero();
    assertThat(drill.look(StatusReader::snapshot).vms().getFirst().reason())
        .contains(paused ? "paused" : "start time");
    assertThat(drill.finish().moved()).isOne();
  }

  @Test
  void aGroupThatWasAlwaysInBothHallsIsJoinedInAPause() {
    assertThat(evacuatingASplitGroup(true, 0).finish().moved()).isOne();
  }

  @Test
  void aPauseHoldsAGroupThatOnlyTheFilesSplit() {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var drill = new Drill(world);
    drill.simulation.injector.cutPower("b1");
    drill.pass(10).survey(world.site());
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.simulation.begin(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));

    assertThat(drill.pass(60).ledger().attempts().lastId()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 20})
  void aPauseHoldsAVmThatFilesGroupWithAGuestOfASilentHost(double silentS) {
    World world = Drill.hall(2);
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.simulation.begin(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1")));
    drill.pass(30).ask(Command.newBuilder().setSetPaused(true));
    drill.ask(drill.simulation.evacuation());
    drill.pass(1).simulation.injector.cutPower(drill.runs("vm1").getLast());
    drill
        .pass(silentS)
        .survey(world.site().withVms(world.site().vms().stream().map(Drill::inGroup).toList()));

    assertThat(drill.ledger().attempts().lastId()).isOne();
    assertThat(drill.ledger().fleet().isSplit("group")).isTrue();
  }

  @Test
  void aPauseHoldsAGroupWhoseDeadMemberTheFilesListOnAHostThatIsOff() {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.pass(5).simulation.injector.cutPower("b1");
    drill.pass(15).ask(Command.newBuilder().setResolveHostOff("b1"));
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.survey(world.site().withVms(world.site().vms().reversed()));
    drill.evacuate();

    assertThat(drill.ledger().fleet().isSplit("group")).isTrue();
    assertThat(drill.pass(60).ledger().attempts().lastId()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200, true", "700, false"})
  void aStartFitsOnlyIfAGroupThatIsInBothHallsIsWholeInTime(int inS, boolean fits) {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var drill = new Drill(world);
    drill.survey(world.site());
    long startMs = Scene.EPOCH_MS + 1000 * (Math.round(drill.simulation.scene.nowS()) + inS);

    assertThat(
            drill
                .whatIf()
                .evacuate(Evacuate.newBuilder().setStartEpochMs(startMs).build())
                .fit()
                .fits())
        .isEqualTo(fits);
  }

  @Test
  void norIsAStartPutOffPastThatLimit() {
    Drill drill = evacuatingASplitGroup(false, 200);
    var later = SetSchedule.newBuilder().setStartEpochMs(Scene.EPOCH_MS + 900_000);

    assertThat(drill.ask(Command.newBuilder().setSetSchedule(later)).getMessage())
        .contains("runs in both halls");
    assertThat(drill.pass(200).finish().moved()).isOne();
  }

  @Test
  @KnownBug(value = "found-split-group-waits-past-limit", failsWith = "was split for")
  void aLateStartKeepsNoGroupSplitPastItsLimit() {
    evacuatingASplitGroup(false, 700).pass(700).finish();
  }

  @Test
  void aGroupWithAMemberThatIsTooFarToMoveIsNotStagedAgainAndAgain() {
    World hall =
        Drill.hall(
            5,
            vm ->
                Drill.inGroup(vm)
                    .withLimits(vm.name().equals("vm4") ? 0.115 : 0.3, 0)
                    .withMemory(vm.name().equals("vm2") ? 4L << 30 : 512L << 20));
    Site site = hall.site().withStaging();
    World world = Drill.writing(hall.withSite(site), 800, "vm0", "vm1", "vm2", "vm3");
    world = Drill.writing(world, 1, "vm4");
    Drill drill = new Drill(world, Policies.waves(Order.GRAPH), 0.048).evacuate().pass(1500);

    assertThat(site.vms()).as("moves in vain").allMatch(vm -> drill.runs(vm.name()).size() <= 3);
  }

  private static Drill evacuatingASplitGroup(boolean paused, int startS) {
    World world = Drill.hall(2, vm -> Drill.inGroup(vm.name().equals("vm1") ? vm.on("b1") : vm));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.ask(Command.newBuilder().setSetPaused(paused));
    long startMs = Scene.EPOCH_MS + 1000L * startS;
    drill.simulation.begin(
        Command.newBuilder().setEvacuate(Evacuate.newBuilder().setStartEpochMs(startMs)));
    return drill;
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
