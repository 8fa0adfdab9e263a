package waves.agent.stream;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import waves.net.Address;
import waves.net.SecureSocket;

/** A link for tests: it counts what a source sends, and can stall or reset its connections. */
final class Tap implements Closeable {
  final AtomicLong sentBytes = new AtomicLong();
  final AtomicLong connections = new AtomicLong();

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<Boolean> flowing = CompletableFuture.completedFuture(true);

  private volatile long delayNanos;

  Tap(int destinationPort) throws IOException {
    Thread.startVirtualThread(() -> accept(destinationPort));
  }

  /** Its connections offer the source no larger a window. */
  Tap(int destinationPort, int windowBytes) throws IOException {
    this(destinationPort);
    server.setReceiveBufferSize(windowBytes);
  }

  Route route(String link, int mtu) {
    return new Route(link, new Address("127.0.0.1", server.getLocalPort()), mtu);
  }

  /** Each way. */
  void delay(Duration by) {
    delayNanos = by.toNanos();
  }

  void stall() {
    flowing = new CompletableFuture<>();
  }

  void heal() {
    flowing.complete(true);
  }

  void reset() {
    sockets.forEach(SecureSocket::closeQuietly);
  }

  @Override
  public void close() throws IOException {
    server.close();
    reset();
    heal();
  }

  private void accept(int destinationPort) {
    try {
      while (true) {
        Socket source = server.accept();
        Socket destination = new Socket(InetAddress.getLoopbackAddress(), destinationPort);
        sockets.addAll(List.of(source, destination));
        connections.incrementAndGet();
        Thread.startVirtualThread(() -> relay(source, destination, sentBytes));
        Thread.startVirtualThread(() -> relay(destination, source, new AtomicLong()));
      }
    } catch (IOException closed) {
      reset();
    }
  }

  private void relay(Socket from, Socket to, AtomicLong count) {
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int read = 0; read >= 0; read = from.getInputStream().read(buffer)) {
        count.addAndGet(read);
        flowing.join();
        LockSupport.parkNanos(delayNanos);
        to.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException reset) {
      sockets.remove(from);
    }
  }
}
