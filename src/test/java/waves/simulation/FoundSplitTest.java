package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.SplitState;
import waves.control.proto.SteerDrain;
import waves.planner.api.Directives;
import waves.planner.cost.Backlog;
import waves.scheduler.api.VmStatus;
import waves.site.Host;
import waves.site.Link;
import waves.site.Moment;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** A group that no move has split: vm0 runs in the target hall, and vm1 has yet to leave. */
class FoundSplitTest {
  private static final double LIMIT_S = 100;

  private static Site site(UnaryOperator<Vm> behind) {
    Site site = Drill.hall(2, vm -> Drill.inGroup(vm).withMemory(48L << 30)).site();
    return site.withVms(List.of(site.vms().getFirst().on("b0"), behind.apply(site.vms().getLast())))
        .withHosts(site.hosts().stream().map(host -> host.withMemory(128L << 30)).toList())
        .withLimits(site.limits().withMaxSplit(LIMIT_S));
  }

  @Test
  @KnownBug(value = "found-split-group-has-a-member-that-cannot-move", failsWith = "a1")
  void itTurnsBackIfTheRoundTripIsTooLongForOneMember() {
    World world = World.asGuessed(site(vm -> vm.withLimits(0.12, 0.99)));
    Drill drill = new Drill(world, Policies.waves(Order.GRAPH), 0.047).evacuate();

    assertThat(drill.pass(LIMIT_S).runs("vm0")).containsExactly("b0", "a1");
  }

  @Test
  void noMemberGoesToAndFroIfTheRoundTripIsTooLongForOneOnEachSide() {
    Site site = Drill.hall(3, Drill::inGroup).site().withStaging();
    List<Vm> vms = site.vms();
    World world =
        World.asGuessed(
            site.withLimits(site.limits().withMaxSplit(LIMIT_S))
                .withVms(
                    List.of(
                        vms.get(0).on("b0").withLimits(0.12, 0.99),
                        vms.get(1).withLimits(0.12, 0.99),
                        vms.get(2))));
    Drill drill = new Drill(world, Policies.waves(Order.GRAPH), 0.047).evacuate();

    assertThat(drill.pass(10 * LIMIT_S).runs("vm2")).hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"window", "spread", "pause"})
  void noSafeMemberIsTurnedIntoTheHallInVain(String hindrance) {
    Site site =
        site(vm ->
            hindrance.equals("window")
                ? vm.withRules(vm.rules().withWindow(Moment.after(3 * LIMIT_S), null))
                : vm.withColdMoveReason("it has a GPU"));
    if (hindrance.equals("spread")) {
      site = site.withVms(List.of(spread("db", "b0"), spread("ml", "b1"), site.vms().getLast()));
    }
    Drill drill = new Drill(World.asGuessed(site)).evacuate();
    if (hindrance.equals("pause")) {
      drill.ask(
          Command.newBuilder()
              .setSteerDrain(SteerDrain.newBuilder().setName("evacuation").setPause("wait")));
    }
    for (int step = 0; step < 3 * LIMIT_S; step += 5) {
      assertThat(drill.pass(5).ledger().fleet().splits()).noneMatch(SplitState::getRetreating);
    }

    assertThat(drill.events(Event.Receiving.class)).noneMatch(copy -> copy.host().startsWith("a"));
  }

  private static Vm spread(String name, String host) {
    return new Vm(name, host, 4L << 30, 2, "", "group", "apart", 0.3, 0.99, null, null, List.of());
  }

  @Test
  @KnownBug(value = "dying-destinations-keep-a-group-split", failsWith = "was split for")
  void itIsWholeInTimeThoughOneDestinationAfterAnotherDies() {
    var death =
        new Fault(
            0,
            Fault.Action.KILL_HYPERVISOR,
            Fault.Target.of(Fault.Kind.BUSY_DESTINATION),
            1,
            Fault.Step.STOPPED,
            0);
    Drill drill = new Drill(World.asGuessed(site(UnaryOperator.identity()))).evacuate();
    for (int deaths = 1; deaths <= 2; deaths++) {
      int wanted = deaths;
      drill.simulation.injector.inject(death);
      drill.until(() -> drill.events(Event.Crashed.class).size() >= wanted);
    }

    assertThat(drill.judge().findings()).isEmpty();
  }

  /** Their members need 58 s and 72 s of the one port, and the second is split 40 s later. */
  @Test
  void ofTwoThatArePressedTheOneWhoseLimitComesFirstGoesFirst() {
    Site base = site(UnaryOperator.identity());
    List<Host> hosts =
        List.of(
            base.hosts().get(0),
            base.hosts().get(1),
            new Host("b0", "b", "r0", 128L << 30, 16, 2.5 * Units.GBPS));
    List<Vm> vms =
        List.of(
            member("first-across", "b0", 1, "first"),
            member("first-behind", "a0", 16, "first"),
            member("second-across", "b0", 1, "second"),
            member("second-behind", "a1", 20, "second"));
    Site both = base.withHosts(hosts).withVms(vms);
    Site one =
        both.withVms(
            vms.stream()
                .map(vm -> vm.name().startsWith("first") ? vm : vm.withoutGroup())
                .toList());
    Drill drill = new Drill(World.asGuessed(one)).evacuate().pass(40);
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(both)));

    assertThat(drill.judge().findings()).isEmpty();
  }

  private static Vm member(String name, String host, long gib, String group) {
    return new Vm(
        name, host, gib << 30, 2, "", group, "", 0.3, 0.99, 5 * Units.MB, null, List.of());
  }

  private static Site withAMemberInAFurtherHall(double gbps) {
    Site two = site(UnaryOperator.identity());
    return two.withHosts(
            Lists.asList(
                new Host("c0", "c", "c0", 64L << 30, 16, gbps * Units.GBPS),
                two.hosts().toArray(Host[]::new)))
        .withLinks(List.of(two.links().getFirst(), new Link("far", "b", "c", gbps * Units.GBPS, 0)))
        .withVms(List.of(two.vms().getFirst().on("c0"), two.vms().getLast()));
  }

  @Test
  void itIsNamedUntilItIsAskedToMoveAndPlannedForWhole() {
    Site site = withAMemberInAFurtherHall(1);
    var drill = new Drill(World.asGuessed(site));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));

    assertThat(drill.pass(5).lookAtRacks().status().warnings())
        .anyMatch(text -> text.contains("runs in a and c"));
    assertThat(Backlog.of(site, 0).goals()).containsOnlyKeys("vm0", "vm1");
  }

  /** That member's 48 GiB need 589 s of its link's budget, so no schedule could keep the limit. */
  @Test
  void itIsNamedAsSplitThoughThatHallIsNoPartOfTheEvacuation() {
    Site site = withAMemberInAFurtherHall(1);
    Drill drill = new Drill(World.asGuessed(site)).evacuate().pass(2 * LIMIT_S);
    assertThat(drill.ledger().fleet().splits()).as("split groups").isNotEmpty();

    assertThat(drill.lookAtRacks().status().verdict().caveats())
        .anyMatch(caveat -> caveat.words().contains("split for too long"));
    assertThat(drill.judge().findings()).containsOnlyKeys("affinity");
    assertThat(drill.ledger().fleet().all()).allMatch(vm -> vm.host().hall().equals("b"));
  }

  @Test
  void itIsJoinedThoughOneOfItsHallsIsNoPartOfTheEvacuation() {
    Drill drill = new Drill(World.asGuessed(withAMemberInAFurtherHall(25))).evacuate().pass(10);
    assertThat(drill.ledger().fleet().splits()).as("split groups").isNotEmpty();

    assertThat(drill.judge().findings()).isEmpty();
    assertThat(drill.ledger().fleet().all()).allMatch(vm -> vm.host().hall().equals("b"));
  }

  @Test
  void aMemberThereThatCannotFollowIsCalledBlockedAndItsMateLeaves() {
    Site site = withAMemberInAFurtherHall(25);
    Vm far = site.vms().getFirst();
    Vm picky = far.withRules(far.rules().withPlacement(List.of("gpu"), false, ""));
    Drill drill =
        new Drill(World.asGuessed(site.withVms(List.of(picky, site.vms().getLast())))).evacuate();

    VmStatus status = drill.pass(2 * LIMIT_S).look(reader -> reader.vm("vm0"));

    assertThat(status.state()).isEqualTo(VmStatus.State.BLOCKED);
    assertThat(status.reason()).contains("cannot follow group");
    assertThat(drill.ledger().events().blocked()).containsExactly("vm0");
    assertThat(drill.ledger().fleet().get("vm1").host().hall()).isEqualTo("b");
    assertThat(drill.lookAtRacks().status().vms().blocked()).as("of the evacuation's").isZero();
  }

  @Test
  void aNewMateOnASilentHostStartsNoCopyInAPause() {
    Site grouped = site(UnaryOperator.identity());
    Site apart = grouped.withVms(grouped.vms().stream().map(Vm::withoutGroup).toList());
    Drill drill = new Drill(World.asGuessed(apart)).evacuate();
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.pass(25).simulation.injector.cutPower("b0");
    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(grouped)));

    assertThat(drill.pass(60).events(Event.Sending.class)).isEmpty();
  }

  @Test
  void itTurnsRoundAgainThoughTheMemberThatStayedHasASeed() {
    Site site = site(vm -> vm.withDisks(new VmDisks("", 20L << 30, null)));
    Vm stuck = site.vms().getFirst().withColdMoveReason("it has a GPU");
    List<String> toTurn = new ArrayList<>();
    Tap turning =
        (_, _, passOn) -> {
          Object result = passOn.get();
          if (result instanceof Directives directives && !toTurn.isEmpty()) {
            directives.retreats.add(toTurn.removeFirst());
          }
          return result;
        };
    World world = World.asGuessed(site.withVms(List.of(stuck, site.vms().getLast())));
    Drill drill = new Drill(world, Spoilt.dispatchers(() -> turning)).evacuate().pass(5);
    toTurn.add("group");
    drill.until(() -> drill.ledger().fleet().get("vm0").goal() != null);

    assertThat(drill.pass(3 * LIMIT_S).runs("vm1")).hasSize(2);
  }

  @Test
  void theAuditLetsAGroupFollowAMemberThatLeftADrainedHostCold() {
    Site site = site(UnaryOperator.identity());
    Vm cold = site.vms().getFirst().on("a0");
    Site whole = site.withVms(List.of(cold, site.vms().getLast()));
    var drill = new Drill(World.asGuessed(whole));
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(whole)));
    drill
        .pass(5)
        .ask(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0").addToHalls("b")));
    drill.simulation.halls.host("a0").shutDown("vm0");
    drill.pass(3).simulation.halls.host("b0").hypervisor.boot(cold);
    drill
        .pass(3)
        .ask(
            Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setName("a0").setEnd(true)));

    assertThat(drill.judge().findings()).doesNotContainKey("durable");
  }
}
