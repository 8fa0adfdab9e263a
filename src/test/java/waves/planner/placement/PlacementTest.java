package waves.planner.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.planner.Forecast;
import waves.planner.Hall;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.planner.work.Controls;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Limits;
import waves.site.Site;
import waves.site.Units;
import waves.site.Vm;
import waves.site.VmDisks;

public class PlacementTest {
  private static final int[] SIZES_GIB = {3, 4, 6, 8, 12, 16, 24, 30, 32, 48, 64, 96};

  @ParameterizedTest
  @CsvSource({"8, 0", "8, 5", "40, 0", "40, 5", "200, 0", "200, 5"})
  void aHallThatEnds98PercentFullOfMemoryAndVcpusTakesEveryVm(int hosts, int smallestSize) {
    for (int seed = 0; seed < 800 / hosts; seed++) {
      Hall hall = planted(hosts, smallestSize, 0.98, seed);
      Plan plan = hall.plan();
      assertThat(plan.blocked()).as("seed %d", seed).isEmpty();
      assertWithinRoom(hall.site(), plan.destinations()::get);
    }
  }

  @ParameterizedTest
  @CsvSource({"8, 6", "40, 16", "40, 37"})
  void thinRacksThatEnd98PercentFullTakeEveryVmToo(int hosts, int hostsPerRack) {
    for (int seed = 0; seed < 400 / hosts; seed++) {
      Hall hall = planted(hosts, 0, 0.98, seed);
      hall.limits = oneVcpuPerCore(Limits.usual(20 * Units.GBPS));
      hall.hosts.replaceAll(host -> {
        String rack = "r" + Integer.parseInt(host.name().substring(1)) / hostsPerRack;
        return new Host(
            host.name(),
            host.hall(),
            rack,
            host.memoryBytes(),
            host.cores(),
            host.migrationBytesPerS());
      });
      Plan plan = hall.plan();
      assertThat(plan.blocked()).as("seed %d", seed).isEmpty();
      assertWithinRoom(hall.site(), plan.destinations()::get);
    }
  }

  @Test
  void aGuestGetsNoHostWithFewerCoresThanItHasVcpus() {
    Hall hall = Hall.of(1, 0);
    hall.host("b-narrow", 640, 4, 25);
    hall.vms.add(Hall.vm("db", "a0", 16, 16, "", ""));
    assertThat(hall.plan().blocked())
        .singleElement()
        .asString()
        .contains("db has 16 vCPUs, and no host with room for it in b has 16 cores");

    hall.host("b-wide", 16, 16, 10);
    hall.add("small", "a0", 16, "");
    assertThat(hall.plan().destinations()).isEqualTo(Map.of("db", "b-wide", "small", "b-narrow"));
  }

  @Test
  void aGuestThatAlreadyHasFewerCoresThanVcpusNeedsNoMoreThanItHas() {
    Hall hall = Hall.of(0, 0);
    hall.host("a0", 64, 8, 25);
    hall.host("b-narrower", 640, 6, 25);
    hall.host("b-alike", 16, 8, 10);
    hall.vms.add(Hall.vm("db", "a0", 16, 16, "", ""));
    assertThat(hall.plan().destinations()).isEqualTo(Map.of("db", "b-alike"));
  }

  @Test
  void theAdviceNamesADiskThatFitsNowhere() {
    Hall hall = Hall.of(1, 1);
    hall.hosts.replaceAll(host -> host.withDiskSpace(100 * Units.GIB));
    hall.vms.add(Hall.vm("db", "a0", 2, 2, "", "").withDisks(new VmDisks("", 500L << 30, 0.0)));
    assertThat(hall.assess().remedies())
        .singleElement()
        .asString()
        .contains("2 GiB and 2 vCPUs, with 500 GiB free for the local disks of db;");
  }

  @Test
  void whereRoomRunsOutWholeGroupsStayAndTheRestGo() {
    Hall hall = Hall.of(4, 0);
    hall.host("b0", 100, 96, 25);
    for (int i = 0; i < 12; i++) {
      hall.add("vm" + i, "a" + i % 4, 10, "g" + i / 3);
    }
    Plan plan = hall.plan();
    assertThat(plan.units()).hasSize(3);
    assertThat(plan.blocked()).hasSize(3).allMatch(vm -> vm.reason().contains("no room left"));
    assertThat(hall.assess().remedies()).singleElement().asString().contains("30 GiB");
  }

  @Test
  void theReasonNamesAVmTooLargeAndASpreadGroupTooWide() {
    Hall hall = Hall.of(3, 2);
    hall.add("giant", "a0", 5000, "");
    IntStream.range(0, 3).forEach(i -> hall.vms.add(Hall.vm("s" + i, "a" + i, 4, 1, "", "web")));
    assertThat(hall.plan().blocked())
        .extracting(Blocked::reason)
        .satisfiesExactly(
            reason -> assertThat(reason).contains("more than any host"),
            reason -> assertThat(reason).contains("spread group web"));
  }

  @Test
  void aBusyWriterGetsTheFastHostThoughLargerVmsWouldFillIt() {
    Hall hall = Hall.of(2, 0);
    hall.host("b-fast", 80, 96, 25);
    hall.host("b-slow", 80, 96, 1);
    hall.add("large", "a0", 70, "");
    hall.addWriter("writer", "a1", "", 400, 0);
    assertThat(hall.plan().destinations()).containsEntry("writer", "b-fast").hasSize(2);
  }

  @Test
  void aWriterThatNoDestinationIsFastEnoughForKeepsNoRoomFromOthers() {
    Hall hall = Hall.of(2, 0);
    hall.host("b-slow", 20, 96, 1);
    hall.addWriter("writer", "a0", "", 400, 0);
    hall.add("calm", "a1", 8, "");
    hall.talk("writer", "calm", 1);
    assertThat(hall.plan().destinations()).containsOnlyKeys("calm");
    Collections.reverse(hall.vms);
    assertThat(hall.plan().destinations()).containsOnlyKeys("calm");
  }

  @Test
  void slowHostsTakeNoMoreThanTheyMustAndShareThatEvenly() {
    Hall hall = Hall.of(40, 0);
    IntStream.range(0, 800).forEach(i -> hall.add("vm" + i, "a" + i % 40, 4 << i % 4, ""));
    IntStream.range(0, 100).forEach(i -> hall.host("b" + i, 256, 96, i < 60 ? 0.15 : 25));
    Forecast forecast = hall.plan().forecast();
    assertThat(forecast.timeS() / forecast.floorS()).isLessThan(1.06);
  }

  @Test
  void movesInFlightKeepTheirHostsCordonsAreKeptAndARetreatGoesHome() {
    Hall hall = Hall.of(3, 3);
    hall.add("flying", "a0", 4000, "");
    hall.add("next", "a1", 4000, "");
    hall.add("back", "b2", 4, "");
    Map<String, Goal> goals = new HashMap<>(Backlog.of(hall.site(), 0).goals());
    goals.put("back", new Goal("a", "a1", 0));
    Controls controls = new Controls(false, 0, 0, Map.of(), Set.of("b0"), Set.of());
    Backlog backlog = new Backlog(hall.site(), goals, Map.of("flying", "b1"), controls, 0);
    assertThat(Planner.plan(backlog, Map.of(), Map.of()).destinations())
        .isEqualTo(Map.of("flying", "b1", "next", "b2", "back", "a1"));
  }

  @Test
  void theBookNeverPromisesMoreThanAHostHas() {
    Hall hall = planted(20, 0, 0.98, 1);
    Destinations book = hall.plan().newDestinations();
    Random random = new Random(1);
    Map<String, Host> pinned = new HashMap<>();
    for (Vm vm : hall.vms.subList(0, hall.vms.size() / 3)) {
      Host old = book.hostOf(vm.name());
      Host found = book.placeAgain(vm.name(), host -> !host.equals(old));
      assertThat(found).isNotNull().isNotEqualTo(old);
      Host admitted = Objects.requireNonNull(random.nextInt(10) == 0 ? old : found);
      book.pin(vm.name(), admitted.name());
      pinned.put(vm.name(), admitted);
    }
    pinned.forEach((vm, host) -> assertThat(book.hostOf(vm)).isEqualTo(host));
    assertThat(hall.vms).allMatch(vm -> book.hostOf(vm.name()) != null);
    assertWithinRoom(hall.site(), vm -> Objects.requireNonNull(book.hostOf(vm)).name());
  }

  @Test
  void aTrialThatIsNotKeptGivesEveryVmItsHostBack() {
    Hall hall = planted(20, 0, 0.98, 1);
    Plan plan = hall.plan();
    Destinations book = plan.newDestinations();
    for (Vm vm : hall.vms) {
      Host old = book.hostOf(vm.name());
      book.tryOut(
          false, () -> book.placeAgain(vm.name(), host -> !host.equals(old)) != null, _ -> false);
    }
    plan.destinations()
        .forEach((vm, host) -> assertThat(book.hostOf(vm)).extracting(Host::name).isEqualTo(host));
  }

  @Test
  void aVmWithNowhereElseToGoKeepsItsHost() {
    Hall hall = Hall.of(1, 2);
    hall.add("vm", "a0", 8, "");
    Destinations book = hall.plan().newDestinations();
    Host planned = book.hostOf("vm");
    assertThat(book.placeAgain("vm", _ -> false)).isNull();
    assertThat(book.hostOf("vm")).isNotNull().isEqualTo(planned);
  }

  @Test
  void theLandingOfAnEarlierMoveLeavesAVmItsDestination() {
    Hall hall = Hall.of(1, 1);
    hall.add("vm", "a0", 8, "");
    Destinations book = hall.plan().newDestinations();
    Host planned = book.hostOf("vm");
    book.pin("vm", "a0");
    assertThat(book.hostOf("vm")).isNotNull().isEqualTo(planned);
  }

  /** Sizes each host round a secret packing, with spread groups that need most of the hosts. */
  private static Hall planted(int hosts, int smallestSize, double fill, int seed) {
    Random random = new Random(seed);
    Hall hall = Hall.of(hosts, 0);
    hall.limits = oneVcpuPerCore(hall.limits);
    for (int host = 0; host < hosts; host++) {
      double gib = 0;
      double vcpus = 0;
      for (int slot = 0; slot < 16; slot++) {
        int size = SIZES_GIB[random.nextInt(smallestSize, SIZES_GIB.length)];
        double cpus = Math.ceil(size / (double) (1 << random.nextInt(4)));
        String spread = slot < 3 && random.nextInt(5) > 0 ? "s" + slot + "-" + host / 40 : "";
        hall.vms.add(
            Hall.vm(host + "-" + slot, "a" + random.nextInt(hosts), size, cpus, "", spread));
        gib += size;
        vcpus += cpus;
      }
      hall.host("b" + host, gib / fill, vcpus / fill, 25);
    }
    Collections.shuffle(hall.vms, random);
    return hall;
  }

  /** So that a host whose vCPUs just suffice also has the cores for its widest guest. */
  private static Limits oneVcpuPerCore(Limits limits) {
    return new Limits(
        limits.migrationShare(),
        limits.rackUplinkBytesPerS(),
        limits.streamBytesPerS(),
        limits.maxDowntimeS(),
        limits.maxThrottle(),
        limits.maxSplitS(),
        1,
        limits.allowStaging());
  }

  public static void assertWithinRoom(Site site, Function<String, @Nullable String> destination) {
    Map<String, List<Vm>> guests = new HashMap<>();
    for (Vm vm : site.vms()) {
      String host = Objects.requireNonNullElse(destination.apply(vm.name()), vm.host());
      guests.computeIfAbsent(host, _ -> new ArrayList<>()).add(vm);
    }
    for (Host host : site.hosts()) {
      List<Vm> vms = guests.getOrDefault(host.name(), List.of());
      if (host.hall().equals(site.evacuation().to())) {
        assertThat(vms.stream().mapToLong(Vm::memoryBytes).sum())
            .isLessThanOrEqualTo(host.memoryBytes());
        assertThat(vms.stream().mapToDouble(Vm::vcpus).sum())
            .isLessThanOrEqualTo(host.cores() * site.limits().vcpusPerCore() + 1e-9);
        assertThat(vms.stream().map(Vm::spreadGroup).filter(group -> !group.isEmpty()))
            .doesNotHaveDuplicates();
      }
    }
  }
}
