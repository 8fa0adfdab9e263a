package waves.control.leader;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import waves.control.Tuning;

/**
 * Clears the hosts of a large group while it is stopped. Its pause lasts until the slowest of them
 * is done, so their other moves send nothing meanwhile, and no move is admitted. Those moves keep
 * their leases, and go on as soon as the group runs again. While commits are slow the hosts are
 * cleared a little ahead, in case they share their processors with the schedulers.
 */
final class RightOfWay {
  /** If the log is no quicker after this long, those hosts were not the cause. */
  private static final double MOST_AHEAD_S = 2;

  private static final double AHEAD_AGAIN_S = 10;

  private final Set<Flight> members = new HashSet<>();
  private final Set<Session> hosts = new HashSet<>();
  private final Collection<Flight> undecided;
  private final Set<Session> toGrant;
  private double untilS;
  private double aheadSinceS = Session.LONG_AGO;
  private boolean stopped;

  /** {@code undecided} is a live view. {@code toGrant} gains each host that is to be told. */
  RightOfWay(Collection<Flight> undecided, Set<Session> toGrant) {
    this.undecided = undecided;
    this.toGrant = toGrant;
  }

  static boolean isLarge(List<Flight> unit) {
    return unit.size() >= Tuning.LARGE_GROUP;
  }

  /** For a unit that is fit to stop while commits are slow. Returns whether it should wait. */
  boolean clearAhead(List<Flight> unit, double nowS) {
    if (!isLarge(unit)) {
      return false;
    }
    aheadSinceS = nowS - aheadSinceS > AHEAD_AGAIN_S ? nowS : aheadSinceS;
    boolean waits = nowS - aheadSinceS < MOST_AHEAD_S;
    if (waits) {
      take(unit, nowS);
    }
    return waits;
  }

  void stopping(List<Flight> unit, double nowS) {
    if (isLarge(unit)) {
      take(unit, nowS);
      stopped = true;
    }
  }

  private void take(List<Flight> unit, double nowS) {
    untilS = nowS + StopGate.STUCK_S;
    members.addAll(unit);
    for (Flight member : unit) {
      hosts.add(member.sender);
      hosts.add(member.receiver);
    }
  }

  boolean isTaken() {
    return !members.isEmpty();
  }

  boolean isHeldBy(Flight flight) {
    return stopped && members.contains(flight);
  }

  void review(double nowS) {
    if (members.isEmpty()) {
      return;
    }
    if (nowS > untilS || (stopped && members.stream().noneMatch(Flight::keepsGuestStopped))) {
      stopped = false;
      members.clear();
      hosts.clear();
    }
    for (Flight flight : undecided) {
      boolean yields =
          !flight.isSwitching()
              && !members.contains(flight)
              && (hosts.contains(flight.sender) || hosts.contains(flight.receiver));
      if (flight.lease.setYielding(yields, nowS)) {
        toGrant.add(flight.sender);
      }
    }
  }
}
