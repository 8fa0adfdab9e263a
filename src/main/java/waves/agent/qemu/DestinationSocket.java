package waves.agent.qemu;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import waves.net.EagerChannel;
import waves.net.SecureSocket;

/** The agent's end of the socket that a QEMU receives on. It reads QEMU's return path. */
public final class DestinationSocket implements EagerChannel, ReadableByteChannel {
  /**
   * Linux doubles it. It then holds a whole batch, so that QEMU and the agent wake once for each.
   */
  private static final int BUFFER_BYTES = 1 << 20;

  private final SocketChannel socket = SocketChannel.open(StandardProtocolFamily.UNIX);
  private final Readiness readable = new Readiness();
  private final Readiness writable = new Readiness();

  /** It is yet to be connected. */
  public DestinationSocket() throws IOException {
    socket.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
  }

  /** If this fails, it is closed. */
  public void connect(Path path) throws IOException {
    try {
      socket.connect(UnixDomainSocketAddress.of(path));
      readable.watch(socket, SelectionKey.OP_READ);
      writable.watch(socket, SelectionKey.OP_WRITE);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public int writeNow(ByteBuffer from) {
    try {
      return socket.write(from);
    } catch (IOException lasting) {
      return 0;
    }
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    int bytes = socket.write(from);
    while (from.hasRemaining()) {
      writable.await();
      bytes += socket.write(from);
    }
    return bytes;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    int bytes = socket.read(into);
    while (bytes == 0 && into.hasRemaining()) {
      readable.await();
      bytes = socket.read(into);
    }
    return bytes;
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(socket);
    readable.close();
    writable.close();
  }
}
