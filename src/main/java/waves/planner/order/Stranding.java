package waves.planner.order;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import waves.planner.cost.PlannedLinks;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.cost.Predictor;
import waves.planner.links.Traffic;
import waves.planner.work.Obstacle;
import waves.site.HallPair;
import waves.site.Units;
import waves.site.Vm;

/**
 * Finds the jobs that their neighbours would strand. Chatter that only passes makes a busy guest
 * wait, but its own stays on the links until it has crossed. So one that could not converge as the
 * last of the night goes first, and its neighbours wait for it. So does one whose window that
 * chatter would put at risk, unless it can make up for that by beginning sooner.
 */
public final class Stranding {
  /**
   * A window is safe if it holds this many copies, since other moves and their chatter share it.
   */
  private static final double WINDOW_TIMES = 4;

  /** One that does not lead begins this many copies, under the chatter, before its window opens. */
  private static final double EARLY_TIMES = 1.5;

  /** Chatter that takes less than this share of the room strands nobody. */
  private static final double NOTABLE_SHARE = 0.2;

  /** So many talkers would fill the links. */
  private static final int MOST_OUT_OF_TURN = 5;

  private Stranding() {}

  /** Sets which of the jobs lead, and which follow them. They must have been predicted. */
  public static void find(
      List<PlanningJob> jobs, Traffic traffic, PlannedLinks links, Predictor predictor) {
    List<PlanningJob> movable = jobs.stream().filter(Stranding::crosses).toList();
    var end = new HallTraffic(traffic);
    Map<String, PlanningJob> byVm = new HashMap<>();
    for (PlanningJob job : movable) {
      end.move(job);
      job.moves.forEach(move -> byVm.put(move.vm.name(), job));
    }
    for (PlanningJob job : movable) {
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
    for (PlanningJob leader : movable.stream().filter(job -> job.leads).toList()) {
      for (PlannedMove move : leader.moves) {
        end.forEachPeer(
            move.vm.name(),
            (peer, _) -> {
              if (byVm.get(peer) instanceof PlanningJob job && canWait(job, leader)) {
                job.follows.add(leader);
              }
            });
      }
    }
  }

  /** Sets how much sooner the job must begin for that. */
  private static boolean canBeInTime(
      PlanningJob job, double chatter, double others, Predictor predictor) {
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

  private static boolean canWait(PlanningJob job, PlanningJob leader) {
    return !job.urgent()
        && job.drainPriority <= leader.drainPriority
        && job.heldUntilS >= leader.heldUntilS
        && !job.follows.contains(leader)
        && job.closesS > Math.max(leader.timeS, leader.opensS) + job.timeS;
  }

  /** The jobs whose own traffic is heavy enough to strand another, or to be stranded by. */
  public static Set<PlanningJob> talkers(
      List<PlanningJob> jobs, Traffic traffic, PlannedLinks links) {
    var now = new HallTraffic(traffic);
    Map<HallPair, Double> rooms = new HashMap<>();
    Set<PlanningJob> talkers = new HashSet<>();
    for (PlanningJob job : jobs) {
      var own = new DoubleSummaryStatistics();
      job.moves.forEach(move -> now.forEachPeer(move.vm.name(), (_, rate) -> own.accept(rate)));
      if (crosses(job)
          && own.getSum()
              > NOTABLE_SHARE * rooms.computeIfAbsent(job.pair(), links::workingBytesPerS)) {
        talkers.add(job);
      }
    }
    return talkers;
  }

  /**
   * After a rehearsal, lets those talkers lead that could cross neither at their turn nor later, as
   * where two strand each other. Returns whether there were any.
   */
  public static boolean promote(
      List<PlanningJob> jobs, Set<PlanningJob> talkers, Traffic traffic, Predictor predictor) {
    var now = new HallTraffic(traffic);
    List<PlanningJob> left = byEnd(jobs);
    for (int before = 0; before != left.size(); ) {
      before = left.size();
      List<PlanningJob> waiting = new ArrayList<>();
      for (PlanningJob job : left) {
        double rise = job.staged && !job.split ? now.riseWithOthers(job.vms(), job.pair()) : 0;
        if (talkers.contains(job)
            && !job.leads
            && predictor.under(job, now.on(job.pair()) + rise).obstacle() != null) {
          waiting.add(job);
        } else {
          now.move(job);
        }
      }
      left = waiting;
    }
    left.forEach(job -> job.leads = true);
    return !left.isEmpty();
  }

  /**
   * After a rehearsal, has later talkers wait for one that could not cross under their chatter. The
   * night would otherwise begin them out of turn. Windows settle their own order.
   */
  public static void keepTurns(
      List<PlanningJob> jobs, Set<PlanningJob> talkers, Traffic traffic, Predictor predictor) {
    List<PlanningJob> byEnd = byEnd(jobs).stream().filter(talkers::contains).toList();
    var now = new HallTraffic(traffic);
    for (PlanningJob job : byEnd) {
      ToDoubleFunction<PlanningJob> rise =
          other ->
              now.changeIfMoved(
                  Maps.toMap(Lists.transform(other.vms(), Vm::name), _ -> other.hall), job.pair());
      List<PlanningJob> later =
          byEnd.stream()
              .filter(other ->
                  other.startS >= job.startS
                      && other.endS > job.endS
                      && rise.applyAsDouble(other) > 0)
              .limit(MOST_OUT_OF_TURN)
              .toList();
      double chatter = job.underBytesPerS + later.stream().mapToDouble(rise).sum();
      if (!later.isEmpty() && predictor.under(job, chatter).obstacle() != null) {
        for (PlanningJob other : later) {
          if (canWait(other, job) && job.opensS <= 0 && Double.isInfinite(other.closesS)) {
            other.follows.add(job);
            job.followed = true;
          }
        }
      }
      now.move(job);
    }
  }

  private static List<PlanningJob> byEnd(List<PlanningJob> jobs) {
    return jobs.stream()
        .filter(Stranding::crosses)
        .sorted(Comparator.comparingDouble(job -> job.endS))
        .toList();
  }

  private static boolean crosses(PlanningJob job) {
    return job.obstacle == null && !job.pair().isLocal();
  }

  /** After a rehearsal, blocks the jobs that it strands all the same. */
  public static void block(List<PlanningJob> order, Predictor predictor) {
    for (PlanningJob job : order) {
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
