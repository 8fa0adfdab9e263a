package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static waves.site.Units.GBPS;
import static waves.site.Units.MBPS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.PromiseVerdict;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.SetBudget;
import waves.planner.assessment.Assessment;
import waves.planner.links.LinkReading;
import waves.scheduler.api.Status;
import waves.site.Flow;
import waves.site.Site;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/** Nights on one link of 40 Gbps, whose room is hard to tell or is taken by chatter. */
class RoomNightsTest {
  private static final int APPS = 12;
  private static final int APP_VMS = 8;

  @Test
  void movesBackAreNotTakenOffTheTotalOfTheWayOut() {
    Drill drill = new Drill(world(12, steady(32), 1)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    var back = MoveVms.newBuilder().setBack(true);
    drill.simulation.scene.world.site().vms().forEach(vm -> back.addVms(vm.name()));
    drill.ask(Command.newBuilder().setMove(back));
    double before = drill.pass(8).simulation.halls.links.carriedBytes();
    double bytes = drill.pass(4).simulation.halls.links.carriedBytes() - before;
    assertThat(bytes / 4 / GBPS).isBetween(5.0, 8.0);
  }

  @ParameterizedTest
  @CsvSource({"1, 24, 1.2", "3, 24, 1.2", "5, 36, 1.6", "10, 24, 1.3"})
  void cachedCountersLeaveTenantsTheirShareAndMigrationMostOfTheRest(
      double refreshS, double tenantGbps, double mostRatio) {
    Summary night = new Drill(world(48, steady(tenantGbps), refreshS)).pass(25).evacuate().finish();
    assertThat(night.moved()).isEqualTo(48);
    assertThat(night.crowdedGb()).isLessThan(0.1);
    assertThat(night.ratio()).isLessThan(mostRatio);
  }

  @ParameterizedTest
  @ValueSource(doubles = {20, 21.3, 22.9, 24.4})
  void aSurgeBehindCachedCountersIsMetInTime(double atS) {
    var link = new Steps<>(load(8), List.of(new Steps.Change<>(atS, load(36))));
    assertThat(new Drill(world(24, link, 5)).evacuate().finish().moved()).isEqualTo(24);
  }

  @ParameterizedTest
  @ValueSource(doubles = {20, 22, 24, 26, 28})
  void anOutageWithinAReadingDoesNotHideASurge(double atS) {
    var link =
        new Steps<>(
            load(20),
            List.of(
                new Steps.Change<>(atS, load(40)),
                new Steps.Change<>(atS + 15, new LinkLoad(0, 0)),
                new Steps.Change<>(atS + 18, load(40)),
                new Steps.Change<>(atS + 40, load(20))));
    assertThat(new Drill(world(24, link, 10)).pass(25).evacuate().finish().moved()).isEqualTo(24);
  }

  /** The surge begins at the end of one reading, and the outage takes most of the next. */
  @ParameterizedTest
  @CsvSource({"22, 5", "23, 7", "22, 9"})
  void anOutageOfMostOfAReadingDoesNotHideASurge(double atS, double downS) {
    var link =
        new Steps<>(
            load(8),
            List.of(
                new Steps.Change<>(atS, load(36)),
                new Steps.Change<>(atS + 5, new LinkLoad(0, 0)),
                new Steps.Change<>(atS + 5 + downS, load(36)),
                new Steps.Change<>(atS + 60, load(8))));
    assertThat(new Drill(world(96, link, 10)).pass(25).evacuate().finish().moved()).isEqualTo(96);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 5})
  void aDestinationThatNoStreamReachesHoldsUpOnlyItsOwnVms(double refreshS) {
    Drill drill = new Drill(world(24, steady(30), refreshS)).pass(25);
    var halls = drill.simulation.halls;
    Set<SimulatedProcess> sources = new HashSet<>();
    Set<SimulatedProcess> walled = new HashSet<>();
    for (int i = 0; i < 24; i++) {
      sources.add(halls.host("a" + i).node);
      if (i % 4 == 0) {
        walled.add(halls.host("b" + i).node);
      }
    }
    halls.network.partitions.add(new Network.Partition(sources, walled));

    drill.evacuate().pass(100);
    assertThat(drill.ledger().fleet().vmsLeft()).isLessThanOrEqualTo(8);
    assertThat(drill.pass(600).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void tenantsThatRiseStepByStepWhileVmsCrossDoNotStopTheNight() {
    var link =
        new Steps<>(
            load(8),
            IntStream.rangeClosed(1, 28)
                .mapToObj(step -> new Steps.Change<>(10 + 2.0 * step, load(8 + step)))
                .toList());
    assertThat(new Drill(world(48, link, 3)).pass(25).evacuate().finish().moved()).isEqualTo(48);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "3, true"})
  void tenantsThatAreTakenForChatterDoNotStopANightThatIsSampled(
      double refreshS, boolean failover) {
    var drill = new Drill(withRisingTenants(refreshS));
    drill.pass(25).evacuate().pass(150);
    if (failover) {
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(10);
    }
    for (int look = 0; look < 50 && drill.ledger().fleet().vmsLeft() > 0; look++) {
      drill.pass(50);
    }
    assertThat(drill.ledger().fleet().vmsLeft()).isZero();
    assertThat(status(drill).links().getFirst().chatterBytesPerS()).isLessThan(GBPS);
  }

  private static World withRisingTenants(double refreshS) {
    var link =
        new Steps<>(
            load(8),
            IntStream.rangeClosed(1, 30)
                .mapToObj(step -> new Steps.Change<>(10 + 4.0 * step, load(8 + step)))
                .toList());
    List<Flow> light =
        meshes(1).stream().map(flow -> new Flow(flow.from(), flow.to(), 6 * MBPS)).toList();
    Site site = Drill.hall(APPS * APP_VMS).site();
    return new World(site, Map.of(), Map.of("link", link), light, List.of(), cache(refreshS));
  }

  @Test
  @KnownBug(value = "tenants-load-is-taken-for-chatter", failsWith = "VMs that are blocked")
  void norDoTheyStopOneThatIsNot() {
    World world = withRisingTenants(3);
    // Whether a rise is taken for chatter depends on how it falls among the switchovers.
    for (int startS = 25; startS >= 15; startS--) {
      var drill = new Drill(world.withDefects(world.defects().withNoFlowSamples(world.site())));
      assertThat(drill.pass(startS).evacuate().pass(600).status())
          .as("VMs that are blocked")
          .noneMatch(read -> read.standing() == Event.Standing.BLOCKED);
    }
  }

  /** Small guests cross so closely that the counters never show a span without a switchover. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 3})
  void tenantsThatRiseWhileVmsCrossAreNotChartedAsChatterInAHallThatIsSampled(double refreshS) {
    var link =
        new Steps<>(
            load(4),
            IntStream.rangeClosed(1, 40)
                .mapToObj(step -> new Steps.Change<>(5.0 + step, load(4 + 0.4 * step)))
                .toList());
    List<Flow> light =
        meshes(1).stream().map(flow -> new Flow(flow.from(), flow.to(), 6 * MBPS)).toList();
    Site site = Drill.hall(APPS * APP_VMS, vm -> vm.withMemory(2L << 30)).site();
    var drill =
        new Drill(
            new World(site, Map.of(), Map.of("link", link), light, List.of(), cache(refreshS)));
    drill.pass(25).evacuate();
    double mostBytesPerS = 0;
    while (drill.pass(2).ledger().fleet().vmsLeft() > 0) {
      mostBytesPerS = Math.max(mostBytesPerS, status(drill).links().getFirst().chatterBytesPerS());
    }
    assertThat(mostBytesPerS / GBPS).isLessThan(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 40", "1, 30", "0.8, 36", "2, 36", "2.7, 40"})
  void migrationKeepsUnderPeaksThatComeBackQuickly(double everyS, double peakGbps) {
    Summary night = new Drill(world(12, peaks(everyS, peakGbps), 0)).evacuate().finish();
    assertThat(night.moved()).isEqualTo(12);
    assertThat(night.crowdedGb()).as("only the first peak is met").isLessThan(2);
  }

  @Test
  void theAuditBreaksANightThatFollowsEachReadingThroughThePeaks() {
    double[] room = {0};
    Tap forgetful =
        (method, args, passOn) -> {
          if (method.equals("counted")
              && args.getFirst() instanceof LinkReading reading
              && reading.migrationBytesPerS() != null) {
            double others = reading.totalBytesPerS() - reading.migrationBytesPerS();
            room[0] = Math.clamp(40 * GBPS - others, 0, 28 * GBPS);
          }
          return method.equals("roomBytesPerS") ? (Object) room[0] : passOn.get();
        };
    Summary night =
        new Drill(world(12, peaks(1, 40), 0), Spoilt.dispatchers(() -> forgetful))
            .evacuate()
            .judge();
    assertThat(night.promises()).containsEntry("tenants", PromiseVerdict.BROKEN);
    assertThat(night.crowdedGb()).isGreaterThan(15);
  }

  @Test
  void theNightFollowsABudgetAboveTheSitesShare() {
    World world = Drill.hall(48);
    double usualS = new Drill(world).evacuate().finish().timeS();
    var drill = new Drill(world).evacuate();
    SetBudget.Builder budget = SetBudget.newBuilder().setLink("link").setBytesPerS(36 * GBPS);
    drill.ask(Command.newBuilder().setSetBudget(budget));
    Summary raised = drill.finish();
    assertThat(raised.timeS() / usualS).isCloseTo(28.0 / 36, within(0.02));
    assertThat(raised.crowdedGb()).isZero();
  }

  @Test
  void withNoCountersTheCheckExpectsTheHalfThatTheNightGets() {
    World world = Drill.hall(24);
    Tap deaf = (method, _, passOn) -> method.equals("counted") ? null : passOn.get();
    var drill = new Drill(world, Spoilt.dispatchers(() -> deaf));
    Assessment plan = drill.survey(world.site());
    assertThat(plan.linksMeasured()).isFalse();
    assertThat(plan.binds()).anyMatch(words -> words.contains("no fresh counters"));
    assertThat(plan.timeS()).isCloseTo(drill.evacuate().finish().timeS(), withinPercentage(6));
  }

  @ParameterizedTest
  @CsvSource({"40, 32", "10, 4", "0, 0"})
  void newLeadersWithNoCountersKeepUnderTheLastRoomInTheLog(double gbps, double tenantGbps) {
    var later = new LinkLoad(gbps * GBPS, tenantGbps * GBPS);
    var link = new Steps<>(load(0), List.of(new Steps.Change<>(5, later)));
    boolean[] deaf = {false};
    Tap tap = (method, _, passOn) -> deaf[0] && method.equals("counted") ? null : passOn.get();
    var drill = new Drill(world(48, link, 0), Spoilt.dispatchers(() -> tap)).evacuate().pass(20);
    deaf[0] = true;
    for (int leaders = 0; leaders < 3; leaders++) {
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(20);
      assertThat(status(drill).links().getFirst().roomBytesPerS())
          .isCloseTo((gbps - tenantGbps) / 2 * GBPS, within(0.01 * GBPS));
    }
    assertThat(drill.judge().promises()).containsEntry("tenants", PromiseVerdict.HELD);
  }

  @Test
  void theCheckAllowsForTenantsAndForTheMarginOfCachedCounters() {
    World world = world(24, steady(30), 3);
    var drill = new Drill(world);
    Assessment plan = drill.survey(world.site());
    assertThat(plan.linksMeasured()).isTrue();
    assertThat(plan.timeS()).isCloseTo(drill.evacuate().finish().timeS(), withinPercentage(4));
  }

  @ParameterizedTest
  @CsvSource({"0, 1.4", "3, 1.6"})
  void wrongTrafficDataGivesWayToTheLabels(double refreshS, double mostRatio) {
    var drill = new Drill(talking(true, meshes(2), refreshS)).evacuate().pass(200);
    assertThat(status(drill).warnings()).anyMatch(words -> words.contains("contradict"));
    Summary night = drill.finish();
    assertThat(night.moved()).isEqualTo(APPS * APP_VMS);
    assertThat(night.ratio()).isLessThan(mostRatio);
  }

  @Test
  void rightTrafficDataIsKept() {
    var drill = new Drill(talking(false, meshes(1), 3)).evacuate().pass(200);
    assertThat(status(drill).warnings()).isEmpty();
    assertThat(drill.finish().ratio()).isLessThan(1.06);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "0, true"})
  void withNoDataAndNoLabelsItStopsShortOfTheTenantsAndGoesOnOnceItIsTold(
      double refreshS, boolean byLabels) {
    World world = talking(false, List.of(), refreshS);
    var drill = new Drill(world).evacuate().pass(900);
    assertThat(status(drill).warnings()).anyMatch(words -> words.contains("traffic.csv"));
    assertThat(drill.status())
        .filteredOn(read -> read.standing() != Event.Standing.MOVED)
        .isNotEmpty()
        .allMatch(read -> read.standing() == Event.Standing.BLOCKED)
        .allMatch(read -> read.reason().contains("traffic.csv"));
    assertThat(peakLoadBytesPerS(drill)).isLessThan(38 * GBPS);

    Site told = talking(byLabels, byLabels ? List.of() : world.traffic(), refreshS).site();
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(told)));
    assertThat(drill.finish().moved()).isEqualTo(APPS * APP_VMS);
  }

  @Test
  @KnownBug(value = "unseen-chatter-stops-the-night", failsWith = "VMs that are left")
  void withNoDataAndNoLabelsItEmptiesTheHall() {
    var drill = new Drill(talking(false, List.of(), 0)).evacuate().pass(900);
    assertThat(drill.ledger().fleet().vmsLeft()).as("VMs that are left").isZero();
  }

  @Test
  void aNightThatChatterHasStoppedStaysBlockedThroughASurge() {
    World calm = talking(false, List.of(), 0);
    var surge =
        new Steps<>(
            load(4), List.of(new Steps.Change<>(900, load(40)), new Steps.Change<>(940, load(4))));
    var world = new World(calm.site(), Map.of(), Map.of("link", surge), meshes(1), List.of());
    var drill = new Drill(world.withDefects(calm.defects())).evacuate().pass(890);
    for (int look = 0; look < 20; look++) {
      assertThat(drill.pass(3).status())
          .extracting(Event.StatusRead::standing)
          .containsOnly(Event.Standing.MOVED, Event.Standing.BLOCKED);
    }
  }

  @Test
  void aNightThatChatterHasStoppedKeepsEveryPromiseUnderNewLeadersToo() {
    var drill = new Drill(talking(false, List.of(), 0)).evacuate().pass(600);
    for (int leaders = 0; leaders < 3; leaders++) {
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(900);
    }
    assertThat(drill.judge().findings()).isEmpty();
    assertThat(peakLoadBytesPerS(drill)).isLessThan(40 * GBPS);
  }

  private static Status status(Drill drill) {
    return drill.look(reader -> reader.snapshot().status());
  }

  private static double peakLoadBytesPerS(Drill drill) {
    return drill.events(Event.LinkLoad.class).stream()
        .mapToDouble(load -> load.tenantBytesPerS() + load.chatterBytesPerS())
        .max()
        .orElseThrow();
  }

  private static LinkLoad load(double tenantGbps) {
    return new LinkLoad(40 * GBPS, tenantGbps * GBPS);
  }

  private static Steps<LinkLoad> steady(double tenantGbps) {
    return Steps.constant(load(tenantGbps));
  }

  /** Tenants peak for half of each period, for a minute. */
  private static Steps<LinkLoad> peaks(double everyS, double gbps) {
    return new Steps<>(
        load(0),
        IntStream.rangeClosed(1, 2 * (int) (60 / everyS))
            .mapToObj(half -> new Steps.Change<>(half * everyS / 2, load(half % 2 * gbps)))
            .toList());
  }

  private static World world(int vms, Steps<LinkLoad> link, double refreshS) {
    Site site = Drill.hall(vms).site();
    return new World(site, Map.of(), Map.of("link", link), List.of(), List.of(), cache(refreshS));
  }

  private static Map<String, Double> cache(double refreshS) {
    return refreshS > 0 ? Map.of("link", refreshS) : Map.of();
  }

  /** The VMs in a random order, of which each eight are one app. */
  private static List<String> shuffled(long seed) {
    List<String> names = new ArrayList<>();
    IntStream.range(0, APPS * APP_VMS).forEach(vm -> names.add("vm" + vm));
    Collections.shuffle(names, new Random(seed));
    return names;
  }

  /** Half of all VMs, picked at random, would put 50 Gbps on the link. Half an app puts 4.8. */
  static List<Flow> meshes(long seed) {
    List<String> names = shuffled(seed);
    List<Flow> flows = new ArrayList<>();
    for (int vm = 0; vm < names.size(); vm++) {
      for (int peer = vm - vm % APP_VMS; peer < vm; peer++) {
        flows.add(new Flow(names.get(vm), names.get(peer), 600 * MBPS));
      }
    }
    return flows;
  }

  /** As {@link #sampled}, on hosts that give no flow samples. */
  private static World talking(boolean labelled, List<Flow> listed, double refreshS) {
    World world = sampled(labelled, listed, refreshS);
    return world.withDefects(world.defects().withNoFlowSamples(world.site()));
  }

  /** Guests of 16 GiB that really talk as the meshes of seed 1, beside 4 Gbps of tenants. */
  static World sampled(boolean labelled, List<Flow> listed, double refreshS) {
    List<String> names = shuffled(1);
    Site site =
        Drill.hall(
                names.size(),
                vm -> inApp(vm, labelled ? "app" + names.indexOf(vm.name()) / APP_VMS : ""))
            .site()
            .withTraffic(listed);
    return new World(
        site, Map.of(), Map.of("link", steady(4)), meshes(1), List.of(), cache(refreshS));
  }

  private static Vm inApp(Vm vm, String app) {
    return new Vm(
        vm.name(), vm.host(), 16L << 30, 2, app, "", "", 0.3, 0.99, 2e7, 1L << 30, List.of());
  }
}
