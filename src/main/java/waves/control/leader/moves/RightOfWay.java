package waves.control.leader.moves;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.control.Tuning;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Session;
import waves.planner.model.PauseBudget;

/**
 * Clears the hosts of a large group while it is stopped. Its pause lasts until the slowest of them
 * is done, so their other moves send nothing meanwhile, and no move is admitted. Those moves keep
 * their leases, and go on as soon as the group runs again. While commits are slow the hosts are
 * cleared a little ahead, in case they share their processors with the schedulers.
 *
 * <p>Where all are known to share a few cores, as in a small lab, any stream delays any pause. The
 * whole hall is then cleared, for a unit of any size.
 */
public final class RightOfWay {
  /** If the log is no quicker after this long, those hosts were not the cause. */
  private static final double MOST_AHEAD_S = 2;

  private static final double AHEAD_AGAIN_S = 10;

  /** On shared cores the streams are the likely cause, and get only a short turn between waits. */
  private static final double SHARED_AHEAD_AGAIN_S = 2.5;

  private final Set<LeaderAttempt> members = new HashSet<>();
  private final Set<Session> hosts = new HashSet<>();
  private final Collection<LeaderAttempt> undecided;
  private final Set<Session> toGrant;
  private final StopGate gate;
  private final boolean sharedCores;
  private double untilS;
  private double aheadSinceS = Session.LONG_AGO;
  private boolean stopped;

  /** {@code undecided} is a live view. {@code toGrant} gains each host that is to be told. */
  RightOfWay(
      Collection<LeaderAttempt> undecided,
      Set<Session> toGrant,
      StopGate gate,
      boolean sharedCores) {
    this.gate = gate;
    this.sharedCores = sharedCores;
    this.undecided = undecided;
    this.toGrant = toGrant;
  }

  static boolean isLarge(List<LeaderAttempt> unit) {
    return unit.size() >= Tuning.LARGE_GROUP;
  }

  /** For a unit that is fit to stop. Returns whether it should wait. */
  boolean clearAhead(List<LeaderAttempt> unit, double limitS, double nowS) {
    boolean slow = gate.giveUpLargeS(limitS, nowS) < PauseBudget.giveUpS(limitS);
    if (!slow || !isDue(unit)) {
      return false;
    }
    double againS = sharedCores ? SHARED_AHEAD_AGAIN_S : AHEAD_AGAIN_S;
    aheadSinceS = nowS - aheadSinceS > againS ? nowS : aheadSinceS;
    boolean waits = nowS - aheadSinceS < MOST_AHEAD_S;
    if (waits) {
      take(unit, nowS);
    }
    return waits;
  }

  void stopping(List<LeaderAttempt> unit, double nowS) {
    if (isDue(unit)) {
      take(unit, nowS);
      stopped = true;
    }
  }

  private boolean isDue(List<LeaderAttempt> unit) {
    return sharedCores || isLarge(unit);
  }

  private void take(List<LeaderAttempt> unit, double nowS) {
    untilS = nowS + StopGate.STUCK_S;
    members.addAll(unit);
    for (LeaderAttempt member : unit) {
      hosts.add(member.sender);
      hosts.add(member.receiver);
    }
  }

  public boolean isTaken() {
    return !members.isEmpty();
  }

  boolean isHeldBy(LeaderAttempt flight) {
    return stopped && members.contains(flight);
  }

  public void review(double nowS) {
    if (members.isEmpty()) {
      return;
    }
    if (nowS > untilS
        || (stopped && members.stream().noneMatch(LeaderAttempt::keepsGuestStopped))) {
      stopped = false;
      members.clear();
      hosts.clear();
    }
    for (LeaderAttempt flight : undecided) {
      boolean yields =
          !flight.isSwitching()
              && !members.contains(flight)
              && ((sharedCores && isTaken())
                  || hosts.contains(flight.sender)
                  || hosts.contains(flight.receiver));
      if (flight.lease.setYielding(yields, nowS)) {
        toGrant.add(flight.sender);
      }
    }
  }
}
