package waves.agent.stream;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/** An agent's pumps: as few as its open connections need, and none while it is idle. */
final class Pumps {
  /**
   * A call to the hypervisor that takes longer than this is slow, and a pump's thread is replaced
   * within twice this. That is less than the least margin of a lease.
   */
  static final double PROMPT_CALL_S = 0.002;

  /**
   * After a slow call, or once it has fallen behind, a pump leaves the hypervisor to the channel's
   * own thread for this long.
   */
  static final double WARY_S = 0.02;

  /** The watch ends after so many looks in a row have found no errand. */
  private static final int MOST_IDLE_LOOKS = 50;

  private final int scale;
  private final DoubleSupplier clock;
  private final List<Pump> running = new CopyOnWriteArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();

  Pumps(int scale, DoubleSupplier clock) {
    this.scale = scale;
    this.clock = clock;
  }

  /** Has a connection served from now until it is closed, by the one pump of its channel. */
  synchronized Pump.Seat seat(TlsChannel channel, Pump.Client client) throws IOException {
    for (Pump pump : running) {
      if (pump.serves(client.channel())) {
        return pump.seat(channel, client);
      }
    }
    for (Pump pump : running) {
      if (pump.seatCount() < scale) {
        return pump.seat(channel, client);
      }
    }
    var pump = new Pump(this, clock, scale);
    running.add(pump);
    try {
      return pump.seat(channel, client);
    } finally {
      pump.start();
    }
  }

  synchronized void forget(Pump pump) {
    running.remove(pump);
  }

  /** Returns whether the pump may end: it is empty, and gets no more connections. */
  synchronized boolean retire(Pump pump) {
    return pump.seatCount() == 0 && running.remove(pump);
  }

  /** An errand has begun. */
  void watchErrands() {
    if (!watching.get() && watching.compareAndSet(false, true)) {
      StreamThreads.named("errand-watch").start(this::watch);
    }
  }

  private void watch() {
    do {
      for (int idleLooks = 0; idleLooks < MOST_IDLE_LOOKS; idleLooks = look() ? 0 : idleLooks + 1) {
        LockSupport.parkNanos((long) (PROMPT_CALL_S * 1e9));
      }
      watching.set(false);
      // An errand that began just now has started no watch of its own.
    } while (running.stream().anyMatch(Pump::isOnErrand) && watching.compareAndSet(false, true));
  }

  private boolean look() {
    boolean any = false;
    for (Pump pump : running) {
      any |= pump.replaceThreadIfStuck();
    }
    return any;
  }
}
