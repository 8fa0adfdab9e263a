package waves.control.leader.leases;

import waves.control.Tuning;
import waves.site.Framing;
import waves.site.Link;

/** What a lane draws from its destination. That counts against the budget of the other way. */
final class ReplyRate {
  /** An ack in its TLS record. */
  private static final int REPLY_BYTES = 44;

  /** One as the frame arrives, and one when the hypervisor has taken it. */
  private static final int REPLIES_A_FRAME = 2;

  /** TCP acknowledges every second packet, but each one on a path that reorders them. */
  private static final double TCP_ACKS_A_PACKET = 1;

  /** Pings and short frames go by timers. */
  private static final double TIMED_FRAMES_PER_S = 140;

  /**
   * Of the lane's own bytes. A ping draws the most for its size, which is just under this. With no
   * such limit, a trickle could shut the other way.
   */
  private static final double MOST_SHARE = 0.7;

  private ReplyRate() {}

  /** For a lane that sends so much in a second. */
  static long bytesPerS(long sentBytes, int mtu, Tuning tuning) {
    double marginBytes =
        Math.max((double) tuning.leastAllowanceBytes(), Tuning.LEAST_MARGIN_S * sentBytes);
    double scale = (double) tuning.leastAllowanceBytes() / Tuning.LEAST_REAL_ALLOWANCE_BYTES;
    var framing = new Framing(mtu == 0 && scale == 1 ? Link.ASSUMED_MTU : mtu);
    // Two full frames fit in a margin, and a frame may go when half of it is paid for.
    double frameBytes = Math.min(marginBytes / 2, Framing.USUAL_PAYLOAD_BYTES * scale) / 2;
    double frames = sentBytes / frameBytes + TIMED_FRAMES_PER_S;
    double headerBytes = framing.ofWrite((double) sentBytes) - sentBytes;
    double bytes =
        REPLIES_A_FRAME * frames * framing.ofWrite(REPLY_BYTES * scale)
            + TCP_ACKS_A_PACKET * headerBytes;
    return (long) Math.min(bytes, MOST_SHARE * sentBytes);
  }
}
