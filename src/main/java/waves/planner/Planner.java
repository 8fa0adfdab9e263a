package waves.planner;

import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import waves.planner.Forecast.Kind;
import waves.planner.cost.Backlog;
import waves.planner.cost.CostModel;
import waves.planner.cost.Impediments;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.Predictor;
import waves.planner.cost.Resources;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkState;
import waves.planner.links.Traffic;
import waves.planner.model.Encoding;
import waves.planner.model.PastMoves;
import waves.planner.model.Rates;
import waves.planner.model.Writes;
import waves.planner.order.CrowdedWindows;
import waves.planner.order.Ordering;
import waves.planner.order.SharedWindows;
import waves.planner.order.SideWork;
import waves.planner.order.Stranding;
import waves.planner.order.WindowMisses;
import waves.planner.placement.Destinations;
import waves.planner.placement.HallChoice;
import waves.planner.placement.HallShares;
import waves.planner.placement.NoRoom;
import waves.planner.placement.Placement;
import waves.planner.work.Blocked;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.planner.work.ProgressSoFar;
import waves.planner.work.Unit;
import waves.planner.work.Wave;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Site;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Plans what is left of every drain: predict, group, order, place, then rehearse. The same inputs
 * always give the same plan.
 */
public final class Planner {
  private static final int MOST_WAVES = 30;
  private static final int MOST_PLACEMENTS = 3;

  /** Earlier hosts are kept if the night then takes less than this share of its time. */
  private static final double KEPT_TIME_SHARE = 0.95;

  private static final double NOTABLE_MOVE_SHARE = 0.02;

  /** Copies that share a window are taken to need this many times their time, the least first. */
  private static final double[] STRETCHES = {1.25, 1.6, 2.5};

  /** The range of a forecast takes rates that nobody measured to be this many times off. */
  static final double DOUBT = 4;

  /**
   * A plan, and when it would end if every unmeasured guest wrote far less, or far more.
   *
   * @param withHeadersS when it would end if links that name no MTU had the usual one
   * @param pausesS by VM; empty without a pastMoves
   */
  public record Ranged(
      Plan plan,
      double earliestS,
      double latestS,
      double withHeadersS,
      Map<String, Double> pausesS) {}

  private final Backlog backlog;

  /** The hosts of the VMs that are not being planned. */
  private final Map<String, String> booked;

  private final Resources resources = new Resources();
  private final Map<String, Writes> measured;
  private final PastMoves pastMoves;
  private final Set<String> givenUp;
  private final Traffic traffic;
  private final Map<Hop, LinkState> states;
  private final PlannedLinks links;
  private final SideWork side;
  private final double hallBytes;
  private final double floorS;
  private final List<PlanningJob> jobs = new ArrayList<>();
  private final List<Blocked> immovable = new ArrayList<>();
  private Destinations book;
  private final Map<PlanningJob, Vm> homeless = new LinkedHashMap<>();
  private List<PlanningJob> byStart;

  private Planner(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      PastMoves pastMoves,
      ProgressSoFar progress,
      boolean keepHosts) {
    this(
        backlog,
        backlog.goals(),
        Map.of(),
        measured,
        states,
        pastMoves,
        progress,
        keepHosts,
        SideWork.IN_TURN);
  }

  private Planner(
      Backlog backlog,
      Map<String, Goal> goals,
      Map<String, String> booked,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      PastMoves pastMoves,
      ProgressSoFar progress,
      boolean keepHosts,
      SideWork side) {
    this.side = side;
    this.booked = booked;
    this.backlog = backlog;
    this.pastMoves = pastMoves;
    this.measured = measured;
    givenUp = progress.givenUp();

    Supplier<Traffic> graph = side.start(() -> new Traffic(backlog.site()));
    Supplier<Destinations> room = side.start(() -> new Destinations(backlog, booked));
    hallBytes =
        backlog.site().vms().stream()
            .filter(vm -> backlog.goals().containsKey(vm.name()))
            .mapToDouble(new Rates(measured, 1, pastMoves)::filledBytes)
            .sum();
    this.states = states;
    links = new PlannedLinks(backlog, states);
    Impediments impediments = backlog.allImpediments();
    for (PlanningJob job : PlanningJob.of(backlog.withGoals(goals))) {
      List<Blocked> members = hasPath(job) ? impediments.blocking(job) : pathless(job);
      immovable.addAll(members);
      if (members.isEmpty()) {
        jobs.add(job);
        job.resume(progress);
      }
    }
    traffic = graph.get();
    Predictor predictor = predictor();
    Destinations unplanned = room.get();
    floorS = floorS(unplanned);
    jobs.forEach(job -> HallChoice.narrow(job, unplanned, links, predictor));
    route(jobs);
    Stranding.find(jobs, traffic, links, predictor);
    List<List<PlanningJob>> batches = Ordering.arrange(jobs, traffic, links, side);
    HallChoice.choose(batches, traffic, unplanned, links);
    schedule(batches, progress, keepHosts);
    Set<PlanningJob> talkers = Stranding.talkers(byStart, traffic, links);
    if (!talkers.isEmpty() || byStart.stream().anyMatch(job -> job.leads)) {
      rehearse(byStart);
      if (Stranding.promote(byStart, talkers, traffic, predictor())) {
        schedule(Ordering.arrange(jobs, traffic, links, side), progress, keepHosts);
        rehearse(byStart);
      }
      Stranding.block(byStart, predictor());
      Stranding.keepTurns(byStart, talkers, traffic, predictor());
    }
  }

  private void schedule(
      List<List<PlanningJob>> batches, ProgressSoFar progress, boolean keepHosts) {
    List<PlanningJob> byEnd = Ordering.byEnd(batches, links);
    Destinations hosts = place(byEnd, progress.hosts(), keepHosts);
    List<PlanningJob> order = start(byEnd);
    if (homeless.keySet().stream().anyMatch(job -> job.obstacle == null)
        && order.stream().anyMatch(job -> job.late)) {
      // Those that miss their windows give up their room.
      hosts = place(byEnd, progress.hosts(), keepHosts);
      order = start(byEnd);
    }
    book = hosts;
    byStart = order;
  }

  /** Keeps the job to the halls to which a path leads, and returns whether there are any. */
  private boolean hasPath(PlanningJob job) {
    return job.narrowTo(hall ->
        job.moves.stream()
            .allMatch(
                move -> links.topology().paths(new HallPair(move.from.hall(), hall)).length > 0));
  }

  private static List<Blocked> pathless(PlanningJob job) {
    var reason =
        new Obstacle(
            "no path leads from %s to %s; add one to site.yaml"
                .formatted(
                    job.moves.stream()
                        .map(move -> move.from.hall())
                        .distinct()
                        .collect(Collectors.joining(" and ")),
                    String.join(" or ", job.halls)),
            null);
    return job.vms().stream()
        .map(vm -> new Blocked(vm.name(), Blocked.Cause.NO_ROOM, reason))
        .toList();
  }

  /**
   * The least time in which the paths could carry all moving memory once, to halls that have room.
   */
  private double floorS(Destinations unplanned) {
    Map<HallShares.Demand, Double> bytes = new LinkedHashMap<>();
    Map<String, Double> heldBytes = new HashMap<>();
    for (PlanningJob job : jobs) {
      bytes.merge(HallShares.Demand.of(job), job.sizeBytes(), Double::sum);
      heldBytes.merge(
          job.hall,
          job.moves.stream()
              .filter(move -> !backlog.reservedHost(move.vm.name()).isEmpty())
              .mapToDouble(move -> (double) move.vm.memoryBytes())
              .sum(),
          Double::sum);
    }
    var shares =
        new HallShares(
            bytes,
            hall -> unplanned.freeBytes(hall, Double.MAX_VALUE) + heldBytes.getOrDefault(hall, 0.0),
            links.room());
    return (1 - pastMoves.emptyShare()) * shares.timeS();
  }

  /**
   * Sorts the jobs by their starts. Where the order misses a window, the earliest to close go first
   * instead, and those that miss theirs even so are blocked.
   */
  private List<PlanningJob> start(List<PlanningJob> all) {
    List<PlanningJob> byEnd = all.stream().filter(not(homeless::containsKey)).toList();
    for (List<PlanningJob> batch : Ordering.batches(byEnd)) {
      if (batch.stream().anyMatch(job -> job.halls.size() > 1 || !job.pair().isLocal())) {
        Rehearsal.playBackwards(batch, traffic, links, resources);
      }
    }
    List<PlanningJob> order = Ordering.sortedByStart(byEnd);
    if (keepsWindows(order)) {
      return order;
    }
    order = Ordering.earliestCloseFirst(order);
    if (keepsWindows(order)) {
      return order;
    }
    List<PlanningJob> byClose = order;
    CrowdedWindows.thin(byClose, givenUp, () -> late(byClose, STRETCHES[0]));
    return byClose;
  }

  /** While some copy would end too near the close of its window, they are begun sooner. */
  private boolean keepsWindows(List<PlanningJob> order) {
    order.forEach(job -> job.aheadS = 0);
    List<PlanningJob> late = late(order);
    for (int i = 0; i < STRETCHES.length && order.stream().anyMatch(Planner::isTight); i++) {
      late = late(order, STRETCHES[i]);
    }
    return late.isEmpty();
  }

  private static boolean isTight(PlanningJob job) {
    return job.obstacle == null
        && job.waitedForWindow
        && !job.staged
        && job.endS > Ordering.aimS(job);
  }

  private List<PlanningJob> late(List<PlanningJob> order, double stretch) {
    SharedWindows.stagger(order, links, stretch);
    return late(order);
  }

  private List<PlanningJob> late(List<PlanningJob> order) {
    if (order.stream().allMatch(job -> Double.isInfinite(job.closesS))
        || Double.isInfinite(rehearse(order).timeS())) {
      return List.of();
    }
    return order.stream()
        .filter(job -> job.obstacle == null && !job.split && job.dueS > job.closesS)
        .toList();
  }

  /**
   * Makes a plan.
   *
   * @param measured by VM; the others count as the operator guessed, or as typical guests
   * @param states by hop; the others count as up and free of tenants
   */
  public static Plan plan(
      Backlog backlog, Map<String, Writes> measured, Map<Hop, LinkState> states) {
    return plan(backlog, measured, states, PastMoves.NONE);
  }

  public static Plan plan(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      PastMoves pastMoves) {
    return new Planner(backlog, measured, states, pastMoves, ProgressSoFar.NONE, false).toPlan();
  }

  /**
   * As {@link #plan}, during the night. The VMs keep their earlier hosts where not every VM finds
   * room, so the night leaves out the ones that were named, and where new hosts would block more or
   * take longer.
   */
  public static Plan replan(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      ProgressSoFar progress) {
    var planner = new Planner(backlog, measured, states, PastMoves.NONE, progress, false);
    Plan fresh = planner.toPlan();
    if (progress.hosts().isEmpty() || !planner.mayHaveWorseHosts(fresh)) {
      return fresh;
    }
    Plan kept = new Planner(backlog, measured, states, PastMoves.NONE, progress, true).toPlan();
    int fewer = fresh.blocked().size() - kept.blocked().size();
    boolean quicker = kept.forecast().timeS() < KEPT_TIME_SHARE * fresh.forecast().timeS();
    return fewer > 0 || (fewer == 0 && quicker) ? kept : fresh;
  }

  /**
   * Plans for these of the backlog's goals alone, where the other VMs have been given those hosts.
   */
  static Plan planPart(
      Backlog backlog,
      Map<String, Goal> goals,
      Map<String, String> booked,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      ProgressSoFar progress) {
    return new Planner(
            backlog,
            goals,
            booked,
            measured,
            states,
            PastMoves.NONE,
            progress,
            false,
            SideWork.IN_TURN)
        .toPlan();
  }

  /**
   * Whether it misses a window, a host takes longer than the links do, or one VM's hall can make a
   * difference.
   */
  private boolean mayHaveWorseHosts(Plan plan) {
    Map<Kind, Double> boundsS = new EnumMap<>(Kind.class);
    plan.forecast().bounds().forEach(bound -> boundsS.put(bound.kind(), bound.timeS()));
    double notableS = NOTABLE_MOVE_SHARE * plan.forecast().timeS();
    return jobs.stream().anyMatch(job -> job.late || (job.halls.size() > 1 && job.timeS > notableS))
        || boundsS.getOrDefault(Kind.HOST, 0.0) > boundsS.getOrDefault(Kind.LINKS, 0.0);
  }

  /** As {@link #plan}, and rehearses the same plan for both ends of the range. */
  public static Ranged planRanged(
      Backlog backlog,
      Map<String, Writes> measured,
      Map<Hop, LinkState> states,
      PastMoves pastMoves,
      SideWork side) {
    var planner =
        new Planner(
            backlog,
            backlog.goals(),
            Map.of(),
            measured,
            states,
            pastMoves,
            ProgressSoFar.NONE,
            false,
            side);
    Site site = backlog.site();
    boolean sure =
        measured.keySet().containsAll(backlog.goals().keySet())
            && planner.jobs.stream().allMatch(job -> job.unluckyS == 0);
    var withHeaders =
        site.namesEveryMtu() ? null : side.start(planner.timeS(1, site.withAssumedMtu()));
    var calm = sure ? null : side.start(planner.timeS(1 / DOUBT, site));
    var busy = sure ? null : side.start(planner.timeS(DOUBT, site));
    Plan plan = planner.toPlan();
    double timeS = plan.forecast().timeS();
    return new Ranged(
        plan,
        calm == null ? timeS : Math.min(timeS, calm.get()),
        busy == null ? timeS : Math.max(timeS, busy.get()),
        withHeaders == null ? timeS : withHeaders.get(),
        planner.pausesS());
  }

  private Map<String, Double> pausesS() {
    Map<String, Double> pausesS = new HashMap<>();
    Double overheadS = pastMoves.pauseOverheadS();
    if (overheadS != null) {
      for (PlanningJob job : byStart) {
        double slowestS = job.moves.stream().mapToDouble(move -> move.finalCopyS).max().orElse(0);
        for (PlannedMove move : job.moves) {
          pausesS.put(move.vm.name(), overheadS + (job.staged ? move.finalCopyS : slowestS));
        }
      }
    }
    return pausesS;
  }

  private Destinations place(
      List<PlanningJob> byEnd, Map<String, String> earlier, boolean keepHosts) {
    if (keepHosts) {
      return keep(byEnd, earlier);
    }
    Destinations fresh = placeAfresh(byEnd);
    return homeless.isEmpty() || earlier.isEmpty() ? fresh : keep(byEnd, earlier);
  }

  /**
   * Places every job, and predicts it again on its hosts. Those that cannot cross choose last. That
   * may show only once they have hosts, so if one that can is left out, all are placed again.
   */
  private Destinations placeAfresh(List<PlanningJob> byEnd) {
    Set<PlanningJob> last = new LinkedHashSet<>();
    byEnd.stream()
        .filter(job -> job.late || (job.obstacle != null && !job.urgent()))
        .forEach(last::add);
    for (int round = 1; ; round++) {
      var fresh = new Destinations(backlog, booked);
      homeless.clear();
      homeless.putAll(
          Placement.place(backlog, fresh, byEnd.stream().filter(not(last::contains)).toList()));
      homeless.putAll(Placement.place(backlog, fresh, List.copyOf(last)));
      List<PlanningJob> placed = settle(byEnd, fresh);
      if (round == MOST_PLACEMENTS
          || homeless.keySet().stream().allMatch(job -> job.obstacle != null)
          || !last.addAll(placed.stream().filter(job -> job.obstacle != null).toList())) {
        return fresh;
      }
    }
  }

  /** Gives the jobs that can cross their earlier hosts, and the others what room is left. */
  private Destinations keep(List<PlanningJob> byEnd, Map<String, String> earlier) {
    var kept = new Destinations(backlog, booked);
    Map<PlanningJob, Vm> unplaced = Placement.keep(backlog, kept, byEnd, earlier);
    homeless.clear();
    homeless.putAll(unplaced);
    settle(byEnd, kept);
    return kept;
  }

  /** Predicts the jobs that have hosts again on those, and returns them. */
  private List<PlanningJob> settle(List<PlanningJob> byEnd, Destinations hosts) {
    byEnd.forEach(job -> job.moves.forEach(move -> move.to = hosts.hostOf(move.vm.name())));
    List<PlanningJob> placed = byEnd.stream().filter(not(homeless::containsKey)).toList();
    route(placed);
    return placed;
  }

  /** Routes the jobs by the hosts that they have now, and predicts them there. */
  private void route(List<PlanningJob> some) {
    some.forEach(job -> job.route(resources, backlog));
    side.inParts(some, part -> part.forEach(predictor(1, backlog.site(), links.copy())::predict));
    for (PlanningJob job : some) {
      job.fitWindow(backlog);
      double neededS = job.inFlight || job.staged ? 0 : job.timeS;
      SwitchWindow window = job.split ? job.window.forRejoining() : job.usableWindow(backlog);
      job.miss(WindowMisses.hopeless(window, backlog.beginsEpochMs(), neededS));
    }
  }

  private Predictor predictor() {
    return predictor(1, backlog.site(), links);
  }

  private Predictor predictor(double doubt, Site site, PlannedLinks links) {
    var costs = new CostModel(site.limits(), Encoding.of(site), pastMoves.sweepS());
    var rates = new Rates(measured, doubt, pastMoves);
    return new Predictor(backlog, rates, costs, links, traffic, hallBytes);
  }

  /**
   * The same plan's time on other terms. What it can move stays what it can move. Any thread may
   * work it out: it has copies of the jobs and the links, and all else is only read by now.
   */
  private Supplier<Double> timeS(double doubt, Site site) {
    Map<PlanningJob, PlanningJob> copies = new LinkedHashMap<>();
    byStart.stream()
        .filter(job -> job.obstacle == null)
        .forEach(job -> copies.put(job, job.unpredictedCopy()));
    copies.forEach((job, copy) ->
        job.follows.stream().map(copies::get).filter(Objects::nonNull).forEach(copy.follows::add));
    List<PlanningJob> movable = List.copyOf(copies.values());
    return () -> {
      var own = new PlannedLinks(backlog, states);
      movable.forEach(predictor(doubt, site, own)::predict);
      movable.forEach(job -> job.obstacle = null);
      Forecast night = Rehearsal.play(movable, traffic, own, resources, floorS, pastMoves.startS());
      return SeedForecast.addTo(night, movable, backlog.withSite(site), own).timeS();
    };
  }

  private Forecast rehearse(List<PlanningJob> order) {
    Forecast night = Rehearsal.play(order, traffic, links, resources, floorS, pastMoves.startS());
    return SeedForecast.addTo(night, order, backlog, links);
  }

  private Plan toPlan() {
    Forecast forecast = rehearse(byStart);
    ToDoubleFunction<PlanningJob> pressingS = SharedWindows.pressingS(byStart);
    Map<PlanningJob, Unit> units = new LinkedHashMap<>();
    Map<String, String> destinations =
        new LinkedHashMap<>(booked.isEmpty() ? Map.of() : book.all());
    for (PlanningJob job : Ordering.sortedByStart(byStart)) {
      units.put(job, unit(job, pressingS.applyAsDouble(job)));
      for (PlannedMove move : job.moves) {
        Host to = move.to;
        if (to != null) {
          destinations.put(move.vm.name(), to.name());
        }
      }
    }
    return new Plan(
        backlog,
        traffic,
        List.copyOf(units.values()),
        Collections.unmodifiableMap(destinations),
        waves(units),
        blocked(),
        CrowdedWindows.contested(byStart),
        forecast,
        links.room());
  }

  private static Unit unit(PlanningJob job, double pressingS) {
    return new Unit(
        job.name,
        job.declared,
        job.vms(),
        job.drain,
        job.pair(),
        job.split,
        job.staged,
        job.throttled,
        job.cluster,
        job.bytes,
        Math.max(0, job.startS),
        job.endS,
        job.window,
        job.windowReleaseS(),
        pressingS,
        job.closesS,
        job.timeS,
        job.follows.stream().map(leader -> leader.vms().getFirst().name()).toList());
  }

  /** Cuts the night into equal stretches, none shorter than a typical move. */
  private List<Wave> waves(Map<PlanningJob, Unit> units) {
    List<PlanningJob> left =
        byStart.stream()
            .filter(job -> job.obstacle == null)
            .sorted(Comparator.comparingDouble(job -> job.startS))
            .toList();
    double nightS = left.stream().mapToDouble(job -> job.endS).max().orElse(0);
    double moveS = left.stream().mapToDouble(job -> job.timeS).average().orElse(0);
    double waveS = Math.max(nightS / MOST_WAVES, moveS);
    List<Wave> waves = new ArrayList<>();
    while (!left.isEmpty()) {
      int count = 1;
      while (count < left.size()
          && left.get(count).startS < left.getFirst().startS + 0.999 * waveS) {
        count++;
      }
      waves.add(wave(waves.size() + 1, left.subList(0, count), units));
      left = left.subList(count, left.size());
    }
    return List.copyOf(waves);
  }

  private Wave wave(int number, List<PlanningJob> members, Map<PlanningJob, Unit> units) {
    double endS = 0;
    double chatter = 0;
    Map<HallPair, Double> bytes = new LinkedHashMap<>();
    double streamS = 0;
    int vms = 0;
    for (PlanningJob job : members) {
      endS = Math.max(endS, job.endS);
      chatter = Math.max(chatter, job.chatterBytesPerS);
      if (!job.pair().isLocal()) {
        bytes.merge(job.pair(), job.bytes, Double::sum);
        vms += job.moves.size();
        streamS += job.moves.stream().mapToDouble(PlannedMove::timeS).sum();
      }
    }
    double allBytes = bytes.values().stream().mapToDouble(Double::doubleValue).sum();
    double streams = streamS / links.room().timeS(bytes);
    LinkRates carried = links.room().carrying(bytes);
    Map<String, Integer> concurrency = new LinkedHashMap<>();
    for (HallPair halls : bytes.keySet()) {
      for (Hop hop : links.topology().hops(halls)) {
        int own = (int) Math.ceil(streams * carried.of(hop) / allBytes - 1e-6);
        concurrency.merge(hop.link().name(), Math.min(vms, own), Math::max);
      }
    }
    return new Wave(
        number,
        members.getFirst().startS,
        endS,
        members.stream().map(units::get).toList(),
        Collections.unmodifiableMap(concurrency),
        chatter);
  }

  private List<Blocked> blocked() {
    List<Blocked> blocked = new ArrayList<>(immovable);
    NoRoom noRoom = new NoRoom(backlog, book);
    for (PlanningJob job : jobs) {
      Vm misfit = job.late ? null : homeless.get(job);
      Obstacle reason = misfit != null ? noRoom.obstacle(job, misfit) : job.obstacle;
      Blocked.Cause cause = misfit != null ? Blocked.Cause.NO_ROOM : job.cause();
      if (reason != null) {
        job.moves.forEach(move -> blocked.add(new Blocked(move.vm.name(), cause, reason)));
      }
    }
    return List.copyOf(blocked);
  }
}
