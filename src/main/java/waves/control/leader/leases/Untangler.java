package waves.control.leader.leases;

import java.util.ArrayList;
import java.util.List;
import waves.planner.api.AttemptView.Stage;

/**
 * Gathers moves onto fewer links. Handovers leave each move with slivers of every link, and a thin
 * lane sends short frames, whose headers cost budget. Two moves that share two links swap slivers,
 * which changes neither a move's rate nor a link's load.
 */
final class Untangler {
  /** A swap idles its rate for a round trip, which a move with less to go would not repay. */
  private static final double LEAST_LEFT_S = 0.3;

  /** A lane whose margin is this many of the least sends frames whose headers do not matter. */
  private static final int AMPLE_ALLOWANCES = 16;

  private final long ampleBytes;

  Untangler(long leastAllowanceBytes) {
    ampleBytes = AMPLE_ALLOWANCES * leastAllowanceBytes;
  }

  void untangle(List<LeaderAttempt> flights, Window window) {
    List<LeaderAttempt> spread = new ArrayList<>();
    for (LeaderAttempt flight : flights) {
      if (isWorthGathering(flight, window)) {
        for (LeaderAttempt other : spread) {
          if (flight.halls().equals(other.halls())) {
            swap(flight, other);
          }
        }
        spread.add(flight);
      }
    }
  }

  private boolean isWorthGathering(LeaderAttempt flight, Window window) {
    int flowing = 0;
    boolean thin = false;
    for (LaneLease lane : flight.lease.lanes) {
      if (lane.targetBytesPerS > 0) {
        flowing++;
        thin |= window.marginBytes(lane.targetBytesPerS) < ampleBytes;
      }
    }
    return flowing > 1
        && thin
        && flight.stage() == Stage.COPYING
        && flight.remainingBytes() > LEAST_LEFT_S * flight.lease.wantedBytesPerS;
  }

  private static void swap(LeaderAttempt one, LeaderAttempt other) {
    for (LaneLease given : one.lease.lanes) {
      for (LaneLease taken : one.lease.lanes) {
        LaneLease theirGiven = other.lease.lane(taken.account.name);
        LaneLease theirTaken = other.lease.lane(given.account.name);
        if (given.targetBytesPerS < taken.targetBytesPerS
            && theirGiven != null
            && theirTaken != null
            && theirTaken.targetBytesPerS > 0) {
          long bytesPerS = Math.min(given.targetBytesPerS, theirGiven.targetBytesPerS);
          given.targetBytesPerS -= bytesPerS;
          taken.targetBytesPerS += bytesPerS;
          theirGiven.targetBytesPerS -= bytesPerS;
          theirTaken.targetBytesPerS += bytesPerS;
        }
      }
    }
  }
}
