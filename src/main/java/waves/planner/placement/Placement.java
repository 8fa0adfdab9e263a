package waves.planner.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.Backlog;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.site.Host;
import waves.site.Vm;

/**
 * The place step, for one hall. VMs get the hosts that they prefer. Then the hardest choose first,
 * each among a few hosts that fit it, by how fast the host is, how busy it and its rack are, and
 * how full it is. Where racks are thin, it first looks in the one that the {@link RackBalancer}
 * gave it. Hosts so fill evenly, {@link Repacker} finds room for the last few, and {@link
 * SlowHostSwaps} has the last word.
 */
public final class Placement {
  private static final int CANDIDATES = 12;

  /** More hosts are looked at while the best so far is slow or busy. */
  private static final int MOST_CANDIDATES = 64;

  private static final double GOOD_COST = 1.5;

  /** A VM that has a host looks at no more, or a large hall would cost the square of its size. */
  private static final int MOST_TRIED = 1000;

  /** Still more hosts are looked at while the best so far holds a VM of the same soft group. */
  private static final double CROWDED_COST = 50;

  /** A busy writer wants a host with this much more than the rate at which it just converges. */
  private static final double RATE_MARGIN = 2;

  private static final int MOST_REDEALS = 3;
  private static final long LEAST_TRIALS = 20_000_000;
  private static final long TRIALS_PER_VM = 4_000;

  private record Item(
      PlanningJob job,
      PlannedMove move,
      long options,
      boolean bound,
      boolean choosy,
      double size) {}

  private final Destinations book;
  private final String hallName;
  private final List<HostCapacity> hall;

  /** For moves within the hall, its emptiest hosts, such as those that a drain has given back. */
  private final List<HostCapacity> emptiest;

  private final Map<String, Double> wantedBytesPerS = new HashMap<>();

  /** By VM, the rate without which it cannot cross, where only some hosts have it. */
  private final Map<String, Double> neededBytesPerS = new HashMap<>();

  private final Set<Shape> misfits = new HashSet<>();
  private final ArrivalLoad arrivals;
  private final Repacker repacker;
  private final double rackBytesPerS;
  private final double streamBytesPerS;
  private long spareBytes;
  private double spareVcpus;
  private int cursor;
  private boolean allotted;

  private Placement(Backlog backlog, Destinations book, String hallName, List<PlanningJob> jobs) {
    this.book = book;
    this.hallName = hallName;
    hall = new ArrayList<>(book.hall(hallName));
    // Inventories list like hosts together, and candidates should be a fair sample.
    Collections.shuffle(hall, new Random(0));
    for (HostCapacity capacity : hall) {
      spareBytes += Math.max(0, capacity.freeBytes());
      spareVcpus += Math.max(0, capacity.freeVcpus());
    }
    long sources =
        jobs.stream()
            .filter(job -> job.pair().isLocal())
            .map(job -> job.moves.getFirst().from.name())
            .distinct()
            .count();
    emptiest =
        hall.stream()
            .sorted(
                Comparator.comparingDouble(host ->
                    book.secondMoveCost(host)
                        - (double) host.freeBytes() / host.host.memoryBytes()))
            .limit(2 * sources)
            .toList();
    arrivals = new ArrivalLoad(backlog.site());
    rackBytesPerS = backlog.site().limits().rackBudgetBytesPerS();
    streamBytesPerS = Math.min(rackBytesPerS, backlog.site().limits().streamBytesPerS());
    long vms = jobs.stream().mapToLong(job -> job.moves.size()).sum();
    repacker = new Repacker(book, this::suits, Math.max(LEAST_TRIALS, TRIALS_PER_VM * vms));
  }

  /**
   * Gives each move of as many whole jobs as possible a host.
   *
   * @return for the other jobs, the VM that found none
   */
  public static Map<PlanningJob, Vm> place(
      Backlog backlog, Destinations book, List<PlanningJob> byEnd) {
    BiFunction<String, List<PlanningJob>, Map<PlanningJob, Vm>> inHall =
        (hall, jobs) -> place(backlog, book, hall, jobs);
    Map<PlanningJob, Vm> homeless = inSomeHall(byEnd, inHall);
    if (otherHallsMayHelp(book, byEnd, homeless.keySet())) {
      homeless = homelessFirst(book, byEnd, homeless, inHall);
    }
    return !homeless.isEmpty() && PlacementSearch.suits(book, byEnd)
        ? searched(book, byEnd, homeless)
        : homeless;
  }

  /** Places all but those that fit nowhere even alone, if a search finds a way. */
  private static Map<PlanningJob, Vm> searched(
      Destinations book, List<PlanningJob> all, Map<PlanningJob, Vm> homeless) {
    Runnable restore = takeBack(book, all);
    Map<PlanningJob, Vm> hopeless = new LinkedHashMap<>(homeless);
    hopeless.keySet().removeIf(job -> PlacementSearch.mayFit(book, job));
    if (hopeless.size() < homeless.size()
        && PlacementSearch.place(
            book, all.stream().filter(job -> !hopeless.containsKey(job)).toList())) {
      return hopeless;
    }
    restore.run();
    return homeless;
  }

  private static boolean otherHallsMayHelp(
      Destinations book, List<PlanningJob> all, Set<PlanningJob> homeless) {
    return !homeless.isEmpty()
        && homeless.stream().mapToDouble(PlanningJob::sizeBytes).min().orElseThrow()
            < all.stream()
                .filter(job -> job.halls.size() > 1)
                .flatMap(job -> job.halls.stream())
                .distinct()
                .mapToDouble(hall -> book.freeBytes(hall, Double.MAX_VALUE))
                .sum();
  }

  /**
   * Others may have taken the only hall that suits a job. So the jobs that were left out choose
   * first, and then again those that this leaves out. That stands only if no VM loses by it.
   */
  private static Map<PlanningJob, Vm> homelessFirst(
      Destinations book,
      List<PlanningJob> all,
      Map<PlanningJob, Vm> homeless,
      BiFunction<String, List<PlanningJob>, Map<PlanningJob, Vm>> inHall) {
    Map<PlanningJob, Vm> best = homeless;
    Runnable restoreBest = takeBack(book, all);
    Map<PlanningJob, Integer> ranks = new HashMap<>();
    Map<PlanningJob, Vm> left = homeless;
    for (int round = 1; round <= MOST_REDEALS && !best.isEmpty(); round++) {
      for (PlanningJob job : left.keySet()) {
        ranks.put(job, -round);
      }
      Map<PlanningJob, Vm> now = new LinkedHashMap<>();
      all.stream()
          .collect(
              groupingBy(
                  job -> ranks.getOrDefault(job, isPlain(job) ? 1 : 0), TreeMap::new, toList()))
          .values()
          .forEach(jobs -> now.putAll(inSomeHall(jobs, inHall)));
      Runnable restore = takeBack(book, all);
      if (now.size() < best.size() && homeless.keySet().containsAll(now.keySet())) {
        best = now;
        restoreBest = restore;
      } else if (now.keySet().equals(left.keySet())) {
        break;
      }
      left = now;
    }
    restoreBest.run();
    return best;
  }

  private static boolean isPlain(PlanningJob job) {
    return job.halls.size() > 1
        && job.vms().stream()
            .allMatch(vm ->
                vm.rules().needs().isEmpty()
                    && vm.rules().claims().isEmpty()
                    && vm.rules().dedicated().isEmpty());
  }

  /** Takes away the hosts that the jobs have been given, and returns what gives them back. */
  private static Runnable takeBack(Destinations book, List<PlanningJob> jobs) {
    Map<PlanningJob, String> halls = Maps.toMap(jobs, job -> job.hall);
    Map<Vm, HostCapacity> planned = new LinkedHashMap<>();
    for (PlanningJob job : jobs) {
      for (PlannedMove move : job.moves) {
        if (!book.isPinned(move.vm) && book.drop(move.vm) instanceof HostCapacity capacity) {
          planned.put(move.vm, capacity);
        }
      }
    }
    return () -> {
      halls.forEach((job, hall) -> job.hall = hall);
      planned.forEach(book::plan);
    };
  }

  /** The same, where the jobs that can cross keep their earlier hosts as far as those have room. */
  public static Map<PlanningJob, Vm> keep(
      Backlog backlog, Destinations book, List<PlanningJob> byEnd, Map<String, String> earlier) {
    for (PlanningJob job : byEnd) {
      if (book.capacity(earlier.getOrDefault(job.moves.getFirst().vm.name(), ""))
              instanceof HostCapacity was
          && job.halls.contains(was.host.hall())) {
        job.hall = was.host.hall();
      }
    }
    return inSomeHall(
        byEnd, (hall, jobs) -> new Placement(backlog, book, hall, jobs).refill(jobs, earlier));
  }

  /** A job that finds no room in the hall that it was planned for tries each of its others. */
  private static Map<PlanningJob, Vm> inSomeHall(
      List<PlanningJob> byEnd, BiFunction<String, List<PlanningJob>, Map<PlanningJob, Vm>> place) {
    Map<PlanningJob, Vm> homeless = new LinkedHashMap<>();
    List<PlanningJob> left = byEnd;
    for (int tried = 1; !left.isEmpty(); tried++) {
      left.forEach(homeless::remove);
      byHall(left).forEach((hall, jobs) -> homeless.putAll(place.apply(hall, jobs)));
      int halls = tried;
      left =
          left.stream()
              .filter(job -> homeless.containsKey(job) && job.halls.size() > halls)
              .toList();
      left.forEach(
          job -> job.hall = job.halls.get((job.halls.indexOf(job.hall) + 1) % job.halls.size()));
    }
    return homeless;
  }

  private static Map<String, List<PlanningJob>> byHall(List<PlanningJob> jobs) {
    return jobs.stream().collect(groupingBy(job -> job.hall, LinkedHashMap::new, toList()));
  }

  /** Sharing out by racks packs a little less tightly, and is given up if that leaves more out. */
  private static Map<PlanningJob, Vm> place(
      Backlog backlog, Destinations book, String hall, List<PlanningJob> jobs) {
    var first = new Placement(backlog, book, hall, jobs);
    Map<PlanningJob, Vm> homeless = first.fill(jobs, true);
    if (homeless.isEmpty() || !first.allotted) {
      return homeless;
    }
    Runnable restore = takeBack(book, jobs);
    var second = new Placement(backlog, book, hall, jobs);
    Map<PlanningJob, Vm> others = second.fill(jobs, false);
    if (vms(others) < vms(homeless)) {
      return others;
    }
    var _ = takeBack(book, jobs);
    restore.run();
    return homeless;
  }

  private static int vms(Map<PlanningJob, Vm> homeless) {
    return homeless.keySet().stream().mapToInt(job -> job.moves.size()).sum();
  }

  /** Where not all fit, the urgent jobs get room first, then those that can cross, in order. */
  private static List<PlanningJob> deservingFirst(List<PlanningJob> jobs) {
    return jobs.stream()
        .sorted(
            Comparator.<PlanningJob>comparingInt(
                    job -> job.urgent() ? 0 : job.obstacle == null ? 1 : 2)
                .thenComparing(job -> job.drainPriority, Comparator.reverseOrder()))
        .toList();
  }

  private Map<PlanningJob, Vm> refill(List<PlanningJob> jobs, Map<String, String> earlier) {
    var racks = new RackBalancer(hall, List.of(), rackBytesPerS, jobs.getLast().endS);
    List<PlanningJob> deserving = deservingFirst(jobs);
    Set<PlanningJob> kept = new LinkedHashSet<>();
    for (PlanningJob job : deserving) {
      if (job.obstacle == null && earlier.containsKey(job.moves.getFirst().vm.name())) {
        kept.add(job);
        waiting(job).forEach(move -> bookOn(move, earlier.getOrDefault(move.vm.name(), "")));
      }
    }
    Map<PlanningJob, Vm> homeless = new LinkedHashMap<>();
    for (PlanningJob job :
        Iterables.concat(kept, Iterables.filter(deserving, job -> !kept.contains(job)))) {
      for (PlannedMove move : waiting(job)) {
        if (book.hostOf(move.vm.name()) == null && !put(move, racks, kept.contains(job))) {
          homeless.put(job, move.vm);
          withdraw(job);
          break;
        }
      }
    }
    return homeless;
  }

  private Map<PlanningJob, Vm> fill(List<PlanningJob> jobs, boolean byRacks) {
    Map<PlanningJob, Vm> homeless = new LinkedHashMap<>();
    List<PlanningJob> deserving = deservingFirst(jobs);
    List<PlanningJob> taken = new ArrayList<>();
    for (PlanningJob job : deserving) {
      if (takeShare(job)) {
        taken.add(job);
      } else {
        homeless.put(job, job.moves.getFirst().vm);
      }
    }
    noteNeeds(taken);
    taken.forEach(job -> waiting(job).forEach(this::bookAtHome));
    List<List<PlannedMove>> byEnd =
        jobs.stream()
            .filter(job -> byRacks && !homeless.containsKey(job))
            .map(this::unbooked)
            .filter(moves -> !moves.isEmpty())
            .toList();
    var racks = new RackBalancer(hall, byEnd, rackBytesPerS, jobs.getLast().endS);
    allotted = !racks.isEmpty();
    for (Item item : hardestFirst(taken)) {
      if (!homeless.containsKey(item.job) && !put(item.move, racks, true)) {
        homeless.put(item.job, item.move.vm);
        withdraw(item.job);
      }
    }
    for (PlanningJob job : deserving) {
      if (homeless.containsKey(job)) {
        if (waiting(job).stream().allMatch(move -> put(move, racks, false))) {
          homeless.remove(job);
        } else {
          withdraw(job);
        }
      }
    }
    new SlowHostSwaps(book, hall, this::suits, racks).relieve(jobs, streamBytesPerS);
    return homeless;
  }

  private boolean takeShare(PlanningJob job) {
    long bytes = 0;
    double vcpus = 0;
    for (PlannedMove move : waiting(job)) {
      bytes += move.vm.roomBytes();
      vcpus += move.vm.vcpus();
    }
    if (bytes > spareBytes || vcpus > spareVcpus + 1e-6) {
      return false;
    }
    spareBytes -= bytes;
    spareVcpus -= vcpus;
    return true;
  }

  private void noteNeeds(List<PlanningJob> jobs) {
    var rates = hall.stream().mapToDouble(b -> b.host.migrationBytesPerS()).summaryStatistics();
    for (PlanningJob job : jobs) {
      for (PlannedMove move : waiting(job)) {
        double needed = neededBytesPerS(job, move);
        if (needed > rates.getMin() && needed <= rates.getMax()) {
          neededBytesPerS.put(move.vm.name(), needed);
        }
      }
    }
  }

  /** The rate without which the move cannot cross. */
  static double neededBytesPerS(PlanningJob job, PlannedMove move) {
    return Math.max(move.neededBytesPerS, inTimeBytesPerS(job, move));
  }

  /** The rate at which the move just ends before its window does. */
  private static double inTimeBytesPerS(PlanningJob job, PlannedMove move) {
    return job.closesS > 0 ? move.bytes / job.closesS : 0;
  }

  private List<Item> hardestFirst(List<PlanningJob> jobs) {
    var rates = hall.stream().mapToDouble(b -> b.host.migrationBytesPerS()).summaryStatistics();
    double bytes = 1 + hall.stream().mapToDouble(b -> Math.max(0, b.freeBytes())).sum();
    double vcpus = 1 + hall.stream().mapToDouble(b -> Math.max(0, b.freeVcpus())).sum();
    Map<String, Integer> spread = new HashMap<>();
    jobs.forEach(
        job -> job.moves.forEach(move -> spread.merge(move.vm.spreadGroup(), 1, Integer::sum)));
    spread.remove("");
    long racks = hall.stream().map(capacity -> capacity.host.rack()).distinct().count();
    Map<List<Object>, Long> suitable = new HashMap<>();
    List<Item> items = new ArrayList<>();
    for (PlanningJob job : jobs) {
      for (PlannedMove move : unbooked(job)) {
        long options =
            suitable.computeIfAbsent(
                List.of(
                    move.vm.rules().needs(), book.leastCores(move.vm), move.vm.rules().target()),
                _ -> hall.stream().filter(capacity -> capacity.suits(move.vm)).count());
        double least = Math.max(move.leastBytesPerS, inTimeBytesPerS(job, move));
        double wanted = Math.min(RATE_MARGIN * least, move.topBytesPerS);
        boolean needsSpeed = wanted > rates.getMin();
        if (needsSpeed) {
          wantedBytesPerS.put(move.vm.name(), Math.min(wanted, rates.getMax()));
        }
        boolean choosy =
            needsSpeed
                || job.split
                || !move.vm.rules().claims().isEmpty()
                || 2L * spread.getOrDefault(move.vm.spreadGroup(), 0)
                    > (move.vm.rules().spreadByRack() ? racks : options);
        double size =
            Math.max(
                move.vm.roomBytes() / Math.max(1, bytes),
                move.vm.vcpus() / Math.max(Double.MIN_NORMAL, vcpus));
        boolean bound = neededBytesPerS.containsKey(move.vm.name());
        items.add(new Item(job, move, options, bound, choosy, size));
      }
    }
    items.sort(
        Comparator.comparingLong(Item::options)
            .thenComparing(item -> !item.bound)
            .thenComparing(item -> !item.choosy)
            .thenComparingDouble(item -> -item.size));
    return items;
  }

  private boolean put(PlannedMove move, RackBalancer racks, boolean mayRepack) {
    if (misfits.contains(Shape.of(move.vm, book))) {
      return false;
    }
    if (bookAtHome(move)) {
      return true;
    }
    HostCapacity capacity = choose(move, racks.hostsFor(move), racks.nightS);
    if (capacity == null || capacity.crowding(move.vm) > 0) {
      capacity = choose(move, hall, racks.nightS);
    }
    if (capacity != null
        && move.from.hall().equals(hallName)
        && choose(move, emptiest, racks.nightS) instanceof HostCapacity empty
        && cost(empty, move, racks.nightS) < cost(capacity, move, racks.nightS)) {
      capacity = empty;
    }
    if (capacity == null && mayRepack) {
      capacity = repacker.makeRoom(move.vm, hall);
    }
    // It gives up the speed that it would like, and then the speed that it needs.
    if (capacity == null
        && (wantedBytesPerS.remove(move.vm.name()) != null
            || neededBytesPerS.remove(move.vm.name()) != null)) {
      return put(move, racks, mayRepack);
    }
    if (capacity == null) {
      misfits.add(Shape.of(move.vm, book));
      return false;
    }
    book.plan(move.vm, capacity);
    arrivals.add(capacity, move);
    return true;
  }

  private boolean bookAtHome(PlannedMove move) {
    return book.capacity(move.goal.home()) instanceof HostCapacity home
        && home.host.migrationBytesPerS() >= neededBytesPerS.getOrDefault(move.vm.name(), 0.0)
        && bookOn(move, move.goal.home());
  }

  private boolean bookOn(PlannedMove move, String host) {
    HostCapacity capacity = book.capacity(host);
    if (capacity == null || !capacity.host.hall().equals(hallName) || !capacity.fits(move.vm)) {
      return false;
    }
    book.plan(move.vm, capacity);
    arrivals.add(capacity, move);
    return true;
  }

  private @Nullable HostCapacity choose(PlannedMove move, List<HostCapacity> hosts, double nightS) {
    double wanted = leastBytesPerS(move.vm);
    HostCapacity best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    int found = 0;
    for (int tried = 0; tried < hosts.size(); tried++) {
      boolean crowded = best != null && bestCost >= CROWDED_COST && best.crowding(move.vm) > 0;
      if ((!crowded && found >= (bestCost < GOOD_COST ? CANDIDATES : MOST_CANDIDATES))
          || (found > 0 && tried >= MOST_TRIED)) {
        break;
      }
      cursor = (cursor + 1) % hosts.size();
      HostCapacity capacity = hosts.get(cursor);
      if (capacity.fits(move.vm) && capacity.host.migrationBytesPerS() >= wanted) {
        found++;
        double cost = cost(capacity, move, nightS);
        if (cost < bestCost) {
          best = capacity;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private double cost(HostCapacity capacity, PlannedMove move, double nightS) {
    // Within a hall the sources set the pace, so a destination may be as busy as they are.
    double spanS = move.from.hall().equals(hallName) ? nightS / ArrivalLoad.SAFE_SHARE : nightS;
    return arrivals.cost(capacity, move, spanS)
        + capacity.fillWith(move.vm)
        + GOOD_COST * capacity.crowding(move.vm)
        + book.secondMoveCost(capacity);
  }

  private boolean suits(Vm vm, Host host) {
    return host.migrationBytesPerS() >= leastBytesPerS(vm);
  }

  private double leastBytesPerS(Vm vm) {
    return Math.max(
        wantedBytesPerS.getOrDefault(vm.name(), 0.0), neededBytesPerS.getOrDefault(vm.name(), 0.0));
  }

  private List<PlannedMove> waiting(PlanningJob job) {
    return job.reserved
        ? job.moves.stream().filter(move -> !book.isPinned(move.vm)).toList()
        : job.moves;
  }

  private List<PlannedMove> unbooked(PlanningJob job) {
    return job.moves.stream().filter(move -> book.hostOf(move.vm.name()) == null).toList();
  }

  private void withdraw(PlanningJob job) {
    for (PlannedMove move : waiting(job)) {
      if (book.drop(move.vm) != null) {
        misfits.clear();
      }
    }
  }
}
