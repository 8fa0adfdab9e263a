package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.site.Site;
import waves.site.Units;
import waves.site.VmDisks;
import waves.world.Fault;
import waves.world.World;

/** A pair with local disks, which is split when a destination loses its guest in the commit. */
class TurningWithDisksTest {
  private static final double LIMIT_S = 100;

  private static Drill split(VmDisks first, VmDisks second) {
    World world =
        Drill.hall(2, vm -> Drill.inGroup(vm).withDisks(vm.name().equals("vm0") ? first : second));
    Site site = world.site();
    var drill = new Drill(world.withSite(site.withLimits(site.limits().withMaxSplit(LIMIT_S))));
    drill.simulation.injector.inject(
        new Fault(
            0,
            Fault.Action.KILL_HYPERVISOR,
            Fault.Target.of(Fault.Kind.BUSY_DESTINATION),
            1,
            Fault.Step.RESUME,
            0));
    return drill.evacuate().until(() -> !drill.ledger().fleet().splits().isEmpty());
  }

  private static VmDisks local(long gibibytes) {
    return new VmDisks("", gibibytes << 30, 2 * Units.MB);
  }

  @Test
  void itGoesOnWhileADiskIsCopiedIfTheWayBackHasOneToo() {
    assertThat(split(local(105), local(105)).pass(LIMIT_S).ledger().fleet().splits()).isEmpty();
  }

  @Test
  void itTurnsBackIfOnlyTheWayOnHasADiskThatTakesTooLong() {
    Drill drill = split(local(200), VmDisks.UNSTATED);

    assertThat(drill.pass(LIMIT_S).ledger().fleet().all())
        .allMatch(vm -> vm.host().hall().equals("a"));
  }
}
