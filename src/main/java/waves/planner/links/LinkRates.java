package waves.planner.links;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.HallPair;
import waves.site.Hop;

/**
 * A rate for each direction of each link, and what the paths can carry within those. The rates
 * never change.
 */
public final class LinkRates {
  /** What the way within a hall has: more than any hall's ports, but finite, so sums stay sound. */
  public static final double UNLIMITED = 1e14;

  /** A rate that is in use outweighs all that could be had by giving it up. */
  private static final double KEPT_WORTH = 1000;

  private final Topology topology;
  private final double[] byHop;
  private final Map<HallPair, Double> alone = new HashMap<>();

  LinkRates(Topology topology, double[] byHop) {
    this.topology = topology;
    this.byHop = byHop;
  }

  public Topology topology() {
    return topology;
  }

  public double of(Hop hop) {
    return byHop[topology.number(hop)];
  }

  /** By the hop's place in {@link Topology#hops()}. */
  public double of(int hop) {
    return byHop[hop];
  }

  public boolean isSameAs(LinkRates other) {
    return topology.equals(other.topology) && Arrays.equals(byHop, other.byHop);
  }

  /** A program with no rates yet, and these as its limits. */
  public PathFlows newFlows() {
    return new PathFlows(topology, byHop);
  }

  /** The most that moves between the halls can have, with every link to themselves. */
  public double between(HallPair halls) {
    return alone.computeIfAbsent(halls, _ -> beside(halls, Map.of()));
  }

  /** The same, while others keep these rates on whichever of their paths leave most. */
  double beside(HallPair halls, Map<HallPair, Double> others) {
    if (halls.isLocal()) {
      return UNLIMITED;
    } else if (others.isEmpty() && topology.hasSeparatePaths(halls)) {
      return narrowestAdded(topology.paths(halls));
    }
    double packed = new PathPacking(this).beside(halls, others);
    return Double.isNaN(packed) ? solveBeside(halls, others) : packed;
  }

  double solveBeside(HallPair halls, Map<HallPair, Double> others) {
    PathFlows flows = newFlows();
    others.forEach((other, bytesPerS) ->
        flows.count(flows.program().atMost(bytesPerS), flows.add(other, KEPT_WORTH), 1));
    int[] own = flows.add(halls, 1);
    return PathFlows.sum(flows.program().maximize(), own);
  }

  /** The most that the links carry for these pairs together. */
  public double together(Collection<HallPair> all) {
    List<HallPair> pairs = new ArrayList<>(all);
    pairs.removeIf(HallPair::isLocal);
    if (pairs.size() == 1) {
      return between(pairs.getFirst());
    }
    double packed = new PathPacking(this).together(pairs);
    if (!Double.isNaN(packed)) {
      return packed;
    }
    PathFlows flows = newFlows();
    pairs.forEach(halls -> flows.add(halls, 1));
    return Arrays.stream(flows.program().maximize()).sum();
  }

  /** The least time in which the links carry these bytes; infinite if some have no way. */
  public double timeS(Map<HallPair, Double> bytes) {
    return solve(bytes).timeS;
  }

  /** Each hop's load under these rates, where the fullest is as empty as it can be. */
  public LinkRates carrying(Map<HallPair, Double> bytesPerS) {
    return solve(bytesPerS).loads;
  }

  private record Solution(double timeS, LinkRates loads) {}

  private Solution solve(Map<HallPair, Double> all) {
    Map<HallPair, Double> bytes =
        Maps.filterEntries(all, each -> !each.getKey().isLocal() && each.getValue() > 0);
    double sum = bytes.values().stream().mapToDouble(Double::doubleValue).sum();
    if (sum == 0) {
      return new Solution(0, topology.rates(_ -> 0));
    }
    HallPair first = bytes.keySet().iterator().next();
    if (bytes.size() == 1 && topology.hasSeparatePaths(first)) {
      return new Solution(sum / between(first), spread(bytes));
    }
    PathFlows flows = newFlows();
    int total = flows.program().variable(1);
    bytes.forEach((halls, own) -> {
      int row = flows.program().atMost(0);
      flows.program().count(row, total, own / sum);
      flows.count(row, flows.add(halls, 0), -1);
    });
    double[] values = flows.program().maximize();
    double timeS = sum / values[total];
    return new Solution(timeS, flows.loads(values, Double.isFinite(timeS) ? timeS : 0));
  }

  /**
   * Each hop's load under this chatter, where these are the capacities. A pair's chatter takes each
   * of its paths in proportion to that one's narrowest link.
   */
  public LinkRates spread(Map<HallPair, Double> chatter) {
    double[] loads = new double[byHop.length];
    chatter.forEach((halls, bytesPerS) -> {
      int[][] paths = topology.paths(halls);
      double all = narrowestAdded(paths);
      for (int[] path : paths) {
        for (int hop : path) {
          loads[hop] += all > 0 ? bytesPerS * narrowest(path) / all : 0;
        }
      }
    });
    return new LinkRates(topology, loads);
  }

  private double narrowestAdded(int[][] paths) {
    double sum = 0;
    for (int[] path : paths) {
      sum += narrowest(path);
    }
    return sum;
  }

  private double narrowest(int[] path) {
    double least = UNLIMITED;
    for (int hop : path) {
      least = Math.min(least, byHop[hop]);
    }
    return least;
  }
}
