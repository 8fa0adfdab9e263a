package waves.agent.stream;

import waves.control.Timing;

/**
 * The time by which a lane earns its tokens: the slower of the source's clock and the
 * destination's. The source's may begin to run fast at any moment, so only the sure share of its
 * time counts at once. The rest is in doubt until the destination's clock, which every ack states,
 * confirms it.
 */
final class LaneClock {
  /** The least that this clock has been ahead of the time in an ack, as that ack was read. */
  private double aheadS = Double.POSITIVE_INFINITY;

  private double heardAtS;
  private double behindS;
  private double doubtedS;

  /** Until the first ack a lane sends only its handshake, which its allowance covers. */
  double sureShare() {
    return Double.isFinite(aheadS) ? 1 / Timing.MOST_PACE : 1;
  }

  /** Whether the destination states its time. */
  boolean isChecked() {
    return Double.isFinite(aheadS);
  }

  /** So much more of the time that has just passed counts only if an ack confirms it. */
  void doubt(double seconds) {
    behindS += seconds;
    doubtedS += seconds;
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
