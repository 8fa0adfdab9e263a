package waves.agent.qemu;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ProtocolException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.SideChannels;
import waves.agent.reference.QemuPages;
import waves.net.SecureSocket;

/**
 * The agent's end of the socket that a QEMU receives on, and of its multifd channels if it has any.
 *
 * <p>With those, QEMU's main loop waits whenever a new connection has yet to say what it is, or the
 * main channel marks a sync that another has yet to bring. It answers no monitor meanwhile, and
 * would wait for good if the stream ended there. So no connection is made before its whole greeting
 * has come, and each mark is held back until every channel has been given its sync.
 */
public final class DestinationSocket implements WritableByteChannel, SideChannels.Receiving {
  /**
   * Linux doubles it. It then holds a whole batch, so that QEMU and the agent wake once for each.
   */
  private static final int BUFFER_BYTES = 1 << 20;

  /** How every main channel begins. */
  private static final byte[] MAGIC = {'Q', 'E', 'V', 'M'};

  /** Says why QEMU has hung up, which its socket does not. */
  public interface Inquest {
    IOException cause(IOException hungUp) throws IOException;
  }

  private final SocketChannel main = open();
  private final List<Side> sides = new ArrayList<>();
  private final Inquest inquest;
  private final QemuPages marks = QemuPages.findingSyncs();

  /** What is left of the magic that QEMU was given ahead of the stream. */
  private final ByteBuffer givenAhead;

  private volatile @Nullable Path path;
  private long passedMarks;

  /** It is yet to be connected. */
  public DestinationSocket(int multifdChannels, Inquest inquest) throws IOException {
    this.inquest = inquest;
    while (sides.size() < multifdChannels) {
      sides.add(new Side());
    }
    givenAhead = ByteBuffer.wrap(MAGIC, 0, sides.isEmpty() ? 0 : MAGIC.length);
  }

  /** It deletes the socket's file once it has no more use for it. */
  public void connect(Path listener) throws IOException {
    path = listener;
    try {
      main.connect(UnixDomainSocketAddress.of(listener));
      writeAll(main, givenAhead.duplicate());
      forgetPathIfUnused();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public InputStream returnPath() {
    return Channels.newInputStream(main);
  }

  @Override
  public List<WritableByteChannel> sides() {
    return List.copyOf(sides);
  }

  /** Writes all of it. */
  @Override
  public int write(ByteBuffer from) throws IOException {
    int length = from.remaining();
    List<Integer> markEnds = new ArrayList<>();
    if (!sides.isEmpty()) {
      marks.scan(from.duplicate(), markEnds::add);
    }
    while (givenAhead.hasRemaining() && from.hasRemaining()) {
      if (givenAhead.get() != from.get()) {
        throw new ProtocolException("the source has sent something other than a stream of QEMU");
      }
    }
    int limit = from.limit();
    for (int end : markEnds) {
      if (!haveSynced(++passedMarks)) {
        writeAll(main, from.limit(end - 1));
        awaitSyncs();
      }
    }
    writeAll(main, from.limit(limit));
    return length;
  }

  @Override
  public boolean isOpen() {
    return main.isOpen();
  }

  @Override
  public void close() {
    SecureSocket.closeQuietly(main);
    sides.forEach(side -> SecureSocket.closeQuietly(side.socket));
    SecureSocket.closeQuietly(this::forgetPathIfUnused);
    synchronized (this) {
      notifyAll();
    }
  }

  private synchronized boolean haveSynced(long times) {
    return sides.stream().allMatch(side -> side.syncs >= times);
  }

  private synchronized void awaitSyncs() throws IOException {
    try {
      while (isOpen() && !haveSynced(passedMarks)) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while waiting for QEMU's multifd channels");
    }
  }

  private void forgetPathIfUnused() throws IOException {
    if (path instanceof Path file
        && (!isOpen() || sides.stream().allMatch(side -> side.socket.isConnected()))) {
      path = null;
      Files.deleteIfExists(file);
    }
  }

  private void writeAll(SocketChannel socket, ByteBuffer bytes) throws IOException {
    try {
      while (bytes.hasRemaining()) {
        socket.write(bytes);
      }
    } catch (IOException e) {
      throw inquest.cause(e);
    }
  }

  private static SocketChannel open() throws IOException {
    return SocketChannel.open(StandardProtocolFamily.UNIX)
        .setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
  }

  private final class Side implements WritableByteChannel {
    private final SocketChannel socket = open();
    private final MultifdPackets packets = new MultifdPackets();

    private final ByteBuffer greeting = ByteBuffer.allocate(MultifdPackets.GREETING_BYTES);

    /** How many QEMU has been given. Guarded by the lock of the whole. */
    private long syncs;

    Side() throws IOException {}

    @Override
    public int write(ByteBuffer from) throws IOException {
      int length = from.remaining();
      while (greeting.hasRemaining() && from.hasRemaining()) {
        if (!greeting.put(from.get()).hasRemaining()) {
          greet();
        }
      }
      pass(from);
      return length;
    }

    private void greet() throws IOException {
      if (path instanceof Path listener) {
        socket.connect(UnixDomainSocketAddress.of(listener));
        forgetPathIfUnused();
      }
      pass(greeting.duplicate().flip());
    }

    /** QEMU reads nothing after a sync until it has the mark, so each counts once it is written. */
    private void pass(ByteBuffer from) throws IOException {
      for (int limit = from.limit(); from.position() < limit; from.limit(limit)) {
        boolean synced = packets.limitToSync(from);
        writeAll(socket, from);
        if (synced) {
          synchronized (DestinationSocket.this) {
            syncs++;
            DestinationSocket.this.notifyAll();
          }
        }
      }
    }

    @Override
    public boolean isOpen() {
      return socket.isOpen();
    }

    @Override
    public void close() {}
  }
}
