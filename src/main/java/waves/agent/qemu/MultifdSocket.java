package waves.agent.qemu;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import waves.net.SecureSocket;

/**
 * The agent's end of one multifd channel of a sending QEMU. It needs no hold of its own, since a
 * destination can finish only by the main channel.
 */
final class MultifdSocket {
  /**
   * A QEMU that has caught up makes empty passes without rest, and each ends in a sync. Those would
   * fill the lease, and queue at a destination that must work through them in the pause. So each
   * costs this long, which holds QEMU back once the socket is full.
   */
  private static final Duration REST_A_SYNC = Duration.ofMillis(1);

  private static final int SCRATCH_BYTES = 256 << 10;

  private final SocketChannel socket;
  private final MultifdPackets packets = new MultifdPackets();
  private final CountDownLatch restless = new CountDownLatch(1);
  private final AtomicBoolean draining = new AtomicBoolean();
  private long restsUntilNanos = System.nanoTime();
  private volatile boolean shut;

  /**
   * The socket must block, and only platform threads may read it, for a {@link StreamKeeper}'s
   * sake.
   */
  MultifdSocket(SocketChannel socket) {
    this.socket = socket;
  }

  /** Blocks like a channel's read. */
  int read(ByteBuffer into) throws IOException {
    long restNanos = restsUntilNanos - System.nanoTime();
    if (restNanos > 0) {
      var _ = Uninterruptibles.awaitUninterruptibly(restless, Duration.ofNanos(restNanos));
    }
    requireNotShut();
    int from = into.position();
    int read = socket.read(into);
    requireNotShut(); // A drain may have taken bytes before these.
    int syncs = packets.countSyncs(into.slice(from, Math.max(0, read)));
    restsUntilNanos = System.nanoTime() + syncs * REST_A_SYNC.toNanos();
    return read;
  }

  /** The guest is being stopped. */
  void hurry() {
    restless.countDown();
  }

  /** Fails every read from now on. QEMU notices nothing. */
  void shut() {
    shut = true;
    restless.countDown();
  }

  /** Discards what QEMU sends from now on. It does not wait. */
  void drain() {
    shut();
    if (!draining.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("multifd-drain").start(this::discardAll);
    }
  }

  void close() {
    shut();
    SecureSocket.closeQuietly(socket);
  }

  private void discardAll() {
    try {
      ByteBuffer scratch = ByteBuffer.allocate(SCRATCH_BYTES);
      while (socket.read(scratch) >= 0) {
        scratch.clear();
      }
    } catch (IOException hungUp) {
      // That is what was waited for.
    }
  }

  private void requireNotShut() throws ClosedChannelException {
    if (shut) {
      throw new ClosedChannelException();
    }
  }
}
