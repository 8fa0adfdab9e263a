package waves.agent.stream;

import static waves.net.BoringTls.RECORD_CONTENT_BYTES;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import waves.net.Address;
import waves.net.BoringTls;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.KernelSocket;
import waves.net.Revocations;
import waves.net.SecureSocket;
import waves.site.Framing;

/**
 * A lane's TLS connection. It blocks while it is being opened, on a thread of its own, and never
 * once a pump has it. Sealing and sending are apart, so that a lease is checked between the two.
 */
final class TlsChannel implements Closeable {
  /** Blocks until this many real bytes may be written. */
  @FunctionalInterface
  interface Gate {
    void pass(int bytes) throws IOException;
  }

  /**
   * Buffers that one thread's connections share.
   *
   * @param plain takes headers and replies as they are decrypted, and gathers a record that is
   *     sealed from several parts
   */
  record Scratch(ByteBuffer wire, ByteBuffer plain) {
    static Scratch forFrames(int scale) {
      int wireBytes =
          scale == 1 ? LEAST_PART_BYTES + 2 * RECORD_BYTES : 2 * Framing.USUAL_PAYLOAD_BYTES;
      return of(wireBytes);
    }

    private static Scratch of(int wireBytes) {
      return new Scratch(
          ByteBuffer.allocateDirect(wireBytes), ByteBuffer.allocateDirect(RECORD_BYTES));
    }
  }

  /** A long frame is sealed and written in parts, which stay in the processor's cache. */
  static final int LEAST_PART_BYTES = 240 << 10;

  /** More than the longest TLS record. */
  static final int RECORD_BYTES = 17 << 10;

  /** DSCP 1, lower effort (RFC 8622), in its place in the traffic class byte. */
  static final int LOWER_EFFORT = 1 << 2;

  /** A record's type, version and length. */
  private static final int RECORD_HEADER_BYTES = 5;

  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0);

  private final SocketChannel tcp;
  private final BoringTls tls;
  private final Credentials credentials;
  private Revocations checked = Revocations.NONE;
  private Scratch scratch = Scratch.of(2 * RECORD_BYTES);
  private @Nullable KernelSocket kernel;
  private ByteBuffer unsent = NOTHING;
  private volatile boolean blocked;

  /**
   * Owns the channel, which may be yet to connect. The handshake fails unless the peer's identity
   * is accepted.
   */
  TlsChannel(
      SocketChannel tcp, Credentials credentials, Predicate<Identity> accepted, boolean dials)
      throws IOException {
    this.credentials = credentials;
    this.tcp = tcp;
    try {
      tls = new BoringTls(credentials, accepted, dials);
    } catch (IOException e) {
      tcp.close();
      throw e;
    }
    try {
      tcp.setOption(StandardSocketOptions.TCP_NODELAY, true);
      tcp.setOption(StandardSocketOptions.SO_LINGER, 0);
      tcp.setOption(StandardSocketOptions.IP_TOS, LOWER_EFFORT);
      tcp.socket().setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Gives it its own address and port, after which it has a {@link #kernelSocket}. */
  void bind(@Nullable InetAddress address) throws IOException {
    tcp.bind(new InetSocketAddress(address, 0));
  }

  void connect(Address to) throws IOException {
    tcp.socket().connect(to.resolve(), CONNECT_TIMEOUT_MS);
  }

  KernelSocket kernelSocket() throws IOException {
    if (kernel == null) {
      kernel = new KernelSocket(tcp.getLocalAddress(), tcp.getRemoteAddress());
    }
    return kernel;
  }

  /** Returns whom the peer's certificate names. */
  Identity handshake(Gate gate) throws IOException {
    try {
      for (ByteBuffer heard = NOTHING; !tls.shakeHands(heard); heard = receiveRecord()) {
        send(gate, NOTHING);
      }
      send(gate, NOTHING);
    } catch (SSLException refusal) {
      try {
        send(gate, NOTHING); // The alert that tells the peer why.
      } catch (IOException e) {
        refusal.addSuppressed(e);
      }
      throw refusal;
    }
    refuseIfRevoked();
    try {
      return Identity.of(tls.peerChain()[0]);
    } catch (CertificateException e) {
      throw new SSLException(e.getMessage(), e);
    }
  }

  /** Seals and sends, blocking. */
  void send(Gate gate, ByteBuffer plain) throws IOException {
    int bytes = seal(plain);
    if (bytes > 0) {
      gate.pass(bytes);
      flush();
    }
  }

  /** Blocks for one record, and returns its contents. */
  ByteBuffer receive() throws IOException {
    tls.open(receiveRecord(), scratch.plain.clear());
    return scratch.plain.flip();
  }

  /** It reads no further, so that a pump finds all later records in the kernel. */
  private ByteBuffer receiveRecord() throws IOException {
    var in = new DataInputStream(tcp.socket().getInputStream());
    var header = ByteBuffer.allocate(RECORD_HEADER_BYTES);
    try {
      in.readFully(header.array());
      var body = new byte[header.getChar(RECORD_HEADER_BYTES - Character.BYTES)];
      if (body.length > RECORD_BYTES) {
        throw new SSLException("the other end does not speak TLS");
      }
      in.readFully(body);
      return scratch.wire.clear().put(header).put(body).flip();
    } catch (EOFException e) {
      throw closedByPeer();
    }
  }

  SelectionKey register(Selector selector, Scratch shared, Object attachment) throws IOException {
    scratch = shared;
    return tcp.configureBlocking(false).register(selector, SelectionKey.OP_READ, attachment);
  }

  /** What a selector should wait for. */
  int interest() {
    return SelectionKey.OP_READ | (blocked ? SelectionKey.OP_WRITE : 0);
  }

  /**
   * Reads once from the kernel, and returns whether it seems to hold more. The caller must then
   * {@link #open} all of that.
   */
  boolean fetch() throws IOException {
    refuseIfRevoked();
    ByteBuffer wire = scratch.wire.clear();
    if (tcp.read(wire) < 0) {
      throw closedByPeer();
    }
    return wire.flip().limit() == wire.capacity();
  }

  /**
   * Decrypts what was fetched into a buffer outside the heap. Returns false if that ran out first.
   */
  boolean open(ByteBuffer into) throws IOException {
    tls.open(scratch.wire, into);
    return !into.hasRemaining();
  }

  /**
   * A buffer for {@link #open}, of up to so many bytes, whose contents are gone at the next seal.
   */
  ByteBuffer spare(long mostBytes) {
    return scratch.plain.clear().limit((int) Math.min(mostBytes, RECORD_BYTES));
  }

  /**
   * Encrypts as much as the scratch holds, and whatever TLS itself has to say. Nothing may be
   * unsent, and {@link #flush} or {@link #hold} must come next. Returns how many bytes that makes.
   */
  int seal(ByteBuffer... plain) throws IOException {
    ByteBuffer wire = scratch.wire.clear();
    ByteBuffer gathered = scratch.plain.clear().limit(RECORD_CONTENT_BYTES);
    for (ByteBuffer part : plain) {
      while (part.hasRemaining() && wire.remaining() >= RECORD_BYTES) {
        if (gathered.position() == 0
            && part.isDirect()
            && part.remaining() >= RECORD_CONTENT_BYTES) {
          int records =
              Math.min(part.remaining() / RECORD_CONTENT_BYTES, wire.remaining() / RECORD_BYTES);
          int limit = part.limit();
          tls.seal(part.limit(part.position() + records * RECORD_CONTENT_BYTES), wire);
          part.limit(limit);
        } else if (Frames.collect(part, gathered)) {
          // Records are full wherever the parts end, since a frame is paid for as full records.
          tls.seal(gathered.flip(), wire);
          gathered.rewind();
        }
      }
    }
    tls.seal(gathered.flip(), wire);
    unsent = wire.flip();
    return unsent.remaining();
  }

  /** Whether the kernel has refused bytes that are still unsent. Any thread may ask. */
  boolean isBlocked() {
    return blocked;
  }

  boolean hasUnsent() {
    return unsent.hasRemaining();
  }

  /** Gives the kernel what it takes of the sealed bytes. Returns whether that was all. */
  boolean flush() throws IOException {
    tcp.write(unsent);
    hold();
    blocked = hasUnsent();
    return !blocked;
  }

  /** Keeps the sealed bytes for a later {@link #flush}. */
  @SuppressWarnings("ReferenceEquality") // It is the buffer that is shared, whatever it holds.
  void hold() {
    blocked = false;
    if (!hasUnsent()) {
      unsent = NOTHING;
    } else if (unsent == scratch.wire) {
      unsent = ByteBuffer.allocate(unsent.remaining()).put(unsent).flip();
    }
  }

  /** Resets the connection, so that the kernel sends none of what it still holds. */
  @Override
  public void close() {
    SecureSocket.closeQuietly(tcp);
    tls.close();
  }

  /** Not left to the handshake: news of a revocation may come later. */
  @SuppressWarnings("ReferenceEquality") // It is asked at every read.
  private void refuseIfRevoked() throws IOException {
    Revocations now = credentials.revoked();
    if (now != checked) {
      try {
        now.check(tls.peerChain());
      } catch (CertificateException e) {
        throw new SSLException(e.getMessage(), e);
      }
      checked = now;
    }
  }

  private static EOFException closedByPeer() {
    return new EOFException("closed by the other end");
  }
}
