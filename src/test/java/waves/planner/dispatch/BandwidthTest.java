package waves.planner.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;
import static waves.site.Units.MB;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.links.Topology;
import waves.planner.model.Compression;
import waves.planner.model.WireRate;
import waves.site.Host;
import waves.site.Limits;

class BandwidthTest {
  private final StillClusterView cluster = new StillClusterView(Limits.usual(20 * GBPS));
  private final Bandwidth bandwidth = new Bandwidth(cluster);
  private final PairRoom paths = bandwidth.of(StillClusterView.HALLS);
  private final WireBacklogs backlogs = paths.backlogs;
  private final ResourceCosts fast = intoOneRack("fast", 25);
  private final ResourceCosts slow = intoOneRack("slow", 2.5);

  /** The rack carries 1,750 MB/s. */
  private ResourceCosts intoOneRack(String name, double gbps) {
    return bandwidth.ports(
        new Host("a-" + name, "a", name, 1L << 30, 1, gbps * GBPS),
        new Host("b-" + name, "b", "rack", 1L << 30, 1, 100 * GBPS),
        Compression.RAW);
  }

  private void leave(double megabytesPerS) {
    offer(3500, 0);
    bandwidth.allocator().clear();
    bandwidth.allocator().charge(intoOneRack("other", 25), (1750 - megabytesPerS) * MB);
  }

  private void offer(double megabytesPerS, double nowS) {
    bandwidth.offer(new Topology(cluster.inventory()).rates(_ -> megabytesPerS * MB), nowS);
  }

  private void count(ResourceCosts ports, double bytes, double criticalS) {
    var load = new Load();
    load.add(ports, bytes);
    backlogs.adopt(load, criticalS);
  }

  @Test
  void lessRoomIsADipForFiveMinutesAndThenTheUsualRoom() {
    offer(3500, 0);
    offer(10, 100);
    offer(20, 399);
    assertThat(paths.usual()).isEqualTo(new WireRate(3500 * MB));
    offer(15, 401);
    assertThat(paths.usual()).isEqualTo(new WireRate(20 * MB));
  }

  @Test
  void theLastOfARackThatSetsTheEndIsNotKeptForSlowHosts() {
    count(intoOneRack("queued", 25), 1750 * MB * 1000, 900);
    leave(313);
    assertThat(bandwidth.hasPorts(fast)).isTrue();
    leave(10);
    assertThat(bandwidth.hasPorts(slow)).isFalse();
  }

  @Test
  void aMoveBetweenTwoBusyRacksIsNoMoreCriticalThanOneIntoTheSameRack() {
    ResourceCosts fromBusyRack = intoOneRack("busy", 100);
    count(fromBusyRack, 1750 * MB * 1000, 900);
    assertThat(backlogs.portsBusyFor(fromBusyRack, 900))
        .isEqualTo(backlogs.portsBusyFor(fast, 900));
  }

  @Test
  void noMoveBeginsOnTheLastOfAnyOtherRackWhileTheLinksAreFull() {
    leave(313);
    assertThat(bandwidth.hasPorts(fast)).isFalse();
  }

  /** Left as long as a wider one, such a host once kept the links idle for 4% of the night. */
  @ParameterizedTest
  @CsvSource({"2.5, 1", "10, 1", "25, 0"})
  void aHostThatHoldsOneStreamHasNoTimeToLoseSooner(double gbps, int busyPorts) {
    var from = new Host("a", "hall-a", "ra", 1L << 40, 64, 100 * GBPS);
    var to = new Host("b", "hall-b", "rb", 1L << 40, 64, gbps * GBPS);
    ResourceCosts path = new Resources().between(from, to, Limits.usual(100 * GBPS));
    count(path, 100 * gbps * GBPS, 120);
    assertThat(backlogs.portsBusyFor(path, 120)).isEqualTo(busyPorts);
    assertThat(backlogs.portsBusyFor(path, 140)).isZero();
  }
}
