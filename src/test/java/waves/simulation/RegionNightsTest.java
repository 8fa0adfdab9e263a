package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.planner.api.ClusterView;
import waves.scheduler.api.DrainStatus;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.Fault;
import waves.world.World;

/** Nights and drains in a cluster that is large enough for side plans. */
class RegionNightsTest {
  /** A hall of this many VMs, beside one of 15,000 idle ones that it has no link to. */
  private static Drill surveyed(int vms) {
    return surveyed(Drill.hall(vms).site());
  }

  private static Drill surveyed(Site small) {
    return surveyed(small, 15_000, Policies.waves(Order.GRAPH));
  }

  static Drill surveyed(Site small, int idleVms, Parts parts) {
    List<Host> hosts = new ArrayList<>(small.hosts());
    List<Vm> all = new ArrayList<>(small.vms());
    IntStream.range(0, idleVms / 50)
        .forEach(i -> hosts.add(new Host("c" + i, "c", "r" + i / 10, 64L << 30, 16, 3e9)));
    IntStream.range(0, idleVms)
        .forEach(i ->
            all.add(
                new Vm(
                    "idle" + i,
                    "c" + i % (idleVms / 50),
                    1L << 30,
                    1,
                    "",
                    "",
                    "",
                    0.3,
                    0.99,
                    0.0,
                    null,
                    List.of())));
    Site site = small.withHosts(hosts).withVms(all);
    var drill = new Drill(World.asGuessed(site), parts);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(site)));
    return drill.pass(5);
  }

  private static Command.Builder drain(AskDrain.Builder asked) {
    return Command.newBuilder().setDrain(asked);
  }

  @Test
  void aNightAndDrainsWithinAndBetweenHallsAllEndThoughTheLeaderDies() {
    Drill drill = surveyed(30);
    drill.ask(drain(AskDrain.newBuilder().addHosts("a0").addToHalls("b")));
    drill.ask(drain(AskDrain.newBuilder().addHosts("c0")));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    drill.pass(8).fault(Fault.Action.KILL, Fault.Kind.LEADER, 2);
    String filled = drill.pass(8).ledger().fleet().get("vm0").host().name();
    drill.ask(drain(AskDrain.newBuilder().addHosts(filled).setPriority(1)));

    assertThat(drill.pass(45).lookAtRacks().drains())
        .hasSize(4)
        .allMatch(one -> one.state() == DrainStatus.State.DONE);
    drill.finish();
  }

  @Test
  void theQuietestVmsOfALargeEvacuationBeginWhileItsMainPlanIsBeingMade() {
    Site site = Drill.hall(1_050).site();
    List<Flow> talkers =
        IntStream.range(0, 500)
            .mapToObj(i -> new Flow("vm" + 2 * i, "vm" + (2 * i + 1), Units.GBPS))
            .toList();
    var slow = new AtomicBoolean();
    Parts waves = Policies.waves(Order.GRAPH);
    Drill drill =
        surveyed(
            site.withTraffic(talkers),
            15_000,
            cluster -> waves.dispatcher(withNoMainPlanWhile(slow, cluster)));
    slow.set(true);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));

    assertThat(drill.pass(1).ledger().attempts().all())
        .isNotEmpty()
        .allMatch(attempt -> Integer.parseInt(attempt.getVm().substring(2)) >= 1_000);
  }

  /** The work of a main plan is the only one that a {@code Replanner} hands over. */
  private static ClusterView withNoMainPlanWhile(AtomicBoolean slow, ClusterView cluster) {
    return Reflection.newProxy(
        ClusterView.class,
        (_, method, arguments) ->
            slow.get()
                    && method.getName().equals("background")
                    && arguments[0].getClass().getName().contains("Replanner")
                ? null
                : method.invoke(cluster, arguments));
  }

  @Test
  void aVmThatASidePlanCannotPlaceIsShownAsBlockedAndGoesOnceThereIsRoom() {
    Drill drill = surveyed(1);
    Cordon.Builder cordon = Cordon.newBuilder().setHost("a1");
    drill.ask(Command.newBuilder().setCordon(cordon.setCordoned(true)));
    drill.ask(drain(AskDrain.newBuilder().addHosts("a0")));
    assertThat(drill.pass(3).lookAtRacks().drains().getFirst().blocked()).isOne();

    drill.ask(Command.newBuilder().setCordon(cordon.setCordoned(false)));
    assertThat(drill.pass(15).runs("vm0")).containsExactly("a0", "a1");
  }

  @Test
  void aVmThatLosesItsRoomAfterItsSidePlanIsShownAsBlocked() {
    Drill drill = surveyed(1);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(drain(AskDrain.newBuilder().addHosts("a0")));
    Cordon.Builder cordon = Cordon.newBuilder().setHost("a1");
    drill.pass(1).ask(Command.newBuilder().setCordon(cordon.setCordoned(true)));
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(15).lookAtRacks().drains().getFirst().blocked()).isOne();

    drill.ask(Command.newBuilder().setCordon(cordon.setCordoned(false)));
    assertThat(drill.pass(15).runs("vm0")).containsExactly("a0", "a1");
  }

  @Test
  void aVmWhoseCommitIsRevertedLateIsPlannedAgain() {
    Drill drill = surveyed(2);
    drill.at(
        Fault.Step.RESUME,
        attempt -> drill.fault(Fault.Action.CUT_OUT, attempt.getDestination(), 2));
    drill.ask(drain(AskDrain.newBuilder().addHosts("a0").addToHalls("b")));
    drill.until(() -> drill.runs("vm0").size() == 2);
    String first = drill.runs("vm0").getLast();
    Runnable powerOn = drill.pass(1).simulation.injector.cutPower(first);
    drill.pass(10);
    powerOn.run();
    drill.pass(5).simulation.injector.cutPower(first);
    drill.ask(Command.newBuilder().setResolveVm("vm0").setAnyway(true));

    assertThat(drill.pass(40).runs("vm0")).startsWith("a0", first, "a0").hasSize(4);
  }

  @Test
  void aNewLeaderForecastsANightThatFitsInASidePlan() {
    Drill drill = surveyed(30);
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    drill.pass(1).fault(Fault.Action.KILL, Fault.Kind.LEADER, 2);
    assertThat(drill.pass(4).look(reader -> reader.snapshot().status()).finishEpochMs())
        .isNotNull();
  }

  @Test
  void aGroupWhoseOwnChatterWouldStopItIsNotSplit() {
    Drill drill = surveyed(PlanAndNightTest.talking(PlanAndNightTest.toStage(5), 6).site());
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    assertThat(drill.pass(120).ledger().fleet().vmsLeft()).isEqualTo(5);
    assertThat(drill.look(reader -> reader.vm("vm0")).reason()).contains("chatter");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.99})
  void aDrainFindsTheOneFastHostThoughManyHaveMoreRoom(double throttle) {
    Site site =
        Drill.hall(1, vm -> vm.withLimits(0.3, throttle).withGuesses(300 * Units.MB, null)).site();
    List<Host> hosts = new ArrayList<>(site.hosts());
    IntStream.range(0, 20)
        .forEach(i -> hosts.add(new Host("slow" + i, "a", "slow", 128L << 30, 16, Units.GBPS)));
    Drill drill = surveyed(site.withHosts(hosts));
    drill.ask(drain(AskDrain.newBuilder().addHosts("a0")));
    assertThat(drill.pass(20).runs("vm0")).containsExactly("a0", "a1");
  }

  @Test
  void aTalkerWaitsWhileItsPeersDisksFillTheLinks() {
    Drill drill = surveyed(SeedingTest.talkingToVmsWithDisks());
    drill.ask(Command.newBuilder().setSetPreparing(true));
    drill.pass(3).ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    assertThat(drill.pass(10).runs("vm0")).hasSize(1);
    assertThat(drill.runs("vm1")).hasSize(2);
  }

  @Test
  void anUrgentDrainInASmallerClusterDoesNotWaitForThePlanThatIsBeingMade() {
    var holdsNextPlan = new AtomicBoolean();
    List<Supplier<?>> held = new ArrayList<>();
    Tap slow =
        (method, _, passOn) ->
            method.equals("background") && holdsNextPlan.getAndSet(false)
                ? held.add(passOn)
                : passOn.get();
    Drill drill = surveyed(Drill.hall(4).site(), 1_000, Spoilt.schedulers(_ -> slow));
    holdsNextPlan.set(true);
    drill.ask(drain(AskDrain.newBuilder().addHosts("a1").addToHalls("b")));
    drill.pass(1).ask(drain(AskDrain.newBuilder().addHosts("a0").setPriority(1)));
    assertThat(drill.pass(8).runs("vm0")).hasSize(2);
    assertThat(drill.runs("vm1")).hasSize(1);
    var _ = held.getFirst().get();
    assertThat(drill.pass(8).runs("vm1")).hasSize(2);
    assertThat(drill.runs("vm0")).hasSize(2);
  }
}
