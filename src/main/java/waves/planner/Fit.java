package waves.planner;

import java.util.List;
import java.util.Map;
import waves.site.Hop;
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
        Planner.plan(backlog.atStart(), measured, links, pastMoves),
        new PlannedLinks(backlog, links));
  }

  /** The deadline is the evacuation's, so other requests cannot keep it from fitting. */
  static Fit of(Plan whole, PlannedLinks links) {
    Plan plan = whole.of(Goal.EVACUATION);
    Backlog backlog = plan.backlog();
    Forecast forecast = plan.forecast();
    double deadlineS = deadlineS(backlog);
    boolean idle =
        backlog.site().vms().stream().map(Vm::name).noneMatch(backlog.goals()::containsKey);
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
