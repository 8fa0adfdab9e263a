package waves.agent.stream;

/** When a connection's next frame is due: a full one, a short one or a ping. */
final class Cadence {
  /** A frame goes beside another lane's once this much of it is paid for. */
  static final double EARLY_SHARE = 0.5;

  private static final double PING_S = 0.05;

  /** Frames on the stream's other lanes show that the destination answers, and put a ping off. */
  private static final double MOST_PING_DELAY_S = 0.2;

  /**
   * How long the hypervisor gets to fill a frame before a short one goes. A held guest has only a
   * trickle to send, and each frame costs the same work. The final copy does not wait.
   */
  private static final double REFILL_S = 0.02;

  /** With side channels, the destination may hold them all up until it has one's last bytes. */
  private static final double SIDES_REFILL_S = 0.004;

  /** The guest is stopped for the last bytes, so they go in parts of a frame, on every lane. */
  private static final int LAST_FRAME_PARTS = 8;

  private Cadence() {}

  /** How long until this share of a frame is due, with so many bytes ready. */
  static double waitS(
      Strand strand, int readyBytes, double share, double lastSentAtS, double nowS) {
    Lane lane = strand.lane;
    int wantedBytes = lane.fullPayloadBytes();
    double notBeforeS = nowS;
    if (readyBytes == 0) {
      double quietSinceS =
          Math.clamp(strand.channel.takenAtS(), lastSentAtS, lastSentAtS + MOST_PING_DELAY_S);
      notBeforeS = quietSinceS + share * PING_S;
    } else if (strand.channel.ended()) {
      wantedBytes = Math.ceilDiv(wantedBytes, LAST_FRAME_PARTS);
    } else if (readyBytes < wantedBytes && !lane.stream.listener.awaitsNote()) {
      notBeforeS =
          strand.channel.takenAtS()
              + share * (lane.stream.sideCount() > 0 ? SIDES_REFILL_S : REFILL_S);
    }
    double wireBytes =
        lane.cost.ofFrame(Math.min(readyBytes, (int) Math.ceil(share * wantedBytes)));
    return Math.max(notBeforeS - nowS, lane.waitS(wireBytes, nowS));
  }

  /**
   * How long until a pump that reads for itself may send what it has read. Once the tokens have run
   * out it sleeps until a full frame is paid for, and then sends that much in several.
   */
  static double burstWaitS(Lane lane, int readyBytes, double nowS) {
    int fullBytes = lane.fullPayloadBytes();
    return lane.pacer.tokens(nowS) >= lane.cost.ofFrame(Math.min(readyBytes, fullBytes))
        ? 0
        : lane.waitS(lane.cost.ofFrame(fullBytes), nowS);
  }
}
