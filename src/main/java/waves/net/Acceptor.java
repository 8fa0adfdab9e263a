package waves.net;

import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on a port, and serves each peer with a trusted certificate on a thread of its own. */
public final class Acceptor implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ServerSocket server;
  private final int maxConnections;
  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private int readAheadBytes = 512;
  private HandshakeQueue handshakes;

  /** Binds the port. Peers wait in the backlog until {@link #start}. */
  public Acceptor(Address address, int maxConnections) throws IOException {
    this.maxConnections = maxConnections;
    handshakes = new HandshakeQueue(maxConnections, () -> false, () -> false);
    server = new ServerSocket();
    try {
      server.setReuseAddress(true);
      server.bind(address.resolve(), maxConnections);
    } catch (IOException e) {
      server.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  public int port() {
    return server.getLocalPort();
  }

  /** Reads this much from the kernel at a time. TLS by itself makes two reads for every record. */
  public Acceptor readAhead(int bytes) {
    readAheadBytes = bytes;
    return this;
  }

  /** Makes peers wait their turn for a handshake. */
  public Acceptor handshakesIn(HandshakeQueue queue) {
    handshakes = queue;
    return this;
  }

  /** Starts serving. A peer past the connection limit is closed at once. */
  public void start(SSLContext context, ThreadFactory threads, SecureSocket.Handler handler) {
    Thread.ofVirtual().name("acceptor").start(() -> accept(context, threads, handler));
  }

  /** Stops listening, and closes every connection. */
  @Override
  public void close() {
    SecureSocket.closeQuietly(server);
    open.forEach(SecureSocket::closeQuietly);
  }

  private void accept(SSLContext context, ThreadFactory threads, SecureSocket.Handler handler) {
    while (!server.isClosed()) {
      try {
        Socket tcp = server.accept();
        if (open.size() >= maxConnections) {
          LOG.warn("refused {}: {} connections are open", tcp.getInetAddress(), maxConnections);
          tcp.close();
        } else {
          open.add(tcp);
          threads.newThread(() -> serve(context, tcp, handler)).start();
        }
      } catch (IOException e) {
        if (!server.isClosed()) {
          LOG.warn("cannot accept on port {}: {}", port(), e.toString());
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    }
  }

  private void serve(SSLContext context, Socket tcp, SecureSocket.Handler handler) {
    try (tcp) {
      if (!server.isClosed()) {
        handler.serve(SecureSocket.accept(context, tcp, readAheadBytes, handshakes));
      }
    } catch (IOException e) {
      LOG.info("dropped {}: {}", tcp.getRemoteSocketAddress(), e.toString());
    } finally {
      open.remove(tcp);
    }
  }
}
