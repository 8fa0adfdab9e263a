package waves.lab.relay;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import waves.agent.stream.StreamThreads;
import waves.lab.relay.Wiring.Route;

/**
 * Relays many TCP connections on one thread, and delays those between the halls. A cut is silent,
 * as on a real network: neither end is told, and what was sent meanwhile lands when it heals,
 * unless its sender has reset the connection.
 */
public final class Relay implements AutoCloseable {
  /** The name of the thread that moves the bytes. */
  public static final String THREAD = "relay";

  private static final int BACKLOG = 4096;
  private static final long BUSY_TICK_MS = 1;
  private static final long IDLE_TICK_MS = 10;

  /** A selector counts in milliseconds, so shorter waits are naps of at most this. */
  private static final long NAP_NANOS = 250_000;

  private record Alarm(long atNanos, Circuit circuit) {}

  private final PriorityQueue<Alarm> alarms =
      new PriorityQueue<>((one, other) -> Long.signum(one.atNanos() - other.atNanos()));
  private final Wiring wiring;
  private final Selector selector = Selector.open();
  private final Thread thread;
  private final Set<Circuit> circuits = new LinkedHashSet<>();
  private final Set<Circuit> backlogged = new LinkedHashSet<>();
  private final boolean timed;
  private final Pipe.Pass pass;
  private volatile List<Cut> wantedCuts = List.of();
  private volatile boolean closing;
  private List<Cut> cuts = List.of();

  /** Listens on every route before it returns. */
  public Relay(Wiring wiring, RelayMeter meter) throws IOException {
    this.wiring = wiring;
    timed = !RelayMeter.OPEN.equals(meter);
    pass = new Pipe.Pass(meter, ByteBuffer.allocateDirect(Pipe.MOST_HELD_BYTES));
    try {
      for (Route route : wiring.routes()) {
        listen(route);
      }
    } catch (IOException e) {
      closeChannels();
      throw e;
    }
    thread = StreamThreads.named(THREAD).start(this::run);
  }

  /** Replaces the cuts in force. */
  public void cut(List<Cut> all) {
    wantedCuts = List.copyOf(all);
  }

  @Override
  public void close() {
    closing = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void listen(Route route) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, route);
    try {
      listener.bind(route.listen().resolve(), BACKLOG);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + route.listen() + ": " + e.getMessage(), e);
    }
  }

  private void run() {
    try {
      pass.sinceNanos = System.nanoTime();
      while (!closing) {
        turn();
      }
      circuits.forEach(circuit -> circuit.account(pass.meter));
      closeChannels();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void turn() throws IOException {
    boolean busy = !backlogged.isEmpty() || (timed && !circuits.isEmpty());
    long tickMs = busy ? BUSY_TICK_MS : IDLE_TICK_MS;
    long lookedNanos = System.nanoTime();
    if (!alarms.isEmpty()) {
      tickMs =
          Math.min(tickMs, TimeUnit.NANOSECONDS.toMillis(alarms.element().atNanos() - lookedNanos));
    }
    if (tickMs <= 0) {
      LockSupport.parkNanos(Math.min(alarms.element().atNanos() - lookedNanos, NAP_NANOS));
      lookedNanos = System.nanoTime();
      selector.selectNow();
    } else if (selector.select(tickMs) == 0) {
      lookedNanos =
          Math.min(System.nanoTime(), lookedNanos + TimeUnit.MILLISECONDS.toNanos(tickMs));
    }
    List<Cut> wanted = wantedCuts;
    if (!wanted.equals(cuts)) {
      cuts = wanted;
      for (Circuit circuit : List.copyOf(circuits)) {
        circuit.apply(cuts);
        serve(circuit, null);
      }
    }
    if (!backlogged.isEmpty()) {
      List<Circuit> waiting = List.copyOf(backlogged);
      // The first in line goes to the back, so that a full link is shared.
      backlogged.remove(waiting.getFirst());
      waiting.forEach(circuit -> serve(circuit, null));
    }
    while (!alarms.isEmpty() && System.nanoTime() - alarms.element().atNanos() >= 0) {
      serve(alarms.remove().circuit(), null);
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.attachment() instanceof Route route) {
        accept((ServerSocketChannel) key.channel(), route);
      } else if (key.isValid()) {
        serve((Circuit) key.attachment(), key);
      }
    }
    selector.selectedKeys().clear();
    // Every socket has been emptied since this turn looked, however long the thread was kept from
    // running. So the next turn's bytes came after that.
    pass.sinceNanos = lookedNanos;
  }

  private void accept(ServerSocketChannel listener, Route route) throws IOException {
    for (SocketChannel near = listener.accept(); near != null; near = listener.accept()) {
      String address = ((InetSocketAddress) near.getRemoteAddress()).getAddress().getHostAddress();
      String caller =
          Objects.requireNonNullElse(
              route.caller(), wiring.nodeByAddress().getOrDefault(address, address));
      var circuit =
          new Circuit(
              route,
              caller,
              register(near),
              register(SocketChannel.open()),
              wiring.distance().oneWayNanos(caller, route.callee()),
              (due, atNanos) -> alarms.add(new Alarm(atNanos, due)));
      circuit.apply(cuts);
      circuits.add(circuit);
      serve(circuit, null);
    }
  }

  private SelectionKey register(SocketChannel channel) throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    return channel.configureBlocking(false).register(selector, 0);
  }

  private void serve(Circuit circuit, @Nullable SelectionKey ready) {
    circuit.serve(ready, pass);
    if (circuit.closed() && circuits.remove(circuit)) {
      circuit.account(pass.meter);
    }
    if (circuit.backlogged()) {
      backlogged.add(circuit);
    } else {
      backlogged.remove(circuit);
    }
  }

  private void closeChannels() throws IOException {
    for (SelectionKey key : selector.keys()) {
      key.channel().close();
    }
    selector.close();
  }
}
