package waves.planner.links;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import waves.site.HallPair;

/**
 * Answers most questions about shared paths with no linear program. It fills the paths one after
 * another, and the result is the best there is if it fills some set of hops that all must cross.
 * Each answer is NaN where it does not.
 */
final class PathPacking {
  private static final double ROUNDING_BYTES_PER_S = 1e-3;

  private final LinkRates rates;
  private final Topology topology;
  private final double[] spare;

  /** For one question. */
  PathPacking(LinkRates rates) {
    this.rates = rates;
    topology = rates.topology();
    spare = new double[topology.hops().size()];
    Arrays.setAll(spare, hop -> rates.of(hop));
  }

  /** See {@link LinkRates#beside}. */
  double beside(HallPair halls, Map<HallPair, Double> others) {
    double most = mostBeside(halls, others);
    double lacking = most - fill(halls, most);
    Map<HallPair, Double> carried = new LinkedHashMap<>(others);
    carried.replaceAll(this::fill);
    for (Map.Entry<HallPair, Double> other : others.entrySet()) {
      lacking += other.getValue() - carried.getOrDefault(other.getKey(), 0.0);
    }
    // Others that were promised too much leave nothing, if even what they can carry does.
    return lacking < ROUNDING_BYTES_PER_S || mostBeside(halls, carried) < ROUNDING_BYTES_PER_S
        ? most
        : Double.NaN;
  }

  private double mostBeside(HallPair halls, Map<HallPair, Double> others) {
    double most = Double.POSITIVE_INFINITY;
    for (int step = 0; step < topology.steps(halls).size(); step++) {
      double left = capacity(topology.steps(halls).get(step));
      for (Map.Entry<HallPair, Double> other : others.entrySet()) {
        left -= topology.mustCross(other.getKey(), halls, step) ? other.getValue() : 0;
      }
      most = Math.min(most, Math.max(0, left));
    }
    return most;
  }

  /** See {@link LinkRates#together}. */
  double together(Collection<HallPair> pairs) {
    double carried = 0;
    double alone = 0;
    var first = new BitSet();
    for (HallPair halls : pairs) {
      carried += fill(halls, rates.between(halls));
      alone += rates.between(halls);
      topology.steps(halls).stream().limit(1).forEach(first::or);
    }
    return Math.min(alone, capacity(first)) - carried < ROUNDING_BYTES_PER_S ? carried : Double.NaN;
  }

  private double capacity(BitSet hops) {
    return hops.stream().mapToDouble(rates::of).sum();
  }

  /** Returns how much of the rate found a path. */
  private double fill(HallPair halls, double bytesPerS) {
    double left = bytesPerS;
    for (int[] path : topology.paths(halls)) {
      double taken = left;
      for (int hop : path) {
        taken = Math.min(taken, spare[hop]);
      }
      for (int hop : path) {
        spare[hop] -= taken;
      }
      left -= taken;
    }
    return bytesPerS - left;
  }
}
