package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static waves.simulation.Drill.ofLargeGuests;

import java.util.Comparator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.SetBudget;
import waves.control.proto.ToAgent;
import waves.planner.Forecast;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.scheduler.api.Status;
import waves.scheduler.api.WhatIf;
import waves.scheduler.view.StatusReader;
import waves.site.Link;
import waves.site.Units;
import waves.world.Fault;
import waves.world.World;

/** Halls that stand apart, and hosts that are slower than their inventory says. */
class LongPathTest {
  private static final double BUDGET_BYTES_PER_S = 28 * Units.GBPS;

  private static Drill apart(World world, double roundTripMs) {
    return new Drill(world, Policies.waves(Order.GRAPH), roundTripMs / 1000).evacuate();
  }

  private static double carriedShare(Drill drill, double spanS) {
    double before = drill.simulation.halls.links.carriedBytes();
    drill.pass(spanS);
    return (drill.simulation.halls.links.carriedBytes() - before) / spanS / BUDGET_BYTES_PER_S;
  }

  private static Status status(Drill drill) {
    return drill.look(StatusReader::snapshot).status();
  }

  private static void slow(Drill drill, String host, double forS) {
    var target = new Fault.Target(Fault.Kind.AGENT, host);
    drill.simulation.injector.inject(new Fault(0, Fault.Action.SLOW, target, forS, null, 1 / 3.0));
  }

  private static Attempt aCopy(Drill drill) {
    return drill.simulation.halls.streams.stream()
        .max(Comparator.comparingDouble(Stream::offeredBytesPerS))
        .orElseThrow()
        .attempt;
  }

  @ParameterizedTest
  @CsvSource({"2, 0.98", "10, 0.97", "30, 0.94", "50, 0.91"})
  void theWindowFollowsTheRoundTrip(double roundTripMs, double leastShare) {
    Drill drill = apart(Drill.hall(40), roundTripMs).pass(8);
    assertThat(carriedShare(drill, 30)).isBetween(leastShare, 1 - roundTripMs / 1100);
    assertThat(status(drill).links().getFirst().roundTripS()).isEqualTo(roundTripMs / 1000);
    drill.finish();
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 50})
  void theBudgetHoldsThroughCutsAndFailovers(double roundTripMs) {
    Drill drill = apart(ofLargeGuests(12), roundTripMs).pass(5);
    for (double forS : new double[] {0.1, 0.6, 1.4, 4}) {
      drill.fault(Fault.Action.CUT_HALLS, Fault.Kind.HALLS, forS).pass(forS + 3);
      drill.fault(Fault.Action.CUT, Fault.Kind.BUSY_SOURCE, forS + 2);
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 1).pass(forS + 6);
    }
    assertThat(drill.finish().peakBudgetShare()).isBetween(0.93, 1.0);
  }

  @Test
  void aSourceGivesUpItsRateWhileItsLastBytesTravel() {
    Drill drill = apart(Drill.hall(1), 50).untilSeen(Event.Stopped.class);
    Stream stream = drill.simulation.halls.streams.iterator().next();
    drill.until(() -> stream.offeredBytesPerS() == 0).pass(0.005);
    double beforeBytes = stream.progress().getLeasedBytes();
    drill.pass(0.02);
    assertThat((stream.progress().getLeasedBytes() - beforeBytes) / 0.02 / Units.GBPS)
        .isBetween(1.0, 1.5);
    assertThat(drill.finish().aborts()).isZero();
  }

  @Test
  void aPlanCountsTheRoundTrip() {
    World world = Drill.hall(40);
    double nearS = planned(world, 0).timeS();
    double slowdown = apart(world, 50).finish().timeS() / apart(world, 0).finish().timeS();
    assertThat(planned(world, 50).timeS() / nearS).isCloseTo(slowdown, within(0.02));

    World strict = Drill.hall(1, vm -> vm.withLimits(0.06, 0.99));
    assertThat(Planner.plan(Backlog.of(strict.site(), 0).apart(0.05), Map.of(), Map.of()).blocked())
        .singleElement()
        .asString()
        .contains("a round trip of 50 ms");
  }

  private static Forecast planned(World world, double roundTripMs) {
    Backlog backlog = Backlog.of(world.site(), 0).apart(roundTripMs / 1000);
    return Planner.plan(backlog, Map.of(), Map.of()).forecast();
  }

  @Test
  void aPlanBlamesSuchABlockOnThePauseLimitAndNotOnWrites() {
    World world = Drill.hall(1, vm -> vm.withLimits(0.12, 0.99));
    WhatIf near = new Drill(world).evacuate().whatIf();

    assertThat(
            new WhatIf(near.copy(), near.measurements(), null, 0.05).ofHall(world.site()).binds())
        .anyMatch(words -> words.contains("a pause limit that cannot be kept"))
        .noneMatch(words -> words.contains("too fast"));
  }

  @Test
  void aGuestWhosePauseLimitTheRoundTripAloneWouldPassIsBlockedAndNeverStopped() {
    Drill drill =
        apart(Drill.hall(3, vm -> vm.name().equals("vm2") ? vm.withLimits(0.06, 0.99) : vm), 50);
    assertThat(drill.judge().blocked())
        .singleElement()
        .asString()
        .contains("vm2", "a round trip of 50 ms between the halls is too long");
    assertThat(drill.events(Event.Stopped.class))
        .extracting(Event.Stopped::vm)
        .containsExactlyInAnyOrder("vm0", "vm1");
  }

  @Test
  void aGroupIsGivenUpAsSoonAsTheRoundTripRulesOutAMemberThatHasYetToBegin() {
    World world =
        Drill.hall(
            10,
            vm ->
                Drill.inGroup(
                    vm.name().equals("vm9")
                        ? vm.withMemory(1L << 30).withLimits(0.06, 0.99)
                        : vm.withMemory(16L << 30)));
    Drill drill = apart(world, 50).pass(25);
    assertThat(drill.simulation.halls.links.carriedBytes()).isLessThan(2 * BUDGET_BYTES_PER_S);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("a round trip of 50 ms");
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 30", "false, 30"})
  void whatASlowHostLeavesGoesToOthersUntilItRecovers(boolean source, double roundTripMs) {
    Drill drill = apart(ofLargeGuests(12), roundTripMs).pass(5);
    Attempt copy = aCopy(drill);
    String host = source ? copy.getSource() : copy.getDestination();
    slow(drill, host, 12);
    assertThat(carriedShare(drill, 0.5)).isLessThan(0.8);
    drill.pass(1.5);
    assertThat(carriedShare(drill, 8)).isGreaterThan(0.97 - roundTripMs / 1000);

    Status status = status(drill);
    assertThat(status.hosts().slow())
        .singleElement()
        .satisfies(slow -> {
          assertThat(slow.host()).isEqualTo(host);
          assertThat(slow.bytesPerS() / Units.GBPS).isBetween(3.2, 3.8);
        });
    drill.pass(15);
    assertThat(drill.simulation.halls.streams)
        .filteredOn(stream -> stream.id == copy.getId())
        .singleElement()
        .satisfies(stream -> assertThat(stream.offeredBytesPerS()).isGreaterThan(7 * Units.GBPS));
    assertThat(status(drill).hosts().slow()).isEmpty();
    assertThat(drill.finish().aborts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3})
  void hostsThatAreAllSlowForAMomentAreNeverNamed(double forS) {
    Drill drill = apart(ofLargeGuests(12), 2).pass(5);
    drill.simulation.scene.world.site().hosts().forEach(host -> slow(drill, host.name(), forS));
    for (int second = 0; second < 20; second++) {
      assertThat(status(drill.pass(1)).hosts().slow()).isEmpty();
    }
    assertThat(carriedShare(drill, 5)).isGreaterThan(0.97);
  }

  @Test
  void whatACutHeldForADeadAgentIsGoneOnceItsAllowanceIsFreed() {
    Drill drill = apart(ofLargeGuests(1), 50).pass(5);
    Attempt copy = aCopy(drill);
    drill.fault(Fault.Action.CUT_IN, copy.getDestination(), 10).pass(1);
    drill.fault(Fault.Action.KILL, copy.getSource(), 1).pass(4);
    drill.finish();
    assertThat(drill.events(Event.Flowing.class))
        .as("the cut held 69 MB")
        .allMatch(flow -> flow.burstBytes() < 10 * Units.MB);
  }

  @Test
  void whatACutHeldDoesNotLandOnABudgetThatWasLoweredMeanwhile() {
    Drill drill = apart(ofLargeGuests(1), 50).pass(5);
    Attempt copy = aCopy(drill);
    drill.fault(Fault.Action.CUT, copy.getSource(), 8).pass(1);
    for (Link link : drill.ledger().fleet().site().crossings()) {
      var none = SetBudget.newBuilder().setLink(link.name()).setBytesPerS(0);
      drill.ask(Command.newBuilder().setSetBudget(none));
    }
    drill.pass(15);
    for (Link link : drill.ledger().fleet().site().crossings()) {
      drill.ask(Command.newBuilder().setSetBudget(SetBudget.newBuilder().setLink(link.name())));
    }
    drill.lookAtRacks();
    assertThat(drill.finish().aborts()).as("it stalls, and goes on").isZero();
    assertThat(drill.events(Event.Flowing.class))
        .allMatch(flow -> flow.burstBytes() < 10 * Units.MB);
  }

  @Test
  void statusShowsWhatIsCarriedBesideWhatIsLeased() {
    Drill drill = apart(ofLargeGuests(12), 0).pass(5);
    drill.fault(Fault.Action.CUT_HALLS, Fault.Kind.HALLS, 0.6).pass(1.5);
    Status.LinkStatus link = status(drill).links().getFirst();
    assertThat(link.migrationBytesPerS() / BUDGET_BYTES_PER_S).isGreaterThan(0.97);
    assertThat(link.carriedBytesPerS() / BUDGET_BYTES_PER_S).isBetween(0.65, 0.85);
  }

  @Test
  void anAgentRefusesLeasesThatPassTheBudget() {
    Tap greedy =
        (_, args, passOn) -> {
          args.replaceAll(
              arg -> arg instanceof ToAgent sent && sent.hasGrant() ? tripled(sent) : arg);
          return passOn.get();
        };
    assertThatThrownBy(
            () -> new Drill(Drill.hall(1), Spoilt.schedulers(_ -> greedy)).evacuate().finish())
        .hasMessageContaining("the leases on link add up to more than its budget");
  }

  private static ToAgent tripled(ToAgent message) {
    ToAgent.Builder changed = message.toBuilder();
    for (var order : changed.getGrantBuilder().getOrdersBuilderList()) {
      order.getLanesBuilderList().forEach(lane -> lane.setBytesPerS(3 * lane.getBytesPerS()));
    }
    return changed.build();
  }
}
