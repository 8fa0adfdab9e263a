package waves.scheduler.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;
import waves.net.DescriptorBudget;

/**
 * Accepts the API's connections. One that is beyond its address's share or rate is closed before
 * its handshake. That costs almost nothing, so a flood never fills the kernel's queue, in which
 * everybody else would wait behind it.
 */
final class ApiConnector extends ServerConnector {
  static final int MAX_CONNECTIONS = 2048;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration IDLE_TIMEOUT_WHEN_FULL = Duration.ofSeconds(1);
  private static final Duration BEFORE_REFUSAL = Duration.ofSeconds(30);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  /** What a handshake costs its address if it was only for a connection too many. */
  private static final Duration WASTED_HANDSHAKE = Duration.ofMillis(100);

  private final ConnectionShares<SelectableChannel> shares =
      new ConnectionShares<>(MAX_CONNECTIONS, DescriptorBudget.PROCESS);

  /** A handshake takes up to 12 ms of a processor. */
  private final ClientRate handshakes =
      new ClientRate(100, Duration.ofSeconds(3), "handshakes", System::nanoTime);

  ApiConnector(Server server, ConnectionFactory... protocols) {
    super(server, 1, 1, protocols);
    setIdleTimeout(IDLE_TIMEOUT.toMillis());
    setAcceptQueueSize(MAX_CONNECTIONS);
    var limit = new NetworkConnectionLimit(MAX_CONNECTIONS, this);
    limit.setEndPointIdleTimeout(IDLE_TIMEOUT_WHEN_FULL.toMillis());
    addBean(limit);
    getSelectorManager()
        .addEventListener(
            new SelectorManager.AcceptListener() {
              @Override
              public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
                shares.closed(channel);
              }

              @Override
              public void onClosed(SelectableChannel channel) {
                shares.closed(channel);
              }
            });
  }

  /** Refuses a request, and closes its connection, if that is one too many for its client. */
  static void requireShare(Context context) {
    ConnectionMetaData connection = JavalinInternals.connection(context);
    EndPoint socket = connection.getConnection().getEndPoint();
    while (socket instanceof EndPoint.Wrapper tls) {
      socket = tls.unwrap();
    }
    String client = ApiGate.client(context);
    var connector = (ApiConnector) connection.getConnector();
    var channel = (SocketChannel) socket.getTransport();
    // A follower's connections serve all its clients.
    if (!ApiGate.isForwarded(context) && !connector.shares.claim(channel, client)) {
      connector.handshakes.charge(addressOf(channel), WASTED_HANDSHAKE);
      context.header(Header.CONNECTION, "close");
      throw new HttpRefusal(
          HttpStatus.TOO_MANY_REQUESTS,
          "Too many connections from " + client + ". Use those that are open, or close some.");
    }
  }

  @Override
  public void accept(int acceptor) throws IOException {
    if (!(getTransport() instanceof ServerSocketChannel listener) || !listener.isOpen()) {
      return;
    }
    SocketChannel channel = listener.accept();
    String address = addressOf(channel);
    Optional<Duration> wait =
        shares.admit(channel, address) ? handshakes.book(address, LONGEST_WAIT) : Optional.empty();
    if (wait.isEmpty()) {
      refuse(channel);
    } else if (wait.get().isZero()) {
      serve(channel);
    } else {
      getScheduler().schedule(() -> serve(channel), wait.get());
    }
  }

  @Override
  protected void doStop() throws Exception {
    super.doStop();
    shares.all().forEach(this::drop);
  }

  private static String addressOf(SocketChannel channel) {
    return channel.socket().getInetAddress().getHostAddress();
  }

  private void serve(SocketChannel channel) {
    try {
      channel.configureBlocking(false);
      configure(channel.socket());
      getSelectorManager().accept(channel);
    } catch (IOException closed) {
      drop(channel);
    }
  }

  /** A client that dials again at once would turn quick refusals into a greater flood. */
  private void refuse(SocketChannel channel) {
    if (shares.setAside(channel)) {
      getScheduler().schedule(() -> drop(channel), BEFORE_REFUSAL);
    } else {
      drop(channel);
    }
  }

  private void drop(SelectableChannel channel) {
    IO.close(channel);
    shares.closed(channel);
  }
}
