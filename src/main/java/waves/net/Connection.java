package waves.net;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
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
public final class Connection<O extends MessageLite> implements Closeable {
  public static final int MAX_FRAME_BYTES = 1 << 20;
  public static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final int KEEP_ALIVE_MS = 2_000;
  private static final int UNASKED_KEEP_ALIVE_MS = 2_500;
  private static final int SILENCE_MS = 5_000;
  private static final int KEEP_ALIVE = -1;
  private static final int WRITE_BUFFER_BYTES = 2_048;

  /** Like processes draw like identity hashes, and a thousand would wake at the same moment. */
  private static final int OWN_PHASE = ThreadLocalRandom.current().nextInt();

  /** Hears of one connection's life, in order, on that connection's own thread. */
  public interface Listener<I, O extends MessageLite> {
    /** Comes first. Throw to refuse the peer. */
    void opened(Connection<O> connection) throws IOException;

    /** Nothing more is read until this returns, so blocking here holds the peer back. */
    void received(Connection<O> connection, I message);

    /** Comes last, and only if {@link #opened} returned. */
    void closed(Connection<O> connection, IOException cause);
  }

  private final SecureSocket socket;
  private final Queue<byte[]> queue = new ConcurrentLinkedQueue<>();
  private final Semaphore due = new Semaphore(0);
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

  private Connection(SecureSocket socket) {
    this.socket = socket;
  }

  /** Speaks this framing on every socket that an {@link Acceptor} or a {@link Redialer} gives. */
  public static <I, O extends MessageLite> SecureSocket.Handler handler(
      Parser<I> parser, Listener<I, O> listener) {
    return socket -> new Connection<O>(socket).serve(parser, listener);
  }

  /** Whom the peer's certificate names. */
  public Identity peer() {
    return socket.peer();
  }

  /** What the peer showed. */
  public X509Certificate certificate() {
    return socket.certificate();
  }

  /** Closes the connection if the peer's certificate is among these, and says whether it is. */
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
    if (failure.get() != null) {
      return;
    }
    byte[] frame = message.toByteArray();
    if (frame.length > MAX_FRAME_BYTES) {
      fail(tooLong(frame.length));
    } else if (queuedBytes.addAndGet(Integer.BYTES + frame.length) > MAX_QUEUED_BYTES) {
      fail(new IOException("the peer is more than " + MAX_QUEUED_BYTES + " bytes behind"));
    } else {
      queue.add(frame);
      due.release();
    }
  }

  /** Closes without blocking. Messages that the peer has not yet read may be lost. */
  @Override
  public void close() {
    fail(new IOException("closed by this end"));
  }

  @Override
  public String toString() {
    return socket.toString();
  }

  private <I> void serve(Parser<I> parser, Listener<I, O> listener) throws IOException {
    socket.readTimeoutMs(SILENCE_MS);
    DataInputStream in = new DataInputStream(socket.in());
    listener.opened(this);
    Thread writer =
        Thread.ofVirtual()
            .name("connection-writer")
            .start(() -> write(System.identityHashCode(listener) ^ OWN_PHASE));
    try {
      while (failure.get() == null) {
        int length = in.readInt();
        if (length != KEEP_ALIVE) {
          listener.received(this, parser.parseFrom(readFrame(in, length)));
        } else if (!socket.dialled() && due.availablePermits() == 0) {
          due.release();
        }
      }
    } catch (IOException e) {
      fail(e);
    } finally {
      IOException cause = fail(new IOException("the listener failed"));
      writer.interrupt();
      listener.closed(this, cause);
    }
  }

  private static byte[] readFrame(DataInputStream in, int length) throws IOException {
    if (length < 0 || length > MAX_FRAME_BYTES) {
      throw tooLong(Integer.toUnsignedLong(length));
    }
    byte[] frame = in.readNBytes(length);
    if (frame.length < length) {
      throw new EOFException("the connection ended inside a frame");
    }
    return frame;
  }

  private void write(int phaseMs) {
    try {
      var out = new DataOutputStream(new BufferedOutputStream(socket.out(), WRITE_BUFFER_BYTES));
      while (failure.get() == null) {
        long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        long waitMs =
            socket.dialled()
                ? KEEP_ALIVE_MS - Math.floorMod(nowMs + phaseMs, KEEP_ALIVE_MS)
                : UNASKED_KEEP_ALIVE_MS;
        byte[] frame = due.tryAcquire(waitMs, TimeUnit.MILLISECONDS) ? queue.poll() : null;
        if (frame == null) {
          out.writeInt(KEEP_ALIVE);
        } else {
          out.writeInt(frame.length);
          out.write(frame);
          queuedBytes.addAndGet(-(Integer.BYTES + frame.length));
        }
        if (queue.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException e) {
      fail(e);
    } catch (InterruptedException e) {
      close();
    }
  }

  /** Closes the socket, and returns the first cause that it was closed for. */
  private IOException fail(IOException cause) {
    IOException earlier = failure.compareAndExchange(null, cause);
    socket.close();
    return earlier == null ? cause : earlier;
  }

  private static ProtocolException tooLong(long length) {
    return new ProtocolException(
        "a frame of " + length + " bytes is over the limit of " + MAX_FRAME_BYTES);
  }
}
