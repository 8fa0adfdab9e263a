package waves.agent.stream;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * One thread that serves many connections and never blocks on any. Waking a thread costs more than
 * a small frame does, so when one connection's time has come, those that are nearly due go with it,
 * and from then on they stay in step. And with many slow connections it looks at their sockets only
 * every few milliseconds.
 */
final class Pump {
  /** One end of a lane. Both calls come on the pump's thread. */
  interface Client {
    /** Does what can be done without waiting, and tells the seat when to come back. */
    void serve(Seat seat, boolean readable) throws IOException;

    /** Must close the connection. */
    void failed(IOException cause);
  }

  /** A selector counts in milliseconds. Longer waits are rounded up, and shorter ones are exact. */
  private static final double ROUNDED_FROM_MS = 4;

  private static final double SHORTEST_NAP_S = 0.0001;

  /** What arrives may wait for this share of the time between the quickest client's frames. */
  private static final double NAP_SHARE = 0.3;

  private static final double LONGEST_NAP_S = 0.003;

  /** A nap must gather this many frames. */
  private static final double LEAST_FRAMES_A_NAP = 2;

  private final Pumps pumps;
  private final DoubleSupplier clock;
  private final Selector selector = Selector.open();
  private final TlsChannel.Scratch scratch = TlsChannel.Scratch.forFrames();
  private final List<Seat> seats = new CopyOnWriteArrayList<>();
  private final Consumer<SelectionKey> onReady = key -> ((Seat) key.attachment()).ready();
  private final Thread thread = Thread.ofPlatform().daemon().name("pump").unstarted(this::run);
  private boolean busy;

  Pump(Pumps pumps, DoubleSupplier clock) throws IOException {
    this.pumps = pumps;
    this.clock = clock;
  }

  int seatCount() {
    return seats.size();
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
    try (selector) {
      while (!seats.isEmpty() || !pumps.retire(this)) {
        turn();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void turn() throws IOException {
    double dueAtS = Double.POSITIVE_INFINITY;
    double napS = LONGEST_NAP_S;
    double framesPerS = 0;
    for (Seat seat : seats) {
      dueAtS = Math.min(dueAtS, seat.poked ? Double.NEGATIVE_INFINITY : seat.dueAtS);
      napS = Math.min(napS, NAP_SHARE * seat.frameGapS);
      framesPerS += 1 / seat.frameGapS;
    }
    double waitS = dueAtS - clock.getAsDouble();
    if (busy && napS * framesPerS >= LEAST_FRAMES_A_NAP) {
      nap(Math.min(waitS, napS));
    } else if (waitS < 1e-3) {
      nap(waitS);
    } else {
      double ms = waitS * 1e3;
      selector.select(onReady, (long) (ms < ROUNDED_FROM_MS ? ms : Math.ceil(ms)));
    }
    busy = false;
    double nowS = clock.getAsDouble();
    boolean tick = nowS >= dueAtS;
    for (Seat seat : seats) {
      if (seat.poked || seat.selected || (tick && nowS >= seat.earliestAtS)) {
        busy = true;
        seat.serve();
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
    private final CompletableFuture<Boolean> left = new CompletableFuture<>();
    private volatile boolean poked;
    private boolean selected;
    private double earliestAtS = Double.POSITIVE_INFINITY;
    private double dueAtS = Double.POSITIVE_INFINITY;
    private double frameGapS = Double.POSITIVE_INFINITY;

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

    /** Waits until the kernel has a closed channel's reset, which a selector puts off. */
    void awaitReset() {
      left.join();
    }

    /** Asks to be served at the later time, or from the earlier one on beside another client. */
    void comeBack(double earliestAtS, double dueAtS) {
      this.earliestAtS = earliestAtS;
      this.dueAtS = dueAtS;
    }

    /** Says how far apart its frames are. A source's allowance lasts for twice that at least. */
    void framesEvery(double seconds) {
      frameGapS = seconds;
    }

    private void ready() {
      selected = true;
    }

    private void serve() throws IOException {
      boolean readable = selected;
      selected = false;
      poked = false;
      try {
        if (key.isValid()) {
          client.serve(this, readable);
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
        left.complete(true);
      }
    }
  }
}
