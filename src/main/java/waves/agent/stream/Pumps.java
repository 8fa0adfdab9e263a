package waves.agent.stream;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleSupplier;

/** An agent's pumps: as few as its open connections need, and none while it is idle. */
final class Pumps {
  /** A hypervisor's one channel gives no more than this many can carry. */
  static final int MOST_A_STREAM = 2;

  private final int scale;
  private final DoubleSupplier clock;
  private final List<Pump> running = new ArrayList<>();

  Pumps(int scale, DoubleSupplier clock) {
    this.scale = scale;
    this.clock = clock;
  }

  /** Has a connection served from now until it is closed. */
  synchronized Pump.Seat seat(TlsChannel channel, Pump.Client client) throws IOException {
    for (Pump pump : running) {
      if (pump.seatCount() < scale) {
        return pump.seat(channel, client);
      }
    }
    List<Pump> own = running.stream().filter(pump -> pump.serves(client.stream())).toList();
    if (own.size() >= MOST_A_STREAM) {
      return Collections.min(own, Comparator.comparingInt(Pump::seatCount)).seat(channel, client);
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
}
