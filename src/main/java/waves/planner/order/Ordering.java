package waves.planner.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.ComparisonChain;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import waves.planner.cost.Load;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.graph.Arrangement;
import waves.planner.graph.Clustering;
import waves.planner.graph.Graph;
import waves.planner.graph.Partition;
import waves.planner.links.AppHints;
import waves.planner.links.Traffic;
import waves.site.HallPair;

/**
 * The group and order steps. Chatter depends on when VMs switch over, so the traffic graph decides
 * the order of the <em>ends</em>. Starts are then worked out backwards from those.
 */
public final class Ordering {
  /** A cluster holds at most the bytes of this many average VMs. */
  private static final int CLUSTER_VMS = 100;

  /** A job is planned to end this share of its window before that closes. */
  public static final double WINDOW_IN_HAND = 0.3;

  /** A published order holds until it adds this share of the room in chatter, as a mean. */
  private static final double MOST_EXTRA_CHATTER = 0.05;

  private static final Comparator<PlanningJob> MOST_URGENT_FIRST =
      (one, other) ->
          ComparisonChain.start()
              .compareTrueFirst(one.split, other.split)
              .compare(other.drainPriority, one.drainPriority)
              .compareTrueFirst(one.inFlight, other.inFlight)
              .compare(other.priority, one.priority)
              .compareTrueFirst(one.leads, other.leads)
              .result();

  /** What is ordered together: the jobs of one drain that leave one hall, or that stay in it. */
  private record Batch(String drain, String from, boolean local) {}

  private final Traffic traffic;
  private final String hall;
  private final boolean[] behind;
  private final int[] jobOf;
  private final Graph.Builder builder;

  private Ordering(Traffic traffic, String hall, List<PlanningJob> urgent, List<PlanningJob> free) {
    this.traffic = traffic;
    this.hall = hall;
    behind = traffic.isIn(hall);
    jobOf = new int[behind.length];
    builder = new Graph.Builder(free.size());
    Arrays.fill(jobOf, -1);
    urgent.forEach(job -> job.moves.forEach(move -> behind[move.node] = job.hall.equals(hall)));
    for (int i = 0; i < free.size(); i++) {
      builder.addSize(i, free.get(i).sizeBytes());
      for (PlannedMove move : free.get(i).moves) {
        jobOf[move.node] = i;
      }
    }
  }

  /** The jobs that are ordered together, each list in their present order. */
  public static Collection<List<PlanningJob>> batches(List<PlanningJob> jobs) {
    return jobs.stream()
        .collect(
            groupingBy(
                job ->
                    new Batch(
                        job.drain, job.pair().from(), job.halls.equals(List.of(job.pair().from()))),
                LinkedHashMap::new,
                toList()))
        .values();
  }

  /** Gives each job a cluster, and returns each batch in the order that its traffic asks for. */
  public static List<List<PlanningJob>> arrange(
      List<PlanningJob> jobs, Traffic traffic, PlannedLinks links, SideWork side) {
    List<PlanningJob> urgent = jobs.stream().filter(PlanningJob::urgent).toList();
    List<List<PlanningJob>> orders = new ArrayList<>();
    int clusters = 0;
    for (List<PlanningJob> batch : batches(jobs)) {
      boolean local = batch.stream().allMatch(job -> job.halls.size() == 1 && job.pair().isLocal());
      orders.add(
          local
              ? hostsInTurn(batch)
              : byTraffic(
                  batch, urgent, traffic, links.workingBytesPerS(batch.getFirst().pair()), side));
      for (PlanningJob job : batch) {
        job.cluster += clusters;
      }
      clusters += batch.size();
    }
    return orders;
  }

  /** Moves within a hall cause no chatter. Each host sends its largest first, and none waits. */
  private static List<PlanningJob> hostsInTurn(List<PlanningJob> jobs) {
    Map<String, Double> busyS = new HashMap<>();
    int cluster = 0;
    for (PlanningJob job :
        jobs.stream().sorted(MOST_URGENT_FIRST.thenComparingDouble(each -> -each.bytes)).toList()) {
      job.cluster = cluster++;
      job.startS =
          busyS.merge(job.moves.getFirst().from.name(), job.timeS, Double::sum) - job.timeS;
    }
    return sortedByStart(jobs);
  }

  /**
   * Gives each job an end, once it has a hall, and returns them all by their ends. A batch's moves
   * to each of its halls are spread over the same time.
   */
  public static List<PlanningJob> byEnd(List<List<PlanningJob>> batches, PlannedLinks links) {
    List<PlanningJob> all = new ArrayList<>();
    for (List<PlanningJob> batch : batches) {
      Map<HallPair, List<PlanningJob>> byPair =
          batch.stream().collect(groupingBy(PlanningJob::pair, LinkedHashMap::new, toList()));
      Map<HallPair, Double> bytes = new LinkedHashMap<>();
      batch.forEach(job -> bytes.merge(job.pair(), job.bytes, Double::sum));
      double linksS = links.rehearsed(Map.of(), bytes.keySet()).timeS(bytes);
      byPair.forEach((halls, jobs) -> {
        double timeS = halls.isLocal() ? sourcesS(jobs) : linksS;
        double bytesPerS = timeS > 0 ? bytes.getOrDefault(halls, 0.0) / timeS : 1;
        all.addAll(withEnds(withinWindows(withEnds(jobs, bytesPerS), bytesPerS), bytesPerS));
      });
    }
    all.sort(Comparator.comparingDouble(job -> job.endS));
    return all;
  }

  /** How long the busiest of their hosts and racks needs. */
  private static double sourcesS(List<PlanningJob> jobs) {
    var load = new Load();
    double longestS = 0;
    for (PlanningJob job : jobs) {
      PlannedMove move = job.moves.getFirst();
      load.add(move.ports, move.bytes);
      longestS = Math.max(longestS, load.longestS(move.ports));
    }
    return longestS;
  }

  private static List<PlanningJob> byTraffic(
      List<PlanningJob> jobs,
      List<PlanningJob> urgent,
      Traffic traffic,
      double roomBytesPerS,
      SideWork side) {
    List<PlanningJob> order =
        new ArrayList<>(
            jobs.stream().filter(PlanningJob::urgent).sorted(MOST_URGENT_FIRST).toList());
    List<PlanningJob> free = jobs.stream().filter(job -> !job.urgent()).toList();
    Graph graph = new Ordering(traffic, jobs.getFirst().pair().from(), urgent, free).graph();
    double bytes = free.stream().mapToDouble(PlanningJob::sizeBytes).sum();
    int vms = free.stream().mapToInt(job -> job.moves.size()).sum();
    double mostBytes = bytes * Math.min(0.5, (double) CLUSTER_VMS / Math.max(1, vms));
    Supplier<Partition> clustering = side.start(() -> Clustering.of(graph, mostBytes));
    int[] best = Arrangement.of(graph);
    Partition clusters = clustering.get();
    for (int i = 0; i < order.size(); i++) {
      order.get(i).cluster = clusters.count() + i;
    }
    List<PlanningJob> arranged = new ArrayList<>();
    for (int node : best) {
      PlanningJob job = free.get(node);
      job.cluster = clusters.of(node);
      arranged.add(job);
    }
    List<PlanningJob> published = asPublished(arranged);
    double mostExtra = MOST_EXTRA_CHATTER * roomBytesPerS * bytes;
    boolean holds = cost(graph, free, published) - Arrangement.cost(graph, best) <= mostExtra;
    order.addAll(holds ? published : arranged);
    return order;
  }

  private static double cost(Graph graph, List<PlanningJob> byNode, List<PlanningJob> order) {
    Map<PlanningJob, Integer> nodes = new HashMap<>();
    byNode.forEach(job -> nodes.put(job, nodes.size()));
    return Arrangement.cost(graph, order.stream().map(nodes::get).mapToInt(node -> node).toArray());
  }

  private static List<PlanningJob> withEnds(List<PlanningJob> order, double roomBytesPerS) {
    double sent = 0;
    for (PlanningJob job : order) {
      sent += job.bytes;
      job.endS = sent / roomBytesPerS;
    }
    return order;
  }

  /** A job that the published plan lacks follows the one that it follows in the arrangement. */
  private static List<PlanningJob> asPublished(List<PlanningJob> arranged) {
    double atS = Double.POSITIVE_INFINITY;
    for (PlanningJob job : arranged.reversed()) {
      atS = job.publishedS().orElse(atS);
    }
    for (PlanningJob job : arranged) {
      atS = job.publishedS().orElse(atS);
      job.endS = atS;
    }
    return arranged.stream().sorted(Comparator.comparingDouble(job -> job.endS)).toList();
  }

  /**
   * The nearest order that keeps the windows. It is laid from the end of the night: each place goes
   * to the latest job that may end so late, or else to the one whose window closes last.
   */
  private static List<PlanningJob> withinWindows(List<PlanningJob> byEnd, double roomBytesPerS) {
    var waiting =
        new ArrayDeque<>(
            byEnd.stream().sorted(Comparator.comparingDouble(job -> -aimS(job))).toList());
    var allowed =
        new PriorityQueue<PlanningJob>(
            Comparator.<PlanningJob>comparingDouble(job -> Math.max(job.endS, job.opensS))
                .thenComparingDouble(job -> job.endS)
                .reversed());
    List<PlanningJob> laid = new ArrayList<>();
    double atS = byEnd.isEmpty() ? 0 : byEnd.getLast().endS;
    while (laid.size() < byEnd.size()) {
      double latestS = allowed.isEmpty() ? Math.min(atS, aimS(waiting.element())) : atS;
      while (!waiting.isEmpty() && aimS(waiting.element()) >= latestS) {
        allowed.add(waiting.remove());
      }
      laid.add(allowed.remove());
      atS -= laid.getLast().bytes / roomBytesPerS;
    }
    return new ArrayList<>(laid.reversed());
  }

  /** The latest end that leaves a part of its window in hand. */
  public static double aimS(PlanningJob job) {
    return Double.isInfinite(job.closesS)
        ? job.closesS
        : job.closesS - WINDOW_IN_HAND * Math.max(0, job.closesS - Math.max(0, job.opensS));
  }

  public static List<PlanningJob> earliestCloseFirst(List<PlanningJob> jobs) {
    return jobs.stream()
        .sorted(
            Comparator.<PlanningJob, Boolean>comparing(job -> !job.split)
                .thenComparingDouble(job -> job.closesS))
        .toList();
  }

  public static List<PlanningJob> sortedByStart(List<PlanningJob> jobs) {
    return jobs.stream().sorted(MOST_URGENT_FIRST.thenComparingDouble(job -> job.startS)).toList();
  }

  private Graph graph() {
    Graph flows = traffic.graph();
    for (int node = 0; node < flows.nodes(); node++) {
      for (int edge = flows.firstEdge(node); edge < flows.firstEdge(node + 1); edge++) {
        if (flows.peer(edge) > node) {
          tie(node, flows.peer(edge), flows.weight(edge));
        }
      }
    }
    AppHints.addTo(this::tie, traffic, hall);
    return builder.build();
  }

  private void tie(int one, int other, double weight) {
    boolean together = behind[one] == behind[other];
    if (together && jobOf[one] >= 0 && jobOf[other] >= 0) {
      builder.addEdge(jobOf[one], jobOf[other], weight);
      return;
    }
    for (int job : new int[] {jobOf[one], jobOf[other]}) {
      if (job >= 0) {
        builder.addPull(job, together ? -weight : weight);
      }
    }
  }
}
