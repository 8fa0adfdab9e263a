package waves.agent.stream;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.SecureSocket;

/**
 * One thread that carries connections' bytes, and never blocks on a connection. A fast channel has
 * a pump to itself, which also reads or writes the hypervisor, as an <em>errand</em>. Its bytes
 * then stay on one core from socket to socket. If the hypervisor keeps that thread waiting, {@link
 * Pumps} gives the pump a new one, so leases, answers and resets never wait for a hypervisor for
 * long.
 *
 * <p>A lab's slow connections share a pump. Waking a thread costs more than a small frame does, so
 * when one connection's time has come, those that are nearly due go with it, and from then on they
 * stay in step. With many frames to carry it also stops waking for each arrival, and looks at its
 * sockets once a tick.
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

    /** The end of the stream's channel that it belongs to. Any thread may ask. */
    Object channel();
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

  /** It is odd while the thread is on an errand, and rises as one begins or ends. */
  private final AtomicLong errandMark = new AtomicLong();

  private long lastSeenMark;
  private volatile @Nullable Thread thread;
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

  boolean serves(Object channel) {
    return seats.stream().anyMatch(seat -> seat.client.channel().equals(channel));
  }

  Seat seat(TlsChannel channel, Client client) throws IOException {
    var seat = new Seat(channel, client);
    seats.add(seat);
    seat.poke();
    return seat;
  }

  void start() {
    StreamThreads.named("pump").start(this::run);
  }

  /**
   * Gives the pump a new thread, if its own is on the same errand as at the last call. Returns
   * whether any errand has been run since then. One thread calls it.
   */
  boolean replaceThreadIfStuck() {
    long mark = errandMark.get();
    boolean unchanged = mark == lastSeenMark;
    lastSeenMark = mark;
    if (unchanged && isOnErrand(mark) && errandMark.compareAndSet(mark, mark + 1)) {
      start();
    }
    return !unchanged;
  }

  boolean isOnErrand() {
    return isOnErrand(errandMark.get());
  }

  private static boolean isOnErrand(long mark) {
    return (mark & 1) == 1;
  }

  /** Returns false if the pump has been given another thread meanwhile. */
  private boolean runErrands() {
    for (Seat seat : seats) {
      if (seat.errand instanceof Runnable errand) {
        seat.errand = null;
        seat.poked = true;
        long mark = errandMark.incrementAndGet();
        pumps.watchErrands();
        errand.run();
        if (!errandMark.compareAndSet(mark, mark + 1)) {
          return false;
        }
      }
    }
    return true;
  }

  private void run() {
    thread = Thread.currentThread();
    try {
      while (!seats.isEmpty() || !pumps.retire(this)) {
        turn();
        if (!runErrands()) {
          return;
        }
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
    private @Nullable Runnable errand;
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

    /**
     * Has the pump's thread make a call to the hypervisor after this turn, and then serve the
     * client again. The call may block, must not throw, and must not use the connection.
     */
    void runErrand(Runnable call) {
      errand = call;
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
