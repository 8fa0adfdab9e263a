package waves.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import waves.planner.cost.Backlog;
import waves.planner.work.Controls;
import waves.planner.work.DrainTerms;
import waves.planner.work.Goal;
import waves.planner.work.ProgressSoFar;
import waves.planner.work.Unit;
import waves.site.Site;

class AmendmentTest {
  private static final Backlog NIGHT = Backlog.of(site(), 0);
  private static final Plan PLAN = Planner.plan(NIGHT, Map.of(), Map.of());

  private static Site site() {
    Hall hall = Hall.of(20, 20);
    for (int i = 0; i < 800; i++) {
      hall.add("vm" + i, "a" + i % 20, 1 + i % 7, i % 50 < 3 ? "group" + i / 50 : "");
      hall.talk("vm" + i, "vm" + i * 7 % 800, 1 + i % 3);
    }
    return hall.site();
  }

  private static @Nullable Plan amended(Backlog now) {
    return Amendment.of(PLAN, now, Map.of(), Map.of(), ProgressSoFar.NONE);
  }

  @Test
  void aSmallDrainGoesFirstAndLeavesTheNightItsOrderAndItsOtherHosts() {
    Unit crossed = PLAN.units().stream().filter(unit -> !unit.declared()).findFirst().orElseThrow();
    String sick = Objects.requireNonNull(PLAN.destinations().get(crossed.name()));
    Map<String, Goal> goals = new LinkedHashMap<>(NIGHT.goals());
    goals.put(crossed.name(), new Goal(List.of(crossed.halls().to()), "", 0, null, "sick"));
    Site site =
        NIGHT
            .site()
            .withVms(
                NIGHT.site().vms().stream()
                    .map(vm -> vm.name().equals(crossed.name()) ? vm.on(sick) : vm)
                    .toList());
    Controls controls =
        NIGHT
            .controls()
            .withDrains(Map.of("sick", new DrainTerms(1, 0, 0)), Set.of(sick), Set.of());

    Plan plan = Objects.requireNonNull(amended(new Backlog(site, goals, Map.of(), controls, 0)));

    assertThat(plan.units().getFirst().drain()).isEqualTo("sick");
    assertThat(plan.units().subList(1, plan.units().size()))
        .isEqualTo(PLAN.units().stream().filter(unit -> !unit.equals(crossed)).toList());
    assertThat(plan.destinations())
        .hasSameSizeAs(PLAN.destinations())
        .doesNotContainValue(sick)
        .containsAllEntriesOf(Maps.filterValues(PLAN.destinations(), host -> !sick.equals(host)));
  }

  @Test
  void aLargeChangeOrANewBudgetNeedsAWholePlan() {
    assertThat(
            amended(
                NIGHT.withGoals(
                    Maps.transformValues(NIGHT.goals(), goal -> goal.forRequest("other")))))
        .isNull();
    var controls =
        new Controls(
            false, 0, 0, Map.of(NIGHT.site().links().getFirst().name(), 1e6), Set.of(), Set.of());
    assertThat(amended(new Backlog(NIGHT.site(), NIGHT.goals(), Map.of(), controls, 0))).isNull();
  }
}
