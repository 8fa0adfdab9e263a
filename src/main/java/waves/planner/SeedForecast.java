package waves.planner;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkState;
import waves.planner.model.Compression;
import waves.planner.order.Bottlenecks;
import waves.planner.work.DiskMove;
import waves.site.HallPair;
import waves.site.Hop;
import waves.site.Host;
import waves.site.Site;
import waves.site.Store;

/**
 * What copying disks adds to a night. Seeds go in the night's order, and each VM follows its own.
 * One that talks to others waits for all that fill the links.
 *
 * @param bytes what the copies lack
 * @param wireBytes what the links carry for that
 * @param linksS how long the links need for it
 * @param bounds the busiest of the links, hosts, stores and single disks, the longest first
 */
public record SeedForecast(
    double bytes, double wireBytes, double linksS, List<Forecast.Bound> bounds) {
  static final SeedForecast NONE = new SeedForecast(0, 0, 0, List.of());

  /** How long it takes while nothing else moves. */
  public double timeS() {
    return bounds.isEmpty() ? 0 : bounds.getFirst().timeS();
  }

  /** The work as it will stand after so much preparation. Each disk is taken to get its share. */
  public static Backlog after(double preparedS, Backlog backlog, Map<Hop, LinkState> links) {
    if (preparedS == 0 || backlog.disks().isEmpty()) {
      return Indexing.withinStorage(preparedS == 0 ? backlog : Indexing.after(preparedS, backlog));
    }
    Backlog night = new BesideDrains(backlog, new PlannedLinks(backlog, links)).alone();
    double neededS = Planner.plan(night, Map.of(), links).forecast().seeding().timeS();
    return Indexing.withinStorage(
        Indexing.after(preparedS, backlog.prepared(Math.min(1, preparedS / neededS))));
  }

  /** Puts off the rehearsed jobs until their disks are seeded, and returns the longer night. */
  static Forecast addTo(
      Forecast night, List<PlanningJob> order, Backlog backlog, PlannedLinks links) {
    if (backlog.disks().isEmpty()) {
      return night;
    }
    var tally = new Tally(backlog, links.usable(), new Bottlenecks(links.usable(), order));
    Map<PlanningJob, Double> boundS = new LinkedHashMap<>();
    Map<PlanningJob, Double> wireBytes = new LinkedHashMap<>();
    Map<PlanningJob, Double> portsS = new HashMap<>();
    for (PlanningJob job : order) {
      double wireBytesBefore = tally.wireBytes;
      double togetherS = job.obstacle != null ? 0 : tally.togetherS(job);
      double longestS =
          job.obstacle != null
              ? 0
              : job.moves.stream()
                  .mapToDouble(move -> tally.add(job, move, togetherS))
                  .max()
                  .orElse(0);
      portsS.put(job, job.obstacle != null ? 0 : tally.addMemory(job));
      if (longestS > 0) {
        boundS.put(job, longestS);
        wireBytes.put(job, tally.wireBytes - wireBytesBefore);
      }
    }
    double linksS = links.usable().timeS(tally.byHalls);
    Comparator<Forecast.Bound> longestFirst = Comparator.comparingDouble(bound -> -bound.timeS());
    Optional<Forecast.Bound> port =
        tally.memoryBytes.keySet().stream()
            .flatMap(one -> tally.shared(one).stream())
            .min(longestFirst);
    double timeS = Math.max(night.timeS() + linksS, port.map(Forecast.Bound::timeS).orElse(0.0));
    Map<String, Turns> turns = new HashMap<>();
    boundS
        .keySet()
        .forEach(
            job -> turns.computeIfAbsent(job.drain, drain -> Turns.of(drain, wireBytes, links)));
    Multiset<Integer> clusters = HashMultiset.create(Lists.transform(order, job -> job.cluster));
    for (PlanningJob job : Double.isFinite(timeS) ? order : List.<PlanningJob>of()) {
      if (job.obstacle != null || !(turns.get(job.drain) instanceof Turns queue)) {
        continue;
      }
      boolean talks = clusters.count(job.cluster) > 1 && !job.pair().isLocal();
      double share =
          talks && !job.urgent() && Double.isInfinite(job.closesS)
              ? 1
              : queue.shareUpTo.getOrDefault(job, 0.0);
      double delayS =
          Math.max(
              boundS.getOrDefault(job, 0.0) - job.startS,
              queue.linksS * share - Math.max(0, job.releaseS()));
      delayS = Math.max(delayS, portsS.getOrDefault(job, 0.0) - job.endS);
      delayS = Math.max(0, delayS) + waitS(job, backlog);
      job.startS += delayS;
      job.dueS += delayS;
      job.endS += delayS;
      timeS = Math.max(timeS, job.endS);
    }
    List<Forecast.Bound> own =
        new ArrayList<>(tally.loads.values().stream().min(longestFirst).stream().toList());
    List<Forecast.Bound> all = new ArrayList<>(own);
    port.filter(shared -> shared.timeS() > all.getFirst().timeS())
        .ifPresent(shared -> all.set(0, shared));
    // Seeds get what moves leave, so the slowest disk may idle for as long as those fill its way.
    double movesS =
        night.bounds().stream()
            .filter(bound -> bound.kind() != Forecast.Kind.WINDOW)
            .mapToDouble(Forecast.Bound::timeS)
            .reduce(0, Math::max);
    double idleS = own.isEmpty() ? 0 : Math.max(0, own.getFirst().timeS() + movesS - timeS);
    own.add(new Forecast.Bound(Forecast.Kind.LINKS, "", tally.wireBytes, linksS));
    own.sort(longestFirst);
    night
        .bounds()
        .forEach(bound ->
            all.add(
                bound.kind() == Forecast.Kind.LINKS
                    ? new Forecast.Bound(
                        bound.kind(),
                        bound.name(),
                        bound.bytes() + tally.wireBytes,
                        bound.timeS() + linksS)
                    : bound));
    all.sort(longestFirst);
    // Whichever seed ends last, its VM has yet to move.
    double lastS = boundS.keySet().stream().mapToDouble(job -> job.timeS).max().orElse(0);
    double orderS =
        boundS.isEmpty() ? 0 : all.getFirst().timeS() + tally.bottlenecks.delayS() + lastS - timeS;
    return night.with(
        new SeedForecast(tally.bytes, tally.wireBytes, linksS, own),
        timeS,
        Math.max(idleS, orderS),
        all);
  }

  /**
   * How long one drain's links need for all the seeds on them, and the share of that up to each.
   */
  private record Turns(double linksS, Map<PlanningJob, Double> shareUpTo) {
    static Turns of(String drain, Map<PlanningJob, Double> wireBytes, PlannedLinks links) {
      Set<HallPair> own =
          wireBytes.keySet().stream()
              .filter(job -> job.drain.equals(drain))
              .map(PlanningJob::pair)
              .collect(Collectors.toSet());
      Map<HallPair, Double> byHalls = new LinkedHashMap<>();
      Map<PlanningJob, Double> upTo = new HashMap<>();
      double sum = 0;
      for (Map.Entry<PlanningJob, Double> seed : wireBytes.entrySet()) {
        HallPair halls = seed.getKey().pair();
        if (own.contains(halls)
            || own.stream().anyMatch(one -> links.topology().compete(one, halls))) {
          byHalls.merge(halls, seed.getValue(), Double::sum);
          sum += seed.getValue();
          upTo.put(seed.getKey(), sum);
        }
      }
      double all = Math.max(1, sum);
      upTo.replaceAll((_, bytes) -> bytes / all);
      return new Turns(links.usable().timeS(byHalls), upTo);
    }
  }

  private static double waitS(PlanningJob job, Backlog backlog) {
    return job.vms().stream()
        .mapToDouble(
            vm -> backlog.disks().get(vm.name()) instanceof DiskMove move ? move.waitS() : 0)
        .max()
        .orElseThrow();
  }

  /** What copies share: a host's port or its disks, a rack's uplink, a store or a stream. */
  private record Limit(String name, double bytesPerS) {}

  /** The work of the links and of each host, store and disk, as the moves are added. */
  private static final class Tally {
    private static final double TRICKLE_SHARE = 0.1;

    final Map<HallPair, Double> byHalls = new HashMap<>();
    final Map<String, Forecast.Bound> loads = new HashMap<>();
    final Map<Limit, Double> memoryBytes = new LinkedHashMap<>();
    final Bottlenecks bottlenecks;
    double bytes;
    double wireBytes;
    private final Backlog backlog;
    private final double payloadShare;

    private final LinkRates usable;

    Tally(Backlog backlog, LinkRates usable, Bottlenecks bottlenecks) {
      this.usable = usable;
      this.bottlenecks = bottlenecks;
      this.backlog = backlog;
      payloadShare = backlog.site().payloadShare();
    }

    /**
     * For how long a group's disks are mirrored: until its last member is ready, on what all their
     * writes leave of the path. 0 for a VM that waits for no other.
     */
    double togetherS(PlanningJob job) {
      if (job.moves.size() == 1 || job.staged || job.pair().isLocal()) {
        return 0;
      }
      double onceBytes = 0;
      double freeBytesPerS = usable.between(job.pair());
      for (PlanningJob.PlannedMove move : job.moves) {
        onceBytes += move.leftShare * move.bytes;
        if (backlog.disks().get(move.vm.name()) instanceof DiskMove disks) {
          onceBytes += disks.leftBytes() * disks.packed() / payloadShare;
          freeBytesPerS -= writeBytesPerS(move) * disks.packed() / payloadShare;
        }
      }
      return freeBytesPerS > 0 ? onceBytes / freeBytesPerS : 0;
    }

    private static double writeBytesPerS(PlanningJob.PlannedMove move) {
      return requireNonNullElse(move.vm.disks().writeBytesPerS(), 0.0);
    }

    /** Returns how long the busiest thing that the move's disks need has to work so far. */
    double add(PlanningJob job, PlanningJob.PlannedMove move, double togetherS) {
      if (!(backlog.disks().get(move.vm.name()) instanceof DiskMove disks)) {
        return 0;
      }
      Site site = backlog.site();
      double rewrittenS = job.endS + disks.leftBytes() / site.limits().streamBytesPerS();
      double ownBytes =
          disks.leftBytes()
              + Math.max(
                  Math.min((double) disks.bytes(), writeBytesPerS(move) * rewrittenS),
                  writeBytesPerS(move) * togetherS);
      var halls = new HallPair(move.from.hall(), job.hall);
      double onWire = halls.isLocal() ? ownBytes : ownBytes * disks.packed() / payloadShare;
      bytes += ownBytes;
      wireBytes += halls.isLocal() ? 0 : onWire;
      byHalls.merge(halls, onWire, Double::sum);
      // A lease counts on the wire, so headers take their share of a disk's rate too.
      double leasedBytes = halls.isLocal() ? ownBytes : ownBytes / payloadShare;
      Map<String, Double> seconds = bottlenecks.onLinksS(halls, onWire);
      double longestS = 0;
      for (Limit port : ports(move)) {
        longestS = Math.max(longestS, load(port, onWire));
        seconds.put(port.name, onWire / port.bytesPerS);
      }
      for (Limit storage : storage(move, disks)) {
        longestS = Math.max(longestS, load(storage, leasedBytes));
        seconds.put(storage.name, leasedBytes / storage.bytesPerS);
      }
      if (disks.host().isEmpty() && !disks.seeded() && ownBytes > 0) {
        // A preparation that is yet to come may leave any of the disks, and not a share of each.
        seconds.replaceAll((_, own) -> own * (1 + disks.copiedBytes() / ownBytes));
      }
      bottlenecks.add(seconds);
      return longestS;
    }

    private List<Limit> storage(PlanningJob.PlannedMove move, DiskMove disks) {
      Site site = backlog.site();
      List<Limit> all = new ArrayList<>();
      all.add(new Limit("the disks of " + move.vm.name(), site.limits().streamBytesPerS()));
      for (Host host : move.vm.disks().localBytes() > 0 ? hosts(move) : List.<Host>of()) {
        all.add(new Limit("the disks of host " + host.name(), host.disks().mostBytesPerS()));
      }
      if (site.limits().compression()
          && move.from.migrationCores() > 0
          && !move.ports.halls().isLocal()) {
        all.add(
            new Limit(
                "the migration_cores of " + move.from.name(),
                move.from.migrationCores() * Compression.USUAL_CORE_BYTES_PER_S));
      }
      for (Store store : site.stores()) {
        if (store.bytesPerS() > 0
            && (store.name().equals(disks.fromStore()) || store.name().equals(disks.toStore()))) {
          all.add(new Limit("store " + store.name(), store.bytesPerS()));
        }
      }
      return all;
    }

    /** Returns how long the busiest of the job's ports that carry disks has to work so far. */
    double addMemory(PlanningJob job) {
      double longestS = 0;
      for (PlanningJob.PlannedMove move : job.moves) {
        double onWire = move.leftShare * move.bytes;
        Map<String, Double> seconds = bottlenecks.onLinksS(move.ports.halls(), onWire);
        for (Limit port : ports(move)) {
          memoryBytes.merge(port, onWire, Double::sum);
          longestS = Math.max(longestS, shared(port).map(Forecast.Bound::timeS).orElse(0.0));
          seconds.put(port.name, onWire / port.bytesPerS);
        }
        bottlenecks.add(seconds);
      }
      return longestS;
    }

    /** The disks and the memory that cross the port, if any disks do. */
    Optional<Forecast.Bound> shared(Limit port) {
      return Optional.ofNullable(loads.get(port.name))
          .map(disks -> disks.bytes() + memoryBytes.getOrDefault(port, 0.0))
          .map(
              sum -> new Forecast.Bound(Forecast.Kind.DISKS, port.name, sum, sum / port.bytesPerS));
    }

    private List<Limit> ports(PlanningJob.PlannedMove move) {
      List<Limit> ports = new ArrayList<>();
      for (Host host : hosts(move)) {
        ports.add(new Limit("the port of " + host.name(), host.migrationBytesPerS()));
        if (move.to == null || !move.to.rackKey().equals(move.from.rackKey())) {
          ports.add(
              new Limit(
                  "the uplink of " + host.rackKey(),
                  backlog.site().limits().rackBudgetBytesPerS()));
        }
      }
      if (backlog.isOfHostDrain(move.goal)) {
        // However long it lasts, a trickle does not make the night wait its turn at a port.
        double pathBytesPerS = usable.between(move.ports.halls());
        ports.removeIf(port -> pathBytesPerS < TRICKLE_SHARE * port.bytesPerS);
      }
      return ports;
    }

    private static List<Host> hosts(PlanningJob.PlannedMove move) {
      return move.to == null ? List.of(move.from) : List.of(move.from, move.to);
    }

    private double load(Limit limit, double moreBytes) {
      double sum =
          moreBytes + (loads.get(limit.name) instanceof Forecast.Bound bound ? bound.bytes() : 0);
      loads.put(
          limit.name,
          new Forecast.Bound(Forecast.Kind.DISKS, limit.name, sum, sum / limit.bytesPerS));
      return sum / limit.bytesPerS;
    }
  }
}
