package waves.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.site.Evacuation;
import waves.site.Flow;
import waves.site.GivenPath;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

class ManyHallsTest {
  /** Halls b and c are reached directly, and over a shared link to a junction. */
  private static World world(long freeInBGib, Map<String, Steps<LinkLoad>> loads) {
    List<Link> links =
        List.of(
            new Link("a-b", "a", "b", 10 * GBPS, 0),
            new Link("a-core", "core", "a", 40 * GBPS, 0),
            new Link("core-b", "core", "b", 30 * GBPS, 0),
            new Link("core-c", "core", "c", 30 * GBPS, 0));
    List<Host> hosts =
        List.of(
            new Host("a0", "a", "r", 100L << 30, 16, GBPS),
            new Host("b0", "b", "r", freeInBGib << 30, 16, GBPS),
            new Host("c0", "c", "r", 100L << 30, 16, GBPS));
    List<Vm> vms =
        Stream.of("x", "y")
            .map(vm -> new Vm(vm, "a0", 50L << 30, 1, "", "", "", 0.3, 0.99, null, null, List.of()))
            .toList();
    List<Flow> traffic =
        List.of(
            new Flow("x", "y", 6 * GBPS), new Flow("y", "x", 2 * GBPS), new Flow("x", "x", GBPS));
    Site site =
        new Site(
                links,
                new Limits(0.5, GBPS, GBPS, 0.3, 0.99, 600, 4, false),
                new Evacuation("a", List.of("b", "c"), 3600.0, null),
                hosts,
                vms,
                traffic)
            .withPaths(
                List.of(
                    new GivenPath("via-b", List.of("a-core", "core-b")),
                    new GivenPath("via-c", List.of("a-core", "core-c"))));
    return new World(site, Map.of(), loads, traffic, List.of());
  }

  private static List<Double> gbps(Chatter chatter, double atS) {
    return new TreeMap<>(chatter.onLinks(atS))
        .values().stream().map(rate -> Math.rint(rate) / GBPS).toList();
  }

  @Test
  void halfOfAPairsTrafficIsSpreadOverItsPathsByTheirNarrowestLinks() {
    var failing =
        new Steps<>(new LinkLoad(30 * GBPS, 0), List.of(new Steps.Change<>(5, new LinkLoad(0, 0))));
    var chatter = new Chatter(world(100, Map.of("core-b", failing)));
    assertThat(gbps(chatter, 0)).containsOnly(0.0);

    assertThat(chatter.runs("x", "b0")).isTrue();
    assertThat(chatter.runs("x", "b0")).isFalse();
    assertThat(gbps(chatter, 0)).containsExactly(1.0, 3.0, 3.0, 0.0);
    assertThat(gbps(chatter, 5)).containsExactly(4.0, 0.0, 0.0, 0.0);

    chatter.runs("y", "c0");
    assertThat(gbps(chatter, 0)).as("no path joins b and c").containsOnly(0.0);
    chatter.runs("x", "a0");
    assertThat(gbps(chatter, 0)).containsExactly(0.0, 4.0, 0.0, 4.0);
    chatter.ends("y");
    assertThat(gbps(chatter, 0)).containsOnly(0.0);
  }

  @Test
  void theFloorCountsASharedLinkOnce() {
    assertThat(world(100, Map.of()).floorS()).isCloseTo(100 * GIB / (25 * GBPS), within(1e-6));
  }

  @Test
  void whatOneHallCannotHoldMustTakeThePathsToTheOthers() {
    assertThat(world(10, Map.of()).floorS()).isCloseTo(90 * GIB / (15 * GBPS), within(1e-6));
  }
}
