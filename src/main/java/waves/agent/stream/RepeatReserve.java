package waves.agent.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import java.util.ArrayDeque;

/**
 * Keeps room in each second for TCP's retransmissions, which the kernel sends unasked. A lane sends
 * a frame only if the second would still hold every unanswered byte once more. No byte is repeated
 * within a round trip of its sending, so a lane that is answered on time loses little by this.
 *
 * <p>A lane is <em>behind</em> by what its leases have given and it has not spent.
 */
final class RepeatReserve {
  private record Low(double atS, double behindBytes) {}

  private final LaneStalls lastSecond = new LaneStalls();

  /** Of the last round trip. The lane was less behind at each than at all that follow it. */
  private final ArrayDeque<Low> lows = new ArrayDeque<>();

  private double notedAtS = Double.NEGATIVE_INFINITY;

  /** Notes a moment, with what the allowance leaves beside the unanswered bytes. */
  void note(double behindBytes, double headroomBytes, double bytesPerS, double nowS) {
    if (nowS > notedAtS + LaneStalls.WINDOW_S) {
      // The lane that had this rate before may have used all of its allowance.
      lastSecond.note(behindBytes, 0, nowS);
    }
    lastSecond.note(behindBytes - headroomBytes, bytesPerS, nowS);
    notedAtS = nowS;
  }

  /** The lane has just spent, which leaves it so far behind. */
  void spent(double behindBytes) {
    while (!lows.isEmpty() && lows.getLast().behindBytes >= behindBytes) {
      lows.removeLast();
    }
    lows.add(new Low(notedAtS, behindBytes));
  }

  /** How much the lane may spend at the moment of the last note. */
  double spareBytes(
      double behindBytes, double unansweredBytes, double bytesPerS, double roundTripS) {
    double roomBytes = -lastSecond.leastBehindBytes(Double.POSITIVE_INFINITY, notedAtS);
    double lateBytes = unansweredBytes - bytesPerS * roundTripS;
    double nowBytes = behindBytes + roomBytes;
    // After a lull, more of the unanswered bytes are a round trip old than in an even flow.
    double afterLullBytes = leastBehindBytes(behindBytes, bytesPerS, roundTripS) + roomBytes;
    return Doubles.min(nowBytes, (nowBytes - lateBytes) / 2, afterLullBytes - lateBytes);
  }

  private double leastBehindBytes(double behindBytes, double bytesPerS, double roundTripS) {
    double fromS = notedAtS - roundTripS;
    while (lows.size() > 1 && requireNonNull(Iterables.get(lows, 1)).atS <= fromS) {
      lows.removeFirst();
    }
    double leastBytes = behindBytes;
    for (Low low : Iterables.limit(lows, 2)) {
      leastBytes = Math.min(leastBytes, low.behindBytes + bytesPerS * Math.max(0, fromS - low.atS));
    }
    return leastBytes;
  }
}
