package waves.planner;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import waves.planner.Forecast.Bound;
import waves.planner.Forecast.Kind;
import waves.planner.cost.Allocator;
import waves.planner.cost.Load;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.cost.SharedResource;
import waves.planner.cost.StartRule;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkShares;
import waves.planner.links.Traffic;
import waves.planner.order.Bottlenecks;
import waves.planner.order.HallTraffic;
import waves.planner.work.Precedence;
import waves.site.HallPair;

/**
 * Plays the night as a flow of bytes: by {@link Precedence} and in order, each move that the {@link
 * StartRule} lets begin takes what the {@link Allocator} has free on the links, its hosts and its
 * racks, and chatter follows the switchovers. It sets each job's start and end.
 */
public final class Rehearsal implements StartRule {
  /** How many moves may be passed over for want of a host or rack, before the links wait too. */
  private static final int LOOKAHEAD = 512;

  /** Starts are set as if hosts and racks were this much slower, so a delay can be made up. */
  private static final double BOOKED_SHARE = 0.8;

  /** What a host or a rack that is never idle carries, after hand-overs. */
  private static final double BUSY_SHARE = 0.9925;

  /** A rate below this share is a rounding error. */
  private static final double NEGLIGIBLE = 1e-6;

  /** A move that waits, ready, is given this many times its writes. */
  private static final double HOLD_TIMES = 2;

  // How much later a night may end. journal/bugs/hall-fits-and-ends-late.md has the measurements.
  private static final double LEAST_DOUBT_S = 2;
  private static final double FLOW_DOUBT = 0.02;
  private static final double GROUP_DOUBT = 0.75;
  private static final double LONE_DOUBT = 0.55;
  private static final double RESEND_DOUBT = 0.25;
  private static final double STARVED_MOVES = 1.5;

  /** Stale once its stream has been given another rate. */
  private record Ending(double atS, RehearsedMigration stream) {}

  /** Stale once one of the rack's moves has ended. */
  private record Queued(double leftS, SharedResource rack) {}

  /** How the moves between one pair of halls stand. */
  static final class Pair {
    /** How many have yet to cross. */
    int left;

    /** Its paths have rate left. */
    boolean open;

    // For one round: whether it has failed to fill those paths, and how many moves have been passed
    // over, or want more rate.
    boolean unused;
    int passed;
    int hungry;
  }

  private final PlannedLinks links;
  private final HallTraffic chatter;
  private final Resources resources;
  private final Allocator allocator;

  private final Map<HallPair, Pair> pairs = new LinkedHashMap<>();

  /** Those between which some move has yet to cross. */
  private final List<HallPair> busy = new ArrayList<>();

  /** What the links carry between each pair in all. */
  private final Map<HallPair, Double> linkBytes = new LinkedHashMap<>();

  /** What each hop has offered so far. */
  private final double[] offeredBytes;

  /** What each resource carries in all, and has yet to carry. */
  private final Load carried = new Load();

  private final Load left = new Load();
  private final WaitingMoves waiting;

  /** Those that are ready before their windows open, and take the rate that keeps them so. */
  private final PriorityQueue<PlanningJob> ready =
      new PriorityQueue<>(Comparator.comparingDouble(job -> job.opensS));

  private final boolean forwards;

  private final List<RehearsedMigration> hungry = new ArrayList<>();
  private final Set<RehearsedMigration> running = new LinkedHashSet<>();

  /** Those that go raw for now. Their rates and bytes still count as if they were compressed. */
  private final List<RehearsedMigration> raw = new ArrayList<>();

  private double uncompressedBytes;
  private final PriorityQueue<Ending> endings =
      new PriorityQueue<>(Comparator.comparingDouble(Ending::atS));
  private final List<Forecast.Spell> spells = new ArrayList<>();
  private final PriorityQueue<Queued> busiest =
      new PriorityQueue<>(Comparator.comparingDouble(queued -> -queued.leftS));

  /** How long the links need for what is left, and the busiest rack. */
  private double linksS;

  private double rackS;

  private boolean anyOpen;

  private Map<HallPair, Double> chatterNow = Map.of();
  private double leftLinkBytes;
  private double nowS;
  private double roomBytesPerS;

  private double chatterBytes;
  private double peakChatterBytesPerS;
  private double chokedS;

  private Rehearsal(Traffic traffic, PlannedLinks links, Resources resources, boolean forwards) {
    this.resources = resources;
    this.forwards = forwards;
    allocator = new Allocator(links.usable());
    waiting = new WaitingMoves(forwards, this::makeWay);
    double portShare = forwards ? BUSY_SHARE : BOOKED_SHARE;
    resources.all().forEach(resource -> allocator.limit(resource, portShare * resource.perS()));
    this.links = links;
    offeredBytes = new double[links.topology().hops().size()];
    chatter = new HallTraffic(traffic);
  }

  /** Nothing is sent until {@code startS}. Later moves get ready while earlier ones copy. */
  static Forecast play(
      List<PlanningJob> byStart,
      Traffic traffic,
      PlannedLinks links,
      Resources resources,
      double floorS,
      double startS) {
    Rehearsal night = new Rehearsal(traffic, links, resources, true);
    List<PlanningJob> movable = byStart.stream().filter(job -> job.obstacle == null).toList();

    movable.forEach(night::enqueue);
    night.run();
    double bytes = movable.stream().mapToDouble(job -> job.bytes).sum() + night.uncompressedBytes;
    boolean stopped = Double.isInfinite(links.room().timeS(night.linkBytes));
    List<Bound> bounds = night.bounds(movable);
    double streamS =
        movable.stream().flatMap(job -> job.moves.stream()).mapToDouble(PlannedMove::timeS).sum();
    EvacuationEnd end =
        EvacuationEnd.of(
            night.spells, bounds, streamS / night.nowS, movable, windowsS(movable), night.nowS);
    double leadS = movable.isEmpty() ? 0 : startS;
    for (PlanningJob job : movable) {
      // No move that has a window to keep is parked so that the last ones end together.
      DoubleUnaryOperator at = Double.isFinite(job.closesS) ? atS -> atS : end::at;
      job.startS = leadS + at.applyAsDouble(job.startS);
      job.dueS = leadS + (job.staged && !job.split ? job.splitAtS : job.endS);
      job.endS = Math.max(job.opensS, leadS + at.applyAsDouble(job.endS));
    }
    night.spells.replaceAll(spell -> end.of(spell).delayed(leadS));
    double sentShare =
        1
            - movable.stream().mapToDouble(job -> job.idleBytes).sum()
                / Math.max(1, movable.stream().mapToDouble(job -> job.bytes).sum());
    return new Forecast(
        stopped
            ? Double.POSITIVE_INFINITY
            : movable.stream()
                .mapToDouble(job -> job.endS + job.unluckyS)
                .reduce(leadS + end.at(night.nowS), Math::max),
        floorS,
        movable.stream().mapToDouble(job -> job.memoryBytes).sum(),
        bytes * sentShare,
        night.uncompressedBytes * sentShare,
        night.chatterBytes,
        night.peakChatterBytesPerS,
        night.chokedS,
        doubtS(movable, starvedS(movable, bounds, links, night.nowS), night.nowS),
        bounds,
        night.spells,
        SeedForecast.NONE);
  }

  /** The soonest end that the ports allow, since no move begins before its window lets it. */
  private static double windowsS(List<PlanningJob> jobs) {
    var later = new Load();
    double endS = 0;
    for (PlanningJob job :
        jobs.stream()
            .filter(each -> each.releaseS() > 0)
            .sorted(Comparator.comparingDouble(PlanningJob::releaseS).reversed())
            .toList()) {
      for (PlannedMove move : job.moves) {
        later.add(move.ports, move.leftShare * move.bytes);
        endS = Math.max(endS, job.releaseS() + later.longestS(move.ports));
      }
    }
    return endS;
  }

  /**
   * Plays the night from its end to its beginning, which gives each job the latest start that keeps
   * the ends in order. The last moves so end together, and a slow host works from the start.
   */
  static void playBackwards(
      List<PlanningJob> byEnd, Traffic traffic, PlannedLinks links, Resources resources) {
    Rehearsal night = new Rehearsal(traffic, links, resources, false);
    for (PlanningJob job : byEnd.reversed()) {
      if (job.obstacle == null) {
        night.chatter.move(job);
        night.enqueue(job);
      }
    }
    night.run();
    for (PlanningJob job : byEnd) {
      job.startS = job.obstacle == null ? night.nowS - job.endS : job.endS - job.timeS;
    }
  }

  /**
   * The dispatcher chooses move by move, so a long unit that is overlapped here may come last in
   * the night, with little beside it. No overlap can lose more than it has saved.
   */
  private static double doubtS(List<PlanningJob> jobs, double starvedS, double nightS) {
    double serialS = jobs.stream().mapToDouble(job -> job.timeS).sum();
    double busyS = Math.min(nightS, serialS);
    double lastS =
        jobs.stream()
            .mapToDouble(job -> job.timeS * (job.moves.size() > 1 ? GROUP_DOUBT : LONE_DOUBT))
            .max()
            .orElse(0);
    return flowDoubtS(busyS)
        + 2 * jobs.stream().mapToDouble(job -> job.unluckyS).max().orElse(0)
        + Math.min(Math.max(lastS, starvedS), serialS - busyS + RESEND_DOUBT * busyS);
  }

  /**
   * A slow host is served first only once it has no time to lose, and then not at the cost of a
   * busy move. So it may idle for a move or two that it is at work beside here.
   */
  private static double starvedS(
      List<PlanningJob> jobs, List<Bound> bounds, PlannedLinks links, double nightS) {
    List<PlannedMove> moves = jobs.stream().flatMap(job -> job.moves.stream()).toList();
    double mostS = STARVED_MOVES * moves.stream().mapToDouble(PlannedMove::timeS).max().orElse(0);
    if (mostS <= FLOW_DOUBT * nightS
        || bounds.getFirst().kind() == Kind.HOST
        || moves.stream().anyMatch(move -> links.usable().between(move.ports.halls()) <= 0)) {
      return 0;
    }
    var bottlenecks = new Bottlenecks(links.usable(), jobs);
    for (PlannedMove move : moves) {
      double bytes = move.leftShare * move.bytes;
      Map<String, Double> seconds = bottlenecks.onLinksS(move.ports.halls(), bytes);
      ResourceCosts raw = move.ports.raw();
      for (int i = 0; i < raw.size(); i++) {
        seconds.put(raw.resource(i).toString(), bytes / raw.resource(i).perS());
      }
      bottlenecks.add(seconds);
    }
    return Math.min(mostS, bottlenecks.delayS());
  }

  /** How much longer any copying of this length may take. */
  public static double flowDoubtS(double busyS) {
    return Math.min(busyS, LEAST_DOUBT_S) + FLOW_DOUBT * busyS;
  }

  private void enqueue(PlanningJob job) {
    job.startS = Double.POSITIVE_INFINITY;
    job.copying = job.moves.size();
    job.unsentBytes = job.bytes;
    job.crossed = false;
    job.precedence = Precedence.inTurn(job.drainPriority);
    job.waitedForWindow = forwards && job.aheadS > 0;
    boolean firstBinds = forwards && job.staged && Double.isFinite(job.closesS);
    for (PlannedMove move : Precedence.ofMembers(job.moves, PlannedMove::timeS, firstBinds)) {
      Pair pair = pairs.computeIfAbsent(move.ports.halls(), _ -> new Pair());
      var stream = new RehearsedMigration(job, move, pair, waiting.size());

      carried.add(stream.needs, move.bytes);
      addLeft(stream, move.bytes);
      addToLinks(stream, move.bytes);
      if (pair.left++ == 0) {
        busy.add(move.ports.halls());
      }
      waiting.add(stream);
    }
  }

  private void addLeft(RehearsedMigration stream, double bytes) {
    left.add(stream.needs, bytes);
    leftLinkBytes += stream.needs.halls().isLocal() ? 0 : bytes;
  }

  private void addToLinks(RehearsedMigration stream, double bytes) {
    if (!stream.needs.halls().isLocal()) {
      linkBytes.merge(stream.needs.halls(), bytes, Double::sum);
    }
  }

  private double leftS(SharedResource resource) {
    return left.of(resource) / allocator.offered(resource);
  }

  private double busiestRackS() {
    while (busiest.element().leftS != leftS(busiest.element().rack)) {
      SharedResource rack = busiest.remove().rack;
      busiest.add(new Queued(leftS(rack), rack));
    }
    return busiest.element().leftS;
  }

  private void run() {
    if (waiting.size() == 0) {
      return;
    }
    resources.all().stream()
        .filter(resource -> resource.kind() == SharedResource.Kind.RACK)
        .forEach(rack -> busiest.add(new Queued(leftS(rack), rack)));
    feed();
    while (true) {
      double endS = endings.isEmpty() ? Double.POSITIVE_INFINITY : endings.element().atS;
      double changeS = waiting.nextChangeS();
      if (ready.peek() instanceof PlanningJob first && first.opensS <= Math.min(endS, changeS)) {
        pass(first.opensS - nowS);
        hold(ready.remove(), -1);
        commit(first);
        feed();
      } else if (changeS < endS) {
        pass(Math.max(0, changeS - nowS));
        feed();
      } else if (!(endings.poll() instanceof Ending ending)) {
        return;
      } else if (ending.atS == ending.stream.endS) {
        pass(ending.atS - nowS);
        finish(ending.stream);
        feed();
      }
    }
  }

  /** Takes the rate from the moves that such a unit outranks. */
  private void makeWay(Precedence first) {
    Set<RehearsedMigration> served = new LinkedHashSet<>(hungry);
    served.addAll(running);
    served.removeIf(stream -> !first.outranks(stream.job.precedence));
    hungry.removeAll(served);
    for (RehearsedMigration stream : served) {
      allocator.release(stream.needs, stream.bytesPerS);
      setRate(stream, 0);
      waiting.resume(stream);
    }
    noteLinks();
  }

  private void pass(double spanS) {
    nowS += spanS;
    if (forwards && spanS > 0) {
      record(spanS);
    }
    for (RehearsedMigration stream : raw) {
      double moreBytes = spanS * stream.bytesPerS * (1 / stream.needs.packed() - 1);
      uncompressedBytes += moreBytes;
      addToLinks(stream, moreBytes);
      allocator.release(stream.needs.raw(), stream.bytesPerS / stream.needs.packed());
      setRate(stream, 0);
    }
    hungry.addAll(0, raw);
    raw.clear();
  }

  /** Notes for the forecast what the links carried in the span that has just passed. */
  private void record(double spanS) {
    LinkRates usable = allocator.links().usable();
    for (int hop = 0; hop < offeredBytes.length; hop++) {
      offeredBytes[hop] += spanS * usable.of(hop);
    }
    double chatterBytesPerS = chatter.bytesPerS();
    chatterBytes += spanS * chatterBytesPerS;
    peakChatterBytesPerS = Math.max(peakChatterBytesPerS, chatterBytesPerS);
    Map<HallPair, Double> used = allocator.links().used();
    double usedBytesPerS = 0;
    for (double bytesPerS : used.values()) {
      usedBytesPerS += bytesPerS;
    }
    double usedShare = roomBytesPerS > 0 ? Math.min(usedBytesPerS / roomBytesPerS, 1) : 1;
    spells.add(new Forecast.Spell(nowS, usedShare, used, chatterNow));
    LinkRates room = links.room(chatterNow);
    if (Iterables.any(busy, halls -> room.between(halls) <= 0)) {
      chokedS += spanS;
    }
  }

  /** The VM switches over, or where the night is played backwards, has yet to. */
  private void cross(PlannedMove move) {
    chatter.move(move.node, forwards ? move.ports.halls().to() : move.from.hall());
  }

  private void finish(RehearsedMigration stream) {
    allocator.release(stream.needs, stream.bytesPerS);
    setRate(stream, 0);
    hungry.remove(stream);
    PlanningJob job = stream.job;
    // What delays cost a calm guest is in its price, and matters by itself only to a window.
    if (forwards && (Double.isFinite(job.closesS) || job.isBusy()) && stream.fallsBehind(nowS)) {
      hungry.addFirst(stream);
      return;
    }
    addLeft(stream, -stream.move.bytes);
    job.unsentBytes -= stream.move.bytes;
    double before = chatter.on(job.pair());
    if (job.staged) {
      if (job.copying == job.moves.size()) {
        job.splitAtS = nowS;
        job.underBytesPerS =
            before + (job.split ? 0 : chatter.riseWithOthers(job.vms(), job.pair()));
      }
      cross(stream.move);
    }
    if (--job.copying > 0) {
      return;
    }
    job.chatterBytesPerS = before;
    if (forwards && nowS < job.opensS) {
      hold(job, 1);
      ready.add(job);
    } else {
      commit(job);
    }
  }

  /** Takes the rate that keeps the job ready, or with a sign of -1 gives it back. */
  private void hold(PlanningJob job, int sign) {
    for (PlannedMove move : job.moves) {
      double bytesPerS = Math.min(move.topBytesPerS, HOLD_TIMES * move.writesBytesPerS);
      allocator.charge(move.ports.withLinks(), sign * bytesPerS);
    }
  }

  private void commit(PlanningJob job) {
    HallPair halls = job.pair();
    double before = job.staged ? job.chatterBytesPerS : chatter.on(halls);
    for (PlannedMove move : job.moves) {
      if (--pair(move.ports.halls()).left == 0) {
        busy.remove(move.ports.halls());
      }
    }
    job.endS = nowS;
    if (!job.staged) {
      job.underBytesPerS = before;
      job.moves.forEach(this::cross);
    }
    if (forwards && chatter.on(halls) > before && chokes(halls, HallTraffic.RESERVE * before)) {
      // The night would not begin this move, however soon the next one relieved the links.
      chokedS += job.timeS;
      peakChatterBytesPerS = Math.max(peakChatterBytesPerS, chatter.bytesPerS());
    }
    waiting.crossed(job);
  }

  /** Whether chatter, with so much more of their own, takes all the room that the halls have. */
  private boolean chokes(HallPair halls, double moreBytesPerS) {
    Map<HallPair, Double> all = chatter.byPair();
    all.merge(halls, moreBytesPerS, Double::sum);
    return links.room().between(halls) > 0 && links.room(all).between(halls) <= 0;
  }

  private void feed() {
    chatterNow = chatter.byPair();
    allocator.links().offer(links.rehearsed(chatterNow, linkBytes.keySet()));
    roomBytesPerS = allocator.links().usable().together(busy);
    rackS = busiestRackS();
    linksS = roomBytesPerS > 0 ? leftLinkBytes / roomBytesPerS : 0;
    waiting.review(nowS);
    noteLinks();
    pairs.values().forEach(pair -> pair.unused = false);
    serveInTurn();
    LinkShares shares = allocator.links();
    busy.forEach(halls ->
        pair(halls).unused = shares.free(halls) > UNUSED_SHARE * shares.usable().between(halls));
    if (Iterables.any(busy, this::wereUnused)) {
      serveInTurn();
    }
    if (anyOpen) {
      hungry.removeIf(stream -> stream.bytesPerS == 0 && sendRaw(stream));
      List.copyOf(running).stream().filter(this::sendRaw).forEach(hungry::remove);
    }
  }

  private void serveInTurn() {
    for (Pair pair : pairs.values()) {
      pair.passed = 0;
      pair.hungry = 0;
    }
    hungry.removeIf(this::topUp);
    hungry.forEach(stream -> stream.pair.hungry++);
    while (waiting.next(pair -> pair.open && pair.hungry < LOOKAHEAD, nowS)
        instanceof RehearsedMigration stream) {
      if (!topUp(stream)) {
        hungry.add(stream);
        // What is too little for this move to begin on is of no use to those behind it.
        stream.pair.hungry += hasLinks(stream.needs) ? 1 : LOOKAHEAD;
      }
    }
  }

  @Override
  public Allocator allocator() {
    return allocator;
  }

  @Override
  public boolean wereUnused(HallPair halls) {
    return pair(halls).unused;
  }

  private Pair pair(HallPair halls) {
    return Objects.requireNonNull(pairs.get(halls));
  }

  /** As the dispatcher does, where the links have enough left to make that quicker. */
  private boolean sendRaw(RehearsedMigration stream) {
    ResourceCosts needs = stream.needs;
    if (!needs.isCompressed() || raw.contains(stream)) {
      return false;
    }
    double rawBytesPerS = allocator.rawInstead(needs, stream.bytesPerS);
    if (rawBytesPerS > 0) {
      setRate(stream, rawBytesPerS * needs.packed());
      raw.add(stream);
    }
    return rawBytesPerS > 0;
  }

  private void setRate(RehearsedMigration stream, double bytesPerS) {
    stream.setRate(bytesPerS, nowS);
    if (bytesPerS > 0) {
      stream.job.startS = Math.min(stream.job.startS, nowS);
      endings.add(new Ending(stream.endS, stream));
      running.add(stream);
    } else {
      running.remove(stream);
    }
  }

  private void noteLinks() {
    LinkShares shares = allocator.links();
    anyOpen = false;
    pairs.forEach((halls, pair) -> {
      pair.open = pair.left > 0 && shares.free(halls) > NEGLIGIBLE * shares.usable().between(halls);
      anyOpen |= pair.open;
    });
  }

  /** Returns whether the stream now has all the rate that it can use. */
  private boolean topUp(RehearsedMigration stream) {
    if (!stream.pair.open) {
      return false;
    }
    double top = stream.move.topBytesPerS;
    boolean waits = allocator.free(stream.awaited) <= NEGLIGIBLE * top;
    if (!waits) {
      stream.awaited = allocator.tightest(stream.needs);
      waits = allocator.free(stream.awaited) <= NEGLIGIBLE * top;
    }
    if (waits || (!stream.isBegun() && !mayBegin(stream))) {
      stream.pair.passed += stream.isBegun() ? 0 : 1;
      return false;
    }
    setRate(stream, allocator.grant(stream.needs, stream.bytesPerS, top));
    noteLinks();
    return stream.bytesPerS >= (1 - NEGLIGIBLE) * top;
  }

  private boolean mayBegin(RehearsedMigration stream) {
    ResourceCosts ports = stream.move.ports;
    return hasLinks(ports)
        && hasPorts(ports)
        && (stream.job.startS <= nowS
            || mayPass(
                Lists.transform(stream.job.moves, move -> move.ports),
                stream.pair.passed,
                StartRule.linksCanIdle(linksS, rackS)));
  }

  @Override
  public boolean isCritical(ResourceCosts ports) {
    boolean critical = false;
    for (int i = 0; i < ports.size() && !critical; i++) {
      critical = leftS(ports.resource(i)) >= CRITICAL_PORT_SHARE * Math.max(linksS, rackS);
    }
    return critical;
  }

  private List<Bound> bounds(List<PlanningJob> jobs) {
    if (jobs.isEmpty()) {
      return List.of();
    }
    PlannedMove longest =
        jobs.stream()
            .flatMap(job -> job.moves.stream())
            .max(Comparator.comparingDouble(this::leastS))
            .orElseThrow();
    List<Bound> bounds = new ArrayList<>();
    if (!linkBytes.isEmpty()) {
      // No time passes where every move has already sent all that it had.
      LinkRates mean =
          nowS == 0
              ? links.usable()
              : links.topology().ratesByNumber(hop -> offeredBytes[hop] / nowS);
      double bytes = linkBytes.values().stream().mapToDouble(Double::doubleValue).sum();
      bounds.add(new Bound(Kind.LINKS, "", bytes, mean.timeS(linkBytes)));
    }
    bounds.add(new Bound(Kind.GUEST, longest.vm.name(), longest.bytes, leastS(longest)));
    bounds.add(busiest(Kind.HOST, SharedResource.Kind.HOST));
    bounds.add(busiest(Kind.RACK, SharedResource.Kind.RACK));
    jobs.stream()
        .filter(job -> job.opensS > 0)
        .max(Comparator.comparingDouble(job -> job.opensS))
        .ifPresent(job -> bounds.add(new Bound(Kind.WINDOW, job.name, job.bytes, job.opensS)));
    bounds.sort((one, other) -> Double.compare(other.timeS(), one.timeS()));
    return List.copyOf(bounds);
  }

  /** How long a move takes by itself, compressed or raw. */
  private double leastS(PlannedMove move) {
    double rawBytesPerS =
        Math.min(move.ports.raw().topPerS(), links.workingBytesPerS(move.ports.halls()));
    return Math.min(move.timeS(), move.bytes / move.ports.packed() / rawBytesPerS);
  }

  private Bound busiest(Kind kind, SharedResource.Kind of) {
    SharedResource most =
        resources.all().stream()
            .filter(resource -> resource.kind() == of)
            .max(Comparator.comparingDouble(carried::seconds))
            .orElseThrow();
    return new Bound(
        kind, most.name(), carried.of(most), carried.of(most) / allocator.offered(most));
  }
}
