package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Request;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** Which guests are called lost, and what the operator is told to do about them. */
class LostGuestsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingSaysToStartAGuestOnADiskThatMayNotBeItsOwn(boolean hasLocalDisk) {
    World world =
        Drill.hall(1, vm -> hasLocalDisk ? vm.withDisks(new VmDisks("", 1L << 30, 0.0)) : vm);
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.simulation.injector.cutPower("a0");
    drill.pass(30).ask(Command.newBuilder().setResolveHostOff("a0"));

    assertThat(drill.look(status -> status.vm("vm0")).reason())
        .contains(hasLocalDisk ? "only that host can start it" : "only if every disk");
    assertThat(drill.lookAtRacks().status().verdict().troubles().toString())
        .contains("waves why vm0")
        .doesNotContain("any host");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "destination"})
  void aGuestThatHasMovedSinceTheBackupIsNotLost(String lateHost) {
    Drill drill = Drill.restorable(Drill.hall(1));
    int backup = backUpWithADrain(drill);
    String destination = drill.pass(60).ledger().fleet().get("vm0").host().name();

    drill.fault(Fault.Action.KILL, lateHost.equals("source") ? "a0" : destination, 200);
    drill.restore(backup).pass(240);

    assertThat(drill.ledger().fleet().residents(destination)).containsExactly("vm0");
    assertThat(drain(drill)).returns(0, Request::getVmsLost).returns(1, Request::getMoved);
  }

  @Test
  void oneThatHasDiedSinceIsLostThoughItIsBootedElsewhereLater() {
    Drill drill = Drill.restorable(Drill.hall(1));
    int backup = backUpWithADrain(drill);
    drill.simulation.halls.host("a0").shutDown("vm0");

    drill.restore(backup).pass(30);
    drill.simulation.halls.host("a1").hypervisor.boot(Drill.hall(1).site().vms().getFirst());

    assertThat(drain(drill.pass(30))).returns(1, Request::getVmsLost).returns(0, Request::getMoved);
  }

  /** The backup has the drain of a0, and no attempt yet. */
  private static int backUpWithADrain(Drill drill) {
    drill.survey(Drill.hall(1).site());
    drill.ask(Command.newBuilder().setSetPaused(true));
    drill.simulation.begin(Command.newBuilder().setDrain(AskDrain.newBuilder().addHosts("a0")));
    int backup = drill.pass(1).simulation.log.size();
    drill.ask(Command.newBuilder().setSetPaused(false));
    return backup;
  }

  private static Request drain(Drill drill) {
    return drill.ledger().fleet().hostDrains().all().getFirst();
  }
}
