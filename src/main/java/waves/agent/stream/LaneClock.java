package waves.agent.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import waves.control.Timing;

/**
 * The time by which a lane earns its tokens: the slower of the source's clock and the
 * destination's. The source's may begin to run fast at any moment, so only the sure share of its
 * time counts at once. The rest is in doubt until the destination's clock, which every ack states,
 * confirms it.
 */
final class LaneClock {
  private static final double MARK_EVERY_S = 0.05;

  /** How much of the source's time had been given up as false, by this time of the lane's. */
  private record Mark(double falseS, double atS) {}

  private final Deque<Mark> marks = new ArrayDeque<>();

  /** The least that this clock has been ahead of the time in an ack, as that ack was read. */
  private double aheadS = Double.POSITIVE_INFINITY;

  private double heardAtS;
  private double behindS;
  private double doubtedS;

  /** Until the first ack a lane sends only its handshake, which its allowance covers. */
  double sureShare() {
    return hasHeard() ? 1 / Timing.MOST_PACE : 1;
  }

  boolean hasHeard() {
    return Double.isFinite(aheadS);
  }

  /** Puts so much more of the source's time in doubt. */
  void doubt(double seconds) {
    behindS += seconds;
    doubtedS += seconds;
  }

  /**
   * What the source's clock has gained on the destination's in {@link Timing#TIMELINE_S}. A younger
   * lane takes the pace that it has seen to hold for all of that.
   */
  double gainS() {
    if (marks.isEmpty()) {
      return 0;
    }
    Mark first = marks.getFirst();
    double spanS = Math.max(MARK_EVERY_S, timeS(heardAtS) - first.atS);
    return (behindS - doubtedS - first.falseS) * Math.max(1, Timing.TIMELINE_S / spanS);
  }

  private void mark(double timeS) {
    if (marks.isEmpty() || timeS - marks.getLast().atS >= MARK_EVERY_S) {
      marks.add(new Mark(behindS - doubtedS, timeS));
    }
    while (timeS - marks.getFirst().atS > Timing.TIMELINE_S + MARK_EVERY_S) {
      marks.removeFirst();
    }
  }

  /** The lane's time, at this time of the source's. */
  double timeS(double nowS) {
    return nowS - behindS - newlyDoubtedS(nowS);
  }

  /** The time that later acks can still confirm. */
  double doubtedS(double nowS) {
    return doubtedS + newlyDoubtedS(nowS);
  }

  /**
   * Takes the destination's time from an ack, and returns how much doubted time that confirms.
   *
   * @param tookS since the frame was sent. The ack is no older, so a greater difference between the
   *     clocks is a drift or a leap, and is forgotten.
   */
  double confirm(double destinationS, double tookS, double nowS) {
    mark(timeS(nowS));
    double confirmedS = Math.clamp(destinationS + aheadS - timeS(nowS), 0, doubtedS(nowS));
    behindS += newlyDoubtedS(nowS) - confirmedS;
    doubtedS = Math.min(doubtedS(nowS) - confirmedS, tookS);
    heardAtS = nowS;
    double nowAheadS = timeS(nowS) - destinationS;
    aheadS = Math.clamp(aheadS, nowAheadS - tookS, nowAheadS);
    return confirmedS;
  }

  private double newlyDoubtedS(double nowS) {
    return (1 - sureShare()) * Math.max(0, nowS - heardAtS);
  }
}
