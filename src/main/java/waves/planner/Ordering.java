package waves.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import waves.planner.Job.PlannedMove;
import waves.planner.graph.Arrangement;
import waves.planner.graph.Clustering;
import waves.planner.graph.Graph;
import waves.planner.graph.Partition;

/**
 * The group and order steps. Chatter depends on when VMs switch over, so the traffic graph decides
 * the order of the <em>ends</em>. Starts are then worked out backwards from those.
 */
final class Ordering {
  /** A cluster holds at most the bytes of this many average VMs. */
  private static final int CLUSTER_VMS = 100;

  /** A job is planned to end this share of its window before that closes. */
  static final double WINDOW_IN_HAND = 0.3;

  /** A published order holds until it adds this share of the room in chatter, as a mean. */
  private static final double MOST_EXTRA_CHATTER = 0.05;

  private static final Comparator<Job> MOST_URGENT_FIRST =
      Comparator.<Job, Boolean>comparing(job -> !job.split)
          .thenComparing(job -> !job.inFlight)
          .thenComparingInt(job -> -job.priority)
          .thenComparing(job -> !job.leads);

  private final Traffic traffic;
  private final boolean[] behind;
  private final int[] jobOf;
  private final Graph.Builder builder;

  private Ordering(Traffic traffic, List<Job> urgent, List<Job> free) {
    this.traffic = traffic;
    behind = traffic.behind();
    jobOf = new int[behind.length];
    builder = new Graph.Builder(free.size());
    Arrays.fill(jobOf, -1);
    urgent.forEach(job -> job.moves.forEach(move -> behind[move.node] ^= true));
    for (int i = 0; i < free.size(); i++) {
      builder.addSize(i, free.get(i).sizeBytes());
      for (PlannedMove move : free.get(i).moves) {
        jobOf[move.node] = i;
      }
    }
  }

  /** Gives each job a cluster and an end, and returns them by their ends. */
  static List<Job> byEnd(List<Job> jobs, Traffic traffic, double roomBytesPerS) {
    List<Job> order =
        new ArrayList<>(jobs.stream().filter(Job::urgent).sorted(MOST_URGENT_FIRST).toList());
    List<Job> free = jobs.stream().filter(job -> !job.urgent()).toList();
    Graph graph = new Ordering(traffic, order, free).graph();
    double bytes = free.stream().mapToDouble(Job::sizeBytes).sum();
    int vms = free.stream().mapToInt(job -> job.moves.size()).sum();
    double mostBytes = bytes * Math.min(0.5, (double) CLUSTER_VMS / Math.max(1, vms));
    Partition clusters = Clustering.of(graph, mostBytes);
    for (int i = 0; i < order.size(); i++) {
      order.get(i).cluster = clusters.count() + i;
    }
    List<Job> arranged = new ArrayList<>();
    int[] best = Arrangement.of(graph);
    for (int node : best) {
      Job job = free.get(node);
      job.cluster = clusters.of(node);
      arranged.add(job);
    }
    List<Job> published = asPublished(arranged);
    double mostExtra = MOST_EXTRA_CHATTER * roomBytesPerS * bytes;
    boolean holds = cost(graph, free, published) - Arrangement.cost(graph, best) <= mostExtra;
    order.addAll(holds ? published : arranged);
    return withEnds(withinWindows(withEnds(order, roomBytesPerS), roomBytesPerS), roomBytesPerS);
  }

  private static double cost(Graph graph, List<Job> byNode, List<Job> order) {
    Map<Job, Integer> nodes = new HashMap<>();
    byNode.forEach(job -> nodes.put(job, nodes.size()));
    return Arrangement.cost(graph, order.stream().map(nodes::get).mapToInt(node -> node).toArray());
  }

  private static List<Job> withEnds(List<Job> order, double roomBytesPerS) {
    double sent = 0;
    for (Job job : order) {
      sent += job.bytes;
      job.endS = sent / roomBytesPerS;
    }
    return order;
  }

  /** A job that the published plan lacks follows the one that it follows in the arrangement. */
  private static List<Job> asPublished(List<Job> arranged) {
    double atS = Double.POSITIVE_INFINITY;
    for (Job job : arranged.reversed()) {
      atS = job.publishedS().orElse(atS);
    }
    for (Job job : arranged) {
      atS = job.publishedS().orElse(atS);
      job.endS = atS;
    }
    return arranged.stream().sorted(Comparator.comparingDouble(job -> job.endS)).toList();
  }

  /**
   * The nearest order that keeps the windows. It is laid from the end of the night: each place goes
   * to the latest job that may end so late, or else to the one whose window closes last.
   */
  private static List<Job> withinWindows(List<Job> byEnd, double roomBytesPerS) {
    var waiting =
        new ArrayDeque<>(
            byEnd.stream().sorted(Comparator.comparingDouble(job -> -aimS(job))).toList());
    var allowed =
        new PriorityQueue<Job>(
            Comparator.<Job>comparingDouble(job -> Math.max(job.endS, job.opensS))
                .thenComparingDouble(job -> job.endS)
                .reversed());
    List<Job> laid = new ArrayList<>();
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
  static double aimS(Job job) {
    return Double.isInfinite(job.closesS)
        ? job.closesS
        : job.closesS - WINDOW_IN_HAND * Math.max(0, job.closesS - Math.max(0, job.opensS));
  }

  static List<Job> earliestCloseFirst(List<Job> jobs) {
    return jobs.stream()
        .sorted(
            Comparator.<Job, Boolean>comparing(job -> !job.split)
                .thenComparingDouble(job -> job.closesS))
        .toList();
  }

  static List<Job> sortedByStart(List<Job> jobs) {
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
    AppHints.addTo(this::tie, traffic);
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
