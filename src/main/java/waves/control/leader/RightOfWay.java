package waves.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Clears the hosts of a large group while it is stopped. Its pause lasts until the slowest of them
 * is done, so their other moves send nothing meanwhile, and no move is admitted. Those moves keep
 * their leases, and go on as soon as the group runs again.
 */
final class RightOfWay {
  static final int LARGE_GROUP = 16;

  private final List<Flight> members = new ArrayList<>();
  private final Set<Session> hosts = new HashSet<>();
  private final Collection<Flight> undecided;
  private final Set<Session> toGrant;
  private double untilS;

  /** {@code undecided} is a live view. {@code toGrant} gains each host that is to be told. */
  RightOfWay(Collection<Flight> undecided, Set<Session> toGrant) {
    this.undecided = undecided;
    this.toGrant = toGrant;
  }

  void stopping(List<Flight> unit, double nowS) {
    if (unit.size() >= LARGE_GROUP) {
      untilS = nowS + StopGate.STUCK_S;
      members.addAll(unit);
      for (Flight member : unit) {
        hosts.add(member.sender);
        hosts.add(member.receiver);
      }
    }
  }

  boolean isTaken() {
    return !members.isEmpty();
  }

  void review(double nowS) {
    if (members.isEmpty()) {
      return;
    }
    if (nowS > untilS || members.stream().noneMatch(Flight::keepsGuestStopped)) {
      members.clear();
      hosts.clear();
    }
    for (Flight flight : undecided) {
      boolean yields =
          !flight.isSwitching()
              && (hosts.contains(flight.sender) || hosts.contains(flight.receiver));
      if (flight.lease.setYielding(yields, nowS)) {
        toGrant.add(flight.sender);
      }
    }
  }
}
