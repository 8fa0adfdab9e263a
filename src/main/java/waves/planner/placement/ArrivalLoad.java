package waves.planner.placement;

import waves.planner.cost.PlanningJob.PlannedMove;
import waves.site.Site;

/** How long each destination host and rack is busy with the VMs that have been placed so far. */
final class ArrivalLoad {
  /** A host or rack that is busy for more of the night than this risks being the last to end. */
  static final double SAFE_SHARE = 0.6;

  private static final double LATE_COST = 20;

  private final double[] hostS;
  private final double[] rackS;
  private final double rackBytesPerS;

  ArrivalLoad(Site site) {
    hostS = new double[site.hosts().size()];
    rackS = new double[hostS.length];
    rackBytesPerS = site.limits().rackBudgetBytesPerS();
  }

  /** 0 for a host that takes the move at full speed, and has time to spare like its rack. */
  double cost(HostCapacity capacity, PlannedMove move, double nightS) {
    double port = capacity.host.migrationBytesPerS();
    double host = (hostS[capacity.number] + move.bytes / port) / nightS;
    double rack = rackS[capacity.rackNumber()] / nightS;
    // A rack that every move must pass would otherwise hide a slow host within it.
    double late = Math.max(0, host - SAFE_SHARE) + Math.max(0, rack - SAFE_SHARE);
    return Math.log(Math.max(1, move.topBytesPerS / port)) + LATE_COST * late;
  }

  void add(HostCapacity capacity, PlannedMove move) {
    hostS[capacity.number] += move.bytes / capacity.host.migrationBytesPerS();
    rackS[capacity.rackNumber()] += move.bytes / rackBytesPerS;
  }
}
