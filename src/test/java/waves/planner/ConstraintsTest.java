package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import waves.planner.cost.Backlog;
import waves.planner.placement.Destinations;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.Host;
import waves.site.Vm;
import waves.site.VmRules;

/** Placement by labels, racks and soft groups, and by a published plan. */
class ConstraintsTest {
  private final Hall hall = Hall.of(1, 0);

  @Test
  void theVmsWithFewestHostsChooseFirst() {
    hall.thinRack("b", 3, 8);
    label("b0", "new", "gpu");
    label("b1", "new");
    hall.add("any", "a0", 8, "");
    add("new", 7, "", needs("new"));
    add("gpu", 6, "", needs("new", "gpu"));
    assertThat(hall.plan().destinations()).isEqualTo(Map.of("gpu", "b0", "new", "b1", "any", "b2"));
  }

  @Test
  void aBlockedVmIsToldTheRuleInItsWay() {
    hall.thinRack("b", 2, 16);
    hall.thinRack("bb", 2, 16);
    label("b0", "gpu");
    hall.add("resident", "b0", 12, "");
    add("odd", 1, "", needs("gpu", "arm"));
    add("large", 8, "", needs("gpu"));
    for (String name : List.of("db1", "db2", "db3")) {
      add(name, 1, "db", VmRules.NONE.withPlacement(List.of(), true, ""));
    }
    assertThat(hall.plan().blocked())
        .extracting(Blocked::reason)
        .satisfiesExactly(
            odd -> assertThat(odd).contains("needs the labels gpu arm"),
            large -> assertThat(large).contains("every host with room in b by its needs (gpu)"),
            db -> assertThat(db).contains("no rack left in b apart from spread group db"));
  }

  @Test
  void aSoftGroupTakesEveryRackThenEveryHostAndThenShares() {
    hall.thinRack("b", 70, 64);
    hall.thinRack("bb", 2, 64);
    hall.thinRack("bbb", 1, 64);
    Map<Integer, Long> hostsBySize = new LinkedHashMap<>();
    for (int size = 1; size <= 80; size++) {
      add("vm" + size, 1, "", VmRules.NONE.withPlacement(List.of(), false, "soft"));
      if (size == 3) {
        assertThat(
                hall.plan().destinations().values().stream()
                    .map(host -> host.replaceAll("\\d", "")))
            .doesNotHaveDuplicates();
      } else if (size == 73 || size == 80) {
        assertThat(hall.plan().blocked()).isEmpty();
        hostsBySize.put(size, hall.plan().destinations().values().stream().distinct().count());
      }
    }
    assertThat(hostsBySize).isEqualTo(Map.of(73, 73L, 80, 73L));
  }

  @Test
  void anAdmissionSendsAwayOnlyTheMateThatWasPlannedForItsRack() {
    hall.thinRack("b", 2, 16);
    hall.thinRack("bb", 2, 16);
    add("db1", 1, "db", VmRules.NONE.withPlacement(List.of(), true, ""));
    add("db2", 1, "db", VmRules.NONE.withPlacement(List.of(), true, ""));
    hall.add("other", "a0", 1, "");
    var book =
        new Destinations(
            Backlog.of(hall.site(), 0), Map.of("db1", "b0", "db2", "bb0", "other", "b1"));
    book.pin("db2", "b1");
    assertThat(Objects.requireNonNull(book.hostOf("db1")).rack()).isEqualTo("bb");
    assertThat(Objects.requireNonNull(book.hostOf("other")).name()).isEqualTo("b1");
  }

  @Test
  void aPublishedHostIsKeptFromLargerNewcomersButNotAgainstARule() {
    hall.thinRack("b", 3, 8);
    label("b2", "gpu");
    hall.add("kept", "a0", 2, "");
    hall.add("newcomer", "a0", 8, "");
    add("changed", 2, "", needs("gpu"));
    Backlog backlog = Backlog.of(hall.site(), 0);
    for (String host : List.of("b0", "b1")) {
      Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
      goals.replaceAll((vm, goal) -> vm.equals("newcomer") ? goal : goal.like(host, 1));
      assertThat(Planner.plan(backlog.withGoals(goals), Map.of(), Map.of()).destinations())
          .hasSize(3)
          .containsEntry("kept", host)
          .containsEntry("changed", "b2");
    }
  }

  @Test
  void aPublishedOrderHoldsUntilItsChatterTurnsOutHeavy() {
    hall.host("b0", 4096, 1024, 25);
    List<String> published = List.of("x1", "y1", "x2", "y2");
    published.forEach(name -> hall.add(name, "a0", 8, ""));
    hall.talk("x1", "x2", 100);
    assertThat(orderLike(published)).isEqualTo(published);
    hall.talk("x1", "x2", 20_000);
    List<String> order = orderLike(published);
    assertThat(Math.abs(order.indexOf("x1") - order.indexOf("x2"))).isOne();
  }

  private List<String> orderLike(List<String> published) {
    Backlog backlog = Backlog.of(hall.site(), 0);
    Map<String, Goal> goals = new LinkedHashMap<>(backlog.goals());
    goals.replaceAll((vm, goal) -> goal.like("b0", 1 + published.indexOf(vm)));
    return Planner.plan(backlog.withGoals(goals), Map.of(), Map.of()).units().stream()
        .map(Unit::name)
        .toList();
  }

  private static VmRules needs(String... labels) {
    return VmRules.NONE.withPlacement(List.of(labels), false, "");
  }

  private void add(String name, double gib, String spread, VmRules rules) {
    Vm vm = Hall.vm(name, "a0", gib, 1, "", spread);
    hall.vms.add(vm.withRules(rules));
  }

  private void label(String name, String... labels) {
    hall.hosts.replaceAll(
        (Host host) -> host.name().equals(name) ? host.withLabels(List.of(labels)) : host);
  }
}
