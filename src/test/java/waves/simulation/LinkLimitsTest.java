package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.simulation.Drill.ofLargeGuests;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.leader.LeaderView;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.control.proto.Reply;
import waves.control.proto.SetBudget;
import waves.planner.api.Directives;
import waves.planner.api.Dispatcher;
import waves.planner.api.Pace;
import waves.scheduler.view.StatusReader;
import waves.site.GivenPath;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Units;
import waves.world.Fault;
import waves.world.GuestLoad;
import waves.world.LinkLoad;
import waves.world.Steps;
import waves.world.World;

/** Budgets and rooms bind every move, whatever it or its host is doing. */
class LinkLimitsTest {
  private static double carriedGbps(Drill drill, double spanS) {
    double before = drill.simulation.halls.links.carriedBytes();
    drill.pass(spanS);
    return (drill.simulation.halls.links.carriedBytes() - before) / spanS / Units.GBPS;
  }

  private static void budget(Drill drill, double gbps) {
    drill.ask(setBudget(gbps));
  }

  /** The answer is added when it comes. */
  private static List<Reply> askBudget(Drill drill, double gbps) {
    List<Reply> replies = new ArrayList<>();
    drill.simulation.operator.ask(setBudget(gbps), reply -> replies.add(requireNonNull(reply)));
    return replies;
  }

  private static Command.Builder setBudget(double gbps) {
    return Command.newBuilder()
        .setSetBudget(SetBudget.newBuilder().setLink("link").setBytesPerS(gbps * Units.GBPS));
  }

  @Test
  void aLongFinalCopyKeepsToALoweredBudgetAndTakesItsRateBackAfterwards() {
    World calm = Drill.hall(1, _ -> ofLargeGuests(1).site().vms().getFirst().withLimits(40, 0));
    var busy = Map.of("vm0", Steps.constant(new GuestLoad(3000 * Units.MB, 16L << 30)));
    Drill drill =
        new Drill(new World(calm.site(), busy, calm.links(), calm.traffic(), calm.faults()));
    budget(drill.evacuate().untilSeen(Event.Stopped.class), 1);
    assertThat(carriedGbps(drill.pass(2), 2)).isBetween(0.5, 1.0);
    budget(drill, 28);
    assertThat(carriedGbps(drill.pass(2), 2)).isGreaterThan(9);
    assertThat(drill.finish().aborts()).isZero();
  }

  /** Simulated streams keep true time, so they show the rate that the agent was given. */
  @Test
  void aSourceWhoseClockGainsIsGivenThatMuchLess() {
    Drill drill = new Drill(ofLargeGuests(1)).evacuate();
    budget(drill, 5);
    double usualGbps = carriedGbps(drill.pass(5), 5);
    var source = new Fault.Target(Fault.Kind.AGENT, "a0");
    drill.simulation.injector.inject(
        new Fault(0, Fault.Action.CLOCK_DRIFT, source, 60, null, 0.05));
    assertThat(1.05 * carriedGbps(drill.pass(1), 10) / usualGbps).isBetween(0.98, 1.001);
  }

  @Test
  void aBudgetIsNotAcknowledgedWhileASilentSourceMayLandMore() {
    Drill drill = new Drill(ofLargeGuests(2), Policies.waves(Order.GRAPH), 0.02);
    drill.evacuate().pass(5).fault(Fault.Action.CUT_HALLS, Fault.Kind.HALLS, 12).pass(0.2);
    List<Reply> replies = askBudget(drill.fault(Fault.Action.PAUSE, "a0", 15), 0.1);

    assertThat(carriedGbps(drill.pass(4), 5)).isLessThan(0.1);
    drill.pass(5);
    assertThat(replies).isEmpty();
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .anyMatch(warning -> warning.contains("not yet in force: what a0 sent"));

    drill.pass(4);
    assertThat(replies).extracting(Reply::getResult).containsExactly(Reply.Result.ACCEPTED);
    budget(drill, 28);
    drill.finish();
  }

  @Test
  void aBudgetComesInForceThoughASourceNeverHeardOfItsAllowance() {
    Drill drill = new Drill(ofLargeGuests(1)).evacuate();
    drill.until(() -> !drill.ledger().attempts().all().isEmpty());
    drill.fault(Fault.Action.CUT_IN, "a0", 3).pass(0.5);
    List<Reply> replies = askBudget(drill, 0);
    drill.pass(15);
    assertThat(replies).extracting(Reply::getResult).containsExactly(Reply.Result.ACCEPTED);
  }

  @Test
  void aBudgetOfNothingIsNotAcknowledgedWhileASilentDestinationMayHoldAReply() {
    Drill drill = new Drill(ofLargeGuests(1)).evacuate().pass(5);
    String destination = drill.ledger().attempts().all().iterator().next().getDestination();
    List<Reply> replies = askBudget(drill.fault(Fault.Action.PAUSE, destination, 8), 0);
    drill.pass(7);
    assertThat(replies).isEmpty();
    drill.pass(3);
    assertThat(replies).extracting(Reply::getResult).containsExactly(Reply.Result.ACCEPTED);
  }

  @Test
  void aBudgetThatIsRaisedAgainWaitsForNoSilentDestination() {
    Drill drill = new Drill(ofLargeGuests(1)).evacuate().pass(5);
    String destination = drill.ledger().attempts().all().iterator().next().getDestination();
    askBudget(drill.fault(Fault.Action.PAUSE, destination, 15), 0);
    List<Reply> replies = askBudget(drill.pass(4), 28);
    drill.pass(1);
    assertThat(replies).extracting(Reply::getResult).containsExactly(Reply.Result.ACCEPTED);
  }

  @Test
  void aBudgetOfNothingIsAcknowledgedWithinASecondWhereAllAnswer() {
    Drill drill = new Drill(ofLargeGuests(2)).evacuate().pass(5);
    List<Reply> replies = askBudget(drill, 0);
    drill.pass(1);
    assertThat(replies).extracting(Reply::getResult).containsExactly(Reply.Result.ACCEPTED);
  }

  /**
   * Simulated streams have no replies. On a real link TCP's acks alone are up to 3% of a stream.
   */
  @Test
  void movesThatGoBothWaysLeaveRoomForEachOthersReplies() {
    Drill drill = new Drill(ofLargeGuests(2)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    drill.pass(120);
    budget(drill, 2);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    assertThat(carriedGbps(drill.pass(20), 5) / 2).as("one way").isBetween(0.98, 1.0);

    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm1").setBack(true)));
    assertThat(carriedGbps(drill.pass(20), 5) / 4).as("both ways").isBetween(0.905, 0.945);
  }

  @Test
  void aReturnIsNotHeldAgainstCountersOfTheWayOut() {
    Drill drill = emptied(3);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    assertThat(carriedGbps(drill.pass(10), 5)).isGreaterThan(26);
    assertThat(drill.look(StatusReader::snapshot).status().warnings()).isEmpty();
  }

  @Test
  void aMoveBackTakesNoMoreThanOnAnyLinkThatNothingMeasures() {
    Drill drill = emptied(1);
    drill.simulation.halls.links.countOnlyWayOut();
    drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1).pass(10);
    budget(drill, 10);
    drill.ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(carriedGbps(drill.pass(10), 5)).as("the way back").isBetween(4.0, 5.0);
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .singleElement()
        .asString()
        .contains("waves_link_in_octets_total");
  }

  @Test
  void aReturnKeepsToTheRoomOfItsOwnDirection() {
    Drill drill = emptied(3);
    drill.simulation.halls.links.loadWayIn(30 * Units.GBPS);
    assertThat(drill.pass(3).look(StatusReader::measurements).get().countedLinks())
        .singleElement()
        .satisfies(link ->
            assertThat(requireNonNull(link.back()).tenantBytesPerS() / Units.GBPS)
                .isBetween(29.9, 30.1));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    assertThat(carriedGbps(drill.pass(10), 5)).isBetween(9.0, 10.0);
  }

  @Test
  void aWayInThatWasNeverCountedGetsHalfTheRoomOfTheWayOut() {
    Drill drill = new Drill(ofLargeGuests(3));
    drill.simulation.halls.links.countOnlyWayOut();
    drill.evacuate().pass(5).until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    assertThat(carriedGbps(drill.pass(10), 5)).isBetween(13.0, 14.0);
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .anyMatch(warning -> warning.contains("no counters for the way into the hall"));
  }

  @Test
  void eachNewLeaderKeepsToHalfTheLastRoomOfTheWayIn() {
    Drill drill = emptied(3);
    drill.simulation.halls.links.loadWayIn(32 * Units.GBPS);
    drill.pass(3).ask(Command.newBuilder().setEvacuate(Evacuate.newBuilder().setBack(true)));
    drill.pass(10).simulation.halls.links.countOnlyWayOut();
    for (int leader = 0; leader < 3; leader++) {
      assertThat(carriedGbps(drill.pass(15), 5)).as("leader %d", leader).isBetween(3.5, 4.0);
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {36, 40})
  void tenantsOnTheWayBackSlowOnlyTheMovesThatGoBack(double tenantGbps) {
    Drill drill = new Drill(ofLargeGuests(30)).evacuate();
    drill.until(() -> drill.ledger().fleet().vmsLeft() < 30).pass(1);
    String first = drill.events(Event.Stopped.class).getFirst().vm();
    SimulatedLinks links = drill.simulation.halls.links;
    links.loadWayIn(tenantGbps * Units.GBPS);
    drill
        .pass(3)
        .ask(
            Command.newBuilder()
                .setMove(MoveVms.newBuilder().addVms(first).setBack(true).setFirst(true)));
    double backBytes = drill.pass(60).simulation.halls.links.wire("link", true).carriedBytes();
    assertThat(carriedGbps(drill, 10)).isGreaterThan(26);
    assertThat((links.wire("link", true).carriedBytes() - backBytes) / 10 / Units.GBPS)
        .isBetween(0.8 * (40 - tenantGbps), 40.01 - tenantGbps);
  }

  @Test
  void aMoveBackIsBlockedOnceItsWayHasLongHadNoRoom() {
    Drill drill = emptied(1);
    drill.simulation.halls.links.loadWayIn(40 * Units.GBPS);
    drill
        .pass(3)
        .ask(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0").setBack(true)));
    assertThat(drill.pass(320).look(reader -> reader.vm("vm0")).reason())
        .contains("way back has had no room", "tenants");
    drill.simulation.halls.links.loadWayIn(0);
    assertThat(drill.pass(90).runs("vm0")).endsWith("a0");
  }

  @Test
  void aMoveOnALinkWhoseCountersStandStillStartsAtHalfTheRoom() {
    var leave = new Steps.Change<>(3, new LinkLoad(40 * Units.GBPS, 0));
    var link = new Steps<>(new LinkLoad(40 * Units.GBPS, 36 * Units.GBPS), List.of(leave));
    World hall = ofLargeGuests(1);
    Drill drill =
        new Drill(
            new World(hall.site(), hall.guests(), Map.of("link", link), List.of(), List.of()));
    budget(drill.evacuate().pass(5), 0);
    budget(drill.pass(20), 8);
    drill.until(() -> carriedGbps(drill, 0.01) > 1);
    assertThat(carriedGbps(drill.pass(0.02), 0.05)).isLessThan(4.1);
    assertThat(carriedGbps(drill.pass(2), 2)).isGreaterThan(7.5);
  }

  /** The seeds shift the leader's rounds against the cut. */
  private static List<Arguments> shortCuts() {
    return LongStream.rangeClosed(1, 12)
        .boxed()
        .flatMap(seed -> DoubleStream.of(0.2, 0.46, 0.7).mapToObj(cutS -> Arguments.of(cutS, seed)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.46, 0.7})
  void ratesThatChangeHandsInAShortCutLandNoMoreThanTenantsMustBear(double cutS) {
    assertThat(carriedGbps(handedOverInACut(cutS, 1).pass(1), 1)).isGreaterThan(22);
  }

  @ParameterizedTest
  @MethodSource("shortCuts")
  void norDoTheyWheneverTheLeadersNextRoundFalls(double cutS, long seed) {
    handedOverInACut(cutS, seed);
  }

  /**
   * Three moves hand the room to three others, while a cut holds what they have sent. This checks
   * the quarter of a second in which it heals.
   */
  private static Drill handedOverInACut(double cutS, long seed) {
    var second = new AtomicBoolean();
    Parts inTurns =
        cluster ->
            Tap.on(
                Dispatcher.class,
                Policies.fixed(6, Order.GRAPH).dispatcher(cluster),
                (_, _, passOn) -> {
                  Object answer = passOn.get();
                  if (answer instanceof Directives given) {
                    given.paces.replaceAll((attempt, even) -> {
                      double share = attempt % 2 == 0 == second.get() ? 1.96 : 0.04;
                      return new Pace(share * even.bytesPerS(), 0, even.stopBelowBytes());
                    });
                  }
                  return answer;
                });
    var tenants = Steps.constant(new LinkLoad(40 * Units.GBPS, 16 * Units.GBPS));
    Site site = ofLargeGuests(6).site();
    var world = new World(site, Map.of(), Map.of("link", tenants), List.of(), List.of());
    Drill drill =
        new Drill(world, new Setup(seed, 3, 1, 1, inTurns).apart(0.045)).evacuate().pass(10);

    drill.ledger().attempts().all().stream()
        .map(Attempt::getDestination)
        .distinct()
        .forEach(host -> drill.fault(Fault.Action.CUT, host, cutS));
    second.set(true);

    double landedBytes = 0.25 * Units.GBPS * carriedGbps(drill.pass(cutS - 0.002), 0.25);
    assertThat(landedBytes).isBetween(0.1 * 24 * Units.GBPS, (0.25 * 24 + 0.02 * 28) * Units.GBPS);
    return drill;
  }

  @Test
  @KnownBug(value = "misrouted-link-passes-its-budget", failsWith = "what the first link carries")
  void aLinkKeepsItsBudgetThoughRoutesSendAnothersAddressOverIt() {
    Site site = ofLargeGuests(6).site();
    Site stated =
        site.withLinks(
                List.of(
                    new Link("link", "a", "core", 40 * Units.GBPS, 0),
                    new Link("other", "a", "core", 40 * Units.GBPS, 0),
                    new Link("trunk", "core", "b", 400 * Units.GBPS, 0)))
            .withPaths(List.of(over("one", "link"), over("two", "other")));
    Site routed = stated.withPaths(List.of(over("one", "link"), over("two", "link")));
    var drill = new Drill(World.asGuessed(routed));
    drill.simulation.begin(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(stated))));

    SimulatedWire first = drill.pass(10).simulation.halls.links.wire("link", false);
    double beforeBytes = first.carriedBytes();
    drill.pass(5);
    assertThat((first.carriedBytes() - beforeBytes) / 5 / Units.GBPS)
        .as("what the first link carries")
        .isLessThanOrEqualTo(28);
  }

  private static GivenPath over(String name, String link) {
    return new GivenPath(name, List.of(link, "trunk"));
  }

  private static Drill emptied(int vms) {
    Drill drill = new Drill(ofLargeGuests(vms)).evacuate().pass(5);
    return drill.until(() -> drill.ledger().fleet().vmsLeft() == 0).pass(5);
  }

  @Test
  void aDeadSourceLeavesRoomForOthersAndIsNamed() {
    Drill drill = new Drill(ofLargeGuests(2), Policies.waves(Order.GRAPH), 0.03);
    drill.evacuate().pass(5).fault(Fault.Action.KILL, "a0", 500).pass(5);
    budget(drill, 1);
    assertThat(carriedGbps(drill.pass(5), 5)).isBetween(0.3, 1.0);
    assertThat(drill.look(StatusReader::snapshot).status().warnings())
        .anyMatch(warning -> warning.contains("waves resolve --host-off a0"));
  }

  @Test
  @KnownBug(value = "dead-source-starves-link-for-good", failsWith = "what the link carries")
  void aLinkWithLessRoomThanADeadSourceMayStillLandCarriesOthers() {
    Drill drill = new Drill(ofLargeGuests(2), Policies.waves(Order.GRAPH), 0.03);
    drill.evacuate().pass(5).fault(Fault.Action.KILL, "a0", 500).pass(5);
    drill.simulation.operator.ask(setBudget(0.2), _ -> {});
    assertThat(carriedGbps(drill.pass(60), 5)).as("what the link carries").isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aHostThatCarriesOverTenGbpsIsStillFoundSlow(int guests) {
    Site usual = Drill.ofLargeGuests(guests).site();
    Site site =
        usual
            .withVms(usual.vms().stream().map(vm -> vm.on("a0")).toList())
            .withHosts(usual.hosts().stream().map(host -> host.withMemory(1L << 40)).toList())
            .withLimits(
                new Limits(0.7, 100 * Units.GBPS, 25 * Units.GBPS, 0.3, 0.99, 600, 4, false));
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.halls.host("a0").brake.apply(0.44);

    Map<String, Double> slow =
        drill.evacuate().pass(15).view(LeaderView::slowHosts, core -> core::read);

    assertThat(slow).containsOnlyKeys("a0");
    assertThat(slow.get("a0")).isBetween(10 * Units.GBPS, 12.5 * Units.GBPS);
  }

  /** It writes faster than a slow host takes, and may not be throttled. */
  private static Drill withABusyGuest() {
    World calm = Drill.hall(1, vm -> vm.withLimits(0.3, 0));
    var busy = Map.of("vm0", Steps.constant(new GuestLoad(500 * Units.MB, 2L << 30)));
    var drill = new Drill(new World(calm.site(), busy, calm.links(), calm.traffic(), List.of()));
    return drill.evacuate().untilSeen(Event.Receiving.class);
  }

  @Test
  void aBusyGuestLeavesASlowDestinationForASoundOne() {
    Drill drill = withABusyGuest();
    drill
        .simulation
        .halls
        .host(drill.events(Event.Receiving.class).getFirst().host())
        .brake
        .apply(0.25);

    assertThat(drill.pass(300).runs("vm0")).as("its hosts").hasSize(2);
  }

  @Test
  void whereAllAreSlowItMovesOnceTheyRecover() {
    Drill drill = withABusyGuest();
    List.of("b0", "b1").forEach(host -> drill.simulation.halls.host(host).brake.apply(0.25));
    assertThat(drill.pass(600).runs("vm0")).hasSize(1);

    List.of("b0", "b1").forEach(host -> drill.simulation.halls.host(host).brake.release(0.25));
    assertThat(drill.pass(60).runs("vm0")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 45})
  void aStreamRateThatNoStreamReachesCostsTheirHostLittle(int gbps) {
    Site site = Drill.hall(12, vm -> vm.on("a0")).site();
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.halls.host("a0").brake.apply(1);
    Site hopeful =
        site.withLimits(
            new Limits(0.7, 100 * Units.GBPS, gbps * Units.GBPS, 0.3, 0.99, 600, 4, false));
    drill.simulation.begin(
        Command.newBuilder()
            .setEvacuate(Evacuate.newBuilder().setInventory(Inventories.encode(hopeful))));
    assertThat(carriedGbps(drill.pass(3), 10)).as("what the host carries").isGreaterThan(20);
  }
}
