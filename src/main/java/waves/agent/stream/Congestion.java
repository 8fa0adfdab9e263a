package waves.agent.stream;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.net.KernelSocket;

/**
 * Keeps BBR from a connection that has no use for it. Without the fq queueing discipline, BBR paces
 * by a timer for each burst of packets, which adds a quarter to both agents' CPU time. A lane is
 * paced by its lease anyway. BBR does far better where packets are lost, and on long paths, so
 * there the connection goes back to it. See journal/one-thread-streams.md.
 */
final class Congestion {
  /** The first of these that the host allows. */
  private static final List<String> UNPACED = List.of("cubic", "reno");

  /** On a shorter path, a window that has been halved is whole again within milliseconds. */
  private static final double LONG_ROUND_TRIP_S = 0.002;

  /** Of the bytes sent. A probe for a late acknowledgement repeats a packet that was not lost. */
  private static final double LOSSY_SHARE = 0.001;

  private final KernelSocket socket;

  /** The host's own choice, while the socket has another. */
  private @Nullable String setAside;

  /** The socket must not be connected yet, since the kernel goes on pacing once BBR has begun. */
  Congestion(KernelSocket socket) throws IOException {
    this.socket = socket;
    String usual = socket.congestionControl();
    for (String name : UNPACED) {
      if (setAside == null && usual.startsWith("bbr") && socket.setCongestionControl(name)) {
        setAside = usual;
      }
    }
  }

  /** Takes what the kernel has learnt of the path so far. */
  void review(double roundTripS, KernelSocket.Sent sent) throws IOException {
    boolean lossy = sent.retransmittedBytes() > LOSSY_SHARE * (double) sent.bytes();
    if (setAside != null && (lossy || roundTripS > LONG_ROUND_TRIP_S)) {
      var _ = socket.setCongestionControl(setAside);
      setAside = null;
    }
  }
}
