package waves.agent.stream;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.SecureSocket;

/**
 * One thread that serves many connections and never blocks on any. Waking a thread costs more than
 * a small frame does, so when one connection's time has come, those that are nearly due go with it,
 * and from then on they stay in step. With many frames to carry it also stops waking for each
 * arrival, and looks at its sockets once a tick.
 */
final class Pump {
  /** One end of a lane. Both calls come on the pump's thread. */
  interface Client {
    /**
     * Does what can be done without waiting, and tells the seat when to come back.
     *
     * @param tick what is nearly due should go now
     */
    void serve(Seat seat, boolean readable, boolean tick) throws IOException;

    /** Must close the connection. */
    void failed(IOException cause);

    /** The stream that it belongs to. Any thread may ask. */
    Closeable stream();
  }

  /** A selector counts in milliseconds. Longer waits are rounded up, and shorter ones are exact. */
  private static final double ROUNDED_FROM_MS = 4;

  private static final double SHORTEST_NAP_S = 0.0001;

  /** A tick makes answers late, so it must save this many wake-ups. */
  private static final double LEAST_WAKES_A_TICK = 3;

  /** Only a stuck pump takes this long, and the agent's other guests must not wait for it. */
  private static final Duration RESET_LIMIT = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(Pump.class);

  private final Pumps pumps;
  private final DoubleSupplier clock;
  private final Selector selector = Selector.open();
  private final TlsChannel.Scratch scratch;
  private final List<Seat> seats = new CopyOnWriteArrayList<>();
  private final Consumer<SelectionKey> onReady = key -> ((Seat) key.attachment()).ready();
  private final Thread thread = StreamThreads.named("pump").unstarted(this::run);
  private volatile boolean ticking;
  private boolean busy;
  private double tickedAtS = Double.NEGATIVE_INFINITY;

  Pump(Pumps pumps, DoubleSupplier clock, int scale) throws IOException {
    scratch = TlsChannel.Scratch.forFrames(scale);
    this.pumps = pumps;
    this.clock = clock;
  }

  int seatCount() {
    return seats.size();
  }

  boolean serves(Closeable stream) {
    return seats.stream().anyMatch(seat -> seat.client.stream().equals(stream));
  }

  Seat seat(TlsChannel channel, Client client) throws IOException {
    var seat = new Seat(channel, client);
    seats.add(seat);
    seat.poke();
    return seat;
  }

  void start() {
    thread.start();
  }

  private void run() {
    try {
      while (!seats.isEmpty() || !pumps.retire(this)) {
        turn();
      }
      selector.close();
    } catch (IOException | RuntimeException | Error e) {
      pumps.forget(this);
      SecureSocket.closeQuietly(selector);
      var cause = new IOException("its pump has died: " + e, e);
      seats.forEach(seat -> seat.evict(cause));
      LOG.error("a pump has died", e);
    }
  }

  private void turn() throws IOException {
    double dueAtS = Double.POSITIVE_INFINITY;
    double tickS = Double.POSITIVE_INFINITY;
    double wakesPerS = 0;
    for (Seat seat : seats) {
      dueAtS = Math.min(dueAtS, seat.dueAtS);
      tickS = Math.min(tickS, seat.patienceS);
      wakesPerS += seat.wakesPerS;
    }
    ticking = busy && tickS * wakesPerS >= LEAST_WAKES_A_TICK;
    if (ticking) {
      dueAtS = Math.min(dueAtS, tickedAtS + tickS);
    }
    boolean poked = false;
    for (Seat seat : seats) {
      poked |= seat.poked || (seat.wanted && !ticking);
    }
    double waitS = dueAtS - clock.getAsDouble();
    if (poked) {
      selector.selectNow(onReady);
    } else if (ticking || waitS < 1e-3) {
      nap(waitS);
    } else {
      double ms = waitS * 1e3;
      selector.select(onReady, (long) (ms < ROUNDED_FROM_MS ? ms : Math.ceil(ms)));
    }
    double nowS = clock.getAsDouble();
    boolean tick = nowS >= dueAtS;
    if (tick || !busy) {
      tickedAtS = nowS;
      busy = false;
    }
    for (Seat seat : seats) {
      boolean due = tick && nowS >= seat.earliestAtS;
      if (due || seat.poked || seat.wanted || seat.selected) {
        busy = true;
        seat.serve(tick);
      }
    }
  }

  /** Sleeps through whatever arrives, though not through a poke. */
  private void nap(double seconds) throws IOException {
    if (seconds > 0) {
      LockSupport.parkNanos((long) (Math.max(seconds, SHORTEST_NAP_S) * 1e9));
    }
    selector.selectNow(onReady);
  }

  /** A connection's place at a pump. */
  final class Seat {
    private final TlsChannel channel;
    private final Client client;
    private final SelectionKey key;
    private final CountDownLatch left = new CountDownLatch(1);
    private volatile boolean poked;
    private volatile boolean wanted;
    private boolean selected;
    private double earliestAtS = Double.POSITIVE_INFINITY;
    private double dueAtS = Double.POSITIVE_INFINITY;
    private double wakesPerS;
    private double patienceS = Double.POSITIVE_INFINITY;

    private Seat(TlsChannel channel, Client client) throws IOException {
      this.channel = channel;
      this.client = client;
      key = channel.register(selector, scratch, this);
    }

    /** Has the client served soon. Any thread may call it, and must after closing the channel. */
    void poke() {
      if (!poked) {
        poked = true;
        selector.wakeup();
        LockSupport.unpark(thread);
      }
    }

    /** As {@link #poke}, but a pump that is ticking sleeps on. */
    void pokeByNextTick() {
      wanted = true;
      if (!ticking) {
        poke();
      }
    }

    /** Waits until the kernel has a closed channel's reset, which a selector puts off. */
    void awaitReset() {
      if (!Uninterruptibles.awaitUninterruptibly(left, RESET_LIMIT)) {
        LOG.error("a pump has not closed a connection within {} ms", RESET_LIMIT.toMillis());
      }
    }

    /** Fails the connection of a pump whose selector is closed, so that it is dialled afresh. */
    private void evict(IOException cause) {
      try {
        client.failed(cause);
      } catch (RuntimeException | Error e) {
        cause.addSuppressed(e);
      }
      left.countDown();
    }

    /** Asks to be served at the later time, or from the earlier one on beside another client. */
    void comeBack(double earliestAtS, double dueAtS) {
      this.earliestAtS = earliestAtS;
      this.dueAtS = dueAtS;
    }

    /**
     * Says how often it would wake the pump, and for how long what arrives for it may lie unread.
     * One stream's lanes are in step, and share their wake-ups.
     */
    void expect(double wakesPerS, double patienceS) {
      this.wakesPerS = wakesPerS;
      this.patienceS = patienceS;
    }

    private void ready() {
      selected = true;
    }

    private void serve(boolean tick) throws IOException {
      boolean readable = selected;
      selected = false;
      poked = false;
      wanted = false;
      try {
        if (key.isValid()) {
          client.serve(this, readable, tick);
          key.interestOps(channel.interest());
        }
      } catch (IOException e) {
        client.failed(e);
      } catch (CancelledKeyException closedMeanwhile) {
        poked = true;
      } catch (RuntimeException e) {
        client.failed(new IOException(e));
      }
      if (!key.isValid()) {
        key.cancel();
        selector.selectNow(onReady);
        seats.remove(this);
        left.countDown();
      }
    }
  }
}
