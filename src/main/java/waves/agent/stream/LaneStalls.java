package waves.agent.stream;

import java.util.ArrayList;
import java.util.List;

/**
 * The moments of the last second at which a lane had more tokens than its allowance holds. A second
 * that starts at such a moment contains the bytes that make up for it, and not the gap. So when
 * that second ends, the lane must again be as far behind its leases as it was then.
 */
final class LaneStalls {
  /** The span over which a budget is counted. */
  static final double WINDOW_S = 1;

  /** The link's second may be this much longer than the agent's. */
  private static final double CLOCK_ERROR_S = 0.005;

  /** Moments this close count as one, which keeps the list short. */
  private static final double GRAIN_S = 0.02;

  private record Stall(double fromS, double toS, double behindBytes, double bytesPerS) {}

  private final List<Stall> stalls = new ArrayList<>();

  /**
   * Notes a moment.
   *
   * @param behindBytes what the leases had given, less what had arrived and the allowance
   */
  void note(double behindBytes, double bytesPerS, double nowS) {
    var stall = new Stall(nowS, nowS, behindBytes, bytesPerS);
    if (!stalls.isEmpty() && nowS - stalls.getLast().fromS < GRAIN_S) {
      Stall last = stalls.removeLast();
      double slowest = Math.min(last.bytesPerS, bytesPerS);
      stall = new Stall(last.fromS, nowS, Math.max(last.behindBytes, behindBytes), slowest);
    }
    stalls.add(stall);
  }

  /**
   * How much of what its leases have given the lane must leave unspent now. It is negative if the
   * lane has room to spare.
   *
   * @param sureUntilS until when it can count on its rate, to fall behind again
   */
  double leastBehindBytes(double sureUntilS, double nowS) {
    while (!stalls.isEmpty() && nowS > stalls.getFirst().toS + WINDOW_S + CLOCK_ERROR_S) {
      stalls.removeFirst();
    }
    double least = Double.NEGATIVE_INFINITY;
    for (Stall stall : stalls) {
      double leftS = Math.min(stall.fromS + WINDOW_S - CLOCK_ERROR_S, sureUntilS) - nowS;
      least = Math.max(least, stall.behindBytes - stall.bytesPerS * Math.max(0, leftS));
    }
    return least;
  }

  void slowTo(double bytesPerS) {
    stalls.replaceAll(stall ->
        new Stall(stall.fromS, stall.toS, stall.behindBytes, Math.min(stall.bytesPerS, bytesPerS)));
  }

  void clear() {
    stalls.clear();
  }
}
