package waves.agent.qemu;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import waves.agent.reference.QemuPages;
import waves.net.SecureSocket;

/**
 * The agent's end of the socket that a QEMU sends on. Until it is {@linkplain #release released},
 * neither end can finish the migration: QEMU waits for the end of its return path, and the reader
 * is one byte short, unless that byte is known not to be the last.
 */
final class SourceSocket {
  /** The return path's last message: type SHUT, four bytes long, no error. */
  private static final byte[] END_OF_RETURN_PATH = {0, 1, 0, 4, 0, 0, 0, 0};

  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(10);
  private static final int SCRATCH_BYTES = 256 << 10;

  final List<MultifdSocket> sides;

  private final SocketChannel socket;
  private final Selector selector;
  private final ByteBuffer held = ByteBuffer.allocate(1);

  /** The last eight bytes that were read from the socket before the release. */
  private long latestWord;

  private volatile boolean released;
  private volatile boolean shut;
  private volatile boolean written;

  /** Takes the main channel, and then any multifd channels. */
  SourceSocket(List<SocketChannel> channels) throws IOException {
    socket = channels.getFirst();
    sides = channels.stream().skip(1).map(MultifdSocket::new).toList();
    selector = Selector.open();
    socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  /** Listens at a path until the migration that is launched has connected to it. */
  static SourceSocket accept(
      Object qemu, Path path, OutgoingMigration.Launch launch, boolean mayThrottle)
      throws IOException {
    try {
      return new SourceSocket(
          awaitCallers(
              qemu,
              path,
              1 + launch.multifdChannels(),
              () -> launch.begin(mayThrottle),
              launch::check));
    } finally {
      Files.deleteIfExists(path);
    }
  }

  /** A step of {@link #awaitCallers}. */
  interface Step {
    void run() throws IOException;
  }

  /** Returns so many connections, in the order of their making. It leaves the socket's file. */
  static List<SocketChannel> awaitCallers(
      Object qemu, Path path, int count, Step onListening, Step meanwhile) throws IOException {
    Files.deleteIfExists(path);
    List<SocketChannel> accepted = new ArrayList<>();
    try (var server = SocketLabel.OWN.openListener()) {
      server.bind(UnixDomainSocketAddress.of(path)).configureBlocking(false);
      // QEMU may run as another user of the folder's group.
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-rw----"));
      onListening.run();

      Polling.await(
          CONNECT_LIMIT,
          qemu,
          "connect to " + path,
          () -> {
            meanwhile.run();
            while (accepted.size() < count && server.accept() instanceof SocketChannel caller) {
              accepted.add(caller);
            }
            return accepted.size() == count;
          });
      return accepted;
    } catch (IOException e) {
      accepted.forEach(SecureSocket::closeQuietly);
      throw e;
    }
  }

  /** Lets the migration finish. */
  void release() throws IOException {
    // QEMU may hang up before the write returns, and the reader must know why.
    released = true;
    socket.write(ByteBuffer.wrap(END_OF_RETURN_PATH));
    selector.wakeup();
  }

  /**
   * QEMU has written its whole stream, which ends with what the socket holds now. The migration
   * goes on waiting for its return path, and so never completes.
   */
  void endHere() {
    written = true;
    selector.wakeup();
  }

  /** Whether the reader is given the stream up to its last byte. */
  boolean isWhole() {
    return released || written;
  }

  Path path() throws IOException {
    return ((UnixDomainSocketAddress) socket.getLocalAddress()).getPath();
  }

  boolean isReleased() {
    return released;
  }

  /** Blocks like a channel's read. */
  synchronized int read(ByteBuffer into) throws IOException {
    int from = into.position();
    while (into.hasRemaining() && into.position() == from) {
      boolean isWritten = written;
      boolean whole = released || isWritten;
      if (shut) {
        throw new ClosedChannelException();
      } else if ((whole || endsInSyncMark()) && held.position() > 0) {
        into.put(held.clear().get(0));
      } else {
        long read = whole ? socket.read(into) : readAllButOne(into);
        // If it was released meanwhile, the held byte is still to be given.
        if ((read < 0 && whole == isWhole()) || (read == 0 && isWritten)) {
          return -1;
        } else if (read == 0) {
          awaitBytes();
        }
      }
    }
    return into.position() - from;
  }

  /**
   * A destination's multifd channels stand still until it has the mark, and QEMU may write nothing
   * after it until they move. A stream never ends in one.
   */
  private boolean endsInSyncMark() {
    return !sides.isEmpty() && latestWord == QemuPages.MULTIFD_FLUSH;
  }

  private long readAllButOne(ByteBuffer into) throws IOException {
    int from = into.position();
    int read = readKeepingLast(into);
    for (int at = Math.max(from + 1, from + read - Long.BYTES); at < from + read; at++) {
      latestWord = latestWord << Byte.SIZE | Byte.toUnsignedLong(into.get(at));
    }
    if (read > 0) {
      latestWord = latestWord << Byte.SIZE | Byte.toUnsignedLong(held.get(0));
    }
    return read;
  }

  private int readKeepingLast(ByteBuffer into) throws IOException {
    if (held.hasRemaining()) {
      return socket.read(held);
    }
    int from = into.position();
    int read;
    if (into.remaining() == 1) {
      byte earlier = held.get(0);
      read = socket.read(held.duplicate().clear());
      if (read > 0) {
        into.put(earlier);
      }
    } else {
      read = socket.read(into.slice(from + 1, into.remaining() - 1));
      if (read > 0) {
        into.put(from, held.get(0)).position(from + read);
        held.put(0, into.get(from + read));
      }
    }
    return read;
  }

  /** Discards what QEMU sends until it hangs up, and then closes. It follows {@link #shut}. */
  void drain() {
    sides.forEach(MultifdSocket::drain);
    ByteBuffer scratch = afterLastRead();
    try {
      while (socket.read(scratch.clear()) >= 0) {
        awaitBytes();
      }
    } catch (IOException hungUp) {
      // That is what was waited for.
    } finally {
      close();
    }
  }

  /** Fails every read from now on. QEMU notices nothing. */
  void shut() {
    shut = true;
    sides.forEach(MultifdSocket::shut);
    selector.wakeup();
  }

  private synchronized ByteBuffer afterLastRead() {
    return ByteBuffer.allocate(SCRATCH_BYTES);
  }

  /** Breaks the migration, unless it is over. */
  void close() {
    shut = true;
    sides.forEach(MultifdSocket::close);
    SecureSocket.closeQuietly(selector);
    SecureSocket.closeQuietly(socket);
  }

  private void awaitBytes() throws IOException {
    try {
      selector.select(_ -> {});
    } catch (ClosedSelectorException closed) {
      throw new ClosedChannelException();
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted while waiting for QEMU's stream");
    }
  }
}
