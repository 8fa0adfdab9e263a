package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.control.proto.MoveVms;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.DrainStatus;
import waves.world.World;

/** Moves to targets and drains that put their VMs back, through the whole cluster. */
class TargetedMovesNightsTest {
  private static Drill surveyed(int vms) {
    World world = Drill.hall(vms);
    var drill = new Drill(world);
    drill.simulation.begin(Command.newBuilder().setSurvey(Inventories.encode(world.site())));
    return drill.pass(30);
  }

  private static Command.Builder move(String vm, String to) {
    return Command.newBuilder().setMove(MoveVms.newBuilder().addVms(vm).setTo(to));
  }

  @Test
  void eachVmLandsInItsTarget() {
    Drill drill = surveyed(4);
    drill.ask(move("vm0", "a2"));
    drill.ask(move("vm1", "b/r3"));
    drill.ask(move("vm2", "b"));
    drill.pass(30);
    assertThat(drill.runs("vm0")).containsExactly("a0", "a2");
    assertThat(drill.runs("vm1")).containsExactly("a1", "b3");
    assertThat(drill.runs("vm2").getLast()).startsWith("b");
    assertThat(drill.lookAtRacks().drains())
        .hasSize(3)
        .allMatch(one -> one.state() == DrainStatus.State.ENDED && one.moved() == 1);
  }

  @Test
  void aVmWaitsForItsTargetAndSaysWhy() {
    Drill drill = surveyed(2);
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.ask(move("vm0", "a2"));
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a2").setCordoned(true)));
    drill.ask(Command.newBuilder().setSetPaused(false));
    assertThat(drill.pass(20).status().getFirst().reason())
        .contains("host \"a2\"", "waves cordon --undo a2");
    drill.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("a2")));
    assertThat(drill.pass(20).runs("vm0")).containsExactly("a0", "a2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWholeHallIsPatchedWithTwoMovesForEachVm(int atOnce) {
    Drill drill = surveyed(8);
    drill.ask(
        Command.newBuilder()
            .setDrain(AskDrain.newBuilder().setHall("a").setAtOnce(atOnce).setPutBack(true)));
    for (int second = 0; second < 300; second += 2) {
      for (String host :
          drill.pass(2).lookAtRacks().drains().getFirst().hostsAt(DrainStatus.Stage.EMPTY).stream()
              .limit(1)
              .toList()) {
        drill.ask(Command.newBuilder().setSteerDrain(SteerDrain.newBuilder().setDone(host)));
      }
    }
    assertThat(drill.lookAtRacks().drains())
        .singleElement()
        .matches(one -> one.state() == DrainStatus.State.ENDED && one.reason() == null);
    for (int i = 0; i < 8; i++) {
      assertThat(drill.runs("vm" + i)).hasSize(3).endsWith("a" + i);
    }
  }
}
