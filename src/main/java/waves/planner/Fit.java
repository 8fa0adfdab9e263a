package waves.planner;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Vm;

/**
 * The verdict of an {@link Assessment}, for a caller that needs neither its range nor its moves.
 */
public record Fit(boolean fits, List<String> binds, List<String> remedies) {
  /** The arguments are those of {@link Planner#plan}. */
  public static Fit of(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> links,
      PastMoves pastMoves) {
    return of(
        Planner.plan(judged(backlog, links), measured, links, pastMoves),
        new PlannedLinks(backlog, links));
  }

  /**
   * The work at the night's start, less the drains whose paths are shut: they never end, but delay
   * nothing.
   */
  static Backlog judged(Backlog backlog, Map<Hop, LinkState> links) {
    LinkRates room = new PlannedLinks(backlog, links).room();
    Map<String, Host> hosts = Maps.uniqueIndex(backlog.site().hosts(), Host::name);
    Set<String> shut =
        backlog.site().vms().stream()
            .filter(vm ->
                backlog.goals().get(vm.name()) instanceof Goal goal
                    && backlog.isOfHostDrain(goal)
                    && hosts.get(vm.host()) instanceof Host from
                    && goal.halls().stream()
                        .allMatch(to -> room.between(new HallPair(from.hall(), to)) <= 0))
            .map(Vm::name)
            .collect(Collectors.toSet());
    return backlog.without(shut).atStart();
  }

  /** The deadline is the evacuation's, so other requests cannot keep it from fitting. */
  static Fit of(Plan whole, PlannedLinks links) {
    Plan plan = whole.of(Goal.EVACUATION);
    Backlog backlog = plan.backlog();
    Forecast forecast = plan.forecast();
    double deadlineS = deadlineS(backlog);
    boolean idle = backlog.site().vms().stream().noneMatch(backlog::isOfNight);
    Advice advice = new Advice(plan, links, deadlineS);
    boolean fits = idle || (advice.isSound() && forecast.neededS() <= deadlineS);
    return new Fit(fits, advice.binds(), fits ? List.of() : advice.remedies());
  }

  /** From the start; infinite where there is none. */
  static double deadlineS(Backlog backlog) {
    long deadlineEpochMs = backlog.controls().deadlineEpochMs();
    long startEpochMs = backlog.atStart().beginsEpochMs();
    return deadlineEpochMs == 0 ? Double.POSITIVE_INFINITY : (deadlineEpochMs - startEpochMs) / 1e3;
  }
}
