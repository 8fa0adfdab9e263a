package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command;
import waves.control.proto.SetBudget;
import waves.site.Site;
import waves.site.Vm;
import waves.world.GuestLoad;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.Steps.Change;
import waves.world.World;

/** Nights whose room or guests keep changing. Each of these once never ended. */
class ParkingTest {
  private static final LinkLoad CALM = new LinkLoad(40 * GBPS, 0);

  /** Calm at first, and then troubled and calm in turn for two hours. */
  private static <T> Steps<T> recurring(T calm, double calmS, T trouble, double troubleS) {
    List<Change<T>> changes = new ArrayList<>();
    for (double atS = calmS; atS < 7200; atS += calmS + troubleS) {
      changes.add(new Change<>(atS, trouble));
      changes.add(new Change<>(atS + troubleS, calm));
    }
    return new Steps<>(calm, changes);
  }

  private static GuestLoad load(double megabytesPerS, double hotGib) {
    return new GuestLoad(megabytesPerS * MB, Math.round(hotGib * GIB));
  }

  private static World with(World world, Steps<GuestLoad> everyGuest, Steps<LinkLoad> link) {
    Map<String, Steps<GuestLoad>> guests = new HashMap<>();
    world.site().vms().forEach(vm -> guests.put(vm.name(), everyGuest));
    return new World(world.site(), guests, Map.of("link", link), world.traffic(), world.faults());
  }

  private static World group(int vms, int gib, double maxThrottle) {
    return Drill.hall(
        vms, vm -> Drill.inGroup(vm).withMemory((long) gib << 30).withLimits(0.3, maxThrottle));
  }

  private static Vm largeAndStrict(Vm vm) {
    return vm.withMemory(60L << 30).withLimits(0.3, 0);
  }

  @ParameterizedTest
  @CsvSource({"40, 39.9", "0, 0", "40, 39"})
  void aGroupThatNoCalmIsLongEnoughForKeepsItsCopyThroughDips(double gbps, double tenantGbps) {
    var dips = recurring(CALM, 40, new LinkLoad(gbps * GBPS, tenantGbps * GBPS), 30);
    World world = with(group(10, 32, 0.5), Steps.constant(load(300, 2)), dips);
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(10);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.bytesRatio()).isLessThan(1.4);
  }

  @ParameterizedTest
  @CsvSource({"40, 39.9", "0, 0"})
  void aGroupThatEachDipWouldUndoIsThrottledThroughThem(double gbps, double tenantGbps) {
    var dips = recurring(CALM, 15, new LinkLoad(gbps * GBPS, tenantGbps * GBPS), 100);
    World world = with(group(8, 8, 0.99), Steps.constant(load(300, 8)), dips);
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(8);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.timeS()).isLessThan(400);
  }

  @Test
  void oneDipThrottlesNobodyWhoConvergesWithoutIt() {
    var dip =
        new Steps<>(CALM, List.of(new Change<>(15, new LinkLoad(0, 0)), new Change<>(60, CALM)));
    World world = with(group(8, 8, 0.99), Steps.constant(load(50, 1)), dip);
    assertThat(new Drill(world).evacuate().finish().throttleS()).isZero();
  }

  @Test
  void aGroupThatDipsUndoAndMayNotBeThrottledIsBlockedForThatReasonOrStaged() {
    var dips = recurring(CALM, 15, new LinkLoad(0, 0), 30);
    World world = with(group(8, 8, 0), Steps.constant(load(300, 8)), dips);
    Drill drill = new Drill(world).evacuate();
    Event.StatusRead read = drill.pass(150).status().getFirst();
    assertThat(read.standing()).isEqualTo(Event.Standing.BLOCKED);
    assertThat(read.reason()).contains("dips in the links' room undo its copy", "waves ");

    assertThat(drill.pass(3000).ledger().attempts().all()).isEmpty();

    Summary staged = new Drill(world.withSite(world.site().withStaging())).evacuate().finish();
    assertThat(staged.moved()).isEqualTo(8);
    assertThat(staged.stagedGroups()).isEqualTo(1);
  }

  @Test
  void aUnitThatOnlyADipKeepsFromStartingIsNotCalledBlocked() {
    var dip =
        new Steps<>(
            CALM,
            List.of(new Change<>(3, new LinkLoad(40 * GBPS, 39.9 * GBPS)), new Change<>(90, CALM)));
    World hall = Drill.hall(12, vm -> vm.withLimits(0.3, 0));
    Drill drill = new Drill(with(hall, Steps.constant(load(100, 1)), dip)).evacuate();
    assertThat(drill.pass(60).status())
        .extracting(Event.StatusRead::standing)
        .doesNotContain(Event.Standing.BLOCKED);
    assertThat(drill.finish().aborts()).isZero();
  }

  /** The first cannot converge in the dip, and the second barely can. */
  @ParameterizedTest
  @CsvSource({"1, 400, 300, 3", "8, 50, 450, 10"})
  void guestsThatBarelyKeepUpInALongDipLeaveItsRoomToOthers(
      int busy, double writes, double roomMbS, double atS) {
    World hall =
        Drill.hall(
            60,
            vm ->
                Integer.parseInt(vm.name().substring(2)) < busy
                    ? Drill.inGroup(vm).withMemory(8L << 30).withLimits(0.3, 0)
                    : vm.withMemory(2L << 30));
    var dip = new LinkLoad(40 * GBPS, 40 * GBPS - roomMbS * MB);
    var link = new Steps<>(CALM, List.of(new Change<>(atS, dip), new Change<>(atS + 250, CALM)));
    World calm = with(hall, Steps.constant(load(2, 1)), link);
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(calm.guests());
    List<Vm> first = hall.site().vms().subList(0, busy);
    first.forEach(vm -> guests.put(vm.name(), Steps.constant(load(writes, 8))));
    var drill = new Drill(new World(hall.site(), guests, calm.links(), List.of(), List.of()));
    drill.evacuate();
    int left = drill.pass(atS + 90).ledger().fleet().vmsLeft();
    assertThat(left - drill.pass(150).ledger().fleet().vmsLeft()).isGreaterThan(17);
    assertThat(drill.finish().aborts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"40, 40, tenants", "0, 0, is down"})
  void linksThatStayWithoutRoomBlockEveryVmUntilTheyHaveSome(
      double gbps, double tenantGbps, String reason) {
    var shut = new LinkLoad(gbps * GBPS, tenantGbps * GBPS);
    var link = new Steps<>(CALM, List.of(new Change<>(2, shut), new Change<>(400, CALM)));
    Drill drill = new Drill(with(Drill.hall(8), Steps.constant(load(20, 1)), link)).evacuate();
    assertThat(drill.pass(250).status())
        .noneMatch(read -> read.standing() == Event.Standing.BLOCKED);
    assertThat(drill.pass(100).status())
        .allMatch(read -> read.standing() == Event.Standing.BLOCKED)
        .allMatch(read -> read.reason().contains(reason));
    assertThat(drill.finish().moved()).isEqualTo(8);
  }

  @Test
  void aGuestThatSpellsKeepInterruptingStaysBlockedBetweenThem() {
    var spells = recurring(load(20, 30), 10, load(2000, 30), 40);
    World world = with(Drill.hall(1, ParkingTest::largeAndStrict), spells, Steps.constant(CALM));
    Drill drill = new Drill(world).evacuate().pass(100);
    for (int look = 0; look < 20; look++) {
      assertThat(drill.pass(5).status().getFirst().standing()).isEqualTo(Event.Standing.BLOCKED);
    }
  }

  /** Each spell is too short to block it, and each calm too short for it to catch up. */
  @Test
  void aGroupThatBriefSpellsKeepFromEverCatchingUpIsBlocked() {
    var spells = recurring(load(700, 8), 8, load(3000, 8), 15);
    var drill = new Drill(with(group(4, 8, 0), spells, Steps.constant(CALM))).evacuate().pass(600);
    for (int look = 0; look < 20; look++) {
      assertThat(drill.pass(30).status())
          .allMatch(read -> read.standing() == Event.Standing.BLOCKED);
    }
  }

  @Test
  void soIsOneWhoseDipsEndInBusySpells() {
    var spells = recurring(load(323, 13.3), 7.57, load(1276, 13.3), 29.38);
    var dips = recurring(CALM, 9.87, new LinkLoad(0, 0), 103.31);
    var drill = new Drill(with(group(8, 16, 0), spells, dips)).evacuate().pass(600);
    for (int look = 0; look < 20; look++) {
      assertThat(drill.pass(30).status())
          .allMatch(read -> read.standing() == Event.Standing.BLOCKED);
    }
  }

  @Test
  void everyVmOfACopyThatIsGivenUpIsQueuedAgainThoughFilesHaveRegroupedThem() {
    var spell = new Steps<>(load(20, 4), List.of(new Change<>(3, load(1000, 4))));
    World hall = group(5, 16, 0);
    Site site = hall.site().withStaging();
    var drill = new Drill(with(hall.withSite(site), spell, Steps.constant(CALM))).evacuate();
    List<Vm> vms = new ArrayList<>(site.vms());
    vms.set(0, Drill.hall(1, vm -> vm.withMemory(16L << 30)).site().vms().getFirst());
    drill.pass(2).ask(Command.newBuilder().setSurvey(Inventories.encode(site.withVms(vms))));
    assertThat(drill.pass(600).ledger().fleet().vmsLeft()).isZero();
  }

  @Test
  void aBudgetThatTheOperatorLowersIsNoDip() {
    World hall = Drill.hall(8, vm -> vm.withMemory(1L << 30).withLimits(0.3, 0));
    Drill drill = new Drill(Drill.writing(hall, 600, "vm0")).evacuate();
    drill.ask(Command.newBuilder().setSetPaused(true));
    var budget = SetBudget.newBuilder().setLink("link").setBytesPerS(150 * MB);
    drill.pass(20).ask(Command.newBuilder().setSetBudget(budget));
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(90).status())
        .extracting(Event.StatusRead::standing)
        .containsOnlyOnce(Event.Standing.BLOCKED)
        .containsOnly(Event.Standing.BLOCKED, Event.Standing.MOVED);
  }

  @Test
  void aLargeGuestGoesOnWithRoundOneThroughItsBusySpells() {
    var spells = recurring(load(20, 2), 20, load(2000, 2), 25);
    World world = with(Drill.hall(1, ParkingTest::largeAndStrict), spells, Steps.constant(CALM));
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.aborts()).isZero();
    assertThat(summary.timeS()).isLessThan(60);
  }

  @Test
  void calmMembersStayCaughtUpSoThatABriefCalmOfTheBusyOneIsEnough() {
    World calm = with(group(12, 16, 0), Steps.constant(load(60, 16)), Steps.constant(CALM));
    Map<String, Steps<GuestLoad>> guests = new HashMap<>(calm.guests());
    List<Change<GuestLoad>> spells = new ArrayList<>();
    for (int atS = 65; atS < 7200; atS += 220) {
      spells.add(new Change<>(atS, load(2000, 1)));
      spells.add(new Change<>(atS + 200, load(20, 1)));
    }
    guests.put("vm0", new Steps<>(load(20, 1), spells));
    World world = new World(calm.site(), guests, calm.links(), calm.traffic(), calm.faults());
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.aborts()).isZero();
    assertThat(summary.timeS()).isBetween(265.0, 285.0);
  }

  @Test
  void aGuestThatTurnsBusyForGoodIsBlockedAtOnceAndGivesBackItsPlaceLater() {
    var load = new Steps<>(load(20, 2), List.of(new Change<>(10, load(2000, 2))));
    World world = with(Drill.hall(1, ParkingTest::largeAndStrict), load, Steps.constant(CALM));
    Drill drill = new Drill(world).evacuate().pass(60);
    assertThat(drill.status().getFirst().reason()).contains("vm0 writes too fast");
    assertThat(drill.ledger().attempts().all()).hasSize(1);
    assertThat(drill.pass(500).ledger().attempts().all()).isEmpty();
    assertThat(drill.status().getFirst().standing()).isEqualTo(Event.Standing.BLOCKED);
  }

  /** The first needs 153 of the 169 ms that a final copy may take. */
  @ParameterizedTest
  @CsvSource({"10, 0.05, 2000", "4, 0.11, 5000", "24, 0.02, 800"})
  void aGroupOfSmallBusyHotSetsStopsWithAllOfThemLeft(int vms, double hotGib, double rate) {
    World world = with(group(vms, 4, 0), Steps.constant(load(rate, hotGib)), Steps.constant(CALM));
    Summary summary = new Drill(world).evacuate().finish();
    assertThat(summary.moved()).isEqualTo(vms);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.timeS()).isLessThan(world.floorS() + 10);
  }
}
