package waves.agent.stream;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A lane's connection, and each one that is dialled in its place. Guarded by the stream's lock. */
final class Strand {
  private static final Logger LOG = LoggerFactory.getLogger(Strand.class);

  /** Also the time that a reset connection's last packets get to leave the network. */
  private static final double REDIAL_S = 0.2;

  final Lane lane;
  final OutgoingChannel channel;

  /** Among those of its channel on its lane. */
  final int index;

  private final OutgoingStream stream;
  private @Nullable LaneConnection connection;
  private double diallingSinceS;
  private boolean isQueued;
  private String lastFailure = "";

  private Strand(Lane lane, OutgoingChannel channel, int index) {
    this.lane = lane;
    this.channel = channel;
    this.index = index;
    stream = lane.stream;
    // The lane does not wait for its later strands to open.
    diallingSinceS = index == 0 ? stream.settings.nowS() : Double.POSITIVE_INFINITY;
  }

  static Strand start(Lane lane, OutgoingChannel channel, int index) {
    var strand = new Strand(lane, channel, index);
    strand.dialAt(Double.NEGATIVE_INFINITY);
    return strand;
  }

  @Nullable LaneConnection connection() {
    return connection;
  }

  boolean carries(OutgoingChannel other) {
    return channel.equals(other);
  }

  boolean isOpen() {
    return connection != null && connection.isOpen();
  }

  /** Since when it has waited for the destination: infinite if it waits for nothing. */
  double waitingSinceS() {
    double sinceS = connection == null ? diallingSinceS : connection.waitingSinceS(diallingSinceS);
    return isQueued ? lane.handshakes.waitingSinceS(sinceS) : sinceS;
  }

  /** The destination has accepted its connection. */
  void opened() {
    lane.handshakes.succeeded(this, stream.settings.nowS());
    lane.wakeDiallers();
  }

  /** Its connection has ended, or could not be made. */
  void failed(IOException cause) {
    if (lane.isClosed()) {
      return;
    }
    // The destination resets a connection that rests, which is no failure.
    boolean resting = lane.pacer.bytesPerS() == 0 || !lane.pacer.live(stream.settings.nowS());
    if (!resting && !cause.toString().equals(lastFailure)) {
      lastFailure = cause.toString();
      LOG.warn(
          "lane failed {} link={} address={} cause=\"{}\"",
          stream.id,
          lane.route.link(),
          lane.route.address(),
          lastFailure);
    }
    dialAt(stream.settings.nowS() + REDIAL_S);
  }

  /** A handshake takes milliseconds of processor time, which a pump's other lanes cannot spare. */
  private void dialAt(double atS) {
    StreamThreads.named("lane-dialler")
        .start(() -> {
          if (connection != null) {
            connection.awaitSilence();
          }
          LaneConnection next = replaceAt(atS);
          if (next != null) {
            next.dial();
          }
        });
  }

  /** Returns false if the lane is closed first. */
  private boolean awaitTurn() {
    lane.handshakes.enqueue(this);
    lane.wakeDiallers();
    isQueued = true;
    while (!lane.isClosed() && !lane.handshakes.tryStart(this, stream.settings.nowS())) {
      lane.await(Double.POSITIVE_INFINITY);
    }
    diallingSinceS = waitingSinceS();
    isQueued = false;
    lane.wakeDiallers();
    return !lane.isClosed();
  }

  /**
   * Waits until a time and for its turn, and returns a connection yet to be dialled, if there is to
   * be one.
   */
  private @Nullable LaneConnection replaceAt(double atS) {
    stream.lock.lock();
    try {
      while (!lane.isClosed() && stream.settings.nowS() < atS) {
        lane.await(atS - stream.settings.nowS());
      }
      if (lane.isClosed()) {
        return null;
      }
      if (connection != null) {
        connection.writeOff();
      }
      if (!awaitTurn()) {
        return null;
      }
      connection =
          new LaneConnection(
              this,
              new TlsChannel(
                  SocketChannel.open(),
                  stream.settings.credentials(),
                  stream.destination::equals,
                  true));
      return connection;
    } catch (IOException e) {
      failed(e);
      return null;
    } finally {
      stream.lock.unlock();
    }
  }
}
