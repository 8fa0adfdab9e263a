package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.scheduler.view.StatusReader;
import waves.simulation.RuledHalls.Variant;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.Fault;
import waves.world.World;

/** Nights with windows. A guest of {@link Drill#hall} takes about 4 s, and three cross at once. */
class WindowsTest {
  @Test
  void aMemberThatIsDrainedWithinItsHallKeepsItsGroupsWindow() {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm1")
                    ? timed(Drill.inGroup(vm), 200.0, 2000)
                    : Drill.inGroup(vm));
    var drill = new Drill(world);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    drill.simulation.begin(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));

    assertThat(drill.pass(190).runs("vm0")).containsExactly("a0");
    assertThat(drill.pass(30).runs("vm0")).hasSize(2);
  }

  @Test
  void aGroupWaitsForItsTightestWindowWhileTheOthersCross() {
    World world =
        Drill.hall(
            4,
            vm ->
                switch (vm.name()) {
                  case "vm0" -> timed(Drill.inGroup(vm), 700.0, 2000.0);
                  case "vm1" -> timed(Drill.inGroup(vm), 100.0, 730.0);
                  default -> vm;
                });
    assertThat(plan(world).timeS()).isBetween(700.0, 705.0);
    Drill drill = new Drill(world).evacuate().pass(30);
    assertThat(drill.ledger().fleet().vmsLeft()).isEqualTo(2);
    assertThat(drill.look(reader -> reader.vm("vm1")).reason()).contains("window opens at");
    assertThat(drill.look(reader -> reader.vm("vm1")).fix()).isNull();
    assertThat(drill.look(StatusReader::snapshot).status().finishEpochMs())
        .isGreaterThan(Scene.EPOCH_MS + 700_000);
    Summary summary = drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 10).finish();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.timeS()).isBetween(700.0, 705.0);
  }

  @Test
  void aMemberThatIsShutDownHoldsNoGroupThoughItIsBootedLater() {
    World world =
        Drill.hall(
            2,
            vm ->
                vm.name().equals("vm1")
                    ? timed(Drill.inGroup(vm), 200.0, 2000)
                    : Drill.inGroup(vm));
    Vm vm1 = world.site().vms().getLast();
    Drill drill = new Drill(world).evacuate().pass(5);
    drill.simulation.halls.host("a1").shutDown("vm1");
    drill.until(() -> drill.runs("vm0").size() == 2).pass(10);
    Scene scene = drill.simulation.scene;
    assertThat(scene.nightS()).isLessThan(200);
    scene.record(new Event.Created(scene.nowS(), "vm1", "a1", vm1.memoryBytes(), vm1.vcpus(), 0));
    drill.simulation.halls.host("a1").hypervisor.boot(vm1);

    assertThat(drill.pass(5).finish().moved()).isEqualTo(2);
  }

  @Test
  void aWindowFarBrieferThanItsGroupsCopyIsMet() {
    World world = Drill.hall(30, vm -> timed(Drill.inGroup(vm), 300.0, 312.0));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(30);
  }

  @Test
  void aLoneVmGoesAheadOfAGroupThatWouldFillTheLinksUntilItsWindowClosed() {
    World world =
        Drill.hall(61, vm -> vm.name().equals("vm60") ? timed(vm, 20.0, 45.0) : Drill.inGroup(vm));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(61);
  }

  @Test
  void windowsThatCannotAllBeKeptAreSaidBeforehandAndTheRestMove() {
    World world = Drill.hall(30, vm -> timed(vm, null, 30.0));
    List<Blocked> blocked = plan(world).blocked();
    assertThat(blocked).hasSizeBetween(10, 16).allMatch(vm -> vm.cause() == Blocked.Cause.WINDOW);
    Drill drill = new Drill(world).evacuate().pass(3);
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .anyMatch(text -> text.contains("forecast to be late"));
    Summary summary = drill.finish();
    assertThat(summary.blocked())
        .hasSizeBetween(10, 16)
        .allMatch(vm -> vm.reason().contains("window"));
  }

  @Test
  void aWindowThatClosesInAPauseBlocksItsVmUntilTheFilesGiveAnother() {
    World world = Drill.hall(1, vm -> timed(vm, null, 40.0));
    Drill drill = new Drill(world).evacuate().untilSeen(Event.Sending.class);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.pass(60).ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(30).look(reader -> reader.vm("vm0")).reason()).contains("has passed");
    Site open = Drill.hall(1).site();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(open)));
    assertThat(drill.pass(30).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void aGuestThatIsReadyWhenTheSchedulersFailStaysIfItsWindowClosesMeanwhile() {
    Drill drill = Drill.losingSchedulersAtReady(Drill.hall(1, vm -> timed(vm, null, 10.0)), 7);
    Summary summary = drill.evacuate().finish();
    assertThat(summary.moved()).isZero();
    assertThat(drill.ledger().fleet().get("vm0").journey().getLastFailure())
        .contains("outside its window");
  }

  @ParameterizedTest
  @CsvSource({"56, 70, 400", "-56, 100, 160"})
  void aLeaderWhoseClockJumpsBreaksNoWindow(double jumpS, double opensS, double closesS) {
    Drill drill = new Drill(Drill.hall(1, vm -> timed(vm, opensS, closesS))).evacuate().pass(5);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.simulation.injector.inject(
        new Fault(
            0, Fault.Action.CLOCK_JUMP, Fault.Target.of(Fault.Kind.LEADER), 300, null, jumpS));
    drill.pass(jumpS > 0 ? 15 : 160).ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.finish().moved()).isEqualTo(jumpS > 0 ? 1 : 0);
  }

  @Test
  void aLeaderAndASourceWhoseClocksBothJumpOpenNoWindowEarly() {
    Drill drill = new Drill(Drill.hall(1, vm -> timed(vm, 70.0, 400.0))).evacuate().pass(5);
    for (var target :
        List.of(Fault.Target.of(Fault.Kind.LEADER), new Fault.Target(Fault.Kind.AGENT, "a0"))) {
      drill.simulation.injector.inject(
          new Fault(0, Fault.Action.CLOCK_JUMP, target, 300, null, 30));
    }
    assertThat(drill.finish().moved()).isOne();
  }

  @Test
  void oneHostWithAWrongClockHoldsUpNoWindow() {
    Drill drill = new Drill(Drill.hall(1, vm -> timed(vm, 30.0, 90.0))).evacuate();
    var source = new Fault.Target(Fault.Kind.AGENT, "a0");
    drill.simulation.injector.inject(
        new Fault(0, Fault.Action.CLOCK_JUMP, source, 300, null, -3600));
    assertThat(drill.finish().moved()).isEqualTo(1);
  }

  @Test
  void aStagedGroupIsSplitOnlyWhileItsWindowOutlastsTheSplitLimit() {
    assertThat(plan(staged(500)).blocked())
        .hasSize(5)
        .allMatch(vm -> vm.reason().contains("max_split_s"));
    assertThat(new Drill(staged(500)).evacuate().finish().longestSplitS()).isZero();
    assertThat(plan(staged(720)).fits()).isTrue();
    assertThat(new Drill(staged(720)).evacuate().finish().stagedGroups()).isEqualTo(1);

    Drill late = new Drill(staged(720)).evacuate().untilSeen(Event.Sending.class);
    late.ask(Command.newBuilder().setSetPaused(true));
    late.pass(100).ask(Command.newBuilder().setSetPaused(false));
    assertThat(late.finish().longestSplitS()).isZero();
  }

  @Test
  void aStagedGroupThatStallsTurnsBackBeforeItsWindowCloses() {
    var drill = new Drill(staged(720)).evacuate();
    drill.until(() -> drill.ledger().fleet().isSplit("group"));
    String source = drill.events(Event.Sending.class).getLast().host();
    Summary summary = drill.fault(Fault.Action.KILL, source, 900).finish();
    assertThat(summary.moved()).isZero();
    assertThat(summary.longestSplitS())
        .isPositive()
        .isLessThan(staged(720).site().limits().maxSplitS());
    assertThat(drill.ledger().fleet().isSplit("group")).isFalse();
  }

  @Test
  void aGroupThatLosesAMemberLateInItsWindowIsWholeInTime() {
    assertThat(losingAMemberLate().judge().longestSplitS()).as("the longest split").isLessThan(600);
  }

  @Test
  @KnownBug(value = "lost-member-leaves-group-split-past-window", failsWith = "the last stop")
  void andKeepsThatWindow() {
    Drill drill = losingAMemberLate();
    double askedS = drill.events(Event.Request.class).getFirst().atS();

    assertThat(drill.events(Event.Stopped.class).getLast().atS() - askedS)
        .as("the last stop")
        .isLessThan(80);
  }

  private static Drill losingAMemberLate() {
    Drill drill =
        new Drill(Drill.hall(2, vm -> timed(Drill.inGroup(vm).withMemory(48L << 30), null, 80)));
    drill.at(
        Fault.Step.RESUME, move -> drill.simulation.halls.host(move.getDestination()).crash(move));
    return drill.evacuate().untilSeen(Event.Crashed.class).pass(1000);
  }

  @Test
  void aGroupThatStartsSplitIsMadeWholeThoughItsWindowIsTooShort() {
    World world =
        Drill.hall(
            2,
            vm ->
                timed(
                    Drill.inGroup(vm.name().equals("vm0") ? vm.on("b0") : vm.withMemory(48L << 30)),
                    null,
                    10));
    Assessment plan = plan(world);
    assertThat(plan.blocked()).isEmpty();
    assertThat(plan.fits()).isFalse();
    assertThat(plan.binds()).anyMatch(bind -> bind.contains("made whole after its window"));
    assertThat(new Drill(world).evacuate().finish().moved()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"150, 2", "178, 0"})
  void aDelayedGroupCommitsOnlyWhileALostMemberCouldFollow(double pausedS, int moved) {
    var drill = new Drill(Drill.hall(2, vm -> timed(Drill.inGroup(vm), null, 200)));
    drill.at(
        Fault.Step.RESUME, move -> drill.simulation.halls.host(move.getDestination()).crash(move));
    drill.evacuate().untilSeen(Event.Sending.class).ask(Command.newBuilder().setSetPaused(true));
    drill.pass(pausedS).ask(Command.newBuilder().setSetPaused(false));
    Summary summary = drill.pass(1000).judge();
    assertThat(summary.longestSplitS()).isLessThan(20);
    assertThat(summary.moved()).isEqualTo(moved);
  }

  @Test
  void aBriefStallSendsNoGroupALongerWayBackThatHasNoTimeToSpare() {
    Drill drill =
        new Drill(
            Drill.hall(
                2,
                vm ->
                    timed(
                        Drill.inGroup(vm)
                            .withMemory(vm.name().equals("vm0") ? 48L << 30 : 24L << 30),
                        null,
                        103)));
    drill.at(
        Fault.Step.RESUME,
        _ -> {
          Attempt small = drill.ledger().attempts().ofVm("vm1").iterator().next();
          drill.simulation.halls.host(small.getDestination()).crash(small);
        });
    drill.evacuate().untilSeen(Event.Crashed.class).pass(1).fault(Fault.Action.PAUSE, "a1", 4);
    drill.pass(15).fault(Fault.Action.PAUSE, drill.runs("vm0").get(1), 4);
    Summary summary = drill.pass(1000).judge();
    assertThat(summary.longestSplitS()).isLessThan(60);
    assertThat(summary.moved()).isEqualTo(2);
  }

  @Test
  void aGroupTurnsBackIfItsLostMemberCannotFollowInItsWindow() {
    Drill drill =
        new Drill(
            Drill.hall(
                2,
                vm ->
                    timed(
                        Drill.inGroup(vm)
                            .withMemory(vm.name().equals("vm0") ? 48L << 30 : 1L << 30),
                        null,
                        80)));
    drill.at(
        Fault.Step.RESUME,
        _ -> {
          Attempt large = drill.ledger().attempts().ofVm("vm0").iterator().next();
          drill.simulation.halls.host(large.getDestination()).crash(large);
        });
    Summary summary = drill.evacuate().untilSeen(Event.Crashed.class).pass(1000).judge();
    assertThat(summary.findings()).doesNotContainKeys("affinity", "windows");
    assertThat(summary.longestSplitS()).isBetween(1.0, 40.0);
    assertThat(drill.runs("vm1")).hasSize(3).endsWith("a1");
  }

  @Test
  void aLostMemberGoesBeforeWindowsThatCloseLaterThanItsOwn() {
    Drill drill =
        new Drill(
            Drill.hall(
                5,
                vm ->
                    List.of("vm0", "vm1").contains(vm.name())
                        ? timed(Drill.inGroup(vm).withMemory(16L << 30), null, 55)
                        : timed(vm.withMemory(48L << 30), null, 110)));
    drill.at(
        Fault.Step.RESUME, move -> drill.simulation.halls.host(move.getDestination()).crash(move));
    Summary summary = drill.evacuate().untilSeen(Event.Crashed.class).pass(200).judge();
    assertThat(summary.longestSplitS()).isPositive();
    assertThat(drill.ledger().fleet().vmsLeft()).isZero();
  }

  private static World staged(double closesS) {
    World world = Drill.groupToStage();
    Site site = world.site();
    return world.withSite(
        site.withVms(
            site.vms().stream()
                .map(vm -> timed(vm.withGuesses(8e8, vm.memoryBytes()), 30.0, closesS))
                .toList()));
  }

  @Test
  void aGeneratedHallKeepsItsRulesUnderFaults() {
    assertThat(RuledHalls.judge(RuledHalls.hall(2, 40), 2, Variant.SOUND).findings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SOUND,",
    "NO_NEEDS, placement",
    "NO_RACKS, placement",
    "NO_OPENING, windows",
    "NO_CLOSING, windows"
  })
  void theAuditCatchesAClusterThatIgnoresARule(Variant variant, @Nullable String promise) {
    World world = Drill.hall(12, WindowsTest::ruled);
    List<Host> hosts =
        world.site().hosts().stream()
            .map(host ->
                host.name().matches("b[0-8]")
                    ? new Host(
                        host.name(), "b", "big", host.memoryBytes(), 16, host.migrationBytesPerS())
                    : host.withLabels(List.of("gpu")))
            .toList();
    Summary summary = RuledHalls.judge(world.withSite(world.site().withHosts(hosts)), 1, variant);
    assertThat(summary.findings().keySet())
        .containsExactlyElementsOf(promise == null ? List.of() : List.of(promise));
    assertThat(summary.moved()).isEqualTo(variant == Variant.NO_CLOSING ? 12 : 11);
  }

  private static Vm ruled(Vm vm) {
    return switch (vm.name()) {
      case "vm0", "vm1", "vm2", "vm3" ->
          vm.withRules(vm.rules().withPlacement(List.of("gpu"), false, ""));
      case "vm4", "vm5", "vm6", "vm7", "vm8" ->
          new Vm(
                  vm.name(),
                  vm.host(),
                  vm.memoryBytes(),
                  2,
                  "",
                  "",
                  "apart",
                  0.3,
                  0,
                  null,
                  null,
                  List.of())
              .withRules(vm.rules().withPlacement(List.of(), true, ""));
      case "vm9" -> timed(vm, 100.0, 200);
      case "vm10" -> timed(vm, null, 1);
      default -> vm;
    };
  }

  static Vm timed(Vm vm, @Nullable Double opensS, double closesS) {
    return vm.withRules(
        vm.rules().withWindow(opensS == null ? null : Moment.after(opensS), Moment.after(closesS)));
  }

  private static Assessment plan(World world) {
    return Assessment.of(Backlog.of(world.site(), Scene.EPOCH_MS), Map.of(), Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberKeepsTheWindowOfAMateThatIsBeingDrainedWithinItsHall(boolean byADrain) {
    Site site = Drill.hall(2, Drill::inGroup).site();
    Vm across =
        site.vms().getFirst().on("b0").withRules(VmRules.NONE.withWindow(Moment.after(100), null));
    site = site.withVms(List.of(across, site.vms().getLast()));
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("b0")));
    drill.ask(
        byADrain
            ? Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a1").addToHalls("b"))
            : drill.simulation.evacuation());

    assertThat(drill.pass(95).runs("vm1")).containsExactly("a1");
    assertThat(drill.pass(30).runs("vm1")).hasSize(2);
    drill.finish();
  }
}
