package waves.planner.order;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.planner.cost.PlanningJob;
import waves.planner.links.LinkRates;
import waves.site.HallPair;

/**
 * How much longer than its busiest limit a set of copies may take. In a poor order, one limit can
 * idle while copies that do not need it fill another.
 */
public final class Bottlenecks {
  private static final int MOST_COMPARED = 8;

  /** Among more copies than this, the worst order is ever less likely. */
  private static final double FEW_COPIES = 12;

  private final LinkRates usable;
  private final double allLinksBytesPerS;
  private final List<Map<String, Double>> copies = new ArrayList<>();
  private final Map<String, Double> busyS = new LinkedHashMap<>();

  public Bottlenecks(LinkRates usable, List<PlanningJob> jobs) {
    this.usable = usable;
    allLinksBytesPerS = usable.together(jobs.stream().map(PlanningJob::pair).distinct().toList());
  }

  /** By limit, how long the links take for these bytes. The caller adds the copy's other limits. */
  public Map<String, Double> onLinksS(HallPair halls, double wireBytes) {
    Map<String, Double> seconds = new LinkedHashMap<>();
    if (!halls.isLocal()) {
      seconds.put("the links", wireBytes / allLinksBytesPerS);
      seconds.put("the paths " + halls, wireBytes / usable.between(halls));
    }
    return seconds;
  }

  /** Adds a copy, by how long each limit that it needs would take for it alone. */
  public void add(Map<String, Double> secondsByLimit) {
    copies.add(secondsByLimit);
    secondsByLimit.forEach((limit, seconds) -> busyS.merge(limit, seconds, Double::sum));
  }

  public double delayS() {
    List<String> busiest =
        busyS.keySet().stream()
            .collect(Comparators.greatest(MOST_COMPARED, Comparator.comparingDouble(this::busyS)));
    double delayS = 0;
    for (String limit : busiest) {
      List<Map<String, Double>> own =
          copies.stream().filter(copy -> copy.containsKey(limit)).toList();
      double likelyShare = Math.min(1, Math.sqrt(FEW_COPIES / own.size()));
      for (String other : busiest) {
        double bothS = own.stream().mapToDouble(copy -> copy.getOrDefault(other, 0.0)).sum();
        double worstS = busyS(limit) + (bothS > 0 ? busyS(other) - bothS : 0);
        delayS = Math.max(delayS, likelyShare * (worstS - busyS(busiest.getFirst())));
      }
    }
    return delayS;
  }

  private double busyS(String limit) {
    return busyS.getOrDefault(limit, 0.0);
  }
}
