package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.audit.Summary;
import waves.control.ledger.Transfers;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.World;

/** Disks that move, from the request to the clearing up. Each takes about 17 s to seed. */
final class SeedingTest {
  private static final long DISK_BYTES = 20L << 30;

  private static World hall(int vms) {
    return Drill.hall(vms, SeedingTest::withLocalDisk);
  }

  private static Vm withLocalDisk(Vm vm) {
    return vm.withDisks(new VmDisks("", DISK_BYTES, 2 * Units.MB));
  }

  private static Drill preparing(World world) {
    var drill = new Drill(world);
    drill.simulation.prepare(2, _ -> {});
    return drill;
  }

  private static Transfers transfers(Drill drill) {
    return requireNonNull(drill.simulation.ledger()).transfers();
  }

  @Test
  void anUnpreparedNightSeedsEachDiskBeforeItsGuestMoves() {
    Drill drill = new Drill(hall(4)).evacuate();
    Summary summary = drill.finish();
    assertThat(summary.findings()).isEmpty();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.aborts()).isZero();
    assertThat(summary.diskTb() * 1e12).isBetween(4.0 * DISK_BYTES, 4.05 * DISK_BYTES);
    assertThat(transfers(drill.pass(5)).all()).isEmpty();
    assertThat(transfers(drill).setAside()).hasSize(4);
  }

  @Test
  void aPreparedNightCarriesOnlyLateWrites() {
    Summary summary = preparing(hall(4)).pass(60).evacuate().finish();
    assertThat(summary.findings()).isEmpty();
    assertThat(summary.moved()).isEqualTo(4);
    assertThat(summary.prepareS()).isBetween(20.0, 40.0);
    assertThat(summary.prepareTb() * 1e12).isBetween(4.0 * DISK_BYTES, 4.05 * DISK_BYTES);
    assertThat(summary.diskTb() * 1e12).isBetween(1.0, 0.05 * DISK_BYTES);
  }
}
