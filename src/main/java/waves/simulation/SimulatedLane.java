package waves.simulation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.stream.AnswerLog;
import waves.agent.stream.Lease;
import waves.agent.stream.WireCost;
import waves.control.Timing;
import waves.control.Tuning;
import waves.control.proto.Lane;
import waves.control.proto.LaneReading;
import waves.control.proto.LaneUse;

/**
 * A stream's use of one path. Whatever its lease gives and it cannot send is saved up, to the limit
 * of its allowance, and lands on the link at once when it can: as unspent tokens do, and the bytes
 * that a kernel holds while the path is cut. Such a burst loads the link. It advances the copy only
 * under {@link Stalls}, since a schedule has no way to show it.
 */
final class SimulatedLane {
  /** A TLS handshake, in real bytes. */
  private static final int HANDSHAKE_BYTES = 1600;

  final Stream stream;
  final String path;
  final double madeAtS;

  /** TCP, TLS, and the answer to its opening. */
  private static final int OPENING_ROUND_TRIPS = 3;

  private final List<SimulatedWire> wires;
  private final List<PortPeaks.Port> ports;
  private final int scale;
  private final double roundTripS;
  private final Trail trail;
  private final double earlierLanesBytes;
  private final AnswerLog answers = new AnswerLog();
  private Lease lease = new Lease(0, 0, 0);
  private int mtu;
  private double leasedBytesPerS;
  private long allowanceBytes;
  private @Nullable LaneUse lastUse;
  private double payloadShare;

  /** Its lease, or less where its allowance does not cover the round trip. */
  private double reachBytesPerS;

  /** After a cut it waits until this for the answers to what had piled up. */
  private double answeredAtS;

  private boolean awaitsAnswers;

  private double opensAtS = Double.POSITIVE_INFINITY;
  private double blockedSinceS = Double.NaN;
  private boolean open;
  private boolean live;
  private boolean stuck;
  private long offeredBytesPerS;
  private long flowBytesPerS;
  private double savedBytes;
  private double carriedBytes;
  private double leasedBytes;

  /** The rate that the schedule last gave. */
  double shownBytesPerS;

  SimulatedLane(
      Stream stream,
      List<SimulatedWire> wires,
      String path,
      int scale,
      double earlierLanesBytes,
      double nowS) {
    madeAtS = nowS;
    this.earlierLanesBytes = earlierLanesBytes;
    this.stream = stream;
    this.wires = wires;
    this.path = path;
    this.scale = scale;
    roundTripS = stream.roundTripS();
    ports = stream.ports();
    trail = new Trail(roundTripS);
    wires.forEach(wire -> wire.add(this));
  }

  void renew(Lane next, double untilClockS) {
    lease = Lease.of(next, untilClockS);
    mtu = next.getMtu();
    followLease();
  }

  private void followLease() {
    lease = lease.at(stream.source.node.nowS());
    if (lease.bytesPerS() == leasedBytesPerS && lease.allowanceBytes() == allowanceBytes) {
      return;
    }
    leasedBytesPerS = lease.bytesPerS();
    allowanceBytes = (long) lease.allowanceBytes();
    double marginBytes = lease.frameMarginBytes(roundTripS, scale);
    payloadShare = new WireCost(scale, mtu).payloadShare(marginBytes);
    // Each frame waits for its tokens, and then for its answer.
    double frameS = marginBytes / 2 / leasedBytesPerS;
    reachBytesPerS = Math.min(leasedBytesPerS, allowanceBytes / (roundTripS + frameS));
    if (!stuck) {
      savedBytes = Math.min(savedBytes, mostSavedBytes());
    }
  }

  /** A burst that takes more than this is followed by as long a wait for answers. */
  private double mostSavedBytes() {
    double bytes = Math.max(0, allowanceBytes - (stuck ? 0 : leasedBytesPerS * roundTripS));
    // What a cut held fills the allowance until it is answered, so a bucket only makes up a stall.
    return awaitsAnswers && !stuck
        ? Math.clamp(Tuning.MOST_BURST_S * leasedBytesPerS - bytes, 0, bytes)
        : bytes;
  }

  void pass(double spanS, double nowS) {
    carriedBytes += flowBytesPerS * spanS;
    if (lease.base() != null && flowBytesPerS > 0) {
      noteAnswers(spanS, nowS);
    }
    leasedBytes += live ? leasedBytesPerS * spanS : 0;
    if (live && open && savedBytes < mostSavedBytes()) {
      double unusedBytes = (leasedBytesPerS - flowBytesPerS) * spanS;
      savedBytes = Math.min(savedBytes + unusedBytes, mostSavedBytes());
    }
  }

  private void noteAnswers(double spanS, double nowS) {
    SimulatedProcess source = stream.source.node;
    double answeredBytes = carriedBytes - trail.bytes(nowS);
    for (int back = (int) (Math.min(spanS, Timing.REPORT_S) / AnswerLog.GRAIN_S);
        back >= 0;
        back--) {
      double agoS = back * AnswerLog.GRAIN_S;
      answers.note(answeredBytes - flowBytesPerS * agoS, source.nowS() - source.clockRate() * agoS);
    }
  }

  LaneReading read(double nowS) {
    double gainedShare = stream.source.node.clockRate() - stream.destination.node.clockRate();
    return answers
        .read(carriedBytes - trail.bytes(nowS), earlierLanesBytes)
        .setLink(path)
        .setClockGainS(Timing.TIMELINE_S * Math.max(0, gainedShare))
        .setExposedBytes(trail.bytes(nowS) + savedBytes)
        .setStalledS(Double.isNaN(blockedSinceS) ? 0 : nowS - blockedSinceS)
        .build();
  }

  /**
   * Takes the stream's condition, and offers the link what the lease allows.
   *
   * @param admitted whether the destination's agent takes this stream
   * @param through whether both agents run and can reach each other
   */
  void offer(double nowS, boolean leased, boolean admitted, boolean through, boolean sending) {
    followLease();
    live = leased;
    boolean clear = admitted && through && up();
    if (!admitted) {
      reset();
    }
    if (!open && clear && live && leasedBytesPerS > 0) {
      double tokensS = (double) HANDSHAKE_BYTES * scale / leasedBytesPerS;
      opensAtS =
          Math.min(
              opensAtS, nowS + Delays.LANE_OPENING_S + OPENING_ROUND_TRIPS * roundTripS + tokensS);
      open = nowS >= opensAtS;
      carriedBytes += open ? (double) HANDSHAKE_BYTES * scale : 0;
    } else if (!open) {
      opensAtS = Double.POSITIVE_INFINITY;
    }
    stuck |= open && sending && live && !clear;
    if (open ? clear : !live) {
      blockedSinceS = Double.NaN;
    } else if (Double.isNaN(blockedSinceS)) {
      blockedSinceS = nowS;
    }
    if (stuck && clear) {
      answeredAtS = nowS + Math.min(roundTripS, savedBytes / Math.max(1, leasedBytesPerS));
    }
    awaitsAnswers = nowS < answeredAtS;
    long next = open && clear && live && sending && !awaitsAnswers ? (long) reachBytesPerS : 0;
    for (int i = 0; i < wires.size(); i++) {
      wires.get(i).offer(next - offeredBytesPerS);
    }
    offeredBytesPerS = next;
  }

  /**
   * Puts its part on the link.
   *
   * @param use the part of its rate that the copy has bytes for
   * @param pathClear whether what the source's kernel holds can reach the destination
   */
  void flow(double nowS, double use, boolean pathClear) {
    long next = (long) (bytesPerS() * use);
    boolean lands = stuck ? pathClear && up() : next > 0 && next == offeredBytesPerS;
    double burstBytes = lands ? savedBytes : 0;
    if (lands) {
      stuck = false;
      savedBytes = 0;
      carriedBytes += burstBytes;
      stream.caughtUp(burstBytes * payloadShare);
    }
    if (next != flowBytesPerS) {
      trail.flows((double) next, nowS);
      for (PortPeaks.Port port : ports) {
        port.change(next - flowBytesPerS, nowS);
      }
    }
    for (int i = 0; i < wires.size(); i++) {
      wires.get(i).carry(next - flowBytesPerS, burstBytes);
    }
    flowBytesPerS = next;
  }

  /** Drops the connection, and all that it had not delivered. */
  void reset() {
    open = false;
    stuck = false;
    savedBytes = 0;
    opensAtS = Double.POSITIVE_INFINITY;
  }

  void close(double nowS) {
    offer(nowS, false, false, false, false);
    flow(nowS, 0, false);
    wires.forEach(wire -> wire.remove(this));
  }

  /** Has each of its links share itself out again. */
  void reshare() {
    for (int i = 0; i < wires.size(); i++) {
      wires.get(i).reshare();
    }
  }

  private boolean up() {
    for (int i = 0; i < wires.size(); i++) {
      if (!wires.get(i).up()) {
        return false;
      }
    }
    return true;
  }

  double offeredBytesPerS() {
    double share = 1;
    for (int i = 0; i < wires.size(); i++) {
      share = Math.min(share, wires.get(i).share());
    }
    return offeredBytesPerS * share;
  }

  /** Its lease, or less where the round trip, the link or a host gives less. */
  double bytesPerS() {
    return offeredBytesPerS() * stream.pace();
  }

  double payloadBytesPerS() {
    return bytesPerS() * payloadShare;
  }

  boolean stuck() {
    return stuck;
  }

  /** Whether it is connected, and the destination answers. */
  boolean answered() {
    return open && Double.isNaN(blockedSinceS);
  }

  double nextChangeS(double nowS) {
    double atS = !open ? opensAtS : nowS < answeredAtS ? answeredAtS : Double.POSITIVE_INFINITY;
    return Math.min(atS, stream.source.node.trueS(lease.boostEndsAtS()));
  }

  double leasedBytes() {
    return leasedBytes;
  }

  /** Whether the link or the round trip holds it back. */
  boolean waitsForAnswers() {
    return offeredBytesPerS() < (long) leasedBytesPerS;
  }

  double carriedBytes() {
    return carriedBytes;
  }

  double unansweredBytes(double nowS) {
    return Math.max(stuck ? savedBytes : 0, trail.bytes(nowS));
  }

  LaneUse use(double nowS) {
    long heldBytes = Math.max(allowanceBytes, (long) Math.max(savedBytes, trail.bytes(nowS)));
    double allBytes = earlierLanesBytes + carriedBytes;
    double stalledS = Double.isNaN(blockedSinceS) ? 0 : nowS - blockedSinceS;
    if (lastUse == null
        || flowBytesPerS > 0
        || lastUse.getCarriedBytes() != allBytes
        || lastUse.getHeldBytes() != heldBytes
        || lastUse.getStalledS() != stalledS
        || lastUse.getRoundTripS() != (open ? roundTripS : 0)) {
      lastUse =
          LaneUse.newBuilder()
              .setLink(path)
              .setHeldBytes(heldBytes)
              .setCarriedBytes(allBytes)
              .setStalledS(stalledS)
              .setRoundTripS(open ? roundTripS : 0)
              .build();
    }
    return lastUse;
  }
}
