package waves.planner;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import waves.planner.Job.PlannedMove;
import waves.site.HallPair;
import waves.site.Units;

/**
 * Finds the jobs that their neighbours would strand. Chatter that only passes makes a busy guest
 * wait, but its own stays on the links until it has crossed. So one that could not converge as the
 * last of the night goes first, and its neighbours wait for it. So does one whose window that
 * chatter would put at risk, unless it can make up for that by beginning sooner.
 */
final class Stranding {
  /**
   * A window is safe if it holds this many copies, since other moves and their chatter share it.
   */
  private static final double WINDOW_TIMES = 4;

  /** One that does not lead begins this many copies, under the chatter, before its window opens. */
  private static final double EARLY_TIMES = 1.5;

  private Stranding() {}

  /** Sets which of the jobs lead, and which follow them. They must have been predicted. */
  static void find(List<Job> jobs, Traffic traffic, PlannedLinks links, Predictor predictor) {
    List<Job> movable =
        jobs.stream().filter(job -> job.obstacle == null && !job.pair().isLocal()).toList();
    var end = new HallTraffic(traffic);
    Map<String, Job> byVm = new HashMap<>();
    for (Job job : movable) {
      end.move(job);
      job.moves.forEach(move -> byVm.put(move.vm.name(), job));
    }
    for (Job job : movable) {
      HallPair halls = job.pair();
      Map<String, String> stays = new LinkedHashMap<>();
      job.moves.forEach(move -> stays.put(move.vm.name(), move.from.hall()));
      double chatter = end.on(halls) + end.changeIfMoved(stays, halls);
      double taken = links.takenBy(halls, chatter);
      job.leads =
          taken > 0
              && taken < links.usable().between(halls)
              && (predictor.under(job, chatter).obstacle() != null
                  || !canBeInTime(job, chatter, end.on(halls), predictor));
    }
    for (Job leader : movable.stream().filter(job -> job.leads).toList()) {
      for (PlannedMove move : leader.moves) {
        end.forEachPeer(
            move.vm.name(),
            (peer, _) -> {
              if (byVm.get(peer) instanceof Job job && canWait(job, leader)) {
                job.follows.add(leader);
              }
            });
      }
    }
  }

  /** Sets how much sooner the job must begin for that. */
  private static boolean canBeInTime(Job job, double chatter, double others, Predictor predictor) {
    if (Double.isInfinite(job.closesS)) {
      return true;
    }
    double timeS = predictor.timeUnderS(job, chatter);
    if (timeS <= predictor.timeUnderS(job, others)
        || WINDOW_TIMES * timeS <= job.closesS - Math.max(0, job.opensS)) {
      return true;
    }
    boolean early =
        !job.staged
            && WINDOW_TIMES * timeS <= job.closesS
            && EARLY_TIMES * timeS <= job.timeS + job.longestWaitS();
    job.slowedS = early ? EARLY_TIMES * timeS - job.timeS : 0;
    return early;
  }

  private static boolean canWait(Job job, Job leader) {
    return !job.urgent()
        && job.drainPriority <= leader.drainPriority
        && job.heldUntilS >= leader.heldUntilS
        && !job.follows.contains(leader)
        && job.closesS > Math.max(leader.timeS, leader.opensS) + job.timeS;
  }

  /** After a rehearsal, blocks the jobs that it strands all the same. */
  static void block(List<Job> order, Predictor predictor) {
    for (Job job : order) {
      if (job.leads
          && job.obstacle == null
          && predictor.under(job, job.underBytesPerS).obstacle() instanceof Obstacle obstacle) {
        String when =
            "under the %.1f Gbps of chatter that the links carry by its turn, "
                .formatted(job.underBytesPerS / Units.GBPS);
        job.obstacle = new Obstacle(when + obstacle.reason(), obstacle.fix());
      }
    }
  }
}
