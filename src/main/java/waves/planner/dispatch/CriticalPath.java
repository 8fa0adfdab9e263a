package waves.planner.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.cost.CostModel;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.StartRule;
import waves.planner.dispatch.RawShares.Work;
import waves.planner.links.LinkRates;
import waves.planner.model.Compression;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PreCopy;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.work.Controls;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/**
 * How much is left of the moves between some halls, for their links and for each host and rack, and
 * so whose delay would lengthen it. It counts the queue again whenever a hundredth of the rest has
 * passed.
 */
final class CriticalPath {
  private static final double RECOUNT_SHARE = 0.01;
  private static final double LEAST_RECOUNT_S = 0.5;

  /** While samples of compression are still coming in, a small queue is counted this often. */
  private static final double GUESSED_RECOUNT_S = 3;

  /** What would take this share of the rest of the night has no time to lose. */
  private static final double CRITICAL_SHARE = 0.95;

  /** A move may lose this long before a report and a review have shown that it is late. */
  private static final double REACTION_S = 0.5;

  private static final double LAST_S = 10;

  /** A guest that writes no more than this share of its stream's rate is cheap to park. */
  private static final double QUIET_LOAD = 0.1;

  /** Less than any other reason to go first. */
  private static final double LONGEST_FIRST = 0.1;

  /** Paths with no time to lose count this much beside such a host or rack. */
  private static final double BUSY_PATHS = 0.25;

  /** Links that carry this share of their room lose less than parking a move is likely to cost. */
  private static final double FULL_SHARE = 0.7;

  /** A unit is launched out of turn once it would take this share of the rest of the night. */
  private static final double PRESSING_SHARE = 0.85;

  /** A move is predicted afresh once the rest of the night is only this many times its length. */
  private static final double NEAR_END = 5;

  /** A longer queue is counted over several reviews, so that none holds up the leader. */
  private static final int LONGEST_AT_ONCE = 10_000;

  private static final int ENTRIES_A_REVIEW = 2_500;

  /** A port that carries this share of all that is left has other work while one unit waits. */
  private static final double TRUNK_SHARE = 0.25;

  /** A byte withheld from a rack that needs as long as the links costs this share of a byte. */
  private static final double RACK_PRICE = 0.05;

  /** The price changes e-fold for each share this large by which the rack's time differs. */
  private static final double RACK_PRICE_STEP = 0.05;

  /** A unit that a busy spell would block keeps this share of the night in hand to wait one out. */
  private static final double SPELLS_SHARE = 0.12;

  /** What the counted moves leave for the links, the hosts and the racks to do. */
  private static final class Totals {
    final Load load = new Load();
    final Map<HallPair, Double> bytesByPair = new LinkedHashMap<>();
    double bytes;
    double portS;
    double hostS;
  }

  /** One count of the queue, as far as it has come. */
  private static final class Count {
    final List<QueueEntry> lengthy = new ArrayList<>();
    final List<Work> works = new ArrayList<>();
    final RawShares raw = new RawShares();

    /** By the last count's choice of the guests that cross uncompressed. */
    final Totals totals = new Totals();

    /** The requests that have moves on paths with no room. */
    final Set<String> shut = new HashSet<>();

    final RequestEnds requests;

    @Nullable QueueEntry last;

    /** Some VM was planned before its compression had been sampled. */
    boolean guessed;

    Count(Controls controls) {
      requests = new RequestEnds(request -> controls.termsOf(request).priority());
    }
  }

  private final ClusterView cluster;
  private final Bandwidth bandwidth;
  private final Set<HallPair> pairs;
  private final WireBacklogs backlogs = new WireBacklogs();
  private final MoveQueue queue;
  private final Sampler sampler;
  private final Set<String> underWay = new HashSet<>();

  private @Nullable Count counting;
  private List<QueueEntry> lengthy = List.of();
  private Map<String, Double> countedRequestsS = Map.of();
  private double countedAtS = Double.NEGATIVE_INFINITY;
  private Map<HallPair, Double> countedBytes = Map.of();

  /** What the links carry in all, while each pair gets its share of what is left. */
  private double usableBytesPerS;

  private Set<String> shut = Set.of();
  private double requestsAtS;
  private double countedPortS;
  private double countedHostS;
  private double countedRackS;
  private double countedLeftS = Double.POSITIVE_INFINITY;
  private boolean guessed;
  private double bytes;
  private double atS;

  /**
   * What the links needed at their usual rate, and what was left in all, at the last count. Hosts
   * and racks are judged by these, since they cannot make up afterwards what they lose in a dip.
   */
  private double usualLinksS;

  private double usualLeftS = Double.POSITIVE_INFINITY;

  /** What a new plan says is left, until it has been counted. */
  private double uncountedS;

  private double leftS = Double.POSITIVE_INFINITY;

  /** Only the last seconds are left, and the moves under way lose little by taking turns. */
  private boolean endsTogether;

  CriticalPath(
      Set<HallPair> pairs,
      ClusterView cluster,
      Bandwidth bandwidth,
      MoveQueue queue,
      Sampler sampler) {
    this.sampler = sampler;
    this.cluster = cluster;
    this.bandwidth = bandwidth;
    this.queue = queue;
    this.pairs = pairs;
    backlogs.use(bandwidth.resources());
    pairs.forEach(halls -> bandwidth.of(halls).backlogs = backlogs);
  }

  Set<HallPair> pairs() {
    return pairs;
  }

  /** Until the last VM that is not blocked has moved; infinite while the links have no room. */
  double leftS() {
    return leftS;
  }

  /** The same for the operator: what cores cannot compress in time will cross raw. */
  double forecastS() {
    double linksS = bytes / usableBytesPerS;
    double portS = countedPortS - (atS - countedAtS);
    return Double.isInfinite(leftS) ? leftS : Math.max(uncountedS, Math.max(portS, linksS));
  }

  /** The same for one request. */
  double forecastS(String request) {
    Double countedS = countedRequestsS.get(request);
    if (shut.contains(request) || (countedS != null && Double.isInfinite(leftS))) {
      return Double.POSITIVE_INFINITY;
    }
    return countedS == null
        ? 0
        : Math.min(forecastS(), Math.max(0, countedS - (atS - requestsAtS)));
  }

  /** A new plan may hold far more work than was last counted, and none of it is near the end. */
  void recountSoon(double plannedS) {
    backlogs.use(bandwidth.resources());
    countedRequestsS = new HashMap<>();
    queue.lines().keySet().stream()
        .filter(line -> pairs.contains(line.halls()))
        .forEach(line -> countedRequestsS.put(line.drain(), Double.POSITIVE_INFINITY));
    countedLeftS = Math.max(countedLeftS, Double.isFinite(plannedS) ? plannedS / 2 : 0);
    usualLeftS = countedLeftS;
    countedAtS = Double.NEGATIVE_INFINITY;
    lengthy = List.of();
    counting = null;
    uncountedS = Double.isFinite(plannedS) ? plannedS : Double.POSITIVE_INFINITY;
  }

  void review(Collection<CommitGroup> groups, double nowS) {
    usableBytesPerS = mixedBytesPerS();
    Map<HallPair, Double> used = bandwidth.allocator().links().used();
    bytes -= sum(halls -> used.getOrDefault(halls, 0.0)) * (nowS - atS);
    atS = nowS;
    if (usableBytesPerS <= 0) {
      leftS = Double.POSITIVE_INFINITY;
      return;
    }
    double recountS = Math.max(LEAST_RECOUNT_S, RECOUNT_SHARE * countedLeftS);
    if (nowS - countedAtS >= (guessed ? Math.min(recountS, GUESSED_RECOUNT_S) : recountS)) {
      Count count = counting != null ? counting : begin(groups);
      counting = goOn(count) ? null : count;
      if (counting == null) {
        countedAtS = nowS;
        uncountedS = 0;
        guessed = count.guessed && cluster.inventory().vms().size() <= 2 * LONGEST_AT_ONCE;
        count.lengthy.sort(Comparator.comparingDouble(entry -> -entry.longestS));
        lengthy = count.lengthy;
        countedBytes = count.totals.bytesByPair;
        shut = count.shut;
        usableBytesPerS = mixedBytesPerS();
        Totals totals = chooseRaw(count);
        bytes = totals.bytes;
        countedBytes = totals.bytesByPair;
        requestsAtS = nowS;
        countedRequestsS = count.requests.leftS(usableBytesPerS);
        countedPortS = totals.portS;
        countedHostS = totals.hostS;
        countedLeftS = Math.max(countedPortS, bytes / usableBytesPerS);
        double dip =
            sum(halls -> bandwidth.of(halls).now().bytesPerS())
                / sum(halls -> bandwidth.of(halls).usual().bytesPerS());
        usualLinksS = dip * bytes / usableBytesPerS;
        usualLeftS = Math.max(countedPortS, usualLinksS);
        backlogs.adopt(totals.load, StartRule.CRITICAL_PORT_SHARE * usualLeftS);
        countedRackS = backlogs.busiestRackS();
        for (HallPair halls : pairs) {
          PairRoom paths = bandwidth.of(halls);
          paths.critical =
              countedBytes.size() > 1
                  && countedBytes.getOrDefault(halls, 0.0)
                      >= CRITICAL_SHARE * usualLeftS * paths.usual().bytesPerS();
        }
      }
    }
    leftS =
        Math.max(uncountedS, Math.max(countedPortS - (nowS - countedAtS), bytes / usableBytesPerS));
    endsTogether = leftS < LAST_S && groups.stream().allMatch(CriticalPath::isCheapToPark);
  }

  /**
   * Chooses the guests that cross uncompressed, and returns what is left under that choice. Under
   * the last one, a single host whose guests have just been sampled can seem to need twice the time
   * that the hall has left. No other host's cores would then count as scarce.
   */
  private Totals chooseRaw(Count count) {
    if (!backlogs.sendRaw(count.raw.choose(usableBytesPerS))) {
      return count.totals;
    }
    var totals = new Totals();
    count.works.forEach(work -> add(totals, work));
    return totals;
  }

  private static boolean isCheapToPark(CommitGroup group) {
    Migration only = group.first();
    return group.isLone() && only.writesBytesPerS() <= QUIET_LOAD * only.topBytesPerS();
  }

  private double sum(ToDoubleFunction<HallPair> amount) {
    return pairs.stream().mapToDouble(amount).sum();
  }

  private double mixedBytesPerS() {
    LinkRates usable = bandwidth.usable();
    if (pairs.size() == 1) {
      return sum(usable::between);
    }
    Map<HallPair, Double> open = Maps.filterKeys(countedBytes, halls -> usable.between(halls) > 0);
    double timeS = usable.timeS(open);
    return timeS > 0 ? sum(halls -> open.getOrDefault(halls, 0.0)) / timeS : usable.together(pairs);
  }

  private Count begin(Collection<CommitGroup> groups) {
    var count = new Count(cluster.controls());
    underWay.clear();
    for (CommitGroup group : groups) {
      for (Migration migration : group.members()) {
        underWay.add(migration.vm().name());
        queue.stirred(migration.vm().name());
        if (!pairs.contains(group.halls())
            || migration.to() == null
            || group.convergence().blocked() != null) {
          continue;
        }
        if (!migration.paths().isOpen()) {
          Optional.ofNullable(queue.of(migration.vm().name()))
              .ifPresent(entry -> count.shut.addAll(entry.requests));
        } else {
          migration.reprice();
          ResourceCosts best = migration.compressedPorts();
          double more = migration.toGoBytes() * best.packed() / migration.ports().packed();
          double portsS = add(count, work(migration.copy(), best, more, migration.paths()));
          if (queue.of(migration.vm().name()) instanceof QueueEntry entry) {
            count.requests.addUnderWay(
                entry.requests, migration.toGoBytes(), migration.topBytesPerS(), portsS);
          }
        }
      }
    }
    return count;
  }

  /** Returns whether the count is complete. */
  private boolean goOn(Count count) {
    QueueEntry last = count.last;
    var lines = Maps.filterKeys(queue.lines(), line -> pairs.contains(line.halls())).values();
    int spare =
        lines.stream().mapToInt(Set::size).sum() > LONGEST_AT_ONCE
            ? ENTRIES_A_REVIEW
            : LONGEST_AT_ONCE;
    for (QueueEntry entry :
        Iterables.mergeSorted(
            Iterables.transform(lines, line -> last == null ? line : line.tailSet(last, false)),
            MoveQueue.BY_PLACE)) {
      if (spare-- == 0) {
        return false;
      }
      count(count, entry, waitsForItsStart(entry));
      count.last = entry;
    }
    queue.aside().stream()
        .filter(entry -> !entry.staging && pairs.contains(entry.unit.halls()))
        .forEach(entry -> count(count, entry, true));
    return true;
  }

  /** Whether its drain has yet to begin, so that it delays none that has. */
  private boolean waitsForItsStart(QueueEntry entry) {
    Controls controls = cluster.controls();
    return !controls.drains().isEmpty()
        && controls.termsOf(entry.unit.drain()).startEpochMs() > cluster.epochMs();
  }

  private void count(Count count, QueueEntry entry, boolean aside) {
    PairRoom paths = bandwidth.of(entry.unit.halls());
    if (entry.blocked != null) {
      return;
    } else if (!paths.isOpen()) {
      count.shut.addAll(entry.requests);
      return;
    }
    double roomBytesPerS = paths.now().bytesPerS();
    CostModel costs = paths.costs();
    double longestS = 0;
    double portsS = 0;
    double bytesBefore = count.totals.bytes;
    count.guessed |= !entry.unsampled.isEmpty();
    boolean allWait = entry.waitingAt == cluster.revision();
    entry.waitingAt = cluster.revision();
    for (int i = 0; i < entry.ports.size(); i++) {
      ResourceCosts path = likelyPorts(entry, i);
      String name = entry.unit.vms().get(i).name();
      entry.ports.set(i, backlogs.goesRaw(name) ? path.raw() : path);
      if (!allWait && !waits(name)) {
        entry.waitingAt = -1;
        continue; // A new plan's entries for these stay in the queue for a while.
      }
      double top = Math.min(path.topPerS(), roomBytesPerS);
      var filled = new MemoryBytes(sampler.emptyPages.filledShare() * entry.memories[i]);
      double more = entry.resendFactor * costs.on(path).encoding().wire(filled).bytes();
      var work = new Work(name, path, more, more / path.packed());
      boolean nearEnd = NEAR_END * more / top >= countedLeftS;
      if (nearEnd || backlogs.hasScarceCores(path)) {
        Vm vm = entry.unit.vms().get(i);
        RemainingPreCopy copy =
            RemainingPreCopy.of(vm, sampler.of(vm).writes).inFirstRound(filled, MemoryBytes.NONE);
        more = nearEnd ? costs.on(path).price(copy, new WireRate(top)).wire().bytes() : more;
        work = work(copy, path, more, paths);
      }
      portsS = Math.max(portsS, add(count, work));
      longestS = Math.max(longestS, streamS(work, roomBytesPerS));
    }
    if (roomBytesPerS < usableBytesPerS) {
      portsS =
          Math.max(
              portsS,
              count.totals.bytesByPair.getOrDefault(entry.unit.halls(), 0.0) / roomBytesPerS);
    }
    if (longestS > 0 && aside) {
      count.requests.addAside(entry.requests, count.totals.bytes - bytesBefore, longestS);
    } else if (longestS > 0) {
      count.requests.addQueued(entry.requests, count.totals.bytes - bytesBefore, longestS, portsS);
    }
    double spellsS = SPELLS_SHARE * sampler.nightS;
    if (entry.strict && Double.isFinite(spellsS) && countedLeftS < 2 * spellsS) {
      longestS += mayBlock(entry, paths) ? spellsS : 0;
    }
    entry.longestS = longestS;
    if (NEAR_END * longestS >= countedLeftS) {
      count.lengthy.add(entry);
    }
  }

  /**
   * Sampling a large hall takes a minute, and cores that idled until then would be lost. So a VM
   * that was planned without a sample counts as its latest sample says, or as the others do.
   */
  private ResourceCosts likelyPorts(QueueEntry entry, int member) {
    Vm vm = entry.unit.vms().get(member);
    return entry.unsampled.get(vm.name()) instanceof Host to
            && cluster.vm(vm.name()) instanceof Vm now
            && sampler.likelyCompression(now) instanceof Compression likely
            && likely.shrinks()
            && now.host().equals(vm.host())
        ? bandwidth.ports(cluster.host(now.host()), to, likely)
        : entry.plannedPorts.get(member);
  }

  /**
   * Whether the unit could not converge if its guests were as busy as they have been seen to be.
   */
  private boolean mayBlock(QueueEntry entry, PairRoom paths) {
    double sum = 0;
    for (int i = 0; i < entry.ports.size(); i++) {
      Vm vm = entry.unit.vms().get(i);
      var busiest = new MemoryRate(sampler.of(vm).busyBytesPerS * (1 - vm.maxThrottle()));
      double writes = paths.costs().encoding().wire(busiest).bytesPerS();
      sum += writes;
      if (writes > PreCopy.MOST_LOAD * entry.ports.get(i).raw().topPerS()) {
        return true;
      }
    }
    return sum > PreCopy.MOST_LOAD * paths.now().bytesPerS();
  }

  private boolean waits(String vm) {
    return !underWay.contains(vm) && cluster.goal(vm) != null;
  }

  /**
   * A move that is expected to send these bytes. Where its source's cores are scarce, the choice
   * between its guest and the others there also weighs what a slow copy leaves to be sent again.
   */
  private Work work(RemainingPreCopy copy, ResourceCosts path, double bytes, PairRoom paths) {
    String vm = copy.vm().name();
    if (!backlogs.hasScarceCores(path) || path.refers()) {
      return new Work(vm, path, bytes, bytes / path.packed());
    }
    double packedBytes = paths.costs().price(copy, path, path, paths.now()).wire().bytes();
    double rawBytes = paths.costs().price(copy, path.raw(), path.raw(), paths.now()).wire().bytes();
    return new Work(vm, path, packedBytes, rawBytes);
  }

  /** Returns how long its stream or its ports need for it, and for the moves counted before. */
  private double add(Count count, Work work) {
    count.raw.add(work);
    count.works.add(work);
    return add(count.totals, work);
  }

  private double add(Totals totals, Work work) {
    double rawShare = backlogs.rawShare(work.vm());
    double portsS = streamS(work, Double.POSITIVE_INFINITY);
    if (rawShare < 1) {
      portsS = Math.max(portsS, add(totals, work.needs(), (1 - rawShare) * work.bytes()));
    }
    if (rawShare > 0) {
      portsS = Math.max(portsS, add(totals, work.needs().raw(), rawShare * work.rawBytes()));
    }
    totals.portS = Math.max(totals.portS, portsS);
    return portsS;
  }

  private static double add(Totals totals, ResourceCosts path, double more) {
    totals.bytes += more;
    totals.bytesByPair.merge(path.halls(), more, Double::sum);
    totals.load.add(path, more);
    totals.hostS = Math.max(totals.hostS, WireBacklogs.hostS(totals.load, path));
    return totals.load.longestS(path);
  }

  /** How long a move takes by itself, with the share that is to cross uncompressed. */
  private double streamS(Work work, double roomBytesPerS) {
    double rawShare = backlogs.rawShare(work.vm());
    return (1 - rawShare) * work.bytes() / Math.min(work.needs().topPerS(), roomBytesPerS)
        + rawShare * work.rawBytes() / Math.min(work.needs().raw().topPerS(), roomBytesPerS);
  }

  /** The units that would end the night late if they waited for their turn. */
  List<QueueEntry> pressing() {
    return lengthy.stream()
        .filter(entry -> entry.longestS >= PRESSING_SHARE * leftS - (endsTogether ? REACTION_S : 0))
        .toList();
  }

  /** Whether some host or rack has no time to lose. */
  boolean isPortBound() {
    return Math.max(countedHostS, countedPortS) >= StartRule.CRITICAL_PORT_SHARE * usualLeftS;
  }

  /** Whether some rack needs so much longer than the links that they can idle. */
  boolean linksCanIdle() {
    return StartRule.linksCanIdle(bytes / usableBytesPerS, countedRackS - (atS - countedAtS));
  }

  /**
   * In how many ways a delay to it would delay the end of the night. Where one rack holds up nearly
   * every move, those that are also long or on a slow host so still come first.
   */
  double criticality(CommitGroup group) {
    double paths = group.paths().critical ? BUSY_PATHS : 0;
    if (fillsLinks(group)) {
      return paths;
    }
    double ports = 0;
    for (Migration migration : group.members()) {
      int busy = busyFor(migration.ports(), StartRule.CRITICAL_PORT_SHARE * usualLeftS);
      // While this member rests, moves that can feed its ports go before its group.
      boolean rests = migration.schedule().wantedBytesPerS() == 0;
      ports = Math.max(ports, rests ? busy - 0.5 : busy);
    }
    return paths + ports + ownCriticality(group);
  }

  /**
   * 1 for a move that takes as long as all that is left. In the last seconds the longest of those
   * get a little more, so that they end together and keep the links full until then.
   */
  private double ownCriticality(CommitGroup group) {
    if (!endsTogether) {
      return group.schedule().toGoS() >= CRITICAL_SHARE * leftS ? 1 : 0;
    }
    double toGoS = presentToGoS(group.first());
    return toGoS < CRITICAL_SHARE * leftS - REACTION_S
        ? 0
        : 1 + LONGEST_FIRST * Math.min(1, toGoS / LAST_S);
  }

  /** A move that is sending has gone on since its last report, where a parked one has not. */
  private double presentToGoS(Migration migration) {
    migration.reprice();
    double sentBytes =
        migration.move() instanceof AttemptView move && move.round() > 0
            ? move.leasedBytesPerS() * Math.min(REACTION_S, atS - move.measuredAtS())
            : 0;
    return Math.max(0, migration.toGoS() - sentBytes / Math.max(1, migration.topBytesPerS()));
  }

  /**
   * Whether it would keep the links busy even as the last move. It then gains the night nothing by
   * going first, and the move that it parked would have its guest's writes to send again.
   */
  private boolean fillsLinks(CommitGroup group) {
    double fullBytesPerS = FULL_SHARE * group.paths().usual().bytesPerS();
    return group.members().stream().allMatch(each -> each.ports().topPerS() >= fullBytesPerS);
  }

  /** A rack goes before all else only once the links can idle. Until then it has a price. */
  private int busyFor(ResourceCosts path, double seconds) {
    return StartRule.linksCanIdle(usualLinksS, backlogs.rackS(path))
        ? backlogs.portsBusyFor(path, seconds)
        : backlogs.hostsBusyFor(path, seconds);
  }

  /**
   * What a byte withheld from it costs for the sake of racks that need about as long as the links.
   * What a parked guest writes costs the links as much, so a busy one may keep its rate.
   */
  double rackPrice(CommitGroup group) {
    double sum = 0;
    for (Migration migration : group.members()) {
      double rackS = backlogs.rackS(migration.ports());
      if (rackS > StartRule.CRITICAL_PORT_SHARE * usualLeftS
          && !StartRule.linksCanIdle(usualLinksS, rackS)) {
        sum += RACK_PRICE * Math.exp((rackS / usualLinksS - 1) / RACK_PRICE_STEP);
      }
    }
    return sum / group.size();
  }

  /** The rate at which VMs go the group's way: that of the links, unless a port holds them up. */
  double flowBytesPerS(CommitGroup group) {
    double roomBytesPerS = group.paths().now().bytesPerS();
    return leftS > 0 && bytes > 0 ? Math.min(roomBytesPerS, bytes / leftS) : roomBytesPerS;
  }

  /** How long the unit can be put off without lengthening the night. */
  double slackS(QueueEntry entry) {
    double busyS = Math.max(entry.longestS, entry.unit.endS() - entry.unit.startS());
    for (ResourceCosts path : entry.ports) {
      busyS = Math.max(busyS, backlogs.longestS(path, TRUNK_SHARE * bytes));
    }
    return leftS - 2 * busyS;
  }
}
