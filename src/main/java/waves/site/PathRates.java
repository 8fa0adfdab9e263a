package waves.site;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.commons.math3.optim.linear.LinearConstraint;
import org.apache.commons.math3.optim.linear.LinearConstraintSet;
import org.apache.commons.math3.optim.linear.LinearObjectiveFunction;
import org.apache.commons.math3.optim.linear.NonNegativeConstraint;
import org.apache.commons.math3.optim.linear.PivotSelectionRule;
import org.apache.commons.math3.optim.linear.Relationship;
import org.apache.commons.math3.optim.linear.SimplexSolver;
import org.apache.commons.math3.optim.nonlinear.scalar.GoalType;

/** What paths can carry together, where they may share links. */
public final class PathRates {
  private PathRates() {}

  /** The most bytes a second, given what each direction of each link allows. */
  public static double most(List<LinkPath> paths, ToDoubleFunction<Hop> bytesPerS) {
    List<List<Hop>> ways = paths.stream().map(LinkPath::hops).toList();
    List<Hop> hops = ways.stream().flatMap(List::stream).distinct().toList();
    if (ways.stream().allMatch(way -> way.size() == 1)) {
      return hops.stream().mapToDouble(bytesPerS).sum();
    }
    // The solver's tolerances suit numbers near 1.
    List<LinearConstraint> limits =
        hops.stream()
            .map(hop ->
                new LinearConstraint(
                    ways.stream().mapToDouble(way -> way.contains(hop) ? 1 : 0).toArray(),
                    Relationship.LEQ,
                    bytesPerS.applyAsDouble(hop) / Units.GBPS))
            .toList();
    var sum = new LinearObjectiveFunction(ways.stream().mapToDouble(_ -> 1).toArray(), 0);
    return Units.GBPS
        * new SimplexSolver()
            .optimize(
                sum,
                new LinearConstraintSet(limits),
                GoalType.MAXIMIZE,
                new NonNegativeConstraint(true),
                PivotSelectionRule.BLAND)
            .getValue();
  }
}
