package waves.agent.stream;

import com.google.common.collect.ObjectArrays;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.cert.CertificateException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import waves.net.Address;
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

  /** Takes some TLS records' contents, which are gone when it returns. */
  @FunctionalInterface
  interface Reader {
    void take(ByteBuffer plain) throws IOException;
  }

  /** Buffers that one thread's connections share. */
  record Scratch(ByteBuffer wire, ByteBuffer plain) {
    static Scratch forFrames(int scale) {
      int wireBytes =
          scale == 1 ? LEAST_PART_BYTES + 2 * RECORD_BYTES : 2 * Framing.USUAL_PAYLOAD_BYTES;
      return new Scratch(
          ByteBuffer.allocateDirect(wireBytes),
          ByteBuffer.allocateDirect(scale == 1 ? wireBytes + RECORD_BYTES : RECORD_BYTES));
    }

    private static Scratch forHandshake() {
      return new Scratch(ByteBuffer.allocate(2 * RECORD_BYTES), ByteBuffer.allocate(RECORD_BYTES));
    }
  }

  /** A long frame is sealed and written in parts, which stay in the processor's cache. */
  static final int LEAST_PART_BYTES = 240 << 10;

  /** More than the longest TLS record. */
  static final int RECORD_BYTES = 17 << 10;

  /** DSCP 1, lower effort (RFC 8622), in its place in the traffic class byte. */
  static final int LOWER_EFFORT = 1 << 2;

  /** It costs half of the JDK's TLS, and is as quick in a first move as in later ones. */
  private static final Provider BORING_SSL = Conscrypt.newProvider();

  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final SocketChannel tcp;
  private final SSLEngine engine;
  private final Supplier<Revocations> revoked;
  private Revocations checked = Revocations.NONE;
  private Scratch scratch = Scratch.forHandshake();

  /** Received and not yet opened: part of a record, once a pump has the connection. */
  private ByteBuffer unopened = NOTHING;

  private ByteBuffer unsent = NOTHING;
  private volatile boolean blocked;

  /** Owns the channel, which may be yet to connect. */
  TlsChannel(SocketChannel tcp, SSLContext context, Supplier<Revocations> revoked, boolean dials)
      throws IOException {
    this.revoked = revoked;
    this.tcp = tcp;
    engine = context.createSSLEngine();
    engine.setUseClientMode(dials);
    SSLParameters parameters = Credentials.parameters();
    // Conscrypt takes the kind of key from a suite of TLS 1.2, though that protocol stays off.
    parameters.setCipherSuites(
        ObjectArrays.concat(
            parameters.getCipherSuites(), "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256"));
    engine.setSSLParameters(parameters);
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

  /** A context for either end, whose handshake fails unless the peer's identity is accepted. */
  static SSLContext context(Credentials credentials, Predicate<Identity> accepted) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3", BORING_SSL);
      context.init(
          new KeyManager[] {credentials.keyManager()},
          new TrustManager[] {credentials.trustManager(accepted)},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("BoringSSL has no TLS 1.3", e);
    }
  }

  void connect(@Nullable InetAddress from, Address to) throws IOException {
    if (from != null) {
      tcp.bind(new InetSocketAddress(from, 0));
    }
    tcp.socket().connect(to.resolve(), CONNECT_TIMEOUT_MS);
  }

  /** Once it is connected. */
  KernelSocket kernelSocket() throws IOException {
    return new KernelSocket(tcp.getLocalAddress(), tcp.getRemoteAddress());
  }

  /** Returns whom the peer's certificate names. */
  Identity handshake(Gate gate) throws IOException {
    try {
      engine.beginHandshake();
      while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
          send(gate, NOTHING);
        } else {
          receive();
        }
      }
    } catch (SSLException refusal) {
      try {
        send(gate, NOTHING); // The alert that tells the peer why.
      } catch (IOException e) {
        refusal.addSuppressed(e);
      }
      throw refusal;
    }
    refuseIfRevoked();
    return Identity.of(engine.getSession());
  }

  /** Seals and sends, blocking. */
  void send(Gate gate, ByteBuffer plain) throws IOException {
    gate.pass(seal(plain));
    flush();
  }

  /** Blocks for one record, and returns its contents. */
  ByteBuffer receive() throws IOException {
    while (!open(unopened, scratch.plain.clear())) {
      ByteBuffer wire = scratch.wire.clear().put(unopened);
      int read = tcp.socket().getInputStream().read(wire.array(), wire.position(), RECORD_BYTES);
      keepUnopened(wire.position(wire.position() + requireMore(read)).flip());
    }
    return scratch.plain.flip();
  }

  SelectionKey register(Selector selector, Scratch shared, Object attachment) throws IOException {
    scratch = shared;
    return tcp.configureBlocking(false).register(selector, SelectionKey.OP_READ, attachment);
  }

  /** What a selector should wait for. */
  int interest() {
    return SelectionKey.OP_READ | (blocked ? SelectionKey.OP_WRITE : 0);
  }

  /** Reads once from the kernel. Returns whether it seems to hold more. */
  boolean read(Reader reader) throws IOException {
    refuseIfRevoked();
    ByteBuffer wire = scratch.wire.clear().put(unopened);
    requireMore(tcp.read(wire));
    boolean full = !wire.hasRemaining();
    wire.flip();
    ByteBuffer plain = scratch.plain.clear();
    for (boolean more = true; more; ) {
      more = open(wire, plain);
      if (plain.position() > 0 && (!more || plain.remaining() < RECORD_BYTES)) {
        reader.take(plain.flip());
        plain.clear();
      }
    }
    keepUnopened(wire);
    return full;
  }

  /**
   * Encrypts as much as the scratch holds, and whatever TLS itself has to say. Nothing may be
   * unsent, and {@link #flush} or {@link #hold} must come next. Returns how many bytes that makes.
   */
  int seal(ByteBuffer... plain) throws IOException {
    ByteBuffer wire = scratch.wire.clear();
    ByteBuffer last = plain[plain.length - 1];
    SSLEngineResult result;
    do {
      result = engine.wrap(plain, wire);
      if (result.bytesProduced() == 0
          && (last.hasRemaining() || result.getStatus() != SSLEngineResult.Status.OK)) {
        throw new SSLException("cannot encrypt: " + result.getStatus());
      }
    } while ((last.hasRemaining() || result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP)
        && wire.remaining() >= RECORD_BYTES);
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
  }

  /** Not left to the handshake: a resumed session skips its checks, and news may come later. */
  @SuppressWarnings("ReferenceEquality") // It is asked at every read.
  private void refuseIfRevoked() throws IOException {
    Revocations now = revoked.get();
    if (now != checked) {
      try {
        now.check(engine.getSession().getPeerCertificates());
      } catch (CertificateException e) {
        throw new SSLException(e.getMessage(), e);
      }
      checked = now;
    }
  }

  /** Decrypts the next record, if it is whole. */
  private boolean open(ByteBuffer wire, ByteBuffer plain) throws IOException {
    if (!wire.hasRemaining()) {
      return false;
    }
    SSLEngineResult result = engine.unwrap(wire, plain);
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
      for (var task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
        task.run();
      }
    }
    return switch (result.getStatus()) {
      case OK -> true;
      case BUFFER_UNDERFLOW -> false;
      case CLOSED, BUFFER_OVERFLOW -> throw new SSLException("cannot decrypt: " + result);
    };
  }

  private void keepUnopened(ByteBuffer wire) {
    if (wire.hasRemaining()) {
      boolean fits = wire.remaining() <= unopened.capacity();
      unopened = fits ? unopened.clear() : ByteBuffer.allocate(wire.remaining());
      unopened.put(wire).flip();
    }
  }

  private static int requireMore(int read) throws EOFException {
    if (read < 0) {
      throw new EOFException("closed by the other end");
    }
    return read;
  }
}
