package waves.net;

import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection to a peer, dialling again whenever it ends. */
public final class Redialer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Redialer.class);
  private static final long FIRST_WAIT_MS = 100;
  private static final long MOVING_WAIT_MS = 400;
  private static final long STOPPED_WAIT_MS = 30;
  private static final int QUICK_DIALS = 100;
  private static final long LONGEST_WAIT_MS = 1_000;

  private final SSLContext context;
  private final @Nullable InetAddress from;

  private final SecureSocket.Handler handler;
  private final Semaphore hurried = new Semaphore(0);
  private final Thread thread = Thread.ofVirtual().name("redialer").unstarted(this::run);
  private volatile DialPriority need;
  private volatile List<Address> alternatives = List.of();

  /** The address that last worked, or else the first that was given. */
  private Address proven;

  /** A dial that was made while idle, and may be waiting behind every other idle peer. */
  private final AtomicReference<@Nullable Socket> idleDial = new AtomicReference<>();

  private Redialer(
      SSLContext context,
      @Nullable InetAddress from,
      Address address,
      SecureSocket.Handler handler,
      DialPriority need) {
    this.context = context;
    this.from = from;
    proven = address;
    this.handler = handler;
    this.need = need;
  }

  /** Starts dialling, from a local address if one is given. */
  public static Redialer start(
      SSLContext context,
      @Nullable InetAddress from,
      Address address,
      SecureSocket.Handler handler,
      DialPriority need) {
    var redialer = new Redialer(context, from, address, handler, need);
    redialer.thread.start();
    return redialer;
  }

  /**
   * The greater the need, the more often it tries a closed port, and the further ahead it goes in
   * the server's {@link HandshakeQueue}. Called from one thread.
   */
  public void setNeed(DialPriority now) {
    boolean greater = now.compareTo(need) < 0;
    need = now;
    if (greater) {
      hurried.release();
      Socket waiting = idleDial.getAndSet(null);
      if (waiting != null) {
        SecureSocket.closeQuietly(waiting);
      }
    }
  }

  /** Sets where else the peer may be. These are tried in turn when a dial fails. */
  public void setAlternatives(Collection<Address> addresses) {
    alternatives = List.copyOf(addresses);
  }

  /** Stops dialling. Interrupting a virtual thread closes the socket that it waits on. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private Address addressAfter(int failures) {
    List<Address> all = Stream.concat(Stream.of(proven), alternatives.stream()).distinct().toList();
    return all.get(Math.floorMod(failures, all.size()));
  }

  private SecureSocket dial(Address address) throws IOException {
    Socket tcp = SocketChannel.open().socket();
    hurried.drainPermits();
    idleDial.set(tcp);
    DialPriority stated = need;
    if (stated != DialPriority.IDLE) {
      idleDial.set(null);
    }
    try {
      return SecureSocket.dial(context, tcp, from, address, stated);
    } finally {
      idleDial.set(null);
    }
  }

  private void run() {
    long waitMs = FIRST_WAIT_MS;
    String lastFailure = "";
    int refusals = 0;
    int failures = 0;
    while (true) {
      long dialledAt = System.nanoTime();
      Address address = addressAfter(failures++);
      try (SecureSocket socket = dial(address)) {
        proven = address;
        failures = 0;
        handler.serve(socket);
        hurried.drainPermits();
        lastFailure = "";
        refusals = 0;
        if (System.nanoTime() - dialledAt > LONGEST_WAIT_MS * 1_000_000) {
          waitMs = FIRST_WAIT_MS;
        }
      } catch (IOException e) {
        if (e instanceof ConnectException && need == DialPriority.STOPPED_GUEST) {
          waitMs = STOPPED_WAIT_MS;
        } else if (e instanceof ConnectException
            && need == DialPriority.MOVING
            && refusals++ < QUICK_DIALS) {
          waitMs = Math.min(waitMs, MOVING_WAIT_MS);
        }
        if (address.equals(proven) && !e.toString().equals(lastFailure)) {
          lastFailure = e.toString();
          LOG.warn("cannot reach {}: {}", address, lastFailure);
        }
      }
      try {
        long drawnMs = ThreadLocalRandom.current().nextLong(waitMs / 2, waitMs);
        var _ = hurried.tryAcquire(drawnMs, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        return;
      }
      waitMs = Math.min(2 * waitMs, LONGEST_WAIT_MS);
    }
  }
}
