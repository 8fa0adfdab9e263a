package waves.control.leader.leases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.Tuning;
import waves.site.Framing;
import waves.site.Link;

class ReplyRateTest {
  private static final Framing PACKETS = new Framing(Link.ASSUMED_MTU);
  private static final int ACK_BYTES = 44;

  private static double roomFor(double sentBytes) {
    return (double) ReplyRate.bytesPerS((long) sentBytes, PACKETS.mtu(), Tuning.forScale(1));
  }

  /** A lane with nothing to send pings twenty times a second, and each ping is answered. */
  @Test
  void theOtherWayLeavesRoomForTheAnswersToPings() {
    assertThat(roomFor(20 * PACKETS.ofFrame(Framing.socketBytes(0))))
        .as("the room for replies")
        .isGreaterThanOrEqualTo(20 * PACKETS.ofWrite(ACK_BYTES));
  }

  /** TCP acknowledges each packet that arrives out of order. */
  @Test
  void andForTheAcksOfAPathThatReorders() {
    double payloadBytes = 1e9;
    double sentBytes = PACKETS.ofWrite(payloadBytes);

    assertThat(roomFor(sentBytes))
        .as("the room for replies")
        .isGreaterThanOrEqualTo(sentBytes - payloadBytes);
  }
}
