package waves.agent.qemu;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import waves.net.SecureSocket;

/** Lets one thread wait for a socket that never blocks. */
final class Readiness {
  private final Selector selector;

  Readiness() throws IOException {
    selector = Selector.open();
  }

  void watch(SocketChannel socket, int operation) throws IOException {
    try {
      socket.configureBlocking(false).register(selector, operation);
    } catch (ClosedSelectorException closed) {
      throw new ClosedChannelException();
    }
  }

  /** Returns once the socket may be ready, or after {@link #wake}. */
  void await() throws IOException {
    try {
      selector.select(_ -> {});
    } catch (ClosedSelectorException closed) {
      throw new ClosedChannelException();
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while waiting for QEMU's stream");
    }
  }

  void wake() {
    selector.wakeup();
  }

  /** The kernel keeps a closed socket until this is closed too. */
  void close() {
    SecureSocket.closeQuietly(selector);
  }
}
