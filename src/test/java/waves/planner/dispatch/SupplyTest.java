package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.site.Host;
import waves.site.Limits;

class SupplyTest {
  /** Left as long as a wider one, such a host once kept the links idle for 4% of the night. */
  @ParameterizedTest
  @CsvSource({"2.5, 1", "10, 1", "25, 0"})
  void aHostThatHoldsOneStreamHasNoTimeToLoseSooner(double gbps, int busyPorts) {
    var supply = new Supply();
    var from = new Host("a", "hall-a", "ra", 1L << 40, 64, 100 * GBPS);
    var to = new Host("b", "hall-b", "rb", 1L << 40, 64, gbps * GBPS);
    Supply.Path path = supply.path(from, to, Limits.usual(100 * GBPS));
    path.addBacklog(100 * gbps * GBPS);
    supply.closeBacklogs(120);
    assertThat(path.portsBusyFor(120)).isEqualTo(busyPorts);
    assertThat(path.portsBusyFor(140)).isZero();
  }
}
