package waves.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A TCP connection on which both ends have shown a trusted certificate. */
public final class SecureSocket implements Closeable {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  /** Offered as an application protocol, so that it shows in the hello. No server selects it. */
  private static final String PRESSED = "waves-pressed";

  private static final int RECORD_HEADER_BYTES = 5;
  private static final int HANDSHAKE_RECORD = 22;

  /** The offer comes well within this much of a hello. */
  private static final int MOST_PEEKED_BYTES = 512;

  private final Socket tcp;
  private final SSLSocket tls;
  private final Identity peer;

  private SecureSocket(Socket tcp, Socket layered, boolean pressed) throws IOException {
    this.tcp = tcp;
    this.tls = (SSLSocket) layered;
    tcp.setTcpNoDelay(true);
    tcp.setSoLinger(true, 0);
    tcp.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    SSLParameters parameters = Credentials.parameters();
    if (pressed) {
      parameters.setApplicationProtocols(new String[] {PRESSED});
    }
    tls.setSSLParameters(parameters);
    shakeHands();
    peer = Identity.of(tls.getSession());
  }

  /**
   * Runs on a thread that the kernel can set aside. A virtual one would keep its carrier through
   * all the curve arithmetic, and the messages of a switchover would wait behind it.
   */
  private void shakeHands() throws IOException {
    var handshake =
        new FutureTask<>(() -> {
          tls.startHandshake();
          return true;
        });
    Thread.ofPlatform().daemon().name("handshake").start(handshake);
    try {
      handshake.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /**
   * Connects a new socket, and closes it on failure.
   *
   * @param from the local address to dial from, or null to leave that to the routes
   */
  public static SecureSocket dial(
      SSLContext context, Socket tcp, @Nullable InetAddress from, Address to) throws IOException {
    return dial(context, tcp, from, to, false);
  }

  static SecureSocket dial(
      SSLContext context, Socket tcp, @Nullable InetAddress from, Address to, boolean pressed)
      throws IOException {
    try {
      if (from != null) {
        tcp.bind(new InetSocketAddress(from, 0));
      }
      tcp.connect(to.resolve(), CONNECT_TIMEOUT_MS);
      String host = tcp.getInetAddress().getHostAddress();
      return new SecureSocket(
          tcp, context.getSocketFactory().createSocket(tcp, host, to.port(), true), pressed);
    } catch (IOException e) {
      closeQuietly(tcp);
      throw e;
    }
  }

  static SecureSocket accept(
      SSLContext context, Socket tcp, int readAheadBytes, HandshakeQueue queue) throws IOException {
    var in = new BufferedInputStream(tcp.getInputStream(), readAheadBytes);
    tcp.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    return queue.inTurn(
        isPressed(in),
        () -> new SecureSocket(tcp, context.getSocketFactory().createSocket(tcp, in, true), false));
  }

  /** Looks at the hello and leaves it unread. TLS would only tell once it had begun the work. */
  private static boolean isPressed(BufferedInputStream in) throws IOException {
    in.mark(MOST_PEEKED_BYTES);
    byte[] header = in.readNBytes(RECORD_HEADER_BYTES);
    int length =
        header.length == RECORD_HEADER_BYTES && header[0] == HANDSHAKE_RECORD
            ? ByteBuffer.wrap(header).getChar(RECORD_HEADER_BYTES - Character.BYTES)
            : 0;
    byte[] hello = in.readNBytes(Math.min(length, MOST_PEEKED_BYTES - RECORD_HEADER_BYTES));
    in.reset();
    return new String(hello, ISO_8859_1).contains(PRESSED);
  }

  /** Whom the peer's certificate names. */
  public Identity peer() {
    return peer;
  }

  /** Throws if the peer's certificate is among these. */
  void check(Revocations revocations) throws IOException {
    try {
      revocations.check((X509Certificate) tls.getSession().getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  boolean dialled() {
    return tls.getUseClientMode();
  }

  public InputStream in() throws IOException {
    return tls.getInputStream();
  }

  /** Whether more has arrived from the peer, though it may be only part of a TLS record. */
  public boolean hasUnread() throws IOException {
    return tcp.getInputStream().available() > 0;
  }

  public OutputStream out() throws IOException {
    return tls.getOutputStream();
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
