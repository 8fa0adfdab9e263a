package waves.planner.order;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import waves.planner.cost.PlanningJob;
import waves.site.Vm;

/**
 * Chooses the jobs to give up where not every window can be kept. Which job ends last turns on
 * seconds, so the choice goes by size, which no measurement changes: the plan and the night then
 * choose alike. Giving up the largest also leaves the fewest VMs behind.
 */
public final class CrowdedWindows {
  /** Each job that is given up leaves room for others, so they are chosen in this many rounds. */
  private static final int ROUNDS = 6;

  /** So many of them are then tried again, each in a rehearsal of its own. */
  private static final int MOST_RETRIED = 8;

  private CrowdedWindows() {}

  /**
   * Blocks jobs until no other is late.
   *
   * @param earlier the VMs that an earlier plan gave up, whose choice stands
   * @param rehearse returns the jobs that are late, with those that are blocked left out
   */
  public static void thin(
      List<PlanningJob> order, Set<String> earlier, Supplier<List<PlanningJob>> rehearse) {
    List<PlanningJob> candidates =
        order.stream()
            .filter(job -> Double.isFinite(job.closesS) && !job.split)
            .sorted(
                Comparator.<PlanningJob>comparingDouble(job -> -job.sizeBytes() / job.moves.size())
                    .thenComparing(job -> job.name))
            .toList();
    List<PlanningJob> givenUp = new ArrayList<>();
    for (PlanningJob job : candidates) {
      if (job.obstacle == null && earlier.contains(job.vms().getFirst().name())) {
        giveUp(job);
        givenUp.add(job);
      }
    }
    List<PlanningJob> late = rehearse.get();
    for (int rounds = ROUNDS; !late.isEmpty(); rounds = Math.max(1, rounds - 1)) {
      double freedBytes = 0;
      for (PlanningJob job : late.subList(0, Math.ceilDiv(late.size(), rounds))) {
        if (job.obstacle == null && freedBytes < job.sizeBytes()) {
          PlanningJob chosen =
              candidates.stream().filter(other -> canYield(other, job)).findFirst().orElse(job);
          giveUp(chosen);
          givenUp.add(chosen);
          freedBytes += chosen.sizeBytes();
        }
        freedBytes -= job.sizeBytes();
      }
      late = rehearse.get();
    }
    retry(givenUp, candidates, rehearse);
  }

  private static void giveUp(PlanningJob job) {
    job.miss(WindowMisses.crowdedOut(job));
    job.crowdedOut = true;
  }

  /**
   * The VMs of the jobs that were given up, and of those that need the same time for their windows.
   * About as many of them as were given up will be left, but a night that runs a few seconds off
   * its plan can leave others.
   */
  public static List<String> contested(List<PlanningJob> jobs) {
    RangeSet<Double> crowdedS = TreeRangeSet.create();
    jobs.stream()
        .filter(job -> job.late && job.crowdedOut)
        .forEach(job -> crowdedS.add(spanS(job)));
    return jobs.stream()
        .filter(job ->
            job.obstacle == null
                ? Double.isFinite(job.closesS) && crowdedS.contains(job.closesS)
                : job.late && job.crowdedOut)
        .flatMap(job -> job.vms().stream())
        .map(Vm::name)
        .toList();
  }

  private static Range<Double> spanS(PlanningJob job) {
    return Range.closed(Math.min(job.releaseS(), job.closesS), job.closesS);
  }

  /** A job that was given up for a host or a rack that it does not use has helped no one. */
  private static void retry(
      List<PlanningJob> givenUp,
      List<PlanningJob> candidates,
      Supplier<List<PlanningJob>> rehearse) {
    Set<PlanningJob> chosen = Set.copyOf(givenUp);
    for (PlanningJob job :
        candidates.reversed().stream().filter(chosen::contains).limit(MOST_RETRIED).toList()) {
      job.obstacle = null;
      job.late = false;
      if (!rehearse.get().isEmpty()) {
        giveUp(job);
      }
    }
    var _ = rehearse.get(); // The jobs keep the times of the last rehearsal.
  }

  /** Whether the one job was being copied, by right, while the late one waited. */
  private static boolean canYield(PlanningJob job, PlanningJob late) {
    return job.equals(late)
        || (job.obstacle == null
            && !job.urgent()
            && !job.staged
            && !late.staged
            && job.closesS <= late.closesS
            && job.startS < late.dueS
            && job.dueS > late.releaseS());
  }
}
