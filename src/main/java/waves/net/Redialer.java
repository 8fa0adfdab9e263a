package waves.net;

import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection to an address, dialling again whenever it ends. */
public final class Redialer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Redialer.class);
  private static final long FIRST_WAIT_MS = 100;
  private static final long REFUSED_WAIT_MS = 400;
  private static final long PRESSED_WAIT_MS = 30;
  private static final int QUICK_DIALS = 100;
  private static final long LONGEST_WAIT_MS = 1_000;

  private final Thread thread;

  private Redialer(Thread thread) {
    this.thread = thread;
  }

  /** Starts dialling, from a local address if one is given. */
  public static Redialer start(
      SSLContext context,
      @Nullable InetAddress from,
      Address address,
      SecureSocket.Handler handler) {
    return start(context, from, address, handler, () -> false);
  }

  /**
   * While {@code pressed}, it tries a closed port far more often than others do, and asks to go
   * ahead of them in the server's {@link HandshakeQueue}.
   */
  public static Redialer start(
      SSLContext context,
      @Nullable InetAddress from,
      Address address,
      SecureSocket.Handler handler,
      BooleanSupplier pressed) {
    return new Redialer(
        Thread.ofVirtual()
            .name("redialer")
            .start(() -> run(context, from, address, handler, pressed)));
  }

  /** Stops dialling. Interrupting a virtual thread closes the socket that it waits on. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private static void run(
      SSLContext context,
      @Nullable InetAddress from,
      Address address,
      SecureSocket.Handler handler,
      BooleanSupplier pressed) {
    long waitMs = FIRST_WAIT_MS;
    String lastFailure = "";
    int refusals = 0;
    while (true) {
      long dialledAt = System.nanoTime();
      try (SecureSocket socket =
          SecureSocket.dial(
              context, new Socket(Proxy.NO_PROXY), from, address, pressed.getAsBoolean())) {
        handler.serve(socket);
        lastFailure = "";
        refusals = 0;
        if (System.nanoTime() - dialledAt > LONGEST_WAIT_MS * 1_000_000) {
          waitMs = FIRST_WAIT_MS;
        }
      } catch (IOException e) {
        if (e instanceof ConnectException && pressed.getAsBoolean()) {
          waitMs = PRESSED_WAIT_MS;
        } else if (e instanceof ConnectException && refusals++ < QUICK_DIALS) {
          // A refusal costs both ends next to nothing, and a stopped guest may wait for this dial.
          waitMs = Math.min(waitMs, REFUSED_WAIT_MS);
        }
        if (!e.toString().equals(lastFailure)) {
          lastFailure = e.toString();
          LOG.warn("cannot reach {}: {}", address, lastFailure);
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(waitMs / 2, waitMs));
      } catch (InterruptedException e) {
        return;
      }
      waitMs = Math.min(2 * waitMs, LONGEST_WAIT_MS);
    }
  }
}
