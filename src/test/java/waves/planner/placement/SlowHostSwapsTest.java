package waves.planner.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.site.Units.GBPS;
import static waves.site.Units.GIB;
import static waves.site.Units.MB;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.planner.Hall;
import waves.planner.Plan;
import waves.planner.model.Writes;
import waves.site.CompressionPolicy;
import waves.site.Host;

/** Destinations that need a host with a quarter of a stream. */
class SlowHostSwapsTest {
  @Test
  void aHostWithNoCoresGetsTheGuestsThatDoNotCompress() {
    Hall hall = Hall.of(8, 0);
    hall.host("b0", 64, 64, 25);
    hall.host("b1", 64, 64, 25);
    hall.hosts.add(hall.hosts.removeLast().withMigrationCores(0));
    for (int i = 0; i < 8; i++) {
      var policy = new CompressionPolicy(true, i < 4 ? 0.3 : 1);
      hall.vms.add(Hall.vm("vm" + i, "a" + i, 16, 2, "", "").withCompression(policy));
    }
    assertThat(Maps.filterValues(hall.plan().destinations(), "b1"::equals))
        .containsOnlyKeys("vm4", "vm5", "vm6", "vm7");
  }

  /** The fast hosts hold 1,024 GiB, and the slow one as much again. */
  private static Hall hall(boolean oneThinRack) {
    Hall hall = Hall.of(20, 0);
    if (oneThinRack) {
      hall.thinRack("b", 4, 256);
    } else {
      IntStream.range(0, 4).forEach(i -> hall.host("b" + i, 256, 96, 25));
    }
    hall.hosts.add(new Host("b-slow", "b", "b", 1024L << 30, 96, 2.5 * GBPS));
    return hall;
  }

  private static void add(Hall hall, String name, int count, int gib, String group, double mbPerS) {
    for (int i = 0; i < count; i++) {
      hall.add(name + i, "a" + i % 20, gib, group.isEmpty() ? "" : group + i / 8);
      hall.measured.put(name + i, new Writes(mbPerS * MB, gib * GIB));
    }
  }

  private static List<String> onSlowHost(Hall hall) {
    Plan plan = hall.plan();
    assertThat(plan.blocked()).isEmpty();
    PlacementTest.assertWithinRoom(hall.site(), plan.destinations()::get);
    return plan.destinations().keySet().stream()
        .filter(vm -> "b-slow".equals(plan.destinations().get(vm)))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesOnlyWhatTheOthersCannotAndOfThatTheLoneAndCalm(boolean oneThinRack) {
    Hall hall = hall(oneThinRack);
    add(hall, "calm", 24, 16, "", 5);
    add(hall, "busy", 24, 16, "", 80);
    add(hall, "member", 32, 16, "group", 5);
    assertThat(onSlowHost(hall)).hasSize(16).allMatch(vm -> vm.startsWith("calm"));
  }

  @Test
  void aLargeCalmGuestChangesPlacesWithManySmallMembers() {
    Hall hall = hall(false);
    add(hall, "calm", 8, 64, "", 2);
    add(hall, "member", 96, 8, "group", 20);
    assertThat(onSlowHost(hall)).hasSize(4).allMatch(vm -> vm.startsWith("calm"));
  }

  @Test
  void aSpreadGroupThatNeedsEveryHostSendsItsCalmestMember() {
    Hall hall = hall(false);
    for (int i = 0; i < 5; i++) {
      hall.vms.add(Hall.vm("spread" + i, "a" + i, 16, 2, "", "spread"));
      hall.measured.put("spread" + i, new Writes((i == 2 ? 1 : 60) * MB, 16 * GIB));
    }
    assertThat(onSlowHost(hall)).containsExactly("spread2");
  }
}
