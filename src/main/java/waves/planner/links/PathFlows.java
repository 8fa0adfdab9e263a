package waves.planner.links;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import waves.planner.graph.LinearProgram;
import waves.site.HallPair;

/** A {@link LinearProgram} over the rates of paths, in which no hop carries more than it has. */
public final class PathFlows {

  private final LinearProgram program = new LinearProgram();
  private final Topology topology;
  private final Map<Integer, int[]> hopsByVariable = new LinkedHashMap<>();

  /** A hop's row has that hop's number. */
  PathFlows(Topology topology, double[] limits) {
    this.topology = topology;
    for (double limit : limits) {
      program.atMost(limit);
    }
  }

  public LinearProgram program() {
    return program;
  }

  /** Adds a rate for each path between the halls, and returns their variables. */
  public int[] add(HallPair halls, double worth) {
    int[] variables = new int[topology.paths(halls).length];
    Arrays.setAll(variables, path -> add(halls, path, worth));
    return variables;
  }

  /** The same for the path at that place. */
  public int add(HallPair halls, int path, double worth) {
    int variable = program.variable(worth);
    int[] hops = topology.paths(halls)[path];
    for (int hop : hops) {
      program.count(hop, variable, 1);
    }
    hopsByVariable.put(variable, hops);
    return variable;
  }

  public void count(int row, int[] variables, double factor) {
    for (int variable : variables) {
      program.count(row, variable, factor);
    }
  }

  public static double sum(double[] values, int[] variables) {
    double sum = 0;
    for (int variable : variables) {
      sum += values[variable];
    }
    return sum;
  }

  /** What each hop carries at so many times these values. */
  LinkRates loads(double[] values, double times) {
    double[] loads = new double[topology.hops().size()];
    hopsByVariable.forEach((variable, hops) -> {
      for (int hop : hops) {
        loads[hop] += times * values[variable];
      }
    });
    return new LinkRates(topology, loads);
  }
}
