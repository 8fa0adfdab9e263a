package waves.planner.assessment;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import waves.planner.BesideDrains;
import waves.planner.Forecast;
import waves.planner.Indexing;
import waves.planner.Plan;
import waves.planner.Planner;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlannedLinks;
import waves.planner.links.LinkState;
import waves.planner.model.PastMoves;
import waves.planner.model.Writes;
import waves.planner.order.SideWork;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.Unit;
import waves.planner.work.Wave;
import waves.site.Hop;
import waves.site.Site;
import waves.site.Vm;

/**
 * A plan as the operator sees it, and as {@code plan --json} prints it. A time is null where the
 * links have no room.
 *
 * @param answer the verdict, which is {@code NOT_KNOWN} if there are any {@code unknowns}
 * @param unknowns what could overturn {@code fits}
 * @param fits the best estimate, whatever is unknown: every VM can move, no group stays split too
 *     long, and the expected end is within the deadline by as much as the forecast may be off
 * @param atRisk it fits, but not at the far end of the range, or not with packet headers, or
 *     something is unknown
 * @param doubtS how much longer than any of these times it may take, though every input is right
 * @param safeDeadlineS the least deadline that no known error of the forecast would miss; null if
 *     there is none
 * @param timeWithHeadersS about what real agents would take, where a link names no MTU; else null
 * @param deadlineS from now; null where there is none
 * @param sentBytes of memory, resent pages included
 * @param wireBytes what the links carry for that, compressed and with the headers that are counted
 * @param diskBytes what the night has to carry of disks
 * @param prepareS how much more preparation would take that out of the night
 * @param indexS how long a preparation needs to index the disks that stay, and lack an index
 * @param referredShare of memory, what is counted on to cross as references
 * @param measuredShare of the moving VMs, those whose writes were measured
 * @param guessedShare those that have only the operator's guess
 * @param packedShare those whose compression was measured or stated; the others count as raw
 * @param emptyShare of memory, as the first rounds of earlier moves found it
 * @param binds what sets the end, or keeps VMs from moving
 * @param remedies what would make it fit
 * @param unchecked what no plan could check, so that a destination may still refuse a guest for it
 * @param contested the VMs that compete for crowded windows. About as many of them will be left as
 *     are blocked, but not surely the same ones
 * @param throttled the declared groups and lone VMs that converge only under a throttle
 * @param groups VMs that are declared together or talk mostly to each other, the largest first
 */
public record Assessment(
    FitAnswer answer,
    List<Unknown> unknowns,
    boolean fits,
    boolean atRisk,
    @Nullable Double floorS,
    @Nullable Double timeS,
    @Nullable Double earliestS,
    @Nullable Double latestS,
    double doubtS,
    @Nullable Double safeDeadlineS,
    @Nullable Double timeWithHeadersS,
    @Nullable Double deadlineS,
    int vms,
    double memoryBytes,
    double sentBytes,
    double wireBytes,
    double chatterBytes,
    double diskBytes,
    @Nullable Double prepareS,
    @Nullable Double indexS,
    double referredShare,
    double measuredShare,
    double guessedShare,
    double packedShare,
    boolean linksMeasured,
    double emptyShare,
    List<String> binds,
    List<String> remedies,
    List<String> unchecked,
    List<Blocked> blocked,
    List<String> contested,
    List<String> splitGroups,
    List<String> stagedGroups,
    List<String> throttled,
    List<Group> groups,
    List<WaveView> waves,
    @JsonIgnore Basis basis) {

  /** What a report needs besides: the site as it was planned, and its links through the night. */
  public record Basis(
      Site site, LinkForecast links, long beginsEpochMs, long acknowledgedEpochMs) {}

  /**
   * VMs that move together.
   *
   * @param declared the declared groups among them
   * @param apps their labels, the commonest first
   */
  public record Group(List<String> vms, List<String> declared, List<String> apps) {}

  /** One {@link Wave}, with its moves in the order in which they start. */
  public record WaveView(
      int number,
      double startS,
      double endS,
      double memoryBytes,
      double peakChatterBytesPerS,
      Map<String, Integer> concurrency,
      List<MoveView> moves) {}

  /**
   * One VM's move. The members of a declared group share their times.
   *
   * @param pauseS null until the cluster has moved a VM
   */
  public record MoveView(
      String vm, String from, String to, double startS, double endS, @Nullable Double pauseS) {}

  /** Plans a backlog and judges the result. The arguments are those of {@link Planner#plan}. */
  public static Assessment of(
      Backlog backlog, Map<String, Writes> measured, Map<Hop, LinkState> links) {
    return of(backlog, measured, links, PastMoves.NONE);
  }

  public static Assessment of(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> links,
      PastMoves pastMoves) {
    return of(
        backlog,
        measured,
        links,
        pastMoves,
        _ -> false,
        List.of(),
        ClusterGaps.NONE,
        SideWork.IN_TURN);
  }

  /**
   * With what only a cluster knows.
   *
   * @param asked whether a host is asked what guests need, and what it can give them
   * @param leftovers see {@link Fit#despite}
   */
  public static Assessment of(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> links,
      PastMoves pastMoves,
      Predicate<String> asked,
      List<Obstacle> leftovers,
      ClusterGaps gaps,
      SideWork side) {
    var planned = new PlannedLinks(backlog, links);
    var drains = new BesideDrains(backlog, planned);
    Planner.Ranged ranged =
        Planner.planRanged(drains.alone().narrowed(), measured, links, pastMoves, side);
    Plan plan =
        drains.appliedTo(ranged.plan(), work -> Planner.plan(work, measured, links, pastMoves));
    Forecast forecast = plan.of(Goal.EVACUATION).forecast();
    // The range is of all the moves, of which other requests' may end later. It knows no drains.
    double laterS =
        Double.isFinite(forecast.timeS()) ? ranged.plan().forecast().timeS() - forecast.timeS() : 0;
    double earliestS = Math.max(0, ranged.earliestS() - laterS);
    double latestS = ranged.latestS() - laterS;
    List<Vm> moving = backlog.site().vms().stream().filter(backlog::isOfNight).toList();
    List<Vm> unmeasured =
        moving.stream().filter(vm -> !vm.isShutOff() && !measured.containsKey(vm.name())).toList();
    long guessed = unmeasured.stream().filter(vm -> vm.dirtyBytesPerS() != null).count();
    double deadlineS = Fit.deadlineS(backlog);
    double memoryBytes = moving.stream().mapToDouble(Vm::memoryBytes).sum();
    double withHeadersS = ranged.withHeadersS() - laterS;
    List<Vm> decisive = latestS + forecast.doubtS() > deadlineS ? unmeasured : List.of();
    Fit fit =
        Fit.of(plan, ranged.plan(), planned)
            .despite(leftovers)
            .unless(() -> gaps.ofWrites(backlog, moving, decisive))
            .unless(() -> Fit.unheard(plan, backlog, measured, links, pastMoves, gaps));
    return new Assessment(
        fit.answer(),
        fit.unknowns(),
        fit.fits(),
        fit.fits()
            && !moving.isEmpty()
            && (Math.max(latestS, withHeadersS) + forecast.doubtS() > deadlineS
                || !fit.unknowns().isEmpty()),
        rounded(forecast.floorS()),
        rounded(forecast.timeS()),
        rounded(earliestS),
        rounded(latestS),
        tenths(forecast.doubtS()),
        rounded(Math.ceil(new Slack(plan.of(Goal.EVACUATION)).safeDeadlineS())),
        backlog.site().namesEveryMtu() ? null : rounded(withHeadersS),
        rounded(deadlineS),
        moving.size(),
        memoryBytes,
        Math.rint(forecast.bytes()),
        Math.rint(forecast.wireBytes()),
        Math.rint(forecast.chatterBytes()),
        Math.rint(forecast.seeding().bytes()),
        rounded(forecast.seeding().timeS()),
        rounded(Indexing.timeS(drains.alone())),
        Indexing.referredBytes(plan) / Math.max(1, memoryBytes),
        1 - (double) unmeasured.size() / Math.max(1, moving.size()),
        (double) guessed / Math.max(1, moving.size()),
        (double) moving.stream().filter(backlog::knowsCompression).count()
            / Math.max(1, moving.size()),
        plan.hops(planned.topology()).stream()
            .allMatch(hop -> links.get(hop) instanceof LinkState state && !state.blind()),
        pastMoves.emptyShare(),
        fit.binds(),
        fit.remedies(),
        Unchecked.of(drains.alone(), moving, asked),
        plan.blocked(),
        plan.contested(),
        plan.units().stream().filter(Unit::split).map(Unit::name).toList(),
        plan.units().stream()
            .filter(unit -> unit.staged() && !unit.split())
            .map(Unit::name)
            .toList(),
        plan.units().stream().filter(Unit::throttled).map(Unit::name).toList(),
        groups(plan),
        plan.waves().stream()
            .map(wave -> view(wave, ranged))
            .filter(wave -> !wave.moves().isEmpty())
            .toList(),
        new Basis(
            backlog.site(),
            new LinkForecast(backlog.site(), planned, forecast.spells()),
            plan.backlog().beginsEpochMs(),
            backlog.controls().acknowledgedEpochMs()));
  }

  private static @Nullable Double rounded(double seconds) {
    return Double.isFinite(seconds) ? tenths(seconds) : null;
  }

  private static double tenths(double seconds) {
    return Math.rint(10 * seconds) / 10;
  }

  private static List<Group> groups(Plan plan) {
    Map<Integer, List<Unit>> clusters = new LinkedHashMap<>();
    for (Unit unit : plan.units()) {
      clusters.computeIfAbsent(unit.cluster(), _ -> new ArrayList<>()).add(unit);
    }
    return clusters.values().stream()
        .filter(units -> units.size() > 1 || units.getFirst().vms().size() > 1)
        .map(Assessment::group)
        .sorted(Comparator.comparingInt(group -> -group.vms().size()))
        .toList();
  }

  private static Group group(List<Unit> units) {
    List<Vm> vms = units.stream().flatMap(unit -> unit.vms().stream()).toList();
    Map<String, Long> apps =
        vms.stream()
            .filter(vm -> !vm.app().isEmpty())
            .collect(Collectors.groupingBy(Vm::app, LinkedHashMap::new, Collectors.counting()));
    return new Group(
        vms.stream().map(Vm::name).toList(),
        units.stream().filter(Unit::declared).map(Unit::name).toList(),
        apps.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList());
  }

  private static WaveView view(Wave wave, Planner.Ranged ranged) {
    List<MoveView> moves = new ArrayList<>();
    double memoryBytes = 0;
    for (Unit unit : wave.units()) {
      for (Vm vm : Iterables.filter(unit.vms(), ranged.plan().backlog()::isOfNight)) {
        String to = Objects.requireNonNull(ranged.plan().destinations().get(vm.name()));
        moves.add(
            new MoveView(
                vm.name(),
                vm.host(),
                to,
                tenths(unit.startS()),
                tenths(unit.endS()),
                ranged.pausesS().get(vm.name())));
        memoryBytes += vm.roomBytes();
      }
    }
    return new WaveView(
        wave.number(),
        tenths(wave.startS()),
        tenths(wave.endS()),
        memoryBytes,
        Math.rint(wave.peakChatterBytesPerS()),
        wave.concurrency(),
        moves);
  }
}
