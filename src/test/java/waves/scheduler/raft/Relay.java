package waves.scheduler.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import waves.net.Address;

/** The path from one replica to another. While it is cut it holds bytes back, as a network does. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Address target;
  private volatile boolean losesAnswers;
  private final AtomicLong forgottenAfterBytes = new AtomicLong(Long.MAX_VALUE);
  private boolean cut;

  Relay() throws IOException {
    Thread.startVirtualThread(this::accept);
  }

  Address address() {
    return new Address("localhost", listener.getLocalPort());
  }

  /** With no target, callers are turned away. */
  void leadTo(@Nullable Address target) {
    this.target = target;
  }

  synchronized void cut(boolean cut) {
    this.cut = cut;
    notifyAll();
  }

  /** Until the connections are broken. */
  void loseAnswers() {
    losesAnswers = true;
  }

  void breakConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    losesAnswers = false;
  }

  /** The first connection to carry this much stays open, and passes no more of the caller's. */
  void forgetConnectionThatCarries(long bytes) {
    forgottenAfterBytes.set(bytes);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    breakConnections();
    cut(false);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> serve(caller));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket caller) {
    Address to = target;
    try (caller;
        Socket callee = new Socket()) {
      if (to != null) {
        callee.connect(to.resolve());
        Thread.startVirtualThread(() -> copy(callee, caller, true));
        copy(caller, callee, false);
      }
    } catch (IOException refused) {
      // The caller sees its connection close.
    }
  }

  private void copy(Socket from, Socket to, boolean answers) {
    sockets.add(from);
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      long carried = 0;
      boolean forgotten = false;
      for (int n; (n = from.getInputStream().read(buffer)) >= 0; ) {
        awaitHealed();
        carried += n;
        long limit = forgottenAfterBytes.get();
        forgotten |= carried > limit && forgottenAfterBytes.compareAndSet(limit, Long.MAX_VALUE);
        if (!forgotten && !(answers && losesAnswers)) {
          to.getOutputStream().write(buffer, 0, n);
        }
      }
    } catch (IOException | InterruptedException ended) {
      // Both ends are closed.
    } finally {
      sockets.remove(from);
    }
  }

  private synchronized void awaitHealed() throws InterruptedException {
    while (cut) {
      wait();
    }
  }
}
