package waves.net;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A TCP connection on which both ends have shown a trusted certificate. */
public final class SecureSocket implements Closeable {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private final Socket tcp;
  private final boolean dialled;
  private final InputStream in;
  private final OutputStream out;
  private final TlsStreams streams;
  private final SSLEngine engine;
  private final DialPriority need;
  private final Identity peer;
  private final Certificate[] chain;

  private SecureSocket(Socket tcp, TlsStreams streams, SSLEngine engine, DialPriority need)
      throws IOException {
    this.need = need;
    this.tcp = tcp;
    this.streams = streams;
    this.engine = engine;
    dialled = engine.getUseClientMode();
    in = streams.in(engine);
    out = streams.out(engine);
    peer = Identity.of(engine.getSession());
    chain = engine.getSession().getPeerCertificates();
  }

  /**
   * Connects a new socket, and closes it on failure.
   *
   * @param from the local address to dial from, or null to leave that to the routes
   */
  static SecureSocket dial(
      SSLContext context, Socket tcp, @Nullable InetAddress from, Address to, DialPriority need)
      throws IOException {
    try {
      if (from != null) {
        tcp.bind(new InetSocketAddress(from, 0));
      }
      tcp.connect(to.resolve(), CONNECT_TIMEOUT_MS);
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(true);
      SSLParameters parameters = Credentials.parameters();
      parameters.setApplicationProtocols(new String[] {need.protocol()});
      engine.setSSLParameters(parameters);
      TlsStreams streams = streams(tcp);
      TlsStreams.Worker ownThread =
          work -> await(work, Thread.ofPlatform().daemon().name("handshake")::start);
      streams.shakeHands(engine, ownThread, ownThread);
      return new SecureSocket(tcp, streams, engine, need);
    } catch (IOException e) {
      closeQuietly(tcp);
      throw e;
    }
  }

  /** Asks for an engine only once the peer's turn has come. */
  static SecureSocket accept(Supplier<SSLEngine> engines, Socket tcp, HandshakeQueue queue)
      throws IOException {
    TlsStreams streams = streams(tcp);
    DialPriority need = DialPriority.statedIn(streams.peek());
    long cameAt = queue.awaitUse(need);
    SSLEngine engine = engines.get();
    streams.shakeHands(
        engine, work -> queue.begin(need, cameAt, work), work -> queue.resume(need, work));
    return new SecureSocket(tcp, streams, engine, need);
  }

  private static TlsStreams streams(Socket tcp) throws IOException {
    tcp.setTcpNoDelay(true);
    tcp.setSoLinger(true, 0);
    tcp.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    return new TlsStreams(tcp);
  }

  /**
   * The executor must have threads that the kernel can set aside. A virtual one would keep its
   * carrier through all the curve arithmetic, and a switchover's messages would wait behind it.
   */
  static void await(TlsStreams.Arithmetic work, Executor executor) throws IOException {
    var task =
        new FutureTask<>(() -> {
          work.run();
          return true;
        });
    executor.execute(task);
    try {
      task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Whom the peer's certificate names. */
  public Identity peer() {
    return peer;
  }

  List<X509Certificate> chain() {
    return Stream.of(chain).map(X509Certificate.class::cast).toList();
  }

  /** Throws if the peer or its signer is among these. */
  void check(Revocations revocations) throws IOException {
    try {
      revocations.check(chain);
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  DialPriority need() {
    return need;
  }

  boolean dialled() {
    return dialled;
  }

  /** From now on its streams cannot be used, and nothing waits. */
  SelectionKey register(Selector selector, Object attachment) throws IOException {
    return tcp.getChannel().configureBlocking(false).register(selector, 0, attachment);
  }

  void readNow(TlsStreams.Reader reader) throws IOException {
    streams.readNow(tcp.getChannel(), engine, reader);
  }

  /** Takes up to a record's worth, for {@link #flushNow} to send. */
  void seal(ByteBuffer plain) throws IOException {
    streams.seal(engine, plain);
  }

  /** Returns whether all that was sealed has been sent. */
  boolean flushNow() throws IOException {
    return streams.flushNow(tcp.getChannel());
  }

  public InputStream in() {
    return in;
  }

  public OutputStream out() {
    return out;
  }

  InetAddress peerAddress() {
    return tcp.getInetAddress();
  }

  /** Makes a read fail after this long without a byte; 0 waits for ever. */
  public void readTimeoutMs(int timeoutMs) throws IOException {
    tcp.setSoTimeout(timeoutMs);
  }

  /** Resets the connection without blocking: the kernel sends none of what it still holds. */
  @Override
  public void close() {
    closeQuietly(tcp);
  }

  @Override
  public String toString() {
    return peer + " at " + tcp.getRemoteSocketAddress();
  }

  /** Closes something that is of no more use whether or not closing it succeeds. */
  public static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(SecureSocket.class).debug("close failed", e);
    }
  }

  /** Uses a socket for as long as it lasts. The caller closes it afterwards. */
  @FunctionalInterface
  public interface Handler {
    void serve(SecureSocket socket) throws IOException;
  }
}
