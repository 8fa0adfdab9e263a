package waves.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.planner.Forecast.Bound;
import waves.planner.Forecast.Kind;
import waves.planner.Job.PlannedMove;

/**
 * Plays the night as a flow of bytes: in order, each move takes what the {@link Allocator} has free
 * on the links, its hosts and its racks, and chatter follows the switchovers. It sets each job's
 * start and end.
 */
final class Rehearsal {
  /** How many moves may be passed over for want of a host or rack, before the links wait too. */
  private static final int LOOKAHEAD = 512;

  /** Where chatter leaves no room, the night is played on at this share of the links. */
  private static final double CHOKED_SHARE = 0.02;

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

  /** One move. */
  private static final class Transfer {
    final Job job;
    final PlannedMove move;
    final Needs needs;
    final int turn;
    boolean longest;
    double bytesPerS;
    double endS = Double.NaN;

    /** What it had left when its rate last changed. */
    double bytes;

    /** What it last waited for. A long queue mostly waits for the same as before. */
    Resource awaited = Resource.LINKS;

    Transfer(Job job, PlannedMove move, int turn) {
      this.turn = turn;
      this.job = job;
      this.move = move;
      needs = move.ports.and(Resource.LINKS, 1);
      bytes = move.leftShare * move.bytes;
    }
  }

  /** Stale once its stream has been given another rate. */
  private record Ending(double atS, Transfer stream) {}

  /** Stale once one of the rack's moves has ended. */
  private record Queued(double leftS, Resource rack) {}

  private final Trunk trunk;
  private final Cut cut;
  private final Resources resources;
  private final Allocator allocator = new Allocator();

  /** What each resource carries in all, and has yet to carry. */
  private final Load carried = new Load();

  private final Load left = new Load();
  private final Deque<Transfer> queue = new ArrayDeque<>();

  /** Those whose turn came before their window did. */
  private final PriorityQueue<Transfer> early =
      new PriorityQueue<>(Comparator.comparingDouble(stream -> stream.job.releaseS()));

  /** Those whose window has come since, and those that made way for them. They go first. */
  private final PriorityQueue<Transfer> released =
      new PriorityQueue<>(
          Comparator.<Transfer>comparingDouble(stream -> stream.job.closesS)
              .thenComparingInt(stream -> stream.turn));

  /** Those that wait for another job to end: a neighbour that leads, or the group being staged. */
  private final List<Transfer> held = new ArrayList<>();

  /** Those that are ready before their windows open, and take the rate that keeps them so. */
  private final PriorityQueue<Job> ready =
      new PriorityQueue<>(Comparator.comparingDouble(job -> job.opensS));

  private @Nullable Job staging;

  /** Those of its moves that have yet to have their turn. */
  private final Deque<Transfer> members = new ArrayDeque<>();

  private boolean forwards;

  private final List<Transfer> hungry = new ArrayList<>();
  private final Set<Transfer> running = new LinkedHashSet<>();

  /** Those that go raw for now. Their rates and bytes still count as if they were compressed. */
  private final List<Transfer> raw = new ArrayList<>();

  private double uncompressedBytes;
  private final PriorityQueue<Ending> endings =
      new PriorityQueue<>(Comparator.comparingDouble(Ending::atS));
  private final List<Forecast.Spell> spells = new ArrayList<>();
  private final PriorityQueue<Queued> busiest =
      new PriorityQueue<>(Comparator.comparingDouble(queued -> -queued.leftS));

  /** While the links can idle, moves run ahead only for a port that needs this long; else 0. */
  private double criticalS;

  /** How many moves that wait for a rack have been passed over in this round. */
  private int passed;

  private boolean linksHaveRoom;
  private double nowS;
  private double roomBytesPerS;

  private double offeredBytes;
  private double chatterBytes;
  private double peakChatterBytesPerS;
  private double chokedS;

  private Rehearsal(Traffic traffic, Trunk trunk, Resources resources, double portShare) {
    this.resources = resources;
    resources.all().forEach(resource -> allocator.limit(resource, portShare * resource.perS()));
    this.trunk = trunk;
    this.cut = new Cut(traffic);
  }

  /** Nothing is sent until {@code startS}. Later moves get ready while earlier ones copy. */
  static Forecast play(
      List<Job> byStart,
      Traffic traffic,
      Trunk trunk,
      Resources resources,
      double floorS,
      double startS) {
    Rehearsal night = new Rehearsal(traffic, trunk, resources, BUSY_SHARE);
    List<Job> movable = byStart.stream().filter(job -> job.obstacle == null).toList();
    night.forwards = true;
    movable.forEach(night::enqueue);
    night.run();
    double bytes = movable.stream().mapToDouble(job -> job.bytes).sum() + night.uncompressedBytes;
    boolean stopped = bytes > 0 && trunk.roomBytesPerS(0) <= 0;
    List<Bound> bounds = night.bounds(movable, bytes);
    double streamS =
        movable.stream().flatMap(job -> job.moves.stream()).mapToDouble(PlannedMove::timeS).sum();
    double stagedS =
        movable.stream().filter(job -> job.staged).mapToDouble(job -> job.endS).max().orElse(0);
    NightEnd end =
        NightEnd.of(
            night.spells, bounds, streamS / night.nowS, stagedS, windowsS(movable), night.nowS);
    double leadS = movable.isEmpty() ? 0 : startS;
    for (Job job : movable) {
      job.startS = leadS + end.at(job.startS);
      job.dueS = leadS + end.at(job.staged && !job.split ? job.dueS : job.endS);
      job.endS = Math.max(job.opensS, leadS + end.at(job.endS));
    }
    night.spells.replaceAll(spell -> end.of(spell).delayed(leadS));
    return new Forecast(
        stopped
            ? Double.POSITIVE_INFINITY
            : movable.stream()
                .mapToDouble(job -> job.endS)
                .reduce(leadS + end.at(night.nowS), Math::max),
        floorS,
        movable.stream().mapToDouble(job -> job.memoryBytes).sum(),
        bytes,
        night.uncompressedBytes,
        night.chatterBytes,
        night.peakChatterBytesPerS,
        night.chokedS,
        doubtS(movable, night.nowS),
        bounds,
        night.spells);
  }

  /** The soonest end that the ports allow, since no move begins before its window lets it. */
  private static double windowsS(List<Job> jobs) {
    var later = new Load();
    double endS = 0;
    for (Job job :
        jobs.stream()
            .filter(each -> each.releaseS() > 0)
            .sorted(Comparator.comparingDouble(Job::releaseS).reversed())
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
  static void playBackwards(List<Job> byEnd, Traffic traffic, Trunk trunk, Resources resources) {
    Rehearsal night = new Rehearsal(traffic, trunk, resources, BOOKED_SHARE);
    for (Job job : byEnd.reversed()) {
      if (job.obstacle == null) {
        night.cut.flip(job);
        night.enqueue(job);
      }
    }
    night.run();
    for (Job job : byEnd) {
      job.startS = job.obstacle == null ? night.nowS - job.endS : job.endS - job.timeS;
    }
  }

  /**
   * The dispatcher chooses move by move, so a long unit that is overlapped here may come last in
   * the night, with little beside it. No overlap can lose more than it has saved.
   */
  private static double doubtS(List<Job> jobs, double nightS) {
    double serialS = jobs.stream().mapToDouble(job -> job.timeS).sum();
    double busyS = Math.min(nightS, serialS);
    double lastS =
        jobs.stream()
            .mapToDouble(job -> job.timeS * (job.moves.size() > 1 ? GROUP_DOUBT : LONE_DOUBT))
            .max()
            .orElse(0);
    return Math.min(busyS, LEAST_DOUBT_S)
        + FLOW_DOUBT * busyS
        + Math.min(lastS, serialS - busyS + RESEND_DOUBT * busyS);
  }

  private void enqueue(Job job) {
    job.startS = Double.POSITIVE_INFINITY;
    job.copying = job.moves.size();
    job.unsentBytes = job.bytes;
    job.waitedForWindow = forwards && job.aheadS > 0;
    List<PlannedMove> longestFirst = new ArrayList<>(job.moves);
    longestFirst.sort((one, other) -> Double.compare(other.timeS(), one.timeS()));
    for (PlannedMove move : longestFirst) {
      var stream = new Transfer(job, move, queue.size() + early.size());
      stream.longest = move.equals(longestFirst.getFirst());
      carried.add(stream.needs, move.bytes);
      left.add(stream.needs, move.bytes);
      (job.waitedForWindow ? early : queue).add(stream);
    }
  }

  private double leftS(Resource resource) {
    return left.of(resource) / allocator.offered(resource);
  }

  private double busiestRackS() {
    while (busiest.element().leftS != leftS(busiest.element().rack)) {
      Resource rack = busiest.remove().rack;
      busiest.add(new Queued(leftS(rack), rack));
    }
    return busiest.element().leftS;
  }

  private void run() {
    if (queue.isEmpty()) {
      return;
    }
    resources.all().stream()
        .filter(resource -> resource.kind() == Resource.Kind.RACK)
        .forEach(rack -> busiest.add(new Queued(leftS(rack), rack)));
    release();
    while (!endings.isEmpty() || !early.isEmpty() || !ready.isEmpty()) {
      double endS = endings.isEmpty() ? Double.POSITIVE_INFINITY : endings.element().atS;
      double releaseS = early.isEmpty() ? Double.POSITIVE_INFINITY : early.element().job.releaseS();
      if (ready.peek() instanceof Job first && first.opensS <= Math.min(endS, releaseS)) {
        pass(first.opensS - nowS);
        hold(ready.remove(), -1);
        commit(first);
        feed();
        continue;
      } else if (!early.isEmpty() && (endings.isEmpty() || releaseS < endS)) {
        pass(Math.max(0, releaseS - nowS));
        release();
        continue;
      }
      Ending ending = endings.remove();
      if (ending.atS == ending.stream.endS) {
        pass(ending.atS - nowS);
        finish(ending.stream);
        feed();
      }
    }
  }

  /** Moves whose windows close later give way to those whose time has just come. */
  private void release() {
    double soonestS = Double.POSITIVE_INFINITY;
    double neededS = 0;
    while (early.peek() instanceof Transfer due && due.job.releaseS() <= nowS + NEGLIGIBLE) {
      soonestS = Math.min(soonestS, due.job.closesS);
      neededS += due.move.timeS();
      released.add(early.remove());
    }
    Set<Transfer> later = new LinkedHashSet<>(hungry);
    later.addAll(running);
    for (Transfer stream : later) {
      if (stream.job.closesS > soonestS && !stream.job.isHurried(nowS + neededS)) {
        allocator.release(stream.needs, stream.bytesPerS);
        setRate(stream, 0);
        hungry.remove(stream);
        released.add(stream);
      }
    }
    feed();
  }

  private void pass(double spanS) {
    nowS += spanS;
    offeredBytes += spanS * roomBytesPerS;
    chatterBytes += spanS * cut.bytesPerS();
    if (spanS > 0) {
      double usedShare = Math.clamp(allocator.used(Resource.LINKS) / roomBytesPerS, 0, 1);
      spells.add(new Forecast.Spell(nowS, usedShare, cut.bytesPerS()));
      peakChatterBytesPerS = Math.max(peakChatterBytesPerS, cut.bytesPerS());
    }
    if (trunk.roomBytesPerS(cut.bytesPerS()) <= 0) {
      chokedS += spanS;
    }
    for (Transfer stream : raw) {
      uncompressedBytes += spanS * stream.bytesPerS * (1 / stream.needs.packed() - 1);
      allocator.release(stream.needs.raw(), stream.bytesPerS / stream.needs.packed());
      setRate(stream, 0);
    }
    hungry.addAll(0, raw);
    raw.clear();
  }

  private void finish(Transfer stream) {
    allocator.release(stream.needs, stream.bytesPerS);
    setRate(stream, 0);
    left.add(stream.needs, -stream.move.bytes);
    hungry.remove(stream);
    Job job = stream.job;
    job.unsentBytes -= stream.move.bytes;
    double before = cut.bytesPerS();
    if (job.staged) {
      cut.flip(stream.move);
      // Shorter moves may end sooner, but the night need not give them their turn as early.
      job.dueS = stream.longest ? nowS : job.dueS;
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
  private void hold(Job job, int sign) {
    for (PlannedMove move : job.moves) {
      double bytesPerS = Math.min(move.topBytesPerS, HOLD_TIMES * move.writesBytesPerS);
      allocator.charge(move.ports.and(Resource.LINKS, 1), sign * bytesPerS);
    }
  }

  private void commit(Job job) {
    double before = job.staged ? job.chatterBytesPerS : cut.bytesPerS();
    job.endS = nowS;
    if (!job.staged) {
      job.underBytesPerS = before;
      cut.flip(job);
    }
    if (cut.bytesPerS() > before
        && trunk.roomBytesPerS(0) > 0
        && trunk.roomBytesPerS(cut.bytesPerS() + Trunk.CHATTER_RESERVE * before) <= 0) {
      // The night would not begin this move, however soon the next one relieved the links.
      chokedS += job.timeS;
      peakChatterBytesPerS = Math.max(peakChatterBytesPerS, cut.bytesPerS());
    }
    if (job.leads || job.equals(staging)) {
      staging = job.equals(staging) ? null : staging;
      released.addAll(held);
      held.clear();
    }
  }

  private void feed() {
    double working = trunk.workingBytesPerS();
    roomBytesPerS =
        trunk.roomBytesPerS(0) <= 0
            ? working
            : Math.max(CHOKED_SHARE * working, trunk.usableBytesPerS(cut.bytesPerS()));
    allocator.limit(Resource.LINKS, roomBytesPerS);
    double rackS = busiestRackS();
    criticalS =
        Lookahead.linksCanIdle(leftS(Resource.LINKS), rackS) ? Lookahead.IDLE_SHARE * rackS : 0;
    passed = 0;
    noteLinks();
    hungry.removeIf(this::topUp);
    while (hungry.size() < LOOKAHEAD && linksHaveRoom && next() instanceof Transfer stream) {
      if (!topUp(stream)) {
        hungry.add(stream);
      }
    }
    if (linksHaveRoom) {
      hungry.removeIf(stream -> stream.bytesPerS == 0 && sendRaw(stream));
      List.copyOf(running).stream().filter(this::sendRaw).forEach(hungry::remove);
    }
  }

  /** As the dispatcher does, where the links have enough left to make that quicker. */
  private boolean sendRaw(Transfer stream) {
    Needs needs = stream.needs;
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

  private void setRate(Transfer stream, double bytesPerS) {
    if (stream.bytesPerS > 0) {
      stream.bytes = Math.max(0, stream.bytesPerS * (stream.endS - nowS));
    }
    stream.bytesPerS = bytesPerS;
    if (bytesPerS > 0) {
      stream.endS = nowS + stream.bytes / bytesPerS;
      stream.job.startS = Math.min(stream.job.startS, nowS);
      endings.add(new Ending(stream.endS, stream));
      running.add(stream);
    } else {
      stream.endS = Double.NaN;
      running.remove(stream);
    }
  }

  /** The next move that waits for no other. As in the night, one group is staged at a time. */
  private @Nullable Transfer next() {
    while (nextDue() instanceof Transfer stream) {
      Job job = stream.job;
      boolean splits = job.staged && !job.split;
      if ((splits && staging != null && !job.equals(staging))
          || (forwards
              && job.follows.stream()
                  .anyMatch(leader -> leader.copying > 0 || ready.contains(leader)))) {
        held.add(stream);
        continue;
      }
      if (job.staged && staging == null) {
        staging = job;
        job.underBytesPerS = cut.bytesPerS() + (splits ? cut.riseWithOthers(job.vms()) : 0);
        makeWayFor(job);
      }
      return stream;
    }
    return null;
  }

  private boolean goesBefore(Job job, Job staged) {
    return Double.isFinite(job.closesS) && !staged.isHurried(nowS + job.timeS);
  }

  /** A staged group has first call on the links and ports, but for windows that it has time for. */
  private void makeWayFor(Job staged) {
    if (!forwards) {
      return;
    }
    Set<Transfer> others = new LinkedHashSet<>(running);
    others.addAll(hungry);
    others.removeIf(
        stream -> stream.job.staged || raw.contains(stream) || goesBefore(stream.job, staged));
    for (Transfer stream : others) {
      allocator.release(stream.needs, stream.bytesPerS);
      setRate(stream, 0);
      hungry.remove(stream);
      released.add(stream);
    }
    for (Collection<Transfer> waiting : List.of(released, queue)) {
      waiting.stream().filter(stream -> stream.job.equals(staged)).forEach(members::add);
      waiting.removeIf(stream -> stream.job.equals(staged));
    }
    noteLinks();
  }

  /** The next move whose window lets it begin. */
  private @Nullable Transfer nextDue() {
    if (!members.isEmpty()
        && !(released.peek() instanceof Transfer due
            && goesBefore(due.job, members.element().job))) {
      return members.remove();
    } else if (!released.isEmpty()) {
      return released.remove();
    }
    while (forwards
        && queue.peek() instanceof Transfer first
        && first.job.releaseS() > nowS + NEGLIGIBLE) {
      first.job.waitedForWindow = true;
      early.add(queue.remove());
    }
    return queue.poll();
  }

  private void noteLinks() {
    linksHaveRoom = allocator.free(Resource.LINKS) > NEGLIGIBLE * roomBytesPerS;
  }

  /** Returns whether the stream now has all the rate that it can use. */
  private boolean topUp(Transfer stream) {
    if (!linksHaveRoom) {
      return false;
    }
    boolean begun = stream.bytesPerS > 0 || stream.bytes < stream.move.bytes;
    boolean far = !begun && passed >= Lookahead.NEAR;
    if (far && stream.job.moves.size() > 1 && stream.job.startS > nowS) {
      return false; // A group does not begin out of turn for the sake of one member.
    }
    double top = stream.move.topBytesPerS;
    boolean waits = allocator.free(stream.awaited) <= NEGLIGIBLE * top;
    if (!waits) {
      stream.awaited = allocator.tightest(stream.needs);
      waits = allocator.free(stream.awaited) <= NEGLIGIBLE * top;
    }
    if (waits) {
      passed += !begun && stream.awaited.kind() == Resource.Kind.RACK ? 1 : 0;
      return false;
    } else if (far && !isWorthRunningAhead(stream.move.ports)) {
      return false;
    }
    setRate(stream, allocator.grant(stream.needs, stream.bytesPerS, top));
    noteLinks();
    return stream.bytesPerS >= (1 - NEGLIGIBLE) * top;
  }

  private boolean isWorthRunningAhead(Needs ports) {
    boolean critical = criticalS == 0;
    for (int i = 0; i < ports.size() && !critical; i++) {
      critical = leftS(ports.resource(i)) >= criticalS;
    }
    return critical;
  }

  private List<Bound> bounds(List<Job> jobs, double bytes) {
    if (jobs.isEmpty()) {
      return List.of();
    }
    PlannedMove longest =
        jobs.stream()
            .flatMap(job -> job.moves.stream())
            .max(Comparator.comparingDouble(this::leastS))
            .orElseThrow();
    List<Bound> bounds = new ArrayList<>();
    bounds.add(new Bound(Kind.LINKS, "", bytes, bytes * nowS / offeredBytes));
    bounds.add(new Bound(Kind.GUEST, longest.vm.name(), longest.bytes, leastS(longest)));
    bounds.add(busiest(Kind.HOST, Resource.Kind.HOST));
    bounds.add(busiest(Kind.RACK, Resource.Kind.RACK));
    jobs.stream()
        .filter(job -> job.opensS > 0)
        .max(Comparator.comparingDouble(job -> job.opensS))
        .ifPresent(job -> bounds.add(new Bound(Kind.WINDOW, job.name, job.bytes, job.opensS)));
    bounds.sort((one, other) -> Double.compare(other.timeS(), one.timeS()));
    return List.copyOf(bounds);
  }

  /** How long a move takes by itself, compressed or raw. */
  private double leastS(PlannedMove move) {
    double rawBytesPerS = Math.min(move.ports.raw().topPerS(), trunk.workingBytesPerS());
    return Math.min(move.timeS(), move.bytes / move.ports.packed() / rawBytesPerS);
  }

  private Bound busiest(Kind kind, Resource.Kind of) {
    Resource most =
        resources.all().stream()
            .filter(resource -> resource.kind() == of)
            .max(Comparator.comparingDouble(carried::seconds))
            .orElseThrow();
    return new Bound(
        kind, most.name(), carried.of(most), carried.of(most) / allocator.offered(most));
  }
}
