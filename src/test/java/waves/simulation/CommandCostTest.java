package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.leader.LeaderView;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.Evacuate;
import waves.control.proto.MoveVms;
import waves.planner.api.ClusterView;
import waves.planner.work.Goal;
import waves.scheduler.api.VmStatus;
import waves.site.Site;

/** In a large cluster, a {@code move} or a {@code cancel} costs only what it changes. */
class CommandCostTest {
  private static final int VMS = 12;
  private static final int LARGE = 1_000;
  private static final int VERY_LARGE = 15_000;

  /** Enough for every move, and too short for the plan that would mend a wrong queue. */
  private static final double NIGHT_S = 40;

  /** The moves of one admission reach their hosts in any order. */
  private static final double ONE_BATCH_S = 0.001;

  private int plans;

  /** A paused evacuation, whose plans are all made. */
  private Drill paused(Site small, int idleVms) {
    Parts waves = Policies.waves(Order.GRAPH);
    Drill drill =
        RegionNightsTest.surveyed(small, idleVms, cluster -> waves.dispatcher(counted(cluster)));
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(Command.newBuilder().setEvacuate(Evacuate.getDefaultInstance()));
    drill.pass(100);
    plans = 0;
    return drill;
  }

  private ClusterView counted(ClusterView cluster) {
    return Reflection.newProxy(
        ClusterView.class,
        (_, method, arguments) -> {
          plans += method.getName().startsWith("backlog") ? 1 : 0;
          return method.invoke(cluster, arguments);
        });
  }

  private static Command.Builder move(String vm, boolean first) {
    return Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setFirst(first));
  }

  private static Command.Builder cancel(String vm) {
    return Command.newBuilder().setCancel(Cancel.newBuilder().addVms(vm));
  }

  private static Command.Builder any(Random random) {
    String vm = "vm" + random.nextInt(VMS);
    return random.nextInt(3) == 0 ? cancel(vm) : move(vm, random.nextBoolean());
  }

  private static Map<String, Goal> goals(Drill drill) {
    Map<String, Goal> goals = new HashMap<>();
    IntStream.range(0, VMS)
        .mapToObj(i -> "vm" + i)
        .forEach(vm -> goals.compute(vm, (_, _) -> drill.ledger().fleet().get(vm).goal()));
    return goals;
  }

  private static List<String> begun(Drill drill) {
    return drill.events(Event.Receiving.class).stream().map(Event.Receiving::vm).toList();
  }

  private static long checks(Drill drill) {
    return drill.view(LeaderView::listingsChecked, core -> core::read);
  }

  @ParameterizedTest
  @ValueSource(ints = {LARGE, VERY_LARGE})
  void itBringsNoPlanAndNoSweepOfTheHosts(int idleVms) {
    Drill drill = paused(Drill.hall(VMS).site(), idleVms);
    // A very large cluster's main plan follows any change, but rests for 5 s or more in between.
    drill.ask(move("vm0", false));
    long checks = checks(drill.pass(1));
    plans = 0;
    List<Command.Builder> commands =
        List.of(cancel("vm1"), move("vm2", true), move("vm3", false), move("vm1", true));
    commands.forEach(command -> drill.pass(0.5).ask(command));

    assertThat(checks(drill.pass(1)) - checks).isBetween(4L, 2L * VMS);
    assertThat(plans).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "4,true", "5,true", "6,true"})
  void theVmsThatAreDueMoveAndThosePutFirstLead(long seed, boolean amongPlans) {
    Site site = Drill.hall(VMS).site();
    Drill drill = paused(site, LARGE);
    var random = new Random(seed);
    for (int i = 0; i < 20; i++) {
      if (amongPlans && random.nextInt(4) == 0) {
        var cordon = Cordon.newBuilder().setHost("c0").setCordoned(random.nextBoolean());
        drill.ask(Command.newBuilder().setCordon(cordon));
      }
      drill.pass(random.nextDouble(0.05)).ask(any(random));
    }
    Map<String, Goal> goals = goals(drill.pass(2));
    drill.ask(Command.newBuilder().setSetPaused(false));

    assertThat(begun(drill.pass(NIGHT_S))).containsExactlyInAnyOrderElementsOf(goals.keySet());
    ToIntFunction<Event.Receiving> priority = one -> requireNonNull(goals.get(one.vm())).priority();
    for (Event.Receiving one : drill.events(Event.Receiving.class)) {
      assertThat(drill.events(Event.Receiving.class))
          .filteredOn(other -> priority.applyAsInt(other) < priority.applyAsInt(one))
          .allMatch(other -> other.atS() > one.atS() - ONE_BATCH_S);
    }
    assertThat(goals(drill)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,1000", "2,1000", "3,1000", "4,1000", "5,15000", "6,15000"})
  void noVmIsForgottenThoughCommandsHitMovesUnderWay(long seed, int idleVms) {
    Drill drill =
        paused(
            Drill.hall(VMS, vm -> vm.name().compareTo("vm7") < 0 ? vm : Drill.inGroup(vm)).site(),
            idleVms);
    var random = new Random(seed);
    drill.ask(Command.newBuilder().setSetPaused(false));
    for (int i = 0; i < 40; i++) {
      drill.pass(random.nextDouble(0.4)).ask(any(random));
    }
    assertThat(goals(drill.pass(NIGHT_S))).isEmpty();
  }

  @Test
  void aSettingBringsNoSweepEither() {
    Drill drill = paused(Drill.hall(VMS).site(), LARGE);
    long checks = checks(drill);
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("c0").setCordoned(true)));

    assertThat(checks(drill.pass(1)) - checks).isLessThan(VMS);
  }

  @Test
  void aMoveThatNoPlanHasIsPlannedAtOnce() {
    Drill drill = paused(Drill.hall(VMS).site(), LARGE);
    drill.ask(cancel("vm1"));
    drill.pass(70);
    assertThat(plans).as("the plan that gives the room of vm1 away").isOne();

    drill.ask(move("vm1", true));
    drill.pass(1).ask(Command.newBuilder().setSetPaused(false));
    assertThat(begun(drill.pass(2))).contains("vm1");
  }

  @Test
  void aBlockedVmIsNoLongerShownSoOnceItIsCancelled() {
    Drill drill = paused(Drill.hall(1).site(), LARGE);
    for (String host : List.of("b0", "b1")) {
      drill.ask(
          Command.newBuilder().setCordon(Cordon.newBuilder().setHost(host).setCordoned(true)));
    }
    assertThat(drill.pass(2).look(reader -> reader.vm("vm0")).state())
        .isEqualTo(VmStatus.State.BLOCKED);

    drill.ask(cancel("vm0"));
    assertThat(drill.pass(1).lookAtRacks().status().vms().blocked()).isZero();
  }
}
