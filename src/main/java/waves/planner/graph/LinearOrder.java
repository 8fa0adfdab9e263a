package waves.planner.graph;

/**
 * A graph's nodes in a line, and the search that improves it one node at a time.
 *
 * <p>The cost is the cut between what lies before a point and what lies after it, summed along the
 * line. What two neighbours gain by changing places depends only on their sizes, the edge between
 * them and the step that each makes in the cut. So trying a node at one more place takes a few
 * multiplications, whatever the degrees, and hubs cost no more than leaves.
 */
final class LinearOrder {
  /** A node's edges leave from its end, as when a unit commits after all its bytes. */
  static final double AT_END = 1;

  /** A node's edges leave from its middle, which suits one that stands for many. */
  static final double AT_MIDDLE = 0.5;

  private final Graph graph;
  private final double anchor;
  private final int[] placeOf;
  private final boolean[] settled;
  private final double tolerance;

  // Indexed by place.
  private final int[] order;
  private final double[] size;
  private final double[] step;
  private final double[] twiceTie;

  LinearOrder(Graph graph, int[] order, double anchor) {
    int nodes = graph.nodes();
    this.graph = graph;
    this.anchor = anchor;
    this.order = order;
    placeOf = new int[nodes];
    settled = new boolean[nodes];
    size = new double[nodes];
    step = new double[nodes];
    twiceTie = new double[nodes];
    for (int place = 0; place < nodes; place++) {
      placeOf[order[place]] = place;
    }
    double scale = 0;
    for (int place = 0; place < nodes; place++) {
      int node = order[place];
      size[place] = graph.size[node];
      step[place] = -graph.pull[node];
      for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
        step[place] += placeOf[graph.peer[edge]] > place ? graph.weight[edge] : -graph.weight[edge];
      }
      scale += size[place] * Math.abs(step[place]);
    }
    tolerance = 1e-6 * scale / Math.max(1, nodes);
  }

  int[] order() {
    return order;
  }

  double cost() {
    double cut = 0;
    for (double pull : graph.pull) {
      cut += Math.max(0, pull);
    }
    double cost = 0;
    for (int place = 0; place < order.length; place++) {
      cost += size[place] * (cut + (1 - anchor) * step[place]);
      cut += step[place];
    }
    return cost;
  }

  /** Moves each node to its best place within reach, then again those whose peers have moved. */
  void sift(int reach, int sweeps) {
    for (int sweep = 0; sweep < sweeps; sweep++) {
      for (int node = 0; node < order.length; node++) {
        if (!settled[node]) {
          settled[node] = true;
          siftNode(node, reach);
        }
      }
    }
  }

  private void siftNode(int node, int reach) {
    int from = placeOf[node];
    for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
      twiceTie[placeOf[graph.peer[edge]]] = 2 * graph.weight[edge];
    }
    int to = bestPlace(from, Math.max(0, from - reach), Math.min(order.length - 1, from + reach));
    for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
      twiceTie[placeOf[graph.peer[edge]]] = 0;
    }
    if (to != from) {
      move(node, from, to);
    }
  }

  private int bestPlace(int from, int lowest, int highest) {
    double own = size[from];
    double best = -tolerance;
    int bestPlace = from;
    double change = 0;
    double ownStep = step[from];
    for (int place = from + 1; place <= highest; place++) {
      double tie = twiceTie[place];
      change += own * step[place] - size[place] * ownStep;
      if (tie != 0) {
        change += tie * (anchor * own + (1 - anchor) * size[place]);
        ownStep -= tie;
      }
      if (change < best) {
        best = change;
        bestPlace = place;
      }
    }
    change = 0;
    ownStep = step[from];
    for (int place = from - 1; place >= lowest; place--) {
      double tie = twiceTie[place];
      change += size[place] * ownStep - own * step[place];
      if (tie != 0) {
        change += tie * (anchor * size[place] + (1 - anchor) * own);
        ownStep += tie;
      }
      if (change < best) {
        best = change;
        bestPlace = place;
      }
    }
    return bestPlace;
  }

  private void move(int node, int from, int to) {
    int direction = to > from ? 1 : -1;
    double ownStep = step[from];
    for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
      int place = placeOf[graph.peer[edge]];
      settled[graph.peer[edge]] = false;
      if (place >= Math.min(from, to) && place <= Math.max(from, to)) {
        step[place] += 2 * direction * graph.weight[edge];
        ownStep -= 2 * direction * graph.weight[edge];
      }
    }
    for (int place = from; place != to; place += direction) {
      order[place] = order[place + direction];
      size[place] = size[place + direction];
      step[place] = step[place + direction];
      placeOf[order[place]] = place;
    }
    order[to] = node;
    size[to] = graph.size[node];
    step[to] = ownStep;
    placeOf[node] = to;
  }
}
