package waves.net;

import com.google.common.util.concurrent.RateLimiter;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ClientAuth;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.thirdparty.io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.DescriptorBudget.Use;

/**
 * Listens on a port, and serves each peer with a trusted certificate on a thread of its own. Its
 * TLS is the BoringSSL that comes with Ratis, whose handshakes cost a quarter of the JDK's and need
 * no warming up: see journal/handshakes.md.
 */
public final class Acceptor implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double LOG_LINES_PER_S = 20;

  private final int maxConnections;
  private final ServerSocket server;
  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private final Strangers strangers = new Strangers();

  /** A crowd that is turned away dials again and again, and would fill the log. */
  private final RateLimiter logLines = RateLimiter.create(LOG_LINES_PER_S);

  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("chains").factory());

  private HandshakeQueue handshakes;
  private @Nullable Path verifiedChains;

  /** Binds the port. Peers wait in the backlog until {@link #start}. */
  public Acceptor(Address address, int maxConnections) throws IOException {
    this.maxConnections = maxConnections;
    handshakes = new HandshakeQueue(1, () -> false, () -> false);
    server = ServerSocketChannel.open().socket();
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

  /** How many more peers it would take now. */
  long freePlaces() {
    return Math.min(maxConnections - open.size(), DescriptorBudget.PROCESS.free(Use.AGENT));
  }

  /** Makes peers wait their turn for a handshake. */
  public Acceptor handshakesIn(HandshakeQueue queue) {
    handshakes = queue;
    return this;
  }

  /** Keeps in this file which certificates have been verified, for quicker handshakes later. */
  public Acceptor rememberingIn(Path file) {
    verifiedChains = file;
    return this;
  }

  /** Starts serving. A peer past the connection limit is closed at once. */
  public void start(Credentials own, Predicate<Identity> accepted, SecureSocket.Handler handler)
      throws IOException {
    SslContext context =
        SslContextBuilder.forServer(own.keyManager())
            .trustManager(
                verifiedChains == null
                    ? own.trustManager(accepted)
                    : own.trustManager(accepted, verifiedChains, writer))
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(Credentials.parameters().getProtocols())
            .sslProvider(SslProvider.OPENSSL)
            .build();
    Thread.ofVirtual().name("acceptor").start(() -> accept(context, handler));
  }

  /** Stops listening, and closes every connection. */
  @Override
  public void close() {
    SecureSocket.closeQuietly(server);
    open.forEach(SecureSocket::closeQuietly);
    writer.shutdownNow();
  }

  private void accept(SslContext context, SecureSocket.Handler handler) {
    while (!server.isClosed()) {
      try {
        Socket tcp = server.accept();
        if (admit(tcp.getInetAddress())) {
          open.add(tcp);
          Thread.ofVirtual().name("peer").start(() -> serve(context, tcp, handler));
        } else {
          tcp.close();
        }
      } catch (IOException e) {
        if (!server.isClosed()) {
          LOG.warn("cannot accept on port {}: {}", port(), e.toString());
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    }
  }

  private boolean admit(InetAddress from) {
    long free = freePlaces();
    if (strangers.admit(from, free)) {
      if (DescriptorBudget.PROCESS.tryTake(Use.AGENT)) {
        return true;
      }
      strangers.left(from);
    }
    if (logLines.tryAcquire()) {
      LOG.warn("refused {}: {} connections are open, and {} more fit", from, open.size(), free);
    }
    return false;
  }

  private void serve(SslContext context, Socket tcp, SecureSocket.Handler handler) {
    var engine = new AtomicReference<SSLEngine>();
    try (tcp) {
      handler.serve(shakeHands(context, tcp, engine));
    } catch (IOException e) {
      if (logLines.tryAcquire()) {
        LOG.info("dropped {}: {}", tcp.getRemoteSocketAddress(), e.toString());
      }
    } finally {
      ReferenceCountUtil.release(engine.get());
      open.remove(tcp);
      DescriptorBudget.PROCESS.give(Use.AGENT);
    }
  }

  private SecureSocket shakeHands(SslContext context, Socket tcp, AtomicReference<SSLEngine> engine)
      throws IOException {
    InetAddress from = tcp.getInetAddress();
    try {
      strangers.awaitTurn(from);
      if (server.isClosed()) {
        throw new IOException("the port has been closed");
      }
      SecureSocket socket =
          SecureSocket.accept(
              () -> engine.updateAndGet(_ -> context.newEngine(ByteBufAllocator.DEFAULT)),
              tcp,
              handshakes);
      strangers.proved(from);
      return socket;
    } catch (IOException e) {
      if (engine.get() != null) {
        strangers.failed(from);
      }
      throw e;
    } finally {
      strangers.left(from);
    }
  }
}
