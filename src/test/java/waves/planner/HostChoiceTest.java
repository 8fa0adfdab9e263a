package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import waves.KnownBug;
import waves.planner.cost.Backlog;
import waves.planner.model.Writes;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Units;
import waves.site.VmRules;

/** Where one placement lets every VM move that can, the plan finds it. */
class HostChoiceTest {
  private final Hall hall = Hall.of(1, 0);

  @Test
  void aVmPastItsWindowLeavesItsRoomToAnother() {
    hall.host("b0", 6, 16, 25);
    add("old", 4, "", VmRules.NONE.withWindow(null, Moment.after(1)));
    hall.add("web", "a0", 4, "");
    assertThat(plan().blocked())
        .singleElement()
        .matches(vm -> vm.vm().equals("old") && vm.cause() == Blocked.Cause.WINDOW);
  }

  @Test
  void soDoesOneThatOthersMakeLate() {
    hall.host("b0", 64, 16, 10);
    add("one", 32, "", VmRules.NONE.withWindow(null, Moment.after(40)));
    add("two", 32, "", VmRules.NONE.withWindow(null, Moment.after(41)));
    hall.add("web", "a0", 32, "");
    assertThat(plan().blocked()).singleElement().matches(vm -> vm.cause() == Blocked.Cause.WINDOW);
  }

  @Test
  @KnownBug(value = "rack-spread-blocks-vm-in-empty-hall", failsWith = "blocked VMs")
  void aLargeHallThatFitsToTheLastByteIsPlaced() {
    var dice = new Random(1);
    for (int host = 0; host < 60; host++) {
      int[] sizesGib = dice.ints(3, 20, 120).toArray();
      hall.host("b" + host, Arrays.stream(sizesGib).sum(), 256, 25);
      for (int i = 0; i < sizesGib.length; i++) {
        hall.add("vm" + host + "-" + i, "a0", sizesGib[i], "");
      }
    }
    assertThat(plan().blocked()).as("blocked VMs").isEmpty();
  }

  @Test
  void aRivalInTheOnlyRackThatFitsMakesWay() {
    hall.thinRack("b", 2, 256);
    hall.thinRack("bb", 1, 256);
    hall.limits = Hall.LIMITS;
    hall.hosts.replaceAll(host ->
        host.hall().equals("a")
            ? host
            : host.name().equals("b1")
                ? host.withMemory(1L << 40)
                : host.withLabels(List.of("ssd")));
    add("big", 320, "db", VmRules.NONE.withPlacement(List.of(), true, ""));
    add("small", 16, "db", VmRules.NONE.withPlacement(List.of("ssd"), true, ""));
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(hall.hosts, new Random(seed));
      assertThat(plan().destinations()).isEqualTo(Map.of("big", "b1", "small", "bb0"));
    }
  }

  /** Each VM suits two racks of a row, and the largest only the first, which all would like. */
  @Test
  void rivalsMakeWayForEachOtherAlongAChain() {
    int count = 6;
    for (int i = 0; i < count; i++) {
      hall.hosts.add(
          new Host(
                  "b" + i, "b", "r" + i, (i == 0 ? 512L : 256L - 32 * i) << 30, 64, 25 * Units.GBPS)
              .withLabels(List.of("l" + i, "l" + (i + 1), "all")));
      List<String> needs = List.of(i == 0 ? "all" : "l" + i);
      add("vm" + i, i == 0 ? 300 : 8, "db", VmRules.NONE.withPlacement(needs, true, ""));
    }
    assertThat(plan().blocked()).isEmpty();
  }

  @Test
  void aVmWithAWindowGetsAHostThatIsFastEnoughForIt() {
    hall.host("b-slow", 512, 64, 1);
    hall.host("b-fast", 512, 64, 25);
    add("urgent", 16, "", VmRules.NONE.withWindow(null, Moment.after(60)));
    hall.measured.put("urgent", new Writes(1e6, 1e8));
    for (int i = 0; i < 40; i++) {
      hall.addWriter("vm" + i, "a0", "", 20, 0.99);
    }
    assertThat(plan().blocked()).isEmpty();
  }

  @Test
  void theOnlyFastHostGoesToTheVmThatMayNotBeThrottled() {
    hall.host("b-fast", 16, 16, 10);
    hall.host("b-slow", 48, 16, 1);
    hall.addWriter("batch", "a0", "", 200, 0.99);
    hall.addWriter("db", "a0", "", 200, 0);
    assertThat(plan().destinations()).containsEntry("db", "b-fast");
    assertThat(plan().blocked()).isEmpty();
  }

  @Test
  void aPublishedHostThatHasBecomeTooSlowIsGivenUp() {
    hall.host("b-fast", 16, 16, 10);
    hall.host("b-slow", 48, 16, 1);
    hall.addWriter("calm", "a0", "", 1, 0);
    hall.addWriter("db", "a0", "", 300, 0);
    Backlog backlog = Backlog.of(hall.site(), 0);
    Map<String, Goal> goals = new HashMap<>(backlog.goals());
    goals.replaceAll((vm, goal) -> goal.like(vm.equals("db") ? "b-slow" : "b-fast", 10));
    Plan plan = Planner.plan(backlog.withGoals(goals), hall.measured, Map.of());
    assertThat(plan.destinations()).isEqualTo(Map.of("db", "b-fast", "calm", "b-slow"));
  }

  /** It takes a second or two, and took many minutes when each look walked the whole group. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSoftGroupOfThousandsIsSpreadOverOneRack() {
    hall.thinRack("b", 600, 1024);
    for (int i = 0; i < 5000; i++) {
      add("vm" + i, 1, "", VmRules.NONE.withPlacement(List.of(), false, "workers"));
    }
    assertThat(plan().destinations().values().stream().distinct()).hasSize(600);
  }

  /** Windows count from an evacuation, which a time of 0 would deny. */
  private Plan plan() {
    return Planner.plan(Backlog.of(hall.site(), 1000), hall.measured, Map.of());
  }

  private void add(String name, double gib, String spread, VmRules rules) {
    hall.vms.add(Hall.vm(name, "a0", gib, 1, "", spread).withRules(rules));
  }
}
