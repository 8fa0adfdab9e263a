package waves.planner.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A weighted linear arrangement, by multilevel search.
 *
 * <p>A cycle joins the most tightly tied nodes level by level until no edge is left, then takes the
 * levels apart again and sifts each. Nodes that stand for many carry whole apps and tenants across
 * the line in one move. Later cycles join nodes that already lie near each other, so they keep what
 * is good in the line and rearrange the rest.
 */
public final class Arrangement {
  private static final int CYCLES = 4;
  private static final int SWEEPS = 3;

  /** How many places a node is tried at on either side. Coarser levels reach further. */
  private static final int FINEST_REACH = 40;

  /** The share of the connected nodes that one level joins to others. */
  private static final double JOINED_SHARE = 0.45;

  /** A hub may take many nodes at one level, or its leaves would need a level each. */
  private static final int MOST_JOINERS = 8;

  /** Sifting cannot turn a line round, so levels this small are tried both ways. */
  private static final int MOST_MIRRORED = 100;

  private static final double LEAST_TRIALS = 250_000;

  private final double trials;

  private Arrangement(Graph graph) {
    trials = Math.max(LEAST_TRIALS, (double) FINEST_REACH * graph.nodes());
  }

  /** The nodes, first to last. Sizes must be above zero. */
  public static int[] of(Graph graph) {
    Arrangement search = new Arrangement(graph);
    LinearOrder best = search.cycle(graph, null, LinearOrder.AT_END);
    for (int cycle = 1; cycle < CYCLES; cycle++) {
      LinearOrder next = search.cycle(graph, middles(graph, best.order()), LinearOrder.AT_END);
      if (next.cost() >= best.cost()) {
        break;
      }
      best = next;
    }
    return best.order();
  }

  /** The cut summed along the line, where a node crosses once its whole size has passed. */
  public static double cost(Graph graph, int[] order) {
    return new LinearOrder(graph, order, LinearOrder.AT_END).cost();
  }

  /** The indexes of the keys, lowest key first, and lowest index first among equals. */
  public static int[] sortedBy(double[] keys) {
    int[] order = new int[keys.length];
    Arrays.setAll(order, index -> index);
    IntArrays.mergeSort(order, (one, other) -> Double.compare(keys[one], keys[other]));
    return order;
  }

  private LinearOrder cycle(Graph graph, double @Nullable [] middles, double anchor) {
    int[] order;
    if (graph.edges() == 0) {
      double[] pullPerSize = new double[graph.nodes()];
      Arrays.setAll(pullPerSize, node -> -graph.pull[node] / graph.size[node]);
      order = sortedBy(pullPerSize);
    } else {
      Partition parts = join(graph, middles);
      Graph coarse = graph.contract(parts);
      double[] coarseMiddles = middles == null ? null : means(graph, middles, parts, coarse);
      order = takeApart(graph, parts, cycle(coarse, coarseMiddles, LinearOrder.AT_MIDDLE).order());
    }
    LinearOrder line = sifted(graph, order, anchor);
    if (graph.nodes() > MOST_MIRRORED) {
      return line;
    }
    LinearOrder mirrored = sifted(graph, IntArrays.reverse(line.order().clone()), anchor);
    return mirrored.cost() < line.cost() ? mirrored : line;
  }

  private LinearOrder sifted(Graph graph, int[] order, double anchor) {
    LinearOrder line = new LinearOrder(graph, order, anchor);
    line.sift((int) (trials / Math.max(1, graph.nodes())), SWEEPS);
    return line;
  }

  /** Joins nodes to their best peers, the heaviest edges between the smallest nodes first. */
  private static Partition join(Graph graph, double @Nullable [] middles) {
    int nodes = graph.nodes();
    double meanSize = Arrays.stream(graph.size).sum() / nodes;
    double[] looseness = new double[nodes];
    int[] mate = new int[nodes];
    int connected = 0;
    for (int node = 0; node < nodes; node++) {
      double best = -1;
      for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
        int peer = graph.peer[edge];
        double apart = middles == null ? 0 : Math.abs(middles[peer] - middles[node]) / meanSize;
        double tie = graph.weight[edge] / (graph.size[node] * graph.size[peer] * (1 + apart));
        if (tie > best) {
          best = tie;
          mate[node] = peer;
        }
      }
      looseness[node] = -best;
      connected += best < 0 ? 0 : 1;
    }
    int[] label = new int[nodes];
    Arrays.setAll(label, node -> node);
    int[] joiners = new int[nodes];
    int[] byTie = sortedBy(looseness);
    double joins = JOINED_SHARE * connected;
    for (int rank = 0; rank < connected && joins > 0; rank++) {
      int node = byTie[rank];
      int root = label[mate[node]];
      if (joiners[node] == 0
          && joiners[root] < Math.max(MOST_JOINERS, graph.degree(mate[node]) / 8)) {
        label[node] = root;
        joiners[root]++;
        joins--;
      }
    }
    return new Partition(label);
  }

  /** Replaces each part by its nodes, each leaning to the side where most of its peers are. */
  private static int[] takeApart(Graph graph, Partition parts, int[] partOrder) {
    int[] placeOf = new int[partOrder.length];
    for (int place = 0; place < partOrder.length; place++) {
      placeOf[partOrder[place]] = place;
    }
    double[] keys = new double[graph.nodes()];
    for (int node = 0; node < graph.nodes(); node++) {
      int place = placeOf[parts.of(node)];
      double lean = -graph.pull[node];
      for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
        lean += graph.weight[edge] * Integer.signum(placeOf[parts.of(graph.peer[edge])] - place);
      }
      double most = graph.strength(node) + Math.abs(graph.pull[node]);
      keys[node] = place + (lean == 0 ? 0 : 0.49 * lean / most);
    }
    return sortedBy(keys);
  }

  private static double[] middles(Graph graph, int[] order) {
    double[] middles = new double[order.length];
    double before = 0;
    for (int node : order) {
      middles[node] = before + graph.size[node] / 2;
      before += graph.size[node];
    }
    return middles;
  }

  private static double[] means(Graph graph, double[] middles, Partition parts, Graph coarse) {
    double[] means = new double[parts.count()];
    for (int node = 0; node < graph.nodes(); node++) {
      means[parts.of(node)] += middles[node] * graph.size[node] / coarse.size[parts.of(node)];
    }
    return means;
  }
}
