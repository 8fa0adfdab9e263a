package waves.lab.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import waves.lab.relay.Wiring.Route;

/** One relayed connection: the caller's socket, the relay's own to the callee, and two pipes. */
final class Circuit {
  private final Route route;
  private final String caller;
  private final SelectionKey near;
  private final SelectionKey far;
  private final Pipe outward;
  private final Pipe homeward;
  private final long openedNanos = System.nanoTime();
  private boolean closed;

  /**
   * Joins two sockets.
   *
   * @param delayNanos each way
   * @param wakeAt told each time at which this circuit must be served
   */
  Circuit(
      Route route,
      String caller,
      SelectionKey near,
      SelectionKey far,
      long delayNanos,
      ObjLongConsumer<Circuit> wakeAt) {
    this.route = route;
    this.caller = caller;
    this.near = near;
    this.far = far;
    near.attach(this);
    far.attach(this);
    // The relay answers TCP's handshake at once, so the first bytes wait for that round trip.
    long opensAtNanos = System.nanoTime() + 2 * delayNanos;
    LongConsumer wake = atNanos -> wakeAt.accept(this, atNanos);
    outward =
        new Pipe(
            new Inlet(socket(near), delayNanos, opensAtNanos, wake), socket(far), route.back());
    homeward =
        new Pipe(
            new Inlet(socket(far), delayNanos, opensAtNanos, wake), socket(near), !route.back());
  }

  void apply(List<Cut> cuts) {
    outward.sever(cuts.stream().anyMatch(cut -> cut.severs(caller, route.callee())));
    homeward.sever(cuts.stream().anyMatch(cut -> cut.severs(route.callee(), caller)));
  }

  /** Moves what can be moved, reading from the socket that is ready, if one is. */
  void serve(@Nullable SelectionKey ready, Pipe.Pass pass) {
    if (closed) {
      return;
    }
    try {
      dial();
    } catch (IOException refused) {
      close(true);
      return;
    }
    outward.move(near.equals(ready), pass);
    boolean joined = socket(far).isConnected();
    if (joined) {
      homeward.move(far.equals(ready), pass);
    }
    boolean dialling = socket(far).isConnectionPending();
    boolean abandoned = !joined && !dialling && outward.ended();
    if (abandoned || outward.resetArrived() || homeward.resetArrived()) {
      close(true);
    } else if (outward.finished() && homeward.finished()) {
      close(false);
    } else {
      near.interestOps(outward.wantsBytes() ? SelectionKey.OP_READ : 0);
      int reading = joined && homeward.wantsBytes() ? SelectionKey.OP_READ : 0;
      far.interestOps(dialling ? SelectionKey.OP_CONNECT : reading);
    }
  }

  boolean closed() {
    return closed;
  }

  void account(RelayMeter meter) {
    if (!route.isOnward()) {
      meter.closed(caller, route.callee(), openedNanos, outward.passedBytes());
    }
  }

  /** Whether it holds bytes that only the meter or a slow reader keeps back. */
  boolean backlogged() {
    return !closed && (outward.backlogged() || homeward.backlogged());
  }

  /** A handshake needs both directions. */
  private void dial() throws IOException {
    SocketChannel callee = socket(far);
    if (callee.isConnectionPending()) {
      callee.finishConnect();
    } else if (!callee.isConnected() && !outward.severed() && !homeward.severed()) {
      callee.connect(route.target().resolve());
    }
  }

  private void close(boolean reset) {
    closed = true;
    for (SocketChannel socket : List.of(socket(near), socket(far))) {
      try (socket) {
        if (reset && socket.isOpen()) {
          socket.setOption(StandardSocketOptions.SO_LINGER, 0);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static SocketChannel socket(SelectionKey key) {
    return (SocketChannel) key.channel();
  }
}
