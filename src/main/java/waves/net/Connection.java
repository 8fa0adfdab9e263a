package waves.net;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Protobuf messages in both directions, each behind a four-byte length. An end with nothing to say
 * sends a keep-alive, so silence means that the peer is dead, frozen or cut off. The connections
 * dialled for one listener send theirs together and are answered at once, so an idle process wakes
 * once for all of them.
 *
 * @param <O> the messages that this end sends
 */
@SuppressWarnings("ReferenceEquality")
public final class Connection<O extends MessageLite> implements Closeable {
  public static final int MAX_FRAME_BYTES = 1 << 20;
  public static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final int KEEP_ALIVE_MS = 2_000;
  private static final int UNASKED_KEEP_ALIVE_MS = 2_500;
  private static final int SILENCE_MS = 5_000;
  private static final int KEEP_ALIVE = -1;
  private static final int MOST_UNREAD_BYTES = 64 << 10;
  private static final int WRITE_BYTES = 2_048;
  private static final byte[] END = {};

  /** Like processes draw like identity hashes, and a thousand would wake at the same moment. */
  private static final int OWN_PHASE = ThreadLocalRandom.current().nextInt();

  /** Hears of one connection's life, in order, on that connection's own thread. */
  public interface Listener<I, O extends MessageLite> {
    /** Comes first. Throw to refuse the peer. */
    void opened(Connection<O> connection) throws IOException;

    /** Little more is read until this returns, so blocking here holds the peer back. */
    void received(Connection<O> connection, I message);

    /** Comes last, and only if {@link #opened} returned. */
    void closed(Connection<O> connection, IOException cause);
  }

  /** A message as it is sent. Any number of connections may queue it, and share its memory. */
  public static final class Frame<O extends MessageLite> {
    private final ByteBuffer bytes;

    public Frame(O message) {
      byte[] body = message.toByteArray();
      bytes = ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).flip();
    }
  }

  /** What is left to write of a frame, and how much of the backlog it is. */
  private record Queued(ByteBuffer rest, int countedBytes) {}

  private final SecureSocket socket;
  private final Poller poller;
  private final int phaseMs;
  private final Queue<Queued> outgoing = new ConcurrentLinkedQueue<>();
  private final BlockingQueue<byte[]> incoming = new LinkedBlockingQueue<>();
  private final AtomicLong unreadBytes = new AtomicLong();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

  // Only the poller's thread touches these.
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private ByteBuffer filling = header;
  private @Nullable SelectionKey key;
  private long heardAtMs = Poller.nowMs();
  private long speakAtMs;

  private Connection(SecureSocket socket, int phaseMs) throws IOException {
    this.socket = socket;
    this.phaseMs = phaseMs;
    poller = Poller.any();
    spoke();
  }

  /** Speaks this framing on every socket that an {@link Acceptor} or a {@link Redialer} gives. */
  public static <I, O extends MessageLite> SecureSocket.Handler handler(
      Parser<I> parser, Listener<I, O> listener) {
    return socket ->
        new Connection<O>(socket, System.identityHashCode(listener) ^ OWN_PHASE)
            .serve(parser, listener);
  }

  /** Whom the peer's certificate names. */
  public Identity peer() {
    return socket.peer();
  }

  /** The address from which the peer connected. */
  public InetAddress peerAddress() {
    return socket.peerAddress();
  }

  /** What the end that dialled said of its need at that time. */
  public DialPriority dialledAs() {
    return socket.need();
  }

  /** What the peer showed, its own certificate first. */
  public List<X509Certificate> chain() {
    return socket.chain();
  }

  /** Closes the connection if the peer or its signer is among these, and says whether it is. */
  public boolean closeIfRevoked(Revocations revocations) {
    try {
      socket.check(revocations);
      return false;
    } catch (IOException e) {
      fail(e);
      return true;
    }
  }

  /**
   * Queues a message without blocking. A message or a backlog past the limits closes the
   * connection, so the peer never sees a gap.
   */
  public void send(O message) {
    send(new Frame<>(message));
  }

  /** The same for a message that is already a frame. */
  public void send(Frame<O> frame) {
    queue(frame, frame.bytes.limit());
  }

  /**
   * The same for a frame that is no part of the backlog. The caller bounds how many there are, and
   * shares them among its connections.
   */
  public void sendUncounted(Frame<O> frame) {
    queue(frame, 0);
  }

  private void queue(Frame<O> frame, int countedBytes) {
    if (failure.get() != null) {
      return;
    }
    int length = frame.bytes.limit() - Integer.BYTES;
    if (length > MAX_FRAME_BYTES) {
      fail(tooLong(length));
    } else if (queuedBytes.addAndGet(countedBytes) > MAX_QUEUED_BYTES) {
      fail(new IOException("the peer is more than " + MAX_QUEUED_BYTES + " bytes behind"));
    } else {
      outgoing.add(new Queued(frame.bytes.duplicate(), countedBytes));
      poller.stir(this);
    }
  }

  /** Closes without blocking. Messages that the peer has not yet read may be lost. */
  @Override
  public void close() {
    incoming.removeIf(frame -> frame != END);
    fail(new IOException("closed by this end"));
  }

  @Override
  public String toString() {
    return socket.toString();
  }

  private <I> void serve(Parser<I> parser, Listener<I, O> listener) throws IOException {
    listener.opened(this);
    try {
      poller.stir(this);
      for (byte[] frame = incoming.take(); frame != END; frame = incoming.take()) {
        listener.received(this, parser.parseFrom(frame));
        long before = unreadBytes.getAndAdd(-weight(frame));
        if (before >= MOST_UNREAD_BYTES && before - weight(frame) < MOST_UNREAD_BYTES) {
          poller.stir(this);
        }
      }
    } catch (IOException e) {
      fail(e);
    } catch (InterruptedException e) {
      close();
      Thread.currentThread().interrupt();
    } finally {
      listener.closed(this, fail(new IOException("the listener failed")));
      poller.awaitDescriptors();
    }
  }

  /** About the memory that it takes while it waits. */
  private static int weight(byte[] frame) {
    return 64 + frame.length;
  }

  /** Reads and writes what it can without waiting, on the poller's thread. */
  void turn(Selector selector, boolean mayRead) {
    try {
      boolean first = key == null;
      SelectionKey own = key != null ? key : socket.register(selector, this);
      key = own;
      if ((mayRead || first) && unreadBytes.get() < MOST_UNREAD_BYTES) {
        socket.readNow(this::take);
      }
      boolean written = writeQueued();
      own.interestOps(
          (unreadBytes.get() < MOST_UNREAD_BYTES ? SelectionKey.OP_READ : 0)
              | (written ? 0 : SelectionKey.OP_WRITE));
    } catch (IOException e) {
      fail(e);
    } catch (RuntimeException e) {
      fail(new IOException(e));
    }
  }

  private void take(ByteBuffer plain) throws IOException {
    heardAtMs = Poller.nowMs();
    while (plain.hasRemaining() || !filling.hasRemaining()) {
      int count = Math.min(plain.remaining(), filling.remaining());
      filling.put(plain.slice(plain.position(), count));
      plain.position(plain.position() + count);
      if (filling.hasRemaining()) {
        return;
      } else if (filling != header) {
        unreadBytes.addAndGet(weight(filling.array()));
        incoming.add(filling.array());
        filling = header.clear();
      } else {
        begin(header.getInt(0));
      }
    }
  }

  private void begin(int length) throws IOException {
    if (length == KEEP_ALIVE) {
      header.clear();
      if (!socket.dialled()) {
        sayAlive();
      }
    } else if (length < 0 || length > MAX_FRAME_BYTES) {
      throw tooLong(Integer.toUnsignedLong(length));
    } else {
      filling = ByteBuffer.allocate(length);
    }
  }

  /** Returns whether nothing is left to write. */
  private boolean writeQueued() throws IOException {
    while (socket.flushNow()) {
      if (outgoing.isEmpty()) {
        return true;
      }
      spoke();
      // Messages that wait together leave in one packet.
      for (int bytes = 0; bytes < WRITE_BYTES && outgoing.peek() instanceof Queued next; ) {
        bytes += next.rest.remaining();
        socket.seal(next.rest);
        if (!next.rest.hasRemaining()) {
          queuedBytes.addAndGet(-outgoing.remove().countedBytes);
        }
      }
    }
    return false;
  }

  private void spoke() {
    long nowMs = Poller.nowMs();
    speakAtMs =
        nowMs
            + (socket.dialled()
                ? KEEP_ALIVE_MS - Math.floorMod(nowMs + phaseMs, KEEP_ALIVE_MS)
                : UNASKED_KEEP_ALIVE_MS);
  }

  /** When {@link #keepAlive} is next due. */
  long dueAtMs() {
    return Math.min(speakAtMs, heardAtMs + SILENCE_MS);
  }

  void keepAlive(long nowMs) {
    if (unreadBytes.get() >= MOST_UNREAD_BYTES) {
      heardAtMs = nowMs;
    }
    if (nowMs >= heardAtMs + SILENCE_MS) {
      fail(new SocketTimeoutException("Read timed out"));
    } else if (nowMs >= speakAtMs) {
      sayAlive();
      spoke();
    }
  }

  private void sayAlive() {
    if (outgoing.isEmpty()) {
      outgoing.add(new Queued(ByteBuffer.allocate(Integer.BYTES).putInt(0, KEEP_ALIVE), 0));
    }
  }

  /** Closes the socket, and returns the first cause that it was closed for. */
  private IOException fail(IOException cause) {
    IOException earlier = failure.compareAndExchange(null, cause);
    if (earlier == null) {
      socket.close();
      incoming.add(END);
      poller.stir(this); // The kernel lets go of the socket once its poller has.
    }
    return earlier == null ? cause : earlier;
  }

  private static ProtocolException tooLong(long length) {
    return new ProtocolException(
        "a frame of " + length + " bytes is over the limit of " + MAX_FRAME_BYTES);
  }
}
