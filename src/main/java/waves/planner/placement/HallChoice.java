package waves.planner.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import waves.planner.cost.Feasibility;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.Predictor;
import waves.planner.graph.Graph;
import waves.planner.links.LinkRates;
import waves.planner.links.Traffic;
import waves.planner.placement.HallShares.Demand;
import waves.site.HallPair;
import waves.site.Vm;

/**
 * Gives a hall to each job that may go to several. Each hall gets its {@link HallShares} evenly
 * along the order, so that all paths are busy throughout. A cluster lands in one hall, and where it
 * can, in the one that it talks to most.
 */
public final class HallChoice {
  /** Hosts cannot be packed to the last byte. */
  private static final double PACKED_SHARE = 0.97;

  /** To keep talkers together, a hall may run this share of the work ahead of its part so far, */
  private static final double MOST_AHEAD_SHARE = 0.03;

  /** and end this share above its part, or this many jobs if that is more. */
  private static final double MOST_OVER_SHARE = 0.005;

  private static final int MOST_OVER_JOBS = 8;

  private final Traffic traffic;
  private final Map<String, Double> freeBytes = new HashMap<>();

  /** By node, the number of the hall that it will end in, as far as that has been chosen. */
  private final int[] hallOf;

  /** By app, the hall that one of its VMs was last given or found in. */
  private final Map<String, String> hallsOfApps = new HashMap<>();

  private HallChoice(Traffic traffic) {
    this.traffic = traffic;
    hallOf = traffic.hallsOfNodes();
  }

  /** Leaves a job the halls that it crosses to most easily, and plans it for the widest of them. */
  public static void narrow(
      PlanningJob job, Destinations book, PlannedLinks links, Predictor predictor) {
    if (job.halls.size() == 1) {
      return;
    }
    Map<String, Integer> hardships = new HashMap<>();
    for (String hall : job.halls) {
      job.hall = hall;
      job.moves.forEach(move -> move.to = book.fastestFor(move.vm, hall));
      boolean suited = job.moves.stream().allMatch(move -> move.to != null);
      boolean slow = suited && predictor.isTooSlowForOne(job);
      job.moves.forEach(move -> move.to = null);
      Feasibility there = predictor.under(job, 0);
      hardships.put(
          hall, !suited ? 3 : slow || there.obstacle() != null ? 2 : there.staged() ? 1 : 0);
    }
    job.narrowTo(hall -> Collections.min(hardships.values()).equals(hardships.get(hall)));
    // A host that it left, or that was published for it, settles the matter.
    if (book.capacity(job.moves.getFirst().goal.home()) instanceof HostCapacity home
        && home.fits(job.vms().getFirst())) {
      job.narrowTo(
          hall -> hall.equals(home.host.hall()) && links.room().between(job.pair(hall)) > 0);
    }
    job.hall =
        Collections.max(
            job.halls, Comparator.comparingDouble(hall -> links.workingBytesPerS(job.pair(hall))));
  }

  /** {@code book} has only the destinations of the moves in flight. */
  public static void choose(
      List<List<PlanningJob>> batches, Traffic traffic, Destinations book, PlannedLinks links) {
    List<PlanningJob> jobs = batches.stream().flatMap(List::stream).toList();
    if (jobs.stream().anyMatch(job -> job.halls.size() > 1)) {
      new HallChoice(traffic).choose(jobs, book, links);
    }
  }

  private void choose(List<PlanningJob> all, Destinations book, PlannedLinks links) {
    all.stream().filter(job -> job.reserved).forEach(this::note);
    List<PlanningJob> jobs = all.stream().filter(job -> !job.reserved).toList();
    double vcpus = jobs.stream().flatMap(job -> job.vms().stream()).mapToDouble(Vm::vcpus).sum();
    double bytesPerVcpu = sizeBytes(jobs) / vcpus;
    Set<HallPair> pairs = new HashSet<>();
    Map<Demand, List<PlanningJob>> byDemand =
        jobs.stream().collect(groupingBy(Demand::of, LinkedHashMap::new, toList()));
    for (Demand demand : byDemand.keySet()) {
      List<HallPair> own =
          demand.halls().stream().map(hall -> new HallPair(demand.from(), hall)).toList();
      pairs.addAll(
          own.stream().allMatch(halls -> links.room().between(halls) <= 0) ? own : List.of());
      demand
          .halls()
          .forEach(hall -> freeBytes.put(hall, PACKED_SHARE * book.freeBytes(hall, bytesPerVcpu)));
    }
    // Halls that are too small together are overfilled alike.
    double stretch =
        Math.max(
            1,
            1.001
                * sizeBytes(jobs)
                / (1 + freeBytes.values().stream().mapToDouble(Double::doubleValue).sum()));
    freeBytes.replaceAll((_, free) -> stretch * free);
    Map<Demand, Double> bytes = Maps.transformValues(byDemand, HallChoice::sizeBytes);
    LinkRates room = links.rehearsed(Map.of(), pairs);
    double leastS = new HallShares(bytes, this::freeBytes, room).timeS();
    // A hall is also full once its paths are. Those that have time in hand can make up a delay.
    var shares =
        new HallShares(
            bytes,
            hall ->
                Math.min(
                    freeBytes(hall), 1.001 * leastS * bytesPerSInto(hall, bytes.keySet(), room)),
            room);
    jobs.stream().filter(job -> job.halls.size() == 1).forEach(this::note);
    byDemand.forEach((demand, order) -> {
      if (demand.halls().size() > 1) {
        noteApps(demand);
        deal(order, hall -> shares.of(demand, hall));
      }
    });
  }

  private static double bytesPerSInto(String hall, Set<Demand> demands, LinkRates room) {
    return 1
        + demands.stream()
            .filter(demand -> demand.halls().contains(hall))
            .map(demand -> new HallPair(demand.from(), hall))
            .distinct()
            .mapToDouble(room::between)
            .sum();
  }

  private void noteApps(Demand demand) {
    for (int node = 0; node < hallOf.length; node++) {
      String hall = traffic.halls().get(hallOf[node]);
      if (!hall.equals(demand.from()) && demand.halls().contains(hall)) {
        hallsOfApps.put(traffic.vms().get(node).app(), hall);
      }
    }
  }

  private void deal(List<PlanningJob> order, ToDoubleFunction<String> share) {
    double allBytes = sizeBytes(order);
    double overBytes = allBytes * Math.max(MOST_OVER_SHARE, (double) MOST_OVER_JOBS / order.size());
    double aheadBytes = Math.max(overBytes, MOST_AHEAD_SHARE * allBytes);
    Map<String, Double> given = new HashMap<>();
    Deque<List<PlanningJob>> clusters =
        new ArrayDeque<>(
            order.stream()
                .collect(groupingBy(job -> job.cluster, LinkedHashMap::new, toList()))
                .values());
    while (clusters.poll() instanceof List<PlanningJob> cluster) {
      double bytes = sizeBytes(cluster);
      double dealtBytes = bytes + given.values().stream().mapToDouble(Double::doubleValue).sum();
      ToDoubleFunction<String> lead =
          hall -> given.getOrDefault(hall, 0.0) - share.applyAsDouble(hall) * dealtBytes;
      Predicate<String> hasRoom = hall -> bytes <= freeBytes(hall);
      Predicate<String> takes =
          hasRoom.and(hall ->
              share.applyAsDouble(hall) > 0
                  && given.getOrDefault(hall, 0.0) + bytes
                      <= share.applyAsDouble(hall) * allBytes + overBytes);
      Map<String, Double> pulls = pulls(cluster);
      String hall =
          Collections.max(
              cluster.getFirst().halls,
              Comparator.comparing(takes::test)
                  .thenComparing(hasRoom::test)
                  .thenComparingDouble(each ->
                      lead.applyAsDouble(each) < aheadBytes ? pulls.getOrDefault(each, 0.0) : -1)
                  .thenComparingDouble(each -> -lead.applyAsDouble(each)));
      if (!takes.test(hall) && cluster.size() > 1) {
        clusters.push(cluster.subList(cluster.size() / 2, cluster.size()));
        clusters.push(cluster.subList(0, cluster.size() / 2));
        continue;
      }
      given.merge(hall, bytes, Double::sum);
      for (PlanningJob job : cluster) {
        job.hall = hall;
        note(job);
      }
    }
  }

  /** By hall, what the jobs say to the VMs that will end there. An app's label only breaks ties. */
  private Map<String, Double> pulls(List<PlanningJob> jobs) {
    Map<String, Double> pulls = new HashMap<>();
    Graph graph = traffic.graph();
    for (PlanningJob job : jobs) {
      for (PlannedMove move : job.moves) {
        for (int edge = graph.firstEdge(move.node); edge < graph.firstEdge(move.node + 1); edge++) {
          pulls.merge(
              traffic.halls().get(hallOf[graph.peer(edge)]), graph.weight(edge), Double::sum);
        }
        if (!move.vm.app().isEmpty() && hallsOfApps.get(move.vm.app()) instanceof String hall) {
          pulls.merge(hall, 1.0, Double::sum);
        }
      }
    }
    return pulls;
  }

  private void note(PlanningJob job) {
    freeBytes.computeIfPresent(job.hall, (_, bytes) -> bytes - job.sizeBytes());
    for (PlannedMove move : job.moves) {
      hallOf[move.node] = Math.max(0, traffic.halls().indexOf(job.hall));
      hallsOfApps.put(move.vm.app(), job.hall);
    }
  }

  private double freeBytes(String hall) {
    return freeBytes.getOrDefault(hall, 0.0);
  }

  private static double sizeBytes(List<PlanningJob> jobs) {
    return jobs.stream().mapToDouble(PlanningJob::sizeBytes).sum();
  }
}
