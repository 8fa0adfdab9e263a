package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.evidence.Event;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Cancel;
import waves.control.proto.Command;
import waves.control.proto.MoveVms;
import waves.control.proto.Transfer;
import waves.site.Host;
import waves.site.Site;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** A guest that was booted elsewhere, while the log still has it on a silent host. */
class SightingsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMateOfItsSpreadGroupJoinsIt(boolean inMidCopy) {
    World hall = Drill.hall(2, SightingsTest::spread);
    World world = hall.withSite(hall.site().withHosts(hall.site().hosts().subList(0, 4)));
    var drill = new Drill(world);
    drill.survey(world.site());
    drill.pass(5).simulation.injector.cutPower("a1");
    Runnable boot =
        () -> drill.simulation.halls.host("b0").hypervisor.boot(world.site().vms().getLast());
    if (!inMidCopy) {
      boot.run();
    }
    drill
        .pass(10)
        .simulation
        .begin(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    if (inMidCopy) {
      drill.untilSeen(Event.Sending.class);
      boot.run();
    }

    assertThat(drill.pass(60).runs("vm0")).containsExactly("a0");
    drill.simulation.halls.host("b0").hypervisor.delete("vm1");
    assertThat(drill.pass(60).runs("vm0")).containsExactly("a0", "b0");
  }

  /** The VM's earlier attempt stays open, since its destination has lost power. */
  @Test
  void filesMayMeanwhileDropTheDestinationOfASeed() {
    World world = Drill.hall(2, vm -> spread(vm).withDisks(new VmDisks("", 20L << 30, 0.0)));
    Site site = world.site();
    var drill = new Drill(world);
    drill.survey(site);
    drill.simulation.injector.cutPower("a1");
    drill.simulation.halls.host("a2").hypervisor.boot(site.vms().getLast());
    drill
        .pass(10)
        .simulation
        .begin(Command.newBuilder().setMove(MoveVms.newBuilder().addVms("vm0")));
    String dead = seededOn(drill.untilSeen(Event.Sending.class));
    drill.simulation.injector.cutPower(dead);
    String dropped = seededOn(drill.until(() -> !List.of("", dead).contains(seededOn(drill))));
    List<Host> others = site.hosts().stream().filter(one -> !one.name().equals(dropped)).toList();

    drill.ask(Command.newBuilder().setSurvey(Inventories.encode(site.withHosts(others))));

    assertThat(drill.pass(120).runs("vm0")).hasSize(2).doesNotContain(dead, dropped);
  }

  @Test
  void aGuestThatComesAndGoesOnACutOffDestinationIsNotFoundThereLater() {
    World world = Drill.hall(1);
    Vm vm = world.site().vms().getFirst();
    var drill = new Drill(world).evacuate().untilSeen(Event.Sending.class);
    String destination = drill.events(Event.Receiving.class).getFirst().host();
    drill.fault(Fault.Action.CUT_OUT, destination, 8);
    drill.ask(Command.newBuilder().setCancel(Cancel.newBuilder().setEverything(true)));
    drill.untilSeen(Event.Destroyed.class).pass(0.01).simulation.halls.host("a0").shutDown("vm0");

    drill.simulation.halls.host(destination).hypervisor.boot(vm);
    drill.pass(2).simulation.halls.host(destination).shutDown("vm0");

    assertThat(drill.pass(8).status().getFirst().host()).isEqualTo("a0");
  }

  private static String seededOn(Drill drill) {
    return drill.ledger().transfers().seedOf("vm0") instanceof Transfer seed
        ? seed.getDestination()
        : "";
  }

  static Vm spread(Vm vm) {
    return new Vm(
        vm.name(), vm.host(), 16L << 30, 2, "", "", "apart", 0.3, 0.99, 0.0, null, List.of());
  }
}
