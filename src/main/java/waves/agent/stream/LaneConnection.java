package waves.agent.stream;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import waves.agent.stream.Outbox.Piece;
import waves.net.KernelSocket;
import waves.site.Framing;
import waves.site.Link;

/**
 * One TLS connection of a lane. A thread of its own dials it. Then a pump writes its frames as
 * tokens allow, and reads the replies. Guarded by the stream's lock.
 */
final class LaneConnection implements Pump.Client, Replies.Listener {
  private static final double STALLED_S = 0.05;
  private static final double DEAD_S = 3;

  /** A lane this patient loses nothing if new bytes wait for the pump's next tick. */
  private static final double SLOW_LANE_S = 0.005;

  /** Then the replies are read, and the pump's other lanes have their turn. */
  private static final int MOST_WRITES_A_TURN = 8;

  /** Retransmissions go unpaid for no longer than this, while answers come. */
  private static final double KERNEL_READ_EVERY_S = 0.005;

  /** The TCP handshake's two packets, and the reset at the end. */
  private static final int BARE_PACKETS = 3;

  private static final Piece NOTHING = new Piece(0, 0);
  private static final ByteBuffer[] NO_FRAME = {};

  private final Lane lane;
  private final OutgoingStream stream;
  private final Pacer pacer;
  private final Strand strand;
  private final OutgoingChannel channel;
  private final TlsChannel tls;
  private final Replies replies = new Replies(this);
  private final Unanswered unanswered;
  private final Runnable read;
  private volatile Pump.@Nullable Seat seat;

  /** Null on a path that has no packets to lose. */
  private @Nullable KernelSocket kernel;

  private @Nullable Congestion congestion;
  private double pathS;
  private double kernelReadAtS = Double.NEGATIVE_INFINITY;
  private long retransmittedBytes;

  /** The rest of the frame that is being written, which is paid for. */
  private ByteBuffer[] unsealed = NO_FRAME;

  /** What sealed bytes cost beyond their frame, as a TLS key update does. */
  private double owedBytes;

  /** It has nothing to do until so many bytes are ready. */
  private int hungryForBytes;

  /** It has nothing to do until it is answered, or the lane's other queues are about as long. */
  private boolean ahead;

  private boolean open;
  private boolean closed;

  LaneConnection(Strand strand, TlsChannel tls) {
    this.strand = strand;
    this.lane = strand.lane;
    this.stream = lane.stream;
    this.pacer = lane.pacer;
    this.channel = strand.channel;
    this.tls = tls;
    this.read = channel.intake::readForPump;
    this.unanswered = new Unanswered(lane, channel.outbox);
  }

  /** Opens the connection and gives it to a pump. Called without the lock. */
  void dial() {
    try {
      TlsChannel.Gate gate = bytes -> locked(() -> pay(lane.cost.ofWrite(bytes)));
      locked(() -> pay(lane.cost.ofPackets(BARE_PACKETS)));
      tls.bind(stream.settings.localAddress());
      if (lane.cost.scale() == 1) {
        congestion = new Congestion(tls.kernelSocket());
      }
      tls.connect(lane.route.address());
      if (Route.isReal(lane.route.address(), lane.cost.scale())) {
        kernel = tls.kernelSocket();
      }
      tls.handshake(gate);
      tls.send(
          gate,
          new Frames.Opening(stream.id, lane.route.link(), strand.index, true, channel.index)
              .toBytes());
      pathS = stream.settings.paths.roundTripS(tls);
      locked(() -> {
        requireNotClosed();
        lane.connected(pathS);
        unanswered.sent(NOTHING, stream.settings.nowS());
        seat = stream.settings.pumps.seat(tls, this);
      });
    } catch (IOException e) {
      failed(e);
    }
  }

  /** Whether the destination has accepted it and keeps answering. */
  boolean isOpen() {
    return open && !unanswered.isGivenBack() && !closed;
  }

  boolean canTakeMore() {
    return isOpen() && !tls.isBlocked();
  }

  double queuedBytes() {
    return unanswered.heldBytes();
  }

  /** Since when it has waited for the destination: infinite if it waits for nothing. */
  double waitingSinceS(double diallingSinceS) {
    if (!open) {
      return diallingSinceS;
    }
    return closed && unanswered.isEmpty() ? unanswered.lastSentAtS() : unanswered.sinceS();
  }

  void giveBackIfStalled(double nowS) {
    if (nowS >= unanswered.sinceS() + STALLED_S) {
      unanswered.giveBack();
    }
  }

  void poke() {
    Pump.Seat known = seat;
    if (known != null) {
      known.poke();
    }
  }

  void pokeIfCaughtUpWith() {
    if (ahead && queuedBytes() <= lane.mostQueuedBytes(channel)) {
      ahead = false;
      poke();
    }
  }

  void pokeIfFed(OutgoingChannel fed) {
    if (hungryForBytes > 0
        && channel.equals(fed)
        && (channel.outbox.readyBytes() >= hungryForBytes
            || channel.intake.isLeftToPump(stream.settings.nowS()))) {
      hungryForBytes = 0;
      Pump.Seat known = seat;
      if (known != null && stream.bulk(channel) && lane.patienceS() >= SLOW_LANE_S) {
        known.pokeByNextTick();
      } else {
        poke();
      }
    }
  }

  void close() {
    if (!closed) {
      closed = true;
      tls.close();
      unanswered.giveBack();
      poke();
      stream.wakeLanes();
    }
  }

  void closeUnlessAnswered() {
    if (!open || !unanswered.isEmpty()) {
      close();
    }
  }

  /** After {@link #close}, and without the lock: waits until the kernel has dropped its bytes. */
  void awaitSilence() {
    Pump.Seat known = seat;
    if (known != null && !unanswered.isEmpty()) {
      known.awaitReset();
    }
  }

  void writeOff() {
    unanswered.writeOff();
  }

  @Override
  public void serve(Pump.Seat seat, boolean readable, boolean tick) throws IOException {
    // After a freeze the timer comes first, and the answers that are waiting must count.
    if (readable || stream.settings.nowS() >= unanswered.sinceS() + DEAD_S) {
      readReplies();
    }
    followKernel();
    for (int writes = 0; writes < MOST_WRITES_A_TURN; writes++) {
      if (!tls.hasUnsent()) {
        unsealed = unsealedBytes() > 0 ? unsealed : nextFrame(seat, tick && writes == 0);
        if (unsealed.length == 0) {
          return;
        }
        sealPart();
      }
      if (!mayWrite(seat)) {
        tls.hold();
        return;
      }
      if (!tls.flush()) {
        return;
      }
    }
    seat.comeBack(Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY);
  }

  private void readReplies() throws IOException {
    var _ = tls.fetch();
    for (boolean more = true; more; ) {
      ByteBuffer plain = tls.spare(Long.MAX_VALUE);
      more = tls.open(plain);
      replies.read(plain.flip());
    }
  }

  private void sealPart() throws IOException {
    int before = unsealedBytes();
    int extraBytes = tls.seal(unsealed) - Framing.sealedBytes(before - unsealedBytes());
    owedBytes = extraBytes > 0 ? lane.cost.ofWrite(extraBytes) : 0;
  }

  private int unsealedBytes() {
    int bytes = 0;
    for (ByteBuffer part : unsealed) {
      bytes += part.remaining();
    }
    return bytes;
  }

  @Override
  public OutgoingChannel channel() {
    return channel;
  }

  @Override
  public void failed(IOException cause) {
    stream.lock.lock();
    try {
      if (!closed) {
        close();
        strand.failed(cause);
      }
    } finally {
      stream.lock.unlock();
    }
  }

  /**
   * The kernel retransmits unasked, so that is paid for afterwards, out of the {@link
   * RepeatReserve}. It also knows of a path whose packets are smaller than the site says.
   */
  private void followKernel() throws IOException {
    double nowS = stream.settings.nowS();
    if (kernel != null && nowS >= kernelReadAtS + KERNEL_READ_EVERY_S) {
      kernelReadAtS = nowS;
      KernelSocket.Sent sent = kernel.sent();
      Objects.requireNonNull(congestion).review(pathS, sent);
      int mtu = sent.segmentBytes() + Link.IP_HEADER_BYTES;
      if (sent.segmentBytes() > 0 && mtu < lane.cost.mtu()) {
        locked(() -> lane.fitPackets(mtu));
      }
      long moreBytes = sent.retransmittedBytes() - retransmittedBytes;
      if (moreBytes > 0) {
        retransmittedBytes += moreBytes;
        locked(() -> pacer.owe(lane.cost.ofWrite(Ints.saturatedCast(moreBytes))));
      }
    }
  }

  /** The header and the payload of a frame, paid for, or nothing if none is due yet. */
  private ByteBuffer[] nextFrame(Pump.Seat seat, boolean early) throws IOException {
    stream.lock.lock();
    try {
      double nowS = stream.settings.nowS();
      double deadAtS = requireAlive(nowS);
      hungryForBytes = 0;
      if (!isOpen() || !pacer.live(nowS) || lane.isSavingForHandshake()) {
        seat.comeBack(deadAtS, deadAtS);
        return NO_FRAME;
      }
      stream.rescueStalled(this, nowS);
      seat.expect(
          1 / (lane.frameGapS() * stream.lanes().size()), channel.ended() ? 0 : lane.patienceS());
      ahead = queuedBytes() > lane.mostQueuedBytes(channel);
      if (ahead) {
        seat.comeBack(deadAtS, deadAtS);
        return NO_FRAME;
      }
      int ready = Math.min(channel.outbox.readyBytes(), lane.mostPayloadBytes());
      if (pacer.isBehind()) {
        channel.intake.fellBehind(nowS);
      }
      boolean readsItself = channel.intake.isLeftToPump(nowS);
      if (channel.share() > 0) {
        boolean lacks = readsItself ? !Frames.isLong(ready) : ready < lane.fullPayloadBytes();
        pacer.setHungry(lacks && !channel.outbox.isBackedUp(), nowS);
      }
      boolean wantsRead = readsItself && channel.intake.needsRead();
      if (wantsRead && nowS < channel.takenAtS() + Pumps.PROMPT_CALL_S) {
        seat.runErrand(read); // No ping or short frame can be due yet.
        return NO_FRAME;
      }
      double lastSentAtS = unanswered.lastSentAtS();
      boolean bursts = readsItself && Frames.isLong(ready);
      double dueS =
          bursts
              ? Cadence.burstWaitS(lane, ready, nowS)
              : Cadence.waitS(strand, ready, 1, lastSentAtS, nowS);
      double earliestS =
          bursts ? dueS : Cadence.waitS(strand, ready, Cadence.EARLY_SHARE, lastSentAtS, nowS);
      if ((early ? earliestS : dueS) <= 0) {
        return frame(lane.cost.payloadFor(pacer.tokens(nowS), ready), nowS);
      }
      if (wantsRead) {
        seat.runErrand(read);
        return NO_FRAME;
      }
      channel.intake.wantMore();
      // The first byte sets a short frame's timer, and only a full frame is due before that.
      int wantedBytes = ready == 0 ? 1 : lane.fullPayloadBytes();
      hungryForBytes = ready < wantedBytes && !bursts ? wantedBytes : 0;
      seat.comeBack(Math.min(deadAtS, nowS + earliestS), Math.min(deadAtS, nowS + dueS));
      return NO_FRAME;
    } finally {
      stream.lock.unlock();
    }
  }

  private ByteBuffer[] frame(int length, double nowS) {
    List<ByteBuffer> parts = new ArrayList<>(4);
    parts.add(ByteBuffer.allocate(Frames.HEADER_BYTES));
    Piece piece = length == 0 ? NOTHING : channel.take(length, parts, nowS);
    // A ping's offset has the destination write all that it has.
    long offset = length == 0 ? channel.outbox.filledBytes() : piece.offset();
    boolean bulk = length > 0 && stream.bulk(channel);
    parts.getFirst().putLong(0, Frames.header(offset, piece.length(), bulk));
    unanswered.spend(lane.cost.ofFrame(piece.length()));
    unanswered.sent(piece, nowS);
    lane.wakeIfCaughtUpWith();
    channel.intake.wantMore();
    return parts.toArray(NO_FRAME);
  }

  /** The last step before the kernel gets any byte: it is paid for, and the lease is live now. */
  private boolean mayWrite(Pump.Seat seat) throws IOException {
    stream.lock.lock();
    try {
      double nowS = stream.settings.nowS();
      double deadAtS = requireAlive(nowS);
      double waitS = lane.waitS(owedBytes, nowS);
      double backAtS = waitS == 0 ? deadAtS : Math.min(deadAtS, nowS + waitS);
      seat.comeBack(backAtS, backAtS);
      if (waitS == 0) {
        unanswered.spend(owedBytes);
        owedBytes = 0;
      }
      return waitS == 0;
    } finally {
      stream.lock.unlock();
    }
  }

  /** Waits, while dialling, until these bytes are paid for and the lease is live. */
  private void pay(double wireBytes) throws IOException {
    while (true) {
      requireNotClosed();
      double nowS = stream.settings.nowS();
      double waitS = lane.waitS(wireBytes, nowS);
      if (waitS == 0) {
        unanswered.spend(wireBytes);
        return;
      }
      if (pacer.live(nowS) && unanswered.spentBytes() + wireBytes > pacer.allowanceBytes()) {
        throw new IOException("the allowance is too small for the TLS handshake");
      }
      lane.awaitTokens(waitS);
    }
  }

  @Override
  public void confirmed() {
    stream.confirmed();
  }

  @Override
  public void noted(ByteBuffer note) {
    stream.listener.noted(note);
  }

  @Override
  public void acknowledged(int frames, long takenBytes, OptionalDouble atS) throws IOException {
    locked(() -> settle(frames, takenBytes, atS));
  }

  private void settle(int frames, long delivered, OptionalDouble atS) throws IOException {
    requireNotClosed();

    boolean wasOpen = isOpen();
    channel.outbox.delivered(delivered);
    if (frames > 0) {
      double sentAtS = unanswered.answer(frames, atS);
      stream.answered(sentAtS);
      lane.answered(sentAtS);
      if (!open) {
        open = true;
        strand.opened();
      }
    }
    if (wasOpen) {
      channel.intake.wantMore();
    } else {
      stream.planReading();
    }
  }

  /** Returns when it will count as dead, unless it is answered. */
  private double requireAlive(double nowS) throws IOException {
    requireNotClosed();
    double deadAtS = unanswered.sinceS() + DEAD_S;
    if (nowS >= deadAtS) {
      throw new SocketTimeoutException("no answer for " + DEAD_S + " s");
    }
    return deadAtS;
  }

  private void requireNotClosed() throws SocketException {
    if (closed) {
      throw new SocketException("the connection is closed");
    }
  }

  private void locked(Step step) throws IOException {
    stream.lock.lock();
    try {
      step.run();
    } finally {
      stream.lock.unlock();
    }
  }

  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }
}
