package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import waves.audit.evidence.Event;
import waves.control.proto.Attempt;
import waves.control.proto.Command;
import waves.control.proto.Cordon;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** What a leader says and does while it cannot hear a host, and once it can. */
class UnheardHostsTest {
  private final World world = Drill.hall(1);
  private final Drill drill = new Drill(world);

  @Test
  void aGuestThatBootsOnACutOffHostThatWasDeclaredOffCountsOnceTheCutEnds() {
    Runnable restorePower = drill.simulation.injector.cutPower("a0");
    drill.evacuate().pass(15).ask(Command.newBuilder().setResolveHostOff("a0"));
    restorePower.run();
    drill.fault(Fault.Action.CUT, "a0", 10);
    double healedS = drill.simulation.scene.nowS() + 10;
    drill.simulation.halls.host("a0").hypervisor.boot(world.site().vms().getFirst());
    assertThat(drill.lookAtRacks().status().racks().safeOnWord()).contains("r0");

    drill.until(() -> drill.simulation.scene.nowS() > healedS);
    assertThat(drill.lookAtRacks().status().racks().safe()).doesNotContain("r0");
  }

  @Test
  void aStoreIsNotSafeOnceAGuestOfItIsBootedOnACutOffHost() {
    assertThat(safeAfterABootOnB1(withAnIdleStoreInR1())).containsExactly("r0");
  }

  @Test
  void norOnceItIsBootedOnACordonedOne() {
    Drill night = withAnIdleStoreInR1();
    night.ask(Command.newBuilder().setCordon(Cordon.newBuilder().setHost("b1").setCordoned(true)));

    assertThat(safeAfterABootOnB1(night)).as("safe after the boot").containsExactly("r0");
  }

  private static List<String> safeAfterABootOnB1(Drill night) {
    night.fault(Fault.Action.CUT, "b1", 60).pass(10);
    Vm vm = night.simulation.scene.world.site().vms().getFirst();
    night.simulation.halls.host("b1").hypervisor.boot(vm);
    return night.pass(10).lookAtRacks().status().racks().safe();
  }

  @Test
  void norForAReadJustAfterTheAgentOfTheBootsHostFroze() {
    Drill night = withAnIdleStoreInR1().fault(Fault.Action.PAUSE, "b1", 60);
    Vm vm = night.simulation.scene.world.site().vms().getFirst();
    night.simulation.halls.host("b1").hypervisor.boot(vm);

    assertThat(night.lookAtRacks().status().racks().safe()).containsExactly("r0");
  }

  @Test
  void itIsSafeAgainOnlyOnceEverySilentHostIsDeclaredOff() {
    Drill night = withAnIdleStoreInR1();
    for (String host : List.of("a0", "b1")) {
      night.simulation.injector.cutPower(host);
    }
    night.pass(15).ask(Command.newBuilder().setResolveHostOff("b1"));
    assertThat(night.pass(5).lookAtRacks().racks().get(1).reasons())
        .singleElement()
        .asString()
        .startsWith("a0 has not listed its guests")
        .endsWith("`waves resolve --host-off a0`");

    night.ask(Command.newBuilder().setResolveHostOff("a0"));
    assertThat(night.pass(5).lookAtRacks().status().racks().safe()).containsExactly("r0", "r1");
  }

  private static Drill withAnIdleStoreInR1() {
    Site site =
        Drill.hall(1, vm -> vm.on("b0").withDisks(new VmDisks("nfs", 1L << 30, 0.0))).site();
    var store = new Store("nfs", "a", List.of("r1"), 0, "");
    var night = new Drill(World.asGuessed(site.withStores(List.of(store))));
    night.evacuate().pass(5).simulation.halls.host("b0").shutDown("vm0");
    assertThat(night.pass(150).lookAtRacks().status().racks().safe()).hasSize(2);
    return night;
  }

  @Test
  void aGuestThatLivesAndDiesUnseenAtItsDestinationIsGoneFromItsSource() {
    drill.at(
        Fault.Step.RECEIVED, move -> drill.fault(Fault.Action.CUT_IN, move.getDestination(), 10));
    drill.evacuate().untilSeen(Event.Stopped.class).pass(0.1);
    Attempt move = drill.ledger().attempts().ofVm("vm0").getFirst();
    drill.fault(Fault.Action.CUT, move.getDestination(), 10).simulation.injector.killCopies(move);
    SimulatedHost destination = drill.simulation.halls.host(move.getDestination());
    destination.hypervisor.boot(world.site().vms().getFirst());
    drill.pass(3);
    destination.shutDown("vm0");

    assertThat(drill.pass(30).ledger().fleet().get("vm0").present()).isFalse();
    assertThat(drill.status().getFirst().host()).isEqualTo("a0");
  }

  @Test
  void aRestartedSourceDoesNotWaitOutTheRollCallForAnotherMovesDeadDestination() {
    World two =
        Drill.hall(2, vm -> vm.name().equals("vm0") ? vm : vm.on("a0").withMemory(61L << 30));
    Drill night = Drill.losingSchedulersAtReady(two, 2).evacuate().untilSeen(Event.Stopped.class);
    String other = night.ledger().attempts().ofVm("vm1").getFirst().getDestination();
    night.pass(0.5).simulation.injector.cutPower(other);
    night.fault(Fault.Action.KILL, "a0", 1).until(() -> night.simulation.ledger() != null);

    assertThat(night.pass(2).runs("vm0")).hasSize(2);
  }
}
