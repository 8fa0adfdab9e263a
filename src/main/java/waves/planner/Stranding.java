package waves.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.Job.PlannedMove;
import waves.site.Units;

/**
 * Finds the jobs that their neighbours would strand. Chatter that only passes makes a busy guest
 * wait, but its own stays on the links until it has crossed. So one that could not converge as the
 * last of the night goes first, and its neighbours wait for it. So does one whose window that
 * chatter would put at risk.
 */
final class Stranding {
  /**
   * A window is safe if it holds this many copies, since other moves and their chatter share it.
   */
  private static final double WINDOW_TIMES = 4;

  private Stranding() {}

  /** Sets which of the jobs lead, and which follow them. They must have been predicted. */
  static void find(List<Job> jobs, Traffic traffic, Trunk trunk, Predictor predictor) {
    List<Job> movable = jobs.stream().filter(job -> job.obstacle == null).toList();
    var end = new Cut(traffic);
    Map<String, Job> byVm = new HashMap<>();
    for (Job job : movable) {
      end.flip(job);
      job.moves.forEach(move -> byVm.put(move.vm.name(), job));
    }
    for (Job job : movable) {
      double chatter = end.bytesPerS() + end.changeIfCrossed(job.vms());
      job.leads =
          trunk.takenBy(chatter) > 0
              && trunk.usableBytesPerS(chatter) > 0
              && (predictor.under(job, chatter).obstacle() != null
                  || risksWindow(job, chatter, end.bytesPerS(), predictor));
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

  private static boolean risksWindow(Job job, double chatter, double others, Predictor predictor) {
    if (Double.isInfinite(job.closesS)) {
      return false;
    }
    double timeS = predictor.timeUnderS(job, chatter);
    return timeS > predictor.timeUnderS(job, others)
        && WINDOW_TIMES * timeS > job.closesS - Math.max(0, job.opensS);
  }

  private static boolean canWait(Job job, Job leader) {
    return !job.urgent()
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
