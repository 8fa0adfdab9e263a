package waves.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.site.Flow;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.world.World;

/**
 * A night whose end one destination rack sets, while the link and a small rack have time to spare.
 */
class ThinRackNightTest {
  private static final int VMS = 120;

  /**
   * Each VM talks to the next. The small rack holds 16 of them, and the large one carries 1,750
   * MB/s.
   */
  private static World hall(UnaryOperator<Vm> change, double smallGbps) {
    Site plain = Drill.hall(VMS, change).site();
    List<Host> hosts = new ArrayList<>(plain.hosts().subList(0, VMS));
    for (int i = 0; i < 9; i++) {
      double port = (i == 0 ? smallGbps : 25) * GBPS;
      hosts.add(new Host("b" + i, "b", i == 0 ? "small" : "large", 64L << 30, 16, port));
    }
    List<Flow> chain =
        IntStream.range(1, VMS)
            .mapToObj(i -> new Flow("vm" + (i - 1), "vm" + i, Units.MB))
            .toList();
    return World.asGuessed(
        new Site(
            plain.links(),
            Limits.usual(20 * GBPS).withCompression(true),
            plain.evacuation(),
            hosts,
            plain.vms(),
            chain));
  }

  /** A host slower than its rack once lost six of its 16 guests, which fit it once throttled. */
  @ParameterizedTest
  @ValueSource(doubles = {25, 10})
  void aThrottledGroupKeepsItsPlacesInTheSmallRack(double smallGbps) {
    String[] members = IntStream.range(50, 62).mapToObj(i -> "vm" + i).toArray(String[]::new);
    World world =
        hall(vm -> List.of(members).contains(vm.name()) ? Drill.inGroup(vm) : vm, smallGbps);
    Drill drill = new Drill(Drill.writing(world, 700, members)).evacuate();
    assertThat(drill.finish().throttleS()).isPositive();
    assertThat(drill.events(Event.Running.class))
        .filteredOn(event -> event.host().equals("b0"))
        .hasSize(16);
  }

  @Test
  void theLargeRackIsAlwaysFedAndTheSmallOneDoesNotRunAhead() {
    Drill drill = new Drill(hall(UnaryOperator.identity(), 25)).evacuate();
    Summary summary = drill.finish();
    double largeRackS =
        requireNonNull(summary.bytesRatio()) * (VMS - 16) * 4 * GIB / (1750 * Units.MB);
    assertThat(summary.timeS()).isLessThan(1.02 * largeRackS);
    assertThat(drill.events(Event.Running.class))
        .filteredOn(event -> event.host().equals("b0"))
        .hasSize(16)
        .anyMatch(event -> event.atS() > 0.6 * summary.timeS());
  }
}
