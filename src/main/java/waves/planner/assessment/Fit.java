package waves.planner.assessment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import waves.planner.BesideDrains;
import waves.planner.Forecast;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlannedLinks;
import waves.planner.links.LinkState;
import waves.planner.model.PastMoves;
import waves.planner.model.Writes;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Hop;
import waves.site.Times;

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
    var planned = new PlannedLinks(backlog, links);
    var drains = new BesideDrains(backlog, planned);
    Function<Backlog, Plan> planner = work -> Planner.plan(work, measured, links, pastMoves);
    Plan alone = planner.apply(drains.alone());
    return of(drains.appliedTo(alone, planner), alone, planned);
  }

  /** The deadline is the evacuation's, so other requests cannot keep it from fitting. */
  static Fit of(Plan whole, Plan withoutDrains, PlannedLinks links) {
    Plan plan = whole.of(Goal.EVACUATION);
    Backlog backlog = plan.backlog();
    Forecast forecast = plan.forecast();
    double deadlineS = deadlineS(backlog);
    boolean idle = backlog.site().vms().stream().noneMatch(backlog::isOfNight);
    Advice advice = new Advice(plan, links, deadlineS);
    boolean fits = idle || (advice.isSound() && forecast.neededS() <= deadlineS);
    List<String> binds = new ArrayList<>(advice.binds());
    double delayS = whole.forecast().timeS() - withoutDrains.forecast().timeS();
    if (delayS > forecast.doubtS()) {
      binds.add("open drains: they delay it by " + Times.words(delayS));
    } else if (whole.blocked().size() > withoutDrains.blocked().size()) {
      binds.add("open drains: without them, fewer VMs would be blocked");
    }
    return new Fit(fits, binds, fits ? List.of() : advice.remedies());
  }

  /** These keep the hall from being emptied, though they stop no move. */
  public Fit despite(List<Obstacle> leftovers) {
    return new Fit(
        fits && leftovers.isEmpty(),
        Stream.concat(leftovers.stream().map(Obstacle::reason), binds.stream()).toList(),
        Stream.concat(
                leftovers.stream().map(Obstacle::fix).filter(Objects::nonNull), remedies.stream())
            .toList());
  }

  /** From the start; infinite where there is none. */
  static double deadlineS(Backlog backlog) {
    long deadlineEpochMs = backlog.controls().deadlineEpochMs();
    long startEpochMs = backlog.atStart().beginsEpochMs();
    return deadlineEpochMs == 0 ? Double.POSITIVE_INFINITY : (deadlineEpochMs - startEpochMs) / 1e3;
  }
}
