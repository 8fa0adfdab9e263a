package waves.agent.qemu;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/** Makes the agent's end of the socket that a QEMU receives on. */
public final class DestinationSocket {
  /**
   * Linux doubles it. It then holds a whole batch, so that QEMU and the agent wake once for each.
   */
  private static final int BUFFER_BYTES = 1 << 20;

  private DestinationSocket() {}

  /** It is yet to be connected. */
  public static SocketChannel open() throws IOException {
    return SocketChannel.open(StandardProtocolFamily.UNIX)
        .setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
  }
}
