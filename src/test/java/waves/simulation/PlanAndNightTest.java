package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.io.Resources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.control.proto.SplitState;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.scheduler.api.Status;
import waves.scheduler.view.StatusReader;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Constraint;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.Steps;
import waves.world.World;
import waves.world.WorldReader;

/** The plan judges by the rules that the night obeys, and the night follows changes of the work. */
class PlanAndNightTest {
  @Test
  void neighboursWaitForAVmWhoseWindowTheirChatterWouldCost() {
    World world =
        talking(
            Drill.hall(
                2,
                vm ->
                    vm.name().equals("vm0")
                        ? vm
                        : timed(busy(vm, 300, 0.99).withMemory(16L << 30), 50, 60)),
            35);
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(2);
  }

  @Test
  void aMoveWhoseChatterIsInTheWayOfAWindowIsPutBack() throws Exception {
    World world = stored("chatter-before-window");
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().blocked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "busy-guest-on-shared-port",
        "window-at-end-of-night",
        "split-group-in-the-slack",
        "split-group-in-short-window"
      })
  void aHallFitsOnlyIfTheNightKeepsItsWindows(String hall) throws Exception {
    World world = stored(hall);
    boolean kept = new Drill(world).evacuate().finish().blocked().isEmpty();
    assertThat(kept || !plan(world).fits()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"60, true", "600, false"})
  void aGuestThatGainsTooSlowlyIsThrottledOnlyIfItsWindowNeedsIt(
      double closesS, boolean throttled) {
    World world =
        Drill.hall(
            1, vm -> timed(vm.withMemory(8L << 30).withGuesses(700 * Units.MB, null), 0, closesS));
    var drill = new Drill(world).evacuate().untilSeen(Event.Sending.class);
    drill.ask(
        Command.newBuilder()
            .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(6.1 * Units.GBPS)));
    Summary night = drill.finish();
    assertThat(night.moved()).isOne();
    assertThat(night.throttleS() > 0).isEqualTo(throttled);
  }

  @Test
  void aGroupThatIsGivenUpBeforeItsWindowEndsIsNotToldThatItClosed() {
    var drill = new Drill(Drill.hall(2, vm -> timed(Drill.inGroup(vm), 0, 60)));
    drill.evacuate().untilSeen(Event.Sending.class);
    drill.ask(
        Command.newBuilder()
            .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(Units.GBPS)));
    drill.pass(40);
    assertThat(drill.ledger().fleet().get("vm0").journey().getLastFailure())
        .contains("leaves too little time for its copy, and for copying a lost member again");
  }

  @Test
  void thePlanCountsOnAThrottleThatKeepsAWindow() {
    World world =
        Drill.hall(
            1, vm -> timed(vm.withMemory(16L << 30).withGuesses(1100 * Units.MB, null), 0, 50));
    assertThat(plan(world).blocked()).isEmpty();
    assertThat(plan(world).throttled()).containsExactly("vm0");
    assertThat(new Drill(world).evacuate().finish().moved()).isOne();
  }

  @ParameterizedTest
  @ValueSource(doubles = {598, 900})
  void aGroupThatIsFoundSplitIsBlockedIfItsWindowOpensTooLate(double opensS) {
    World world =
        Drill.hall(
            2,
            vm -> timed(Drill.inGroup(vm.name().equals("vm0") ? vm.on("b0") : vm), opensS, 2000));
    var drill = new Drill(world).evacuate().pass(10);
    assertThat(drill.look(reader -> reader.vm("vm1")).reason()).contains("too late to be whole");
    assertThat(drill.pass(920).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void aGroupThatEndsTheNightAloneIsForecastWithItsRaggedEnd() {
    World world = Drill.hall(5, vm -> Drill.inGroup(vm).withMemory(8L << 30));
    assertThat(plan(world).timeS())
        .isCloseTo(new Drill(world).evacuate().finish().timeS(), withinPercentage(5));
  }

  /** Each switchover is a matter of luck, so the hall is large enough to even that out. */
  @ParameterizedTest
  @ValueSource(doubles = {0.016, 0.017})
  void switchoversThatWillBeGivenUpAreForecast(double limitS) {
    World world = Drill.hall(150, vm -> vm.withLimits(limitS, 0.99));
    Assessment plan = plan(world);
    double nightS = new Drill(world).evacuate().finish().timeS();
    assertThat(plan.timeS()).isCloseTo(nightS, withinPercentage(15));
    assertThat(plan.earliestS()).isLessThan(Math.min(nightS, 0.95 * requireNonNull(plan.timeS())));
    assertThat(plan.latestS()).isGreaterThan(nightS);
  }

  @Test
  void aCopyWhoseWindowIsPutOffEndsAndBeginsAgainInTime() {
    World world = Drill.hall(1, vm -> busy(vm, 2500, 0.99).withMemory(16L << 30));
    var drill = new Drill(world).evacuate().untilSeen(Event.Sending.class);
    survey(drill, changed(world.site(), vm -> timed(vm, 900, 2000)));
    assertThat(drill.pass(30).ledger().attempts().all()).isEmpty();
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("window opens at");
    assertThat(drill.pass(900).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void aVmThatGaveUpItsRoomIsStillBlockedByItsWindow() {
    Site site = Drill.hall(2, vm -> vm.name().equals("vm0") ? timed(vm, 0, 0.5) : vm).site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.replaceAll(host ->
        host.hall().equals("b")
            ? host.withMemory(host.name().equals("b0") ? 6L << 30 : 1L << 30)
            : host);
    var drill = new Drill(World.asGuessed(site.withHosts(hosts))).evacuate().pass(30);
    assertThat(drill.runs("vm1")).endsWith("b0");
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("has passed");
  }

  @Test
  void aBusyVmGivesItsHostsPortToOneWhoseWindowClosesSooner() {
    World hall = Drill.hall(2, vm -> vm.on("a0").withMemory(8L << 30));
    Vm busy = hall.site().vms().getFirst().withGuesses(450 * Units.MB, null).withLimits(0.1, 0);
    Vm hurried = hall.site().vms().getLast().withGuesses(150 * Units.MB, 1L << 30);
    List<Vm> vms = List.of(timed(busy, 200, 260), timed(hurried, 200, 220));
    Site site = ports(hall.site(), "a", 5);
    var link = new Link("link", "a", "b", 10 * Units.GBPS, 0);
    World world =
        World.asGuessed(
            new Site(
                List.of(link), site.limits(), site.evacuation(), site.hosts(), vms, List.of()));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(2);
  }

  @Test
  void aGroupWhoseOwnChatterWouldStopItIsNotSplit() {
    World world = talking(toStage(5), 6);
    assertThat(plan(world).blocked()).hasSize(5).allMatch(vm -> vm.reason().contains("chatter"));
    var drill = new Drill(world).evacuate().pass(120);
    assertThat(drill.ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("chatter");
  }

  @Test
  void oneWhoseChatterLeavesRoomIsStaged() {
    World world = talking(toStage(5), 1);
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(5);
  }

  @Test
  void aGroupWhoseWayBackClosesGoesOnOnceItCan() {
    World calm = Drill.groupToStage();
    var busy = new GuestLoad(3000 * Units.MB, 4L << 30);
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(calm.guests());
    guests.replaceAll((vm, usual) ->
        new Steps<>(
            usual.initial(),
            List.of(new Steps.Change<>(300, vm.equals("vm4") ? usual.initial() : busy))));
    var drill =
        new Drill(new World(calm.site(), guests, calm.links(), calm.traffic(), calm.faults()));
    drill
        .evacuate()
        .until(() -> drill.ledger().attempts().all().stream().anyMatch(Attempt::getStaged));
    drill.fault(Fault.Action.KILL, "a4", 620);
    drill.until(() -> drill.ledger().fleet().splits().stream().anyMatch(SplitState::getRetreating));
    assertThat(drill.pass(300).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void stagedGroupsAreForecastOneAfterAnother() {
    Site site = Drill.hall(4).site();
    List<Vm> vms = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      String group = "group" + i / 2;
      vms.add(
          new Vm(
              "vm" + i,
              "a" + i / 2,
              4L << 30,
              2,
              "",
              group,
              "",
              0.3,
              0,
              135e6,
              1L << 29,
              List.of()));
    }
    World world = World.asGuessed(ports(site.withVms(vms).withStaging(), "a", 2));
    Summary night = new Drill(world).evacuate().finish();
    assertThat(night.stagedGroups()).isEqualTo(4);
    assertThat(plan(world).timeS()).isBetween(0.7 * night.timeS(), 1.3 * night.timeS());
  }

  @Test
  void aGroupOnOneHostBeginsInTimeForItsWindow() {
    World hall = Drill.hall(6, vm -> timed(Drill.inGroup(vm).on("a0"), 100, 120));
    World world = World.asGuessed(ports(hall.site(), "a", 4));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(6);
  }

  @Test
  void aPairThatFillsTheLinksWhicheverCrossesFirstDoesNotFit() {
    Assessment plan = plan(talking(Drill.hall(2), 50));
    assertThat(plan.fits()).isFalse();
    assertThat(plan.remedies()).anyMatch(remedy -> remedy.contains("affinity_group"));
    assertThat(plan(talking(Drill.hall(2, Drill::inGroup), 50)).fits()).isTrue();
  }

  @Test
  void aBusyVmCrossesBeforeTheNeighbourWhoseChatterWouldStrandIt() {
    World world =
        talking(
            Drill.hall(
                2, vm -> vm.name().equals("vm0") ? vm.withMemory(32L << 30) : busy(vm, 900, 0)),
            35);
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(2);
  }

  @Test
  void twoThatWouldStrandEachOtherDoNotFit() {
    Assessment plan = plan(talking(Drill.hall(2, vm -> busy(vm, 900, 0)), 35));
    assertThat(plan.blocked()).singleElement().matches(vm -> vm.reason().contains("chatter"));
  }

  @Test
  void aVmWaitsForItsOwnHostThroughABriefSilence() {
    var drill = new Drill(Drill.hall(1)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    drill.fault(Fault.Action.KILL, "a0", 20).pass(5);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(60).runs("vm0")).hasSizeGreaterThan(1).endsWith("a0");
  }

  @Test
  void loneVmsThatShareABriefWindowAllKeepIt() {
    World world = Drill.hall(12, vm -> timed(vm.withMemory(16L << 30), 200, 220));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(12);
  }

  @Test
  void aStagedGroupWithTimeInHandMakesWayForAWindow() {
    World hall =
        Drill.hall(
            11,
            vm ->
                vm.name().equals("vm10")
                    ? timed(vm, 30, 45)
                    : busy(Drill.inGroup(vm), 800, 0).withMemory(32L << 30));
    World world = World.asGuessed(hall.site().withStaging());
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(11);
  }

  @Test
  void soDoesAGroupThatIsCatchingUp() {
    World hall =
        Drill.hall(
            4,
            vm ->
                vm.name().equals("vm3")
                    ? timed(vm.on("a0"), 50, 60)
                    : busy(Drill.inGroup(vm).on("a0"), 190, 0));
    World world = World.asGuessed(ports(hall.site(), "a", 5));
    assertThat(plan(world).fits()).isTrue();
    assertThat(new Drill(world).evacuate().finish().moved()).isEqualTo(4);
  }

  @Test
  void aVmWhoseHostIsBackInTimeKeepsItsWindow() {
    assertThat(leftAfterAnOutage(60)).isZero();
  }

  @Test
  @KnownBug(value = "fault-costs-a-window", failsWith = "VMs that are left")
  void soDoesOneWhoseHostIsDownThroughoutIt() {
    assertThat(leftAfterAnOutage(130)).as("VMs that are left").isZero();
  }

  private static int leftAfterAnOutage(double forS) {
    var drill = new Drill(Drill.hall(1, vm -> timed(vm, 100, 200))).evacuate();
    drill.untilSeen(Event.Sending.class).fault(Fault.Action.KILL, "a0", forS);
    return drill.pass(300).ledger().fleet().vmsLeft();
  }

  @Test
  void aGuestThatWritesNearlyAllOfItsRateIsNotBlocked() {
    World world = Drill.hall(1, vm -> busy(vm, 1230, 0));
    assertThat(plan(world).blocked()).isEmpty();
    Summary night = new Drill(world).evacuate().finish();
    assertThat(night.moved()).isEqualTo(1);
    assertThat(night.aborts()).isZero();
  }

  @Test
  void neighboursDoNotWaitForALateWindowThatAnEarlierCopyCanKeep() {
    World world =
        talking(
            Drill.hall(
                2, vm -> vm.name().equals("vm0") ? vm : timed(vm.withMemory(16L << 30), 400, 430)),
            36);
    assertThat(plan(world).fits()).isTrue();
    var drill = new Drill(world).evacuate();
    assertThat(drill.pass(60).ledger().fleet().vmsLeft()).isEqualTo(1);
    assertThat(drill.finish().moved()).isEqualTo(2);
  }

  @Test
  void whereTheyMustWaitEveryForecastCountsThat() {
    World world =
        talking(
            Drill.hall(
                2,
                vm ->
                    vm.name().equals("vm0")
                        ? vm.withMemory(32L << 30)
                        : timed(busy(vm, 900, 0), 200, 300)),
            35);
    Assessment plan = plan(world);
    assertThat(plan.timeS()).isGreaterThan(240);
    assertThat(plan.timeWithHeadersS()).isGreaterThan(plan.timeS());
    Status status = new Drill(world).evacuate().pass(60).look(StatusReader::snapshot).status();
    assertThat(requireNonNull(status.finishEpochMs()) - status.epochMs()).isGreaterThan(180_000);
  }

  @Test
  void aPauseLimitThatOnlyLuckKeepsDoesNotFit() {
    Assessment plan = plan(Drill.hall(1, vm -> vm.withLimits(0.016, 0.99)));
    assertThat(plan.fits()).isFalse();
    assertThat(plan.remedies())
        .containsExactly("allow a longer pause: waves limits --max-downtime-ms 100 vm0");
    assertThat(plan(Drill.hall(1, vm -> vm.withLimits(0.02, 0.99))).fits()).isTrue();
  }

  @Test
  void waitingForAQuickLogIsNotCountedAsBytes() {
    Assessment plan = plan(Drill.hall(12, vm -> vm.withLimits(0.016, 0.99)));
    // Simulated nights send 1.4 to 1.9 times their memory.
    assertThat(plan.wireBytes() / plan.memoryBytes()).isBetween(1.4, 1.9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stranded-together", "stranded-staging"})
  void aHallOfBusyTalkersFitsOnlyIfItsNightEmptiesIt(String hall) throws Exception {
    World world = stored(hall);
    Drill drill = new Drill(world).evacuate().pass(900);
    assertThat(drill.ledger().fleet().vmsLeft() == 0).isEqualTo(plan(world).fits());
  }

  @Test
  void aVmThatALongPathBlocksStaysBlockedWhileThePathIsMeasuredAgain() {
    var drill =
        new Drill(
            Drill.ofLargeGuests(1)
                .withSite(changed(Drill.ofLargeGuests(1).site(), vm -> vm.withLimits(0.1, 0.99))),
            Policies.waves(Order.GRAPH),
            0.05);
    drill.evacuate().pass(20);
    for (int second = 0; second < 60; second++) {
      assertThat(drill.pass(1).status().getFirst().standing()).isEqualTo(Event.Standing.BLOCKED);
    }
    assertThat(drill.events(Event.Sending.class)).hasSizeGreaterThan(1);
  }

  @Test
  void theCheckOfALaterRackKnowsThatAnEarlierOnesWindowHasClosed() {
    World world = Drill.hall(3, vm -> vm.name().equals("vm0") ? timed(vm, 0, 60) : vm);
    var drill = new Drill(world);
    survey(drill, world.site());
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().addRacks("r0")));
    for (String rack : List.of("r1", "r2")) {
      StatusSnapshot known = drill.pass(100).look(StatusReader::snapshot);
      Evacuate later =
          Evacuate.newBuilder()
              .addRacks(rack)
              .setStartEpochMs(known.status().epochMs() + 5000)
              .build();
      assertThat(drill.whatIf().evacuate(world.site(), later).plan().blocked())
          .singleElement()
          .matches(vm -> vm.vm().equals("vm0") && vm.reason().contains("has passed"));
      drill.ask(Command.newBuilder().setEvacuate(later));
    }
  }

  /** The members of a spread group can differ in that where later files leave one out. */
  @Test
  void aVmKeepsOutOfTheRackOfAMateThatIsSpreadByRack() {
    Vm byHost = new Vm("vm", "a0", 1, 1, "", "", "db", 0.3, 0, null, null, List.of());
    Vm byRack =
        new Vm("mate", "b0", 1, 1, "", "", "db", 0.3, 0, null, null, List.of())
            .withRules(VmRules.NONE.withPlacement(List.of(), true, ""));
    var mate = new Constraint.Placed(byRack, new Host("b0", "b", "r", 8, 8, 1));
    assertThat(Constraint.broken(byHost, new Host("b1", "b", "r", 8, 8, 1), List.of(mate)))
        .isInstanceOf(Constraint.Spread.class);
  }

  static World stored(String hall) throws Exception {
    return WorldReader.read(
        Path.of(Resources.getResource(PlanAndNightTest.class, "halls/" + hall).toURI()));
  }

  static World toStage(int members) {
    Site site = Drill.hall(members, vm -> busy(Drill.inGroup(vm), 800, 0)).site();
    return World.asGuessed(site.withStaging());
  }

  private static Vm busy(Vm vm, double megabytesPerS, double mostThrottle) {
    return vm.withGuesses(megabytesPerS * Units.MB, 4L << 30).withLimits(0.3, mostThrottle);
  }

  private static Vm timed(Vm vm, double opensS, double closesS) {
    return vm.withRules(vm.rules().withWindow(Moment.after(opensS), Moment.after(closesS)));
  }

  /** Each guest sends this much to every other. */
  static World talking(World world, double gbps) {
    List<Flow> flows = new ArrayList<>();
    for (Vm from : world.site().vms()) {
      world.site().vms().stream()
          .filter(to -> !to.equals(from))
          .forEach(to -> flows.add(new Flow(from.name(), to.name(), gbps * Units.GBPS)));
    }
    return World.asGuessed(world.site().withTraffic(flows));
  }

  private static Site ports(Site site, String hall, double gbps) {
    List<Host> hosts = new ArrayList<>(site.hosts());
    hosts.replaceAll(host ->
        host.hall().equals(hall) ? host.slowedTo(Map.of(host.name(), gbps * Units.GBPS)) : host);
    return site.withHosts(hosts);
  }

  private static Site changed(Site site, UnaryOperator<Vm> change) {
    return site.withVms(site.vms().stream().map(change).toList());
  }

  private static void survey(Drill drill, Site site) {
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site)));
  }

  private static Assessment plan(World world) {
    return Assessment.of(Backlog.of(world.site(), Scene.EPOCH_MS), Map.of(), Map.of());
  }
}
