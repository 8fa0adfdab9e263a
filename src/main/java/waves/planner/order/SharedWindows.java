package waves.planner.order;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.SharedResource;
import waves.site.SwitchWindow;

/**
 * Begins sooner the copies that need the same links, racks or hosts for their windows. They are
 * laid out backwards from the close, and wait, ready, for the opening. The busiest guests get the
 * last places, since a guest that waits resends what it writes.
 */
public final class SharedWindows {
  /** Whatever the plan says, a window presses once it leaves this many times its job's time. */
  private static final double PRESSING_TIMES = 3;

  private SharedWindows() {}

  /**
   * Sets each job's {@link PlanningJob#aheadS}.
   *
   * @param stretch how many times as long as predicted each copy is taken to need
   */
  public static void stagger(List<PlanningJob> jobs, PlannedLinks links, double stretch) {
    jobs.forEach(job -> job.aheadS = 0);
    Map<Record, Double> freeUntilS = new HashMap<>();
    for (PlanningJob job : lastFirst(jobs)) {
      Map<Record, Double> busyS = busyS(job, links);
      double endS = Ordering.aimS(job);
      double startS = endS - job.timeS;
      for (var busy : busyS.entrySet()) {
        double untilS = Math.min(endS, freeUntilS.getOrDefault(busy.getKey(), endS));
        freeUntilS.put(busy.getKey(), untilS - stretch * busy.getValue());
        startS = Math.min(startS, untilS - stretch * job.timeS);
      }
      job.aheadS = Math.clamp(job.windowReleaseS() - startS, 0, job.longestWaitS());
    }
  }

  /**
   * After a rehearsal, when each job's window presses. The night may leave a job to its turn until
   * half of its slack is used, since going out of turn parks others. Jobs that share a window have
   * only the slack of the last of them, and one that was begun sooner has none. Nor has one in
   * whose slack a group is split, since that group may take all the rate.
   */
  public static ToDoubleFunction<PlanningJob> pressingS(List<PlanningJob> jobs) {
    Map<SwitchWindow, Double> lastEndsS = new HashMap<>();
    jobs.stream()
        .filter(job -> Double.isFinite(job.closesS) && !job.staged && !job.late)
        .forEach(job -> lastEndsS.merge(job.window, job.endS, Math::max));
    RangeSet<Double> taken = TreeRangeSet.create();
    jobs.stream()
        .filter(job -> job.staged && job.obstacle == null)
        .forEach(job -> taken.add(Range.closed(Math.min(job.startS, job.endS), job.endS)));
    return job ->
        job.aheadS + job.slowedS > 0
                || (!job.staged
                    && Double.isFinite(job.closesS)
                    && job.endS < job.closesS
                    && taken.intersects(Range.open(job.endS, job.closesS)))
            ? job.windowReleaseS()
            : Math.min(
                Math.max(0, job.startS)
                    + (job.closesS - lastEndsS.getOrDefault(job.window, job.endS)) / 2,
                job.closesS - PRESSING_TIMES * job.timeS);
  }

  private static List<PlanningJob> lastFirst(List<PlanningJob> jobs) {
    return jobs.stream()
        .filter(job -> job.obstacle == null && !job.staged)
        .filter(job -> job.opensS > 0 && Double.isFinite(job.closesS))
        .sorted(
            Comparator.comparingDouble(Ordering::aimS)
                .thenComparingDouble(job -> job.writesBytesPerS() / job.sizeBytes())
                .reversed())
        .toList();
  }

  /**
   * How long the job would keep each {@link SharedResource} busy, and the paths of its {@link
   * HallPair}.
   */
  private static Map<Record, Double> busyS(PlanningJob job, PlannedLinks links) {
    Map<Record, Double> busyS = new HashMap<>();
    for (PlannedMove move : job.moves) {
      double bytes = move.leftShare * move.bytes;
      busyS.merge(job.pair(), bytes / links.workingBytesPerS(job.pair()), Double::sum);
      for (int i = 0; i < move.ports.size(); i++) {
        SharedResource port = move.ports.resource(i);
        busyS.merge(port, bytes * move.ports.cost(i) / port.perS(), Double::sum);
      }
    }
    return busyS;
  }
}
