package waves.planner.graph;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.math3.optim.linear.LinearConstraint;
import org.apache.commons.math3.optim.linear.LinearConstraintSet;
import org.apache.commons.math3.optim.linear.LinearObjectiveFunction;
import org.apache.commons.math3.optim.linear.NoFeasibleSolutionException;
import org.apache.commons.math3.optim.linear.NonNegativeConstraint;
import org.apache.commons.math3.optim.linear.PivotSelectionRule;
import org.apache.commons.math3.optim.linear.Relationship;
import org.apache.commons.math3.optim.linear.SimplexSolver;
import org.apache.commons.math3.optim.linear.SolutionCallback;
import org.apache.commons.math3.optim.nonlinear.scalar.GoalType;

/** A small linear program over rates in bytes a second, whose limits all allow zero. */
public final class LinearProgram {
  /** The solver's tolerances suit numbers near 1, and a power of two scales them exactly. */
  private static final double UNIT = 1 << 30;

  private static final double ROUNDING = 1e-10;
  private static final int MOST_ULPS = 10;

  private record Term(int row, int variable, double factor) {}

  private final DoubleArrayList limits = new DoubleArrayList();
  private final DoubleArrayList worths = new DoubleArrayList();
  private final List<Term> terms = new ArrayList<>();

  /** Adds a sum that may not pass a limit, which must not be negative, and returns its row. */
  public int atMost(double limit) {
    limits.add(limit);
    return limits.size() - 1;
  }

  /** Adds a variable that is never negative, of which each unit is worth so much. */
  public int variable(double worth) {
    worths.add(worth);
    return worths.size() - 1;
  }

  /** Counts a variable in a row's sum. */
  public void count(int row, int variable, double factor) {
    terms.add(new Term(row, variable, factor));
  }

  /** By variable, the values that are worth most together. The rows must bound that worth. */
  public double[] maximize() {
    double[] values = new double[worths.size()];
    if (values.length == 0) {
      return values;
    }
    Map<Integer, double[]> rows = new TreeMap<>();
    terms.forEach(term ->
        rows.computeIfAbsent(term.row, _ -> new double[values.length])[term.variable] +=
            term.factor);
    List<LinearConstraint> sums = new ArrayList<>();
    rows.forEach((row, factors) ->
        sums.add(new LinearConstraint(factors, Relationship.LEQ, limits.getDouble(row) / UNIT)));
    var solution = new SolutionCallback();
    try {
      new SimplexSolver(ROUNDING, MOST_ULPS, ROUNDING)
          .optimize(
              new LinearObjectiveFunction(worths.toDoubleArray(), 0),
              new LinearConstraintSet(sums),
              GoalType.MAXIMIZE,
              new NonNegativeConstraint(true),
              PivotSelectionRule.BLAND,
              solution);
    } catch (NoFeasibleSolutionException e) {
      // Zero is always feasible. The solver also says this of a value that rounding took below it.
      if (!solution.isSolutionOptimal()) {
        throw e;
      }
    }
    double[] best = solution.getSolution().getPoint();
    Arrays.setAll(values, variable -> Math.max(0, UNIT * best[variable]));
    return values;
  }
}
