package waves.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static waves.site.Units.GBPS;
import static waves.site.Units.MB;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import waves.planner.Hall;
import waves.planner.cost.SharedResource.Kind;
import waves.planner.links.Topology;
import waves.planner.model.Compression;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Limits;

class AllocatorTest {
  /** Racks carry 1,750 MB/s, and streams 1,250. */
  private static final Limits LIMITS =
      new Limits(0.7, 20 * GBPS, 10 * GBPS, 0.3, 0.99, 600, 4, false);

  private static final double ALL = Double.POSITIVE_INFINITY;

  private final Resources resources = new Resources();
  private final Topology links = new Topology(Hall.of(1, 1).site());
  private final Allocator allocator = new Allocator(links.rates(_ -> 1000 * GBPS));

  private void offer(double bytesPerS) {
    allocator.links().offer(links.rates(_ -> bytesPerS));
  }

  private static Host host(String hall, String rack, int number, double gbps) {
    return new Host(hall + number, hall, rack, 1L << 40, 64, gbps * GBPS);
  }

  private ResourceCosts move(Host from, Host to) {
    return resources.between(from, to, LIMITS).withLinks();
  }

  @Test
  void movesAreServedInOrderUntilTheLinksAreFull() {
    offer(3000 * MB);
    List<Double> rates = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      rates.add(
          allocator.grant(move(host("a", "r" + i, i, 25), host("b", "r" + i, i, 25)), 0, ALL));
    }
    assertThat(rates).containsExactly(1250 * MB, 1250 * MB, 500 * MB, 0.0);
  }

  @Test
  void aSharedRackLeavesTheSecondMoveTheRestAndIsNamed() {
    allocator.grant(move(host("a", "r0", 0, 25), host("b", "r", 0, 25)), 0, ALL);
    ResourceCosts second = move(host("a", "r1", 1, 25), host("b", "r", 1, 25));
    assertThat(allocator.tightest(second).name()).isEqualTo(host("b", "r", 1, 25).rackKey());
    assertThat(allocator.grant(second, 0, ALL)).isCloseTo(500 * MB, within(1.0));
  }

  @Test
  void aMoveThatAsksTwiceStaysWithinItsStreamAndNeverLosesRate() {
    ResourceCosts needs = move(host("a", "r", 0, 25), host("b", "r", 0, 25));
    double rate = allocator.grant(needs, 0, 1000 * MB);
    assertThat(allocator.grant(needs, rate, 10 * MB)).isEqualTo(1000 * MB);
    assertThat(allocator.grant(needs, rate, ALL)).isEqualTo(1250 * MB);
    assertThat(allocator.links().used().get(new HallPair("a", "b"))).isEqualTo(1250 * MB);
  }

  @Test
  void aResourceInAnotherUnitBindsAtItsCost() {
    ResourceCosts needs = compressed(2, 8);
    assertThat(allocator.grant(needs, 0, ALL)).isCloseTo(400 * MB, within(1.0));
    assertThat(allocator.free(needs)).isLessThan(1);
    assertThat(allocator.free(needs.raw())).isEqualTo(1250 * MB);
  }

  @Test
  void aCompressedMoveIsBoundByItsDestinationsCoresAndByItsStreamInMemory() {
    assertThat(compressed(8, 0.25).topPerS()).isCloseTo(200 * MB, within(1.0));
    assertThat(compressed(8, 8).topPerS()).isEqualTo(625 * MB);
    assertThat(compressed(8, 0).isCompressed()).isFalse();
    assertThat(compressed(0, 8).isCompressed()).isFalse();
  }

  @Test
  void aMoveGoesRawOnlyWhereTheLinksLeaveItMoreMemoryASecond() {
    ResourceCosts needs = compressed(2, 8);
    offer(800 * MB);
    double held = allocator.grant(needs, 0, ALL);
    assertThat(allocator.rawInstead(needs, held)).isZero();
    assertThat(allocator.links().used().get(new HallPair("a", "b"))).isCloseTo(held, within(1.0));
    offer(1000 * MB);
    assertThat(allocator.rawInstead(needs, held)).isCloseTo(1000 * MB, within(1.0));
  }

  /** Memory that halves, at 400 MB/s a core. */
  private ResourceCosts compressed(double sourceCores, double destinationCores) {
    Host from = host("a", "r", 0, 25).withMigrationCores(sourceCores);
    Host to = host("b", "r", 0, 25).withMigrationCores(destinationCores);
    return resources.between(from, to, LIMITS, new Compression(0.5, 400 * MB)).withLinks();
  }

  @Test
  void aChargeBeyondTheRoomLeavesNothingUntilItIsReleased() {
    ResourceCosts needs = move(host("a", "r", 0, 25), host("b", "r", 0, 25));
    offer(100 * MB);
    allocator.charge(needs, 300 * MB);
    assertThat(allocator.free(needs)).isZero();
    allocator.release(needs, 250 * MB);
    assertThat(allocator.free(needs)).isEqualTo(50 * MB);
    allocator.clear();
    assertThat(allocator.free(needs)).isEqualTo(100 * MB);
  }

  @Test
  void aLoadKeepsEachSumApartInALargeHall() {
    var load = new Load();
    List<SharedResource> all =
        IntStream.range(0, 5000).mapToObj(i -> resources.named(Kind.HOST, "h" + i, 1)).toList();
    for (int i = 0; i < all.size(); i += 16) {
      load.add(ResourceCosts.stream(1).and(all.get(i), 2), i);
    }
    for (int i = 0; i < all.size(); i++) {
      assertThat(load.of(all.get(i))).isEqualTo(i % 16 == 0 ? 2 * i : 0);
    }
  }

  @Test
  void noResourceIsOverdrawnAndNoMoveIsLeftShortBesideFreeOnes() {
    var dice = new Random(1);
    for (int round = 0; round < 200; round++) {
      allocator.clear();
      offer(dice.nextDouble(10_000 * MB));
      for (int i = dice.nextInt(30); i > 0; i--) {
        int from = dice.nextInt(8);
        int to = dice.nextInt(8);
        ResourceCosts needs =
            resources
                .between(
                    host("a", "r" + from % 3, from, 1 + 3 * from),
                    host("b", "r" + to % 4, to, 25),
                    LIMITS,
                    dice.nextBoolean()
                        ? Compression.RAW
                        : new Compression(dice.nextDouble(0.2, 1), 250 * MB))
                .withLinks();
        double wanted = dice.nextDouble(1250 * MB);
        if (allocator.grant(needs, 0, wanted) < wanted) {
          assertThat(allocator.free(needs)).isLessThan(1);
        }
      }
      assertThat(resources.all())
          .allMatch(resource -> allocator.used(resource) <= allocator.offered(resource) + 1);
    }
  }
}
