package waves.control.leader.moves;

import java.util.HashMap;
import java.util.Map;
import waves.control.leader.leases.Distances;
import waves.control.leader.leases.LeaderAttempt;

/**
 * Bounds the round trip between the leader and a host by the least that its hall has shown lately.
 * One host's own figure rests on a few reports, so a leader that has been busy for some seconds
 * would pass for a distant one.
 */
final class HallDistances {
  /** It takes this long to believe that a hall has become more distant. */
  private static final double MEMORY_S = 60;

  /** A host's round trip may well be this many times the least of its hall. */
  private static final double SPREAD = 2;

  private record Least(double seconds, double atS) {}

  private final Map<String, Least> byHall = new HashMap<>();

  /** Takes in the figures of the flight's hosts, and returns that of the further one. */
  double furthestS(LeaderAttempt flight, double nowS) {
    Distances own = flight.distances();
    return Math.max(
        note(flight.source().hall(), own.sourceS(), nowS),
        note(flight.destination().hall(), own.destinationS(), nowS));
  }

  /** A host that has yet to be measured has 0. */
  private double note(String hall, double seconds, double nowS) {
    if (byHall.get(hall) instanceof Least known
        && nowS - known.atS < MEMORY_S
        && (seconds == 0 || known.seconds < seconds)) {
      return Math.min(seconds, SPREAD * known.seconds);
    } else if (seconds > 0) {
      byHall.put(hall, new Least(seconds, nowS));
    }
    return seconds;
  }
}
