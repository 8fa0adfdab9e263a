package waves.planner.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrangementTest {
  private final Random random = new Random(1);

  @Test
  void theCostIsEachEdgeTimesTheDistanceBetweenItsEnds() {
    for (int trial = 0; trial < 50; trial++) {
      Graph graph = randomGraph(30);
      int[] order = shuffled(30);
      assertThat(Arrangement.cost(graph, order))
          .isCloseTo(plainCost(graph, order), withinPercentage(1e-6));
    }
  }

  @Test
  void siftingKeepsItsRunningCostTrueAndNeverRaisesIt() {
    for (int trial = 0; trial < 50; trial++) {
      Graph graph = randomGraph(40);
      LinearOrder line = new LinearOrder(graph, shuffled(40), LinearOrder.AT_END);
      double before = line.cost();
      line.sift(10, 3);
      assertThat(line.cost())
          .isLessThan(before)
          .isCloseTo(plainCost(graph, line.order()), withinPercentage(1e-6));
    }
  }

  @Test
  void smallGraphsComeCloseToTheBestOfAllOrders() {
    double found = 0;
    double best = 0;
    for (int trial = 0; trial < 40; trial++) {
      Graph graph = randomGraph(7);
      found += plainCost(graph, Arrangement.of(graph));
      best += bestCost(graph, shuffled(7), 0);
    }
    assertThat(found).isCloseTo(best, withinPercentage(2));
  }

  @Test
  void aShuffledChainIsLaidOutAsAChain() {
    int[] chain = shuffled(2000);
    Graph.Builder builder = unitSizes(chain.length);
    for (int i = 1; i < chain.length; i++) {
      builder.addEdge(chain[i - 1], chain[i], 1);
    }
    Graph graph = builder.build();
    assertThat(plainCost(graph, Arrangement.of(graph))).isLessThan(1.05 * chain.length);
  }

  @Test
  void aHubWithVeryManyLeavesCrossesInTheMiddle() {
    int nodes = 20_001;
    Graph.Builder builder = unitSizes(nodes);
    IntStream.range(1, nodes).forEach(leaf -> builder.addEdge(0, leaf, 1));
    Graph star = builder.build();
    assertThat(plainCost(star, Arrangement.of(star)))
        .isCloseTo(10_000.0 * 10_001, withinPercentage(1));
  }

  @Test
  void meshesAreFoundApartFromTheHubThatTheyShareAndKeptUnderTheCap() {
    Graph.Builder builder = unitSizes(61);
    for (int one = 0; one < 60; one++) {
      builder.addEdge(one, 60, 0.1);
      for (int other = one / 20 * 20; other < one; other++) {
        builder.addEdge(one, other, 10);
      }
    }
    Graph graph = builder.build();
    Partition meshes = Clustering.of(graph, 100);
    assertThat(IntStream.range(0, 60)).allMatch(node -> meshes.of(node) == node / 20);
    assertThat(DoubleStream.of(graph.contract(Clustering.of(graph, 8)).size))
        .allMatch(size -> size <= 8);
  }

  private int[] shuffled(int count) {
    return IntArrays.shuffle(IntStream.range(0, count).toArray(), random);
  }

  private static Graph.Builder unitSizes(int nodes) {
    Graph.Builder builder = new Graph.Builder(nodes);
    IntStream.range(0, nodes).forEach(node -> builder.addSize(node, 1));
    return builder;
  }

  private Graph randomGraph(int nodes) {
    Graph.Builder builder = new Graph.Builder(nodes);
    for (int node = 0; node < nodes; node++) {
      builder.addSize(node, random.nextDouble(1, 16));
      builder.addPull(node, random.nextInt(4) == 0 ? random.nextDouble(-1, 1) : 0);
      builder.addEdge(node, random.nextInt(nodes), random.nextDouble());
      builder.addEdge(node, random.nextInt(nodes), random.nextDouble());
    }
    return builder.build();
  }

  private static double plainCost(Graph graph, int[] order) {
    double[] end = new double[order.length];
    double length = 0;
    for (int node : order) {
      length += graph.size[node];
      end[node] = length;
    }
    double cost = 0;
    for (int node : order) {
      cost += graph.pull[node] * (graph.pull[node] > 0 ? end[node] : end[node] - length);
      for (int edge = graph.first[node]; edge < graph.first[node + 1]; edge++) {
        cost += graph.weight[edge] * Math.max(0, end[graph.peer[edge]] - end[node]);
      }
    }
    return cost;
  }

  private static double bestCost(Graph graph, int[] order, int fixed) {
    double best = plainCost(graph, order);
    for (int place = fixed; place < order.length; place++) {
      IntArrays.swap(order, fixed, place);
      best = Math.min(best, bestCost(graph, order, fixed + 1));
      IntArrays.swap(order, fixed, place);
    }
    return best;
  }
}
