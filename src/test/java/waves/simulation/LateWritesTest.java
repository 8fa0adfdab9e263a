package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.KnownBug;
import waves.audit.evidence.Event;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;
import waves.world.World;

/** Moves that carry their guests' late writes from a store with a limit. */
class LateWritesTest {
  private static final double LIMIT_BYTES_PER_S = 50 * Units.MB;

  @ParameterizedTest
  @CsvSource({"3, 5", "3, 20"})
  void everyMoveKeepsToTheLimit(int vms, double writesMbS) {
    assertWithinLimit(evacuated(vms, writesMbS, UnaryOperator.identity()), vms);
  }

  @Test
  @KnownBug(value = "late-writes-pass-a-stores-limit", failsWith = "the moves' reads")
  void aGroupKeepsToTheLimit() {
    assertWithinLimit(evacuated(2, 10, Drill::inGroup), 2);
  }

  private static void assertWithinLimit(Drill drill, int vms) {
    List<Double> endsS = drill.events(Event.Sent.class).stream().map(Event.Sent::atS).toList();
    assertThat(drill.events(Event.DiskSent.class))
        .filteredOn(sent -> endsS.contains(sent.atS()))
        .hasSize(vms)
        .as("the moves' reads")
        .allMatch(sent -> sent.wireBytes() <= LIMIT_BYTES_PER_S * (sent.atS() - sent.openedS()));
  }

  @ParameterizedTest
  @CsvSource({"1, 45, false", "1, 80, false", "4, 5, true", "4, 20, true"})
  void guestsThatCannotKeepToItStillMoveAtOnce(int vms, double writesMbS, boolean grouped) {
    Drill drill = evacuated(vms, writesMbS, grouped ? Drill::inGroup : UnaryOperator.identity());
    assertThat(drill.events(Event.Throttled.class)).isEmpty();
    assertThat(drill.events(Event.Sent.class))
        .hasSize(vms)
        .allMatch(sent -> sent.bytes() < 1.1 * (4L << 30));
  }

  private static Drill evacuated(int vms, double writesMbS, UnaryOperator<Vm> change) {
    var disks = new VmDisks("", 2L << 30, writesMbS * Units.MB);
    World world = Drill.hall(vms, vm -> change.apply(vm).withDisks(disks));
    var drill = new Drill(SeedingTest.onStores(world, LIMIT_BYTES_PER_S, "new")).evacuate();
    assertThat(drill.finish().aborts()).isZero();
    return drill;
  }
}
