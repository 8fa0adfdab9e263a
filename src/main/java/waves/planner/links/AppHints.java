package waves.planner.links;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import waves.planner.graph.Graph;
import waves.site.Vm;

/**
 * Guesses at flows that the traffic data lacks. Where the known flows leave an app in pieces, the
 * pieces are tied together, as firmly as labels explain the flows that are known. So labels order a
 * hall that has no traffic data, mend data with gaps, and count for little where they mislead.
 */
public final class AppHints {
  /** Takes a guessed flow between two nodes of the traffic graph. */
  @FunctionalInterface
  public interface Tie {
    void add(int one, int other, double bytesPerS);
  }

  private AppHints() {}

  public static void addTo(Tie ties, Traffic traffic, String hall) {
    List<Vm> vms = traffic.vms();
    double weight = weight(traffic);
    boolean[] reached = new boolean[vms.size()];
    boolean[] behind = traffic.isIn(hall);
    ListMultimap<String, Integer> waiting = ArrayListMultimap.create();
    ListMultimap<String, Integer> crossed = LinkedListMultimap.create();
    for (int node = 0; node < vms.size(); node++) {
      if (behind[node] && !reached[node] && !vms.get(node).app().isEmpty()) {
        reachPiece(traffic, node, reached);
        List<Integer> pieces = waiting.get(vms.get(node).app());
        if (!pieces.isEmpty()) {
          ties.add(pieces.getLast(), node, weight);
        }
        pieces.add(node);
      }
    }
    for (int node = 0; node < vms.size(); node++) {
      if (!reached[node] && waiting.containsKey(vms.get(node).app())) {
        reachPiece(traffic, node, reached);
        crossed.put(vms.get(node).app(), node);
      }
    }
    // What has crossed pulls evenly at the rest, so the app that is nearest to done goes first.
    for (String app : crossed.keySet()) {
      double pull = weight * crossed.get(app).size() / waiting.get(app).size();
      waiting.get(app).forEach(piece -> ties.add(piece, crossed.get(app).getFirst(), pull));
    }
  }

  /** The mean known flow inside an app, if labels explain all the traffic; else much less. */
  private static double weight(Traffic traffic) {
    Graph graph = traffic.graph();
    double all = 0;
    double inside = 0;
    int insideEdges = 0;
    for (int node = 0; node < graph.nodes(); node++) {
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        all += graph.weight(edge);
        if (sameApp(traffic, node, graph.peer(edge))) {
          inside += graph.weight(edge);
          insideEdges++;
        }
      }
    }
    if (all == 0) {
      return 1;
    }
    double explained = inside / all;
    return explained * explained * inside / Math.max(1, insideEdges);
  }

  private static void reachPiece(Traffic traffic, int start, boolean[] reached) {
    Graph graph = traffic.graph();
    Deque<Integer> open = new ArrayDeque<>();
    reached[start] = true;
    open.push(start);
    while (!open.isEmpty()) {
      int node = open.pop();
      for (int edge = graph.firstEdge(node); edge < graph.firstEdge(node + 1); edge++) {
        int peer = graph.peer(edge);
        if (!reached[peer] && sameApp(traffic, node, peer)) {
          reached[peer] = true;
          open.push(peer);
        }
      }
    }
  }

  private static boolean sameApp(Traffic traffic, int one, int other) {
    String app = traffic.vms().get(one).app();
    return !app.isEmpty() && app.equals(traffic.vms().get(other).app());
  }
}
