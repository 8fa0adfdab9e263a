package waves.planner.assessment;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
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
import waves.planner.placement.RoomBounds;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.Hop;
import waves.site.Times;

/**
 * The verdict of an {@link Assessment}, for a caller that needs neither its range nor its moves.
 *
 * @param fits the planner's best estimate, whatever is unknown
 * @param unknowns what could overturn that estimate
 */
public record Fit(boolean fits, List<String> binds, List<String> remedies, List<Unknown> unknowns) {
  /** The first four arguments are those of {@link Planner#plan}. */
  public static Fit of(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> links,
      PastMoves pastMoves,
      ClusterGaps gaps) {
    var planned = new PlannedLinks(backlog, links);
    var drains = new BesideDrains(backlog, planned);
    Function<Backlog, Plan> planner = work -> Planner.plan(work, measured, links, pastMoves);
    Plan alone = planner.apply(drains.alone());
    Plan whole = drains.appliedTo(alone, planner);
    return of(whole, alone, planned)
        .unless(() -> unheard(whole, backlog, measured, links, pastMoves, gaps));
  }

  /** The hosts that the plan of this backlog needs, and that the cluster cannot hear. */
  static List<Unknown> unheard(
      Plan whole,
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> links,
      PastMoves pastMoves,
      ClusterGaps gaps) {
    return gaps.ofHosts(
        whole.of(Goal.EVACUATION),
        hosts ->
            of(backlog.withoutDestinations(hosts), measured, links, pastMoves, ClusterGaps.NONE)
                    .answer()
                == FitAnswer.FITS);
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
    if (fits) {
      return new Fit(
          true, binds, List.of(), idle ? List.of() : new Slack(plan).unknowns(deadlineS));
    }
    boolean onlyRoomLacks = advice.isSoundButForRoom() && forecast.neededS() <= deadlineS;
    return new Fit(false, binds, advice.remedies(), onlyRoomLacks ? unplaced(plan) : List.of());
  }

  private static List<Unknown> unplaced(Plan plan) {
    Set<String> vms = new LinkedHashSet<>(Lists.transform(plan.blocked(), Blocked::vm));
    return RoomBounds.mayHaveRoom(plan.backlog(), vms)
        ? List.of(
            new Unknown(
                Unknown.Kind.SEARCH_CUT_SHORT,
                "no host was found for %s, but the search was cut short and the destinations' room adds up; an evacuation would leave as many VMs, so free some room"
                    .formatted(Unknown.some(vms))))
        : List.of();
  }

  public FitAnswer answer() {
    if (!unknowns.isEmpty()) {
      return FitAnswer.NOT_KNOWN;
    }
    return fits ? FitAnswer.FITS : FitAnswer.DOES_NOT_FIT;
  }

  /** Adds unknowns that could keep the hall from fitting. They are moot if it does not fit. */
  Fit unless(Supplier<List<Unknown>> more) {
    return fits
        ? new Fit(
            true, binds, remedies, ImmutableList.copyOf(Iterables.concat(more.get(), unknowns)))
        : this;
  }

  /** These keep the hall from being emptied, though they stop no move. */
  public Fit despite(List<Obstacle> leftovers) {
    return new Fit(
        fits && leftovers.isEmpty(),
        Stream.concat(leftovers.stream().map(Obstacle::reason), binds.stream()).toList(),
        Stream.concat(
                leftovers.stream().map(Obstacle::fix).filter(Objects::nonNull), remedies.stream())
            .toList(),
        leftovers.isEmpty() ? unknowns : List.of());
  }

  /** From the start; infinite where there is none. */
  static double deadlineS(Backlog backlog) {
    long deadlineEpochMs = backlog.controls().deadlineEpochMs();
    long startEpochMs = backlog.atStart().beginsEpochMs();
    return deadlineEpochMs == 0 ? Double.POSITIVE_INFINITY : (deadlineEpochMs - startEpochMs) / 1e3;
  }
}
