package waves.planner.placement;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import waves.planner.cost.PlanningJob;
import waves.planner.graph.LinearProgram;
import waves.planner.links.LinkRates;
import waves.planner.links.PathFlows;
import waves.site.HallPair;

/**
 * How much memory goes to each hall if the paths are to carry it all in the least time, within what
 * each hall has free. Where that leaves a choice, the halls fill evenly.
 */
public final class HallShares {
  /** What even halls are worth beside time. */
  private static final double EVEN_WORTH = 1e-4;

  /** Memory in one hall that may go to any of these. */
  public record Demand(String from, List<String> halls) {
    public static Demand of(PlanningJob job) {
      return new Demand(job.pair().from(), job.halls);
    }
  }

  private final Table<Demand, String, Double> shares = HashBasedTable.create();
  private double timeS;

  /** Where not all of it fits, the halls are taken to be overfilled. */
  public HallShares(Map<Demand, Double> bytes, ToDoubleFunction<String> freeBytes, LinkRates room) {
    solve(bytes, freeBytes, room, true);
    if (Double.isInfinite(timeS)) {
      solve(bytes, freeBytes, room, false);
    }
  }

  /** That least time; infinite if some memory has no path with room. */
  public double timeS() {
    return timeS;
  }

  /** The share of the demand that goes to the hall. */
  double of(Demand demand, String hall) {
    return Objects.requireNonNullElse(shares.get(demand, hall), 0.0);
  }

  /** The variables are rates. Each hall's is its share of the total, which is made the highest. */
  private void solve(
      Map<Demand, Double> bytes,
      ToDoubleFunction<String> freeBytes,
      LinkRates room,
      boolean mustFit) {
    double sum = bytes.values().stream().mapToDouble(Double::doubleValue).sum();
    if (sum == 0) {
      return;
    }
    PathFlows flows = room.newFlows();
    LinearProgram program = flows.program();
    int total = program.variable(1);
    program.count(program.atMost(LinkRates.UNLIMITED), total, 1);
    // The total, times the share of its free memory that the fullest hall is given.
    int fullest = program.variable(mustFit ? -EVEN_WORTH : 0);
    int fits = program.atMost(0);
    program.count(fits, fullest, mustFit ? 1 : 0);
    program.count(fits, total, -1);
    Map<String, Integer> hallRows = new HashMap<>();
    Table<Demand, String, int[]> variables = HashBasedTable.create();
    bytes.forEach((demand, own) -> {
      int enough = program.atMost(0);
      program.count(enough, total, own / sum);
      for (String hall : demand.halls) {
        int[] paths = flows.add(new HallPair(demand.from, hall), 0);
        variables.put(demand, hall, paths);
        flows.count(enough, paths, -1);
        flows.count(hallRows.computeIfAbsent(hall, _ -> program.atMost(0)), paths, mustFit ? 1 : 0);
      }
    });
    hallRows.forEach(
        (hall, row) -> program.count(row, fullest, -freeBytes.applyAsDouble(hall) / sum));
    double[] values = program.maximize();
    timeS = values[total] < 1 ? Double.POSITIVE_INFINITY : sum / values[total];
    variables
        .rowMap()
        .forEach((demand, byHall) -> {
          double all =
              byHall.values().stream().mapToDouble(paths -> PathFlows.sum(values, paths)).sum();
          byHall.forEach((hall, paths) ->
              shares.put(
                  demand,
                  hall,
                  all > 0 ? PathFlows.sum(values, paths) / all : 1.0 / byHall.size()));
        });
  }
}
