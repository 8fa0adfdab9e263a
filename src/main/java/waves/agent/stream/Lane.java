package waves.agent.stream;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream's use of one link: its lease, its bucket, and one connection after another. Guarded by
 * the stream's lock.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** Also the time that a reset connection's last packets get to leave the network. */
  private static final double REDIAL_S = 0.2;

  final OutgoingStream stream;
  final Pacer pacer = new Pacer();

  private final Condition changed;
  private final Route route;
  private final WireCost cost;
  private int fullPayloadBytes;
  private @Nullable LaneConnection connection;
  private double diallingSinceS;
  private String lastFailure = "";
  private boolean closed;

  private Lane(OutgoingStream stream, Route route) {
    this.stream = stream;
    this.route = route;
    this.cost = new WireCost(stream.settings.scale(), route.mtu());
    this.diallingSinceS = stream.settings.nowS();
    this.changed = stream.lock.newCondition();
  }

  static Lane start(OutgoingStream stream, Route route) {
    Lane lane = new Lane(stream, route);
    lane.dialAt(Double.NEGATIVE_INFINITY);
    return lane;
  }

  void renew(Lease lease) {
    if (pacer.renew(lease, stream.settings.nowS())) {
      fullPayloadBytes = cost.fullPayloadBytes(lease.bytesPerS(), lease.allowanceBytes());
      wake();
    }
  }

  WireCost cost() {
    return cost;
  }

  /** The payload that is worth waiting for: longer frames waste less on headers. */
  int fullPayloadBytes() {
    return fullPayloadBytes;
  }

  /** The time between full frames. */
  double frameGapS() {
    return cost.ofFrame(fullPayloadBytes) / pacer.bytesPerS();
  }

  boolean isSending(double nowS) {
    return connection != null && connection.isOpen() && pacer.live(nowS);
  }

  /** How long its oldest unanswered frame, or its dialling, has waited. */
  double stalledS(double nowS) {
    return nowS
        - Math.min(
            nowS, connection == null ? diallingSinceS : connection.waitingSinceS(diallingSinceS));
  }

  void giveBackIfStalled(double nowS) {
    if (connection != null) {
      connection.giveBackIfStalled(nowS);
    }
  }

  /** Waits, while dialling, for a change or for a time. */
  @SuppressWarnings("WaitNotInLoop") // The callers loop.
  void await(double seconds) {
    try {
      changed.awaitNanos((long) Math.ceil(seconds * 1e9));
    } catch (InterruptedException e) {
      close();
    }
  }

  void wake() {
    changed.signalAll();
    if (connection != null) {
      connection.poke();
    }
  }

  void wakeIfFed() {
    if (connection != null) {
      connection.pokeIfFed();
    }
  }

  void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    }
    wake();
  }

  /** After {@link #close}, and without the lock: waits until the kernel has dropped its bytes. */
  void awaitSilence() {
    if (connection != null) {
      connection.awaitSilence();
    }
  }

  /** Its connection has ended, or could not be made. */
  void failed(IOException cause) {
    if (!cause.toString().equals(lastFailure)) {
      lastFailure = cause.toString();
      LOG.warn(
          "lane failed {} link={} address={} cause=\"{}\"",
          stream.id,
          route.link(),
          route.address(),
          lastFailure);
    }
    dialAt(stream.settings.nowS() + REDIAL_S);
  }

  private void dialAt(double atS) {
    Thread.ofPlatform()
        .daemon()
        .name("lane-dialler")
        .start(() -> {
          LaneConnection next = connect(atS);
          if (next != null) {
            next.dial();
          }
        });
  }

  /** Waits until a time, and returns a connection yet to be dialled, if there is to be one. */
  private @Nullable LaneConnection connect(double atS) {
    if (connection != null) {
      connection.awaitSilence();
    }
    stream.lock.lock();
    try {
      while (!closed && stream.settings.nowS() < atS) {
        await(atS - stream.settings.nowS());
      }
      if (closed) {
        return null;
      }
      pacer.settle(pacer.spentBytes(), stream.settings.nowS());
      if (connection != null) {
        diallingSinceS = connection.waitingSinceS(diallingSinceS);
      }
      var channel = new TlsChannel(SocketChannel.open(), stream.context, true);
      connection = new LaneConnection(this, route, channel);
      return connection;
    } catch (IOException e) {
      failed(e);
      return null;
    } finally {
      stream.lock.unlock();
    }
  }
}
