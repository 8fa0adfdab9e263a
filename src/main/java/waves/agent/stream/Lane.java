package waves.agent.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.site.Framing;

/**
 * A stream's use of one link: its lease, its bucket, and the connections that share them. Guarded
 * by the stream's lock.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  /** No channel carries more, so a lease above this puts no more on the path. */
  private static final double MOST_BYTES_PER_S = 4e9;

  /** Linux's default limit on a socket's buffer leaves about 2.8 MiB in flight. */
  private static final double BYTES_IN_FLIGHT_A_CONNECTION = 2.5 * (1 << 20);

  /** A path's delay varies, and its quickest packet shows only the least. */
  private static final double ROUND_TRIPS_IN_FLIGHT = 1.2;

  private static final int MOST_CONNECTIONS = 32;

  /** How far a connection's queue may be longer than the shortest of its lane. */
  private static final int MOST_FRAMES_AHEAD = 4;

  /** The margin holds one frame and the tokens for the next, with a little for a late timer. */
  private static final double PATIENCE_SHARE = 0.43;

  private static final double MOST_PATIENCE_S = 0.01;

  final OutgoingStream stream;
  final Route route;
  final Pacer pacer;
  final Handshakes handshakes;

  /** It changes only under the lock. */
  volatile WireCost cost;

  private final Condition changed;
  private final List<Strand> strands = new ArrayList<>();
  private final FullSockets fullSockets = new FullSockets();
  private int fullPayloadBytes;
  private double pathS;
  private boolean starved;
  private int unpaidHandshakes;
  private boolean closed;

  Lane(OutgoingStream stream, Route route, double owedUntilS) {
    this.pacer = new Pacer(owedUntilS, stream.settings.scale());
    if (Route.isReal(route.address(), stream.settings.scale())) {
      pacer.expectRetransmissions();
    }
    this.handshakes = new Handshakes(pacer, stream.settings.scale());
    this.stream = stream;
    this.route = route;
    this.cost = new WireCost(stream.settings.scale(), route.mtu());
    this.changed = stream.lock.newCondition();
  }

  void renew(Lease lease) {
    if (pacer.renew(lease, stream.settings.nowS())) {
      fullPayloadBytes = cost.fullPayloadBytes(pacer.marginBytes(), pacer.bytesPerS());
      openStrands();
      wake();
    }
  }

  /**
   * Opens as many connections as the rate and the path need. They stay when the rate falls.
   *
   * <p>Neither the allowance nor the answers' times count. Both grow when the hosts fall behind,
   * and more connections would put them further behind.
   */
  void openStrands() {
    for (OutgoingChannel channel : stream.channels()) {
      double bytesPerS =
          Math.min(channel.share() * pacer.bytesPerS() / cost.scale(), MOST_BYTES_PER_S);
      double forBuffers = ROUND_TRIPS_IN_FLIGHT * pathS * bytesPerS / BYTES_IN_FLIGHT_A_CONNECTION;
      double most = Math.max(1, Math.floor(channel.share() * MOST_CONNECTIONS));
      double needed = Math.clamp(Math.ceil(forBuffers), 1, most);
      int open = (int) strands.stream().filter(strand -> strand.carries(channel)).count();
      while (open < needed) {
        strands.add(Strand.start(this, channel, open++));
      }
    }
  }

  /** A connection has been made, over a path with this round trip. */
  void connected(double roundTripS) {
    pathS = roundTripS;
    openStrands();
  }

  /** From now on it pays for packets of this size, which is less than its route states. */
  void fitPackets(int mtu) {
    cost = new WireCost(cost.scale(), Math.min(mtu, cost.mtu()));
    fullPayloadBytes = cost.fullPayloadBytes(pacer.marginBytes(), pacer.bytesPerS());
  }

  /** A frame that was sent at this time has been answered. */
  void answered(double sentAtS) {
    double nowS = stream.settings.nowS();
    double beforeS = pacer.roundTrip().seconds();
    pacer.roundTrip().resumed(nowS - sentAtS, nowS);
    if (pacer.roundTrip().seconds() != beforeS) {
      fullPayloadBytes = cost.fullPayloadBytes(pacer.marginBytes(), pacer.bytesPerS());
    }
    if (fullSockets.note(areSocketsFull(), nowS - sentAtS, pacer.roundTrip().seconds(), nowS)) {
      LOG.warn(
          "socket buffers hold a lane below its lease {} link={} round_trip_ms={} connections={}"
              + " needed_bytes_each={}: raise the last figure of net.ipv4.tcp_wmem here and of"
              + " tcp_rmem on the destination to twice that, or look for packet loss",
          stream.id,
          route.link(),
          Math.round(1000 * pacer.roundTrip().seconds()),
          strands.size(),
          Math.round(pacer.allowanceBytes() / cost.scale() / strands.size()));
    }
  }

  private boolean areSocketsFull() {
    for (Strand strand : strands) {
      LaneConnection connection = strand.connection();
      if (connection != null && connection.canTakeMore() && strand.channel.share() > 0) {
        return false;
      }
    }
    return true;
  }

  /** The payload that is worth waiting for: longer frames waste less on headers. */
  int fullPayloadBytes() {
    return fullPayloadBytes;
  }

  /** A lane that has fallen behind its tokens may pass a full frame, up to this. */
  int mostPayloadBytes() {
    return Math.max(fullPayloadBytes, Framing.USUAL_PAYLOAD_BYTES);
  }

  /** The time between full frames. */
  double frameGapS() {
    return cost.ofFrame(fullPayloadBytes) / pacer.bytesPerS();
  }

  /** For how long after a frame its ack may lie unread, at no cost to the rate. */
  double patienceS() {
    double marginS = pacer.marginBytes() / pacer.bytesPerS();
    return Math.min(Math.min(frameGapS(), PATIENCE_SHARE * marginS), MOST_PATIENCE_S);
  }

  boolean isSending(OutgoingChannel channel, double nowS) {
    for (Strand strand : strands) {
      if (strand.carries(channel) && strand.isOpen()) {
        return pacer.live(nowS);
      }
    }
    return false;
  }

  boolean isClosed() {
    return closed;
  }

  /** How long its oldest unanswered frame, or its first connection's dialling, has waited. */
  double stalledS(double nowS) {
    double sinceS = nowS;
    for (Strand strand : strands) {
      sinceS = Math.min(sinceS, strand.waitingSinceS());
    }
    return nowS - sinceS;
  }

  /** The memory that is unanswered only because the path is long, in modelled bytes. */
  double travellingPayloadBytes() {
    return pacer.travellingBytes() * cost.payloadShare(pacer.marginBytes());
  }

  /** Takes back what the other connections of its channel have left unanswered for too long. */
  void giveBackIfStalled(LaneConnection rescuer, double nowS) {
    for (Strand strand : strands) {
      LaneConnection other = strand.connection();
      if (other != null && !other.equals(rescuer) && strand.carries(rescuer.channel())) {
        other.giveBackIfStalled(nowS);
      }
    }
  }

  /**
   * What a connection may have unanswered and still take a frame. A channel is written in order, so
   * one long queue would hold up the rest. All queues can grow together, so no round trip is too
   * long.
   */
  double mostQueuedBytes(OutgoingChannel channel) {
    double shortestBytes = Double.POSITIVE_INFINITY;
    for (Strand strand : strands) {
      LaneConnection connection = strand.connection();
      if (connection != null && strand.carries(channel) && connection.canTakeMore()) {
        shortestBytes = Math.min(shortestBytes, connection.queuedBytes());
      }
    }
    return shortestBytes
        + Math.max(MOST_FRAMES_AHEAD * cost.ofFrame(Framing.USUAL_PAYLOAD_BYTES), fullPayloadBytes);
  }

  /** As {@link Pacer#waitS}. Another connection's ack then ends a wait that has no end. */
  double waitS(double wireBytes, double nowS) {
    double waitS = pacer.waitS(wireBytes, nowS);
    starved |= Double.isInfinite(waitS) && strands.size() > 1;
    return waitS;
  }

  /** So many wire bytes have arrived, or never will. */
  void settle(double wireBytes) {
    pacer.settle(wireBytes, stream.settings.nowS());
    if (starved) {
      starved = false;
      wake();
    }
  }

  /**
   * Waits for a handshake's tokens. No frame goes meanwhile, since the open connections would take
   * all of a small lease.
   */
  void awaitTokens(double seconds) {
    unpaidHandshakes++;
    await(seconds);
    if (--unpaidHandshakes == 0) {
      each(LaneConnection::poke);
    }
  }

  boolean isSavingForHandshake() {
    return unpaidHandshakes > 0;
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

  void wakeDiallers() {
    changed.signalAll();
  }

  void wake() {
    wakeDiallers();
    each(LaneConnection::poke);
  }

  void wakeIfCaughtUpWith() {
    each(LaneConnection::pokeIfCaughtUpWith);
  }

  void wakeIfFed(OutgoingChannel channel) {
    each(connection -> connection.pokeIfFed(channel));
  }

  void close() {
    closed = true;
    pacer.renew(Lease.NONE, stream.settings.nowS());
    each(LaneConnection::close);
    wake();
  }

  /** As {@link #close}, but a connection with nothing on its way is left open, and unused. */
  void fallSilent() {
    closed = true;
    pacer.renew(Lease.NONE, stream.settings.nowS());
    each(LaneConnection::closeUnlessAnswered);
    wakeDiallers();
  }

  /** After {@link #close}, and without the lock: waits until the kernel has dropped its bytes. */
  void awaitSilence() {
    each(LaneConnection::awaitSilence);
  }

  private void each(Consumer<LaneConnection> action) {
    for (Strand strand : strands) {
      LaneConnection connection = strand.connection();
      if (connection != null) {
        action.accept(connection);
      }
    }
  }
}
