package waves.control.leader.moves;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.util.Queue;
import waves.control.leader.leases.LeaderAttempt;
import waves.planner.api.AttemptView.Stage;

/** What this leader has seen of the hosts' hypervisors, for plans to go by. */
public final class HypervisorTimes {
  private static final int REMEMBERED_STARTS = 15;

  private final Queue<Double> startsS = EvictingQueue.create(REMEMBERED_STARTS);
  private double sweepS;

  /** Takes in a move that has just been reported on. That of a shut-off VM starts no process. */
  public void note(LeaderAttempt flight, Stage before, double nowS) {
    if (flight.attempt.getShutOff()) {
      return;
    }
    if (before == Stage.PREPARING && flight.stage() == Stage.STANDBY) {
      startsS.add(nowS - flight.seenAtS);
    }
    if (flight.round() > 0 && !flight.expectsThrottle()) {
      sweepS = flight.sweepS();
    }
  }

  /** The usual time from an admission until both hosts are ready to copy; 0 before the first. */
  public double startS() {
    return startsS.isEmpty() ? 0 : Quantiles.median().compute(startsS);
  }

  /** That of the latest unthrottled copy. */
  public double sweepS() {
    return sweepS;
  }
}
