package waves.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.planner.assessment.Assessment;
import waves.planner.cost.Backlog;
import waves.planner.cost.CostModel;
import waves.planner.links.LinkState;
import waves.planner.model.PastMoves;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.Writes;
import waves.planner.order.HallTraffic;
import waves.planner.placement.PlacementTest;
import waves.planner.work.Blocked;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.planner.work.ProgressSoFar;
import waves.planner.work.Unit;
import waves.site.Hop;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmRules;
import waves.world.Chatter;
import waves.world.World;
import waves.world.generate.Generator;

class PlannerTest {
  @Test
  void everyVmOfAGeneratedHallGetsOnePlaceAndTheSamePlanTwice() {
    for (int seed = 1; seed <= 15; seed++) {
      World world = Generator.hall(400, seed);
      Site site = world.site();
      Map<String, Writes> truth = new HashMap<>();
      world
          .guests()
          .forEach((vm, load) ->
              truth.put(vm, new Writes(load.at(0).dirtyBytesPerS(), load.at(0).hotBytes())));
      Plan plan = Planner.plan(Backlog.of(site, 0), truth, Map.of());
      assertThat(plan.blocked()).isEmpty();
      assertThat(plan.waves().stream().flatMap(wave -> wave.units().stream()).map(Unit::name))
          .containsExactlyInAnyOrderElementsOf(names(plan));
      assertThat(plan.units().stream().flatMap(unit -> unit.vms().stream()).map(Vm::name).sorted())
          .isEqualTo(site.moving().stream().map(Vm::name).sorted().toList());
      PlacementTest.assertWithinRoom(site, plan.destinations()::get);
      Forecast forecast = plan.forecast();
      assertThat(forecast.timeS() / forecast.bounds().getFirst().timeS()).isBetween(0.9999, 1.02);
      Plan again = Planner.plan(Backlog.of(site, 0), truth, Map.of());
      assertThat(again.units()).isEqualTo(plan.units());
      assertThat(again.destinations()).isEqualTo(plan.destinations());
    }
  }

  @Test
  void earlierMovesCorrectTheBytesAndGiveThePauses() {
    Hall hall = oneAloneAndAPair();
    Assessment blind = hall.assess();
    Assessment taught =
        Assessment.of(
            Backlog.of(hall.site(), 0), hall.measured, Map.of(), new PastMoves(0.75, 0, 0, 0.057));
    assertThat(taught.sentBytes()).isEqualTo(blind.sentBytes() / 4);
    assertThat(blind.waves().stream().flatMap(wave -> wave.moves().stream()))
        .allMatch(move -> move.pauseS() == null);
    assertThat(taught.waves().stream().flatMap(wave -> wave.moves().stream()))
        .hasSize(3)
        .allSatisfy(move ->
            assertThat(move.pauseS())
                .isCloseTo(move.vm().equals("calm") ? 0.066 : 0.074, within(1e-9)));
  }

  @Test
  void aSweepShortensTheLonePausesAndTheFirstStartDelaysTheEnd() {
    Hall hall = oneAloneAndAPair();
    Assessment taught =
        Assessment.of(
            Backlog.of(hall.site(), 0), hall.measured, Map.of(), new PastMoves(0, 2, 1, 0.057));
    assertThat(taught.timeS())
        .isCloseTo(Objects.requireNonNull(hall.assess().timeS()) + 2, within(0.11));
    assertThat(taught.waves().stream().flatMap(wave -> wave.moves().stream()))
        .hasSize(3)
        .allSatisfy(move ->
            assertThat(move.pauseS())
                .isCloseTo(move.vm().equals("calm") ? 0.057 : 0.074, within(1e-9)));
  }

  private static Hall oneAloneAndAPair() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("calm", "a0", "", 0, 0);
    hall.addWriter("left", "a0", "pair", 0, 0);
    hall.addWriter("right", "a0", "pair", 0, 0);
    return hall;
  }

  @Test
  void aPausesOverheadIsThatOfTheLaterMovesWhateverTheirFinalCopies() {
    List<PastMoves.Switchover> past =
        List.of(
            new PastMoves.Switchover(5, 0.16, 0.15),
            new PastMoves.Switchover(1, 0.09, 0.02),
            new PastMoves.Switchover(4, 3, 0.02),
            new PastMoves.Switchover(2, 0.06, 0.02),
            new PastMoves.Switchover(3, 0.032, 0.02));
    assertThat(PastMoves.of(0, 0, 0, past).pauseOverheadS()).isCloseTo(0.012, within(1e-9));
    var nothingLeft = new PastMoves.Switchover(1, 0.012, 0);
    assertThat(PastMoves.of(0, 0, 0, List.of(nothingLeft)).pauseOverheadS())
        .isCloseTo(0.012, within(1e-9));
    assertThat(PastMoves.of(0, 0, 0, List.of())).isEqualTo(PastMoves.NONE);
  }

  @Test
  void aThrottleGoesPast95PercentOnlyWhereTheGuestNeedsIt() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("hot", "a0", "", 0, 0.99);
    Vm vm = hall.site().vms().getFirst();
    assertThat(CostModel.throttleFor(0, vm)).isZero();
    assertThat(CostModel.throttleFor(0.7, vm)).isEqualTo(0.95);
    assertThat(CostModel.throttleFor(0.88, vm)).isEqualTo(0.98);
  }

  @Test
  void aPauseLimitThatNoSwitchoverKeepsBlocksItsGroup() {
    Hall hall = Hall.of(1, 1);
    hall.vms.add(Hall.vm("strict", "a0", 8, 2, "g", "").withLimits(0.015, 0.99));
    hall.add("mate", "a0", 8, "g");
    hall.vms.add(Hall.vm("tight", "a0", 8, 2, "", "").withLimits(0.02, 0.99));
    Assessment plan = hall.assess();
    assertThat(plan.blocked()).extracting(Blocked::vm).containsExactly("strict", "mate");
    assertThat(plan.blocked())
        .extracting(Blocked::cause)
        .containsOnly(Blocked.Cause.PAUSE_TOO_SHORT);
    assertThat(plan.remedies()).singleElement().asString().contains("--max-downtime-ms 100 strict");
  }

  @Test
  void aGroupThatStartsSplitFitsOnlyIfItIsWholeAgainInTime() {
    Hall hall = Hall.of(1, 1);
    hall.add("there", "b0", 8, "g");
    hall.add("small", "a0", 8, "g");
    assertThat(hall.assess().fits()).isTrue();
    hall.add("large", "a0", 1024, "g");
    Assessment plan = hall.assess();
    assertThat(plan.fits()).isFalse();
    assertThat(plan.blocked()).isEmpty();
    assertThat(plan.binds().getFirst()).startsWith("group g: it starts split");
    assertThat(plan.remedies().getFirst()).startsWith("raise max_split_s to 9");
  }

  @Test
  void planningAgainLeavesOutTheSameVms() {
    Hall hall = Hall.of(1, 0);
    hall.host("b0", 32, 64, 25);
    for (String name : List.of("one", "two", "three")) {
      hall.add(name, "a0", 16, "");
    }
    Backlog backlog = Backlog.of(hall.site(), 0);
    Plan again =
        Planner.replan(
            backlog,
            Map.of(),
            Map.of(),
            new ProgressSoFar(Map.of("one", "b0", "three", "b0"), Map.of(), Map.of(), Set.of()));
    assertThat(again.blocked()).extracting(Blocked::vm).containsExactly("two");
    again =
        Planner.replan(
            backlog,
            Map.of(),
            Map.of(),
            new ProgressSoFar(Map.of("one", "gone", "two", "b0"), Map.of(), Map.of(), Set.of()));
    assertThat(again.blocked()).extracting(Blocked::vm).containsExactly("three");
  }

  @Test
  void aLoneMovePaysNothingForSharingTheLinks() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("only", "a0", "", 400, 0);
    double rate = hall.site().limits().streamBytesPerS() * hall.site().payloadShare();
    Writes writes = requireNonNull(hall.measured.get("only"));
    double bytes =
        PreCopy.predict(writes.hotBytes(), writes, rate, rate * PauseBudget.SHORT_COPY_S).bytes();
    assertThat(hall.assess().sentBytes()).isCloseTo(bytes, within(1e-6 * bytes));
  }

  @Test
  void aLoneGuestFillsItsHotSetBeforeItsThrottleBegins() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("hot", "a0", "", 20_000, 0.99);
    assertThat(hall.assess().sentBytes() / hall.assess().memoryBytes()).isBetween(2.0, 2.3);
  }

  @Test
  void thePlanFollowsTheWorldsChatter() {
    Site site = Generator.hall(400, 1).site();
    Plan plan = plan(site);
    HallTraffic chatter = plan.newChatter();
    Chatter truth = new Chatter(World.asGuessed(site));
    for (Unit unit : plan.units()) {
      double expected = chatter.bytesPerS() + chatter.changeIfMoved(unit.vms(), unit.halls());
      for (Vm vm : unit.vms()) {
        chatter.move(vm.name(), unit.halls().to());
        chatter.move(vm.name(), unit.halls().to());
        truth.runs(vm.name(), site.hosts().getLast().name());
      }
      assertThat(chatter.bytesPerS())
          .isCloseTo(expected, within(1.0))
          .isCloseTo(truth.onLinks(0).values().stream().reduce(0.0, Double::sum), within(1.0));
    }
  }

  @Test
  void planningAgainHalfwayCostsNoMoreChatterThanCarryingOn() {
    Site site = Generator.hall(1500, 8).site();
    Plan first = plan(site);
    Map<String, String> moved = new HashMap<>();
    first.units().subList(0, first.units().size() / 2).stream()
        .flatMap(unit -> unit.vms().stream())
        .forEach(vm -> moved.put(vm.name(), first.destinations().get(vm.name())));
    Site halfway =
        site.withVms(
            site.vms().stream()
                .map(vm -> vm.on(moved.getOrDefault(vm.name(), vm.host())))
                .toList());
    Plan second = plan(halfway);
    List<Unit> rest = first.units().subList(first.units().size() / 2, first.units().size());
    assertThat(second.blocked()).isEmpty();
    assertThat(chatter(second, second.units())).isLessThan(1.05 * chatter(second, rest));
  }

  @Test
  void splitGroupsGoFirstThenTheOperatorsChoiceThenPeersOfWhatHasCrossed() {
    Hall hall = Hall.of(20, 4);
    IntStream.range(0, 20).forEach(i -> hall.add("vm" + i, "a" + i, 8, i == 17 ? "pair" : ""));
    hall.add("there", "b0", 8, "pair");
    hall.talk("there", "vm12", 100);
    Map<String, Goal> goals = new HashMap<>(Backlog.of(hall.site(), 0).goals());
    goals.put("vm5", new Goal("b", "a5", 1));
    Backlog backlog = new Backlog(hall.site(), goals, Map.of(), Controls.NONE, 0);
    assertThat(names(Planner.plan(backlog, Map.of(), Map.of()))).startsWith("pair", "vm5", "vm12");
    assertThat(hall.assess().splitGroups()).containsExactly("pair");
  }

  @Test
  void withNoTrafficDataAnAppsVmsCrossTogether() {
    Hall hall = Hall.of(60, 10);
    for (int i = 0; i < 60; i++) {
      hall.vms.add(
          new Vm(
              i + "", "a" + i, 1L << 33, 2, "app" + i % 6, "", "", 0.3, 1, null, null, List.of()));
    }
    List<String> apps = hall.plan().units().stream().map(u -> u.vms().getFirst().app()).toList();
    assertThat(apps).allMatch(app -> apps.lastIndexOf(app) - apps.indexOf(app) < 12);
  }

  @Test
  void aSlowHostWorksFromTheStartAndLeavesNoTail() {
    Hall hall = Hall.of(40, 10);
    IntStream.range(0, 400).forEach(i -> hall.add("vm" + i, "a" + i % 40, 8, ""));
    hall.host("a-slow", 512, 96, 1);
    IntStream.range(0, 10).forEach(i -> hall.add("slow" + i, "a-slow", 8, ""));
    Forecast forecast = hall.plan().forecast();
    assertThat(forecast.timeS() / forecast.floorS()).isLessThan(1.06);

    IntStream.range(10, 40).forEach(i -> hall.add("slow" + i, "a-slow", 8, ""));
    hall.withinS = 1800;
    Assessment late = hall.assess();
    assertThat(late.fits()).isFalse();
    assertThat(late.binds()).singleElement().asString().startsWith("host a-slow");
    assertThat(late.remedies()).last().asString().contains("give host a-slow 1.8 Gbps");
  }

  @Test
  void aGroupThatCannotCommitAtOnceIsBlockedUnlessStagingIsAllowed() {
    Hall hall = Hall.of(14, 14);
    IntStream.range(0, 14).forEach(i -> hall.addWriter("db" + i, "a" + i, "db", 300, 0));
    hall.add("other", "a0", 4, "");
    Assessment blocked = hall.assess();
    assertThat(blocked.fits()).isFalse();
    assertThat(blocked.blocked())
        .hasSize(14)
        .allMatch(vm -> vm.reason().endsWith("waves staging db"));
    assertThat(blocked.waves()).flatMap(Assessment.WaveView::moves).hasSize(1);

    Assessment staged =
        Assessment.of(Backlog.of(hall.site().withStaging(), 0), hall.measured, Map.of());
    assertThat(staged.fits()).isTrue();
    assertThat(staged.stagedGroups()).containsExactly("db");
  }

  @Test
  void aGuestThatOutrunsItsStreamIsToldTheThrottleThatFreesIt() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("hot", "a0", "", 2000, 0.3);
    assertThat(hall.plan().blocked().getFirst().reason())
        .endsWith("waves limits --max-throttle-pct 51 hot");
    hall.vms.replaceAll(vm -> vm.withLimits(0.3, 0.41));
    assertThat(hall.plan().blocked()).isEmpty();
    assertThat(hall.assess().throttled()).containsExactly("hot");
  }

  @Test
  void aGuestThatNoThrottleFreesIsToldThePauseThatDoes() {
    Hall hall = Hall.of(1, 1);
    hall.addWriter("hot", "a0", "", 400_000, 0.99);
    String fix = requireNonNull(hall.plan().blocked().getFirst().obstacle().fix());
    assertThat(fix).matches("waves limits --max-throttle-pct 99 --max-downtime-ms \\d+ hot");
    double pauseS = Double.parseDouble(fix.replaceAll(".*-ms | hot", "")) / 1000;
    hall.vms.replaceAll(vm -> vm.withLimits(pauseS, 0.99));
    assertThat(hall.plan().blocked()).isEmpty();
  }

  @Test
  void aCordonIsOfferedAsTheWayOutButAHostThatIsOffIsNot() {
    Hall hall = Hall.of(1, 2);
    hall.add("vm", "a0", 4, "");
    Backlog all = Backlog.of(hall.site(), 0);
    var closed = new Controls(false, 0, 0, Map.of(), Set.of("b1"), Set.of()).withOff(Set.of("b0"));
    Assessment plan =
        Assessment.of(
            new Backlog(all.site(), all.goals(), Map.of(), closed, 0), Map.of(), Map.of());
    assertThat(plan.blocked().getFirst().obstacle().fix()).isEqualTo("waves cordon --undo b1");
    assertThat(plan.remedies().getFirst()).endsWith("waves cordon --undo b1");
  }

  @Test
  void aBlockThatRestsOnAGuessSaysSoAndYieldsToAMeasurement() {
    Hall hall = Hall.of(1, 1);
    hall.vms.add(new Vm("vm", "a0", 1L << 34, 2, "", "", "", 0.3, 0, 2e9, null, List.of()));
    assertThat(hall.plan().blocked().getFirst().reason()).contains("by a guess");
    hall.measured.put("vm", Writes.IDLE);
    assertThat(hall.plan().blocked()).isEmpty();
  }

  @Test
  void theRangeClosesOnceEveryRateIsMeasured() {
    Hall hall = Hall.of(10, 10);
    IntStream.range(0, 10).forEach(i -> hall.add("vm" + i, "a" + i, 16, ""));
    Assessment unknown = hall.assess();
    assertThat(unknown.measuredShare()).isZero();
    assertThat(unknown.timeS()).isGreaterThan(unknown.earliestS()).isLessThan(unknown.latestS());

    hall.vms.forEach(vm -> hall.measured.put(vm.name(), Writes.IDLE));
    Assessment known = hall.assess();
    assertThat(known.measuredShare()).isOne();
    assertThat(known.earliestS()).isEqualTo(known.latestS());
    assertThat(known.floorS()).isCloseTo(160 * GIB / (28 * GBPS), withinPercentage(1));
  }

  @Test
  void theRemedyForThinLinksIsEnough() {
    Hall hall = Hall.of(40, 10);
    IntStream.range(0, 400).forEach(i -> hall.add("vm" + i, "a" + i % 40, 8, ""));
    hall.withinS = 900;
    Assessment late = hall.assess();
    assertThat(late.remedies().getLast()).contains("raise migration_share to 0.82");
    assertThat(withBudget(hall, 0.82 * 40).fits()).isTrue();
  }

  @Test
  void whereTheOperatorsBudgetBindsTheRemedyIsToRaiseIt() {
    Hall hall = Hall.of(40, 10);
    IntStream.range(0, 400).forEach(i -> hall.add("vm" + i, "a" + i % 40, 8, ""));
    String remedy = withBudget(hall, 20).remedies().getLast();
    assertThat(remedy).contains("waves budget").doesNotContain("migration_share");
    double moreGbps = Double.parseDouble(remedy.replaceAll(".*budgets by (\\S+) Gbps.*", "$1"));
    assertThat(withBudget(hall, 20 + moreGbps).fits()).isTrue();

    Assessment shut = withBudget(hall, 0);
    assertThat(shut.binds()).containsExactly("the links: those with room have a budget of 0");
    assertThat(shut.remedies()).containsExactly("give a link a budget: waves budget link --reset");
  }

  /** With 900 s allowed. */
  private static Assessment withBudget(Hall hall, double gbps) {
    var controls = new Controls(false, 0, 900_000, Map.of("link", gbps * GBPS), Set.of(), Set.of());
    var backlog =
        new Backlog(hall.site(), Backlog.of(hall.site(), 0).goals(), Map.of(), controls, 0);
    return Assessment.of(backlog, Map.of(), Map.of());
  }

  @Test
  void linksWithNoRoomGiveNoEndButStillAnOrder() {
    Hall hall = Hall.of(2, 2);
    hall.add("vm", "a0", 8, "");
    Backlog backlog = Backlog.of(hall.site(), 0);
    var down = Map.of(new Hop(backlog.site().links().getFirst(), "a"), new LinkState(0, 0));
    assertThat(Planner.plan(backlog, Map.of(), down).units()).hasSize(1);
    Assessment assessment = Assessment.of(backlog, Map.of(), down);
    assertThat(assessment.fits()).isFalse();
    assertThat(assessment.timeS()).isNull();
  }

  @Test
  void chatterThatFillsTheLinksDoesNotFitHoweverLateTheDeadline() {
    Hall hall = Hall.of(2, 2);
    hall.add("vm", "a0", 8, "");
    hall.add("peer", "b0", 8, "");
    hall.talk("vm", "peer", 90_000);
    Assessment assessment = hall.assess();
    assertThat(assessment.fits()).isFalse();
    assertThat(assessment.remedies()).singleElement().asString().startsWith("chatter");
  }

  @Test
  void anEmptyHallFits() {
    assertThat(Hall.of(1, 1).assess().fits()).isTrue();
  }

  private static Plan plan(Site site) {
    return Planner.plan(Backlog.of(site, 0), Map.of(), Map.of());
  }

  @Test
  void aLastMoveThatHasSentAllItsMemoryLeavesNoTimeToPlay() {
    Hall hall = Hall.of(1, 1);
    hall.vms.add(
        Hall.vm("vm", "a0", 8, 2, "", "")
            .withRules(new VmRules(List.of(), false, "", null, Moment.after(600))));
    var sent = new ProgressSoFar(Map.of(), Map.of("vm", 0.0), Map.of(), Set.of());
    assertThat(
            Planner.replan(Backlog.of(hall.site(), 1), Map.of(), Map.of(), sent).forecast().timeS())
        .isZero();
  }

  private static List<String> names(Plan plan) {
    return plan.units().stream().map(Unit::name).toList();
  }

  private static double chatter(Plan plan, List<Unit> order) {
    HallTraffic chatter = plan.newChatter();
    double sum = 0;
    for (Unit unit : order) {
      sum += chatter.bytesPerS() * unit.bytes();
      unit.vms().forEach(vm -> chatter.move(vm.name(), unit.halls().to()));
    }
    return sum;
  }
}
