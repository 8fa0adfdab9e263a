package waves.agent.stream;

import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.Timing;
import waves.site.Framing;

/** The destination's end of one connection: it takes frames and answers them, on a pump. */
final class IncomingLane implements Pump.Client {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingLane.class);

  /** A destination that is behind saves the cost of answering after every read. */
  private static final int MOST_READS_AN_ACK = 4;

  /** The time between frames is a moving mean, which soon forgets that a lane was idle. */
  private static final double GAP_WEIGHT = 0.25;

  private static final double LONGEST_GAP_S = 0.02;

  /** A source wants its answer by its next frame, so a frame waits for half that time at most. */
  private static final double MOST_PATIENCE_S = 0.004;

  /** A source with a lease pings, and a lowered budget must hold after 3 s. */
  private static final double SILENT_S = 2.5;

  /** Bytes wait for their batch about this long, since a trickle leaves no time for a ping. */
  private static final double MOST_BATCH_S = 0.25;

  /** More would delay the answer to a long frame, which is decrypted as it arrives. */
  private static final int MOST_UNREAD_BYTES = 1 << 20;

  /**
   * A fast lane's answer waits until it covers this much, or a frame comes this long after it was
   * due.
   */
  private static final int MOST_HELD_BYTES = 1 << 20;

  private static final double MOST_HELD_S = 0.0005;

  /**
   * If no frame comes. A pump sleeps through arrivals if it has less than a millisecond to wait.
   */
  private static final double HELD_TIMER_S = 0.0015;

  /** A longer frame comes from a source that needs several threads, and then so does this end. */
  private static final int MOST_READ_BYTES =
      TlsChannel.LEAST_PART_BYTES + Framing.USUAL_PAYLOAD_BYTES + Records.HEADER_BYTES;

  private final IncomingStream stream;
  private final IncomingChannel channel;
  private final TlsChannel tls;
  private final boolean timed;
  private final double acceptedAtS;
  private final Runnable onClose;

  private final ByteBuffer header = ByteBuffer.allocate(Frames.HEADER_BYTES);
  private final ByteBuffer reply = ByteBuffer.allocate(Replies.MOST_BYTES);
  private volatile Pump.@Nullable Seat seat;

  private int awaitedBytes = 1;
  private long offset;
  private long frameEnd;
  private long urgentUpTo;
  private double pushedAtS;
  private double frameAtS = Double.NEGATIVE_INFINITY;
  private double heardAtS;
  private boolean heard = true;
  private double frameGapS = LONGEST_GAP_S;

  /** The opening counts as a frame. */
  private int unanswered = 1;

  /** A frame has ended since it was last served. */
  private boolean framed = true;

  private long unansweredBytes;
  private double heldSinceS = Double.POSITIVE_INFINITY;

  /** Its latest frame was one read of a source's pump, with much more to follow. */
  private boolean fast;

  private long toldBytes;
  private boolean toldConfirmed;

  /** A connection that is opened ahead of its move has no lease to ping with. */
  private boolean used;

  IncomingLane(
      IncomingChannel channel,
      TlsChannel tls,
      boolean timed,
      double acceptedAtS,
      Runnable onClose) {
    this.timed = timed;
    this.acceptedAtS = acceptedAtS;
    pushedAtS = acceptedAtS;
    stream = channel.stream;
    this.channel = channel;
    this.tls = tls;
    this.onClose = onClose;
  }

  @Override
  public IncomingChannel channel() {
    return channel;
  }

  /** Has it tell the source what is new. */
  void poke() {
    Pump.Seat known = seat;
    if (known != null) {
      known.poke();
    }
  }

  void close() {
    tls.close();
    poke();
    onClose.run();
  }

  /** After {@link #close}: waits until the kernel has dropped its bytes. */
  void awaitSilence() {
    Pump.Seat known = seat;
    if (known != null) {
      known.awaitReset();
    }
  }

  @Override
  public void serve(Pump.Seat seat, boolean readable, boolean tick) throws IOException {
    this.seat = seat;
    // After a freeze the timer comes first, and the frames that are waiting must count.
    readable |= used && stream.settings.nowS() >= heardAtS + SILENT_S;

    for (int reads = 0; readable && reads < (fast ? 1 : MOST_READS_AN_ACK); reads++) {
      readable = tls.fetch();
      takeFetched();
    }
    if (framed) {
      framed = false;
      double nowS = stream.settings.nowS();
      frameGapS += GAP_WEIGHT * (Math.min(nowS - frameAtS, LONGEST_GAP_S) - frameGapS);
      frameAtS = nowS;
      channel.heardOn(this);
      seat.expect(1 / (frameGapS * stream.laneCount()), Math.min(frameGapS / 2, MOST_PATIENCE_S));
    }
    requireHeard(seat);
    sleepThroughFrame();
    if (heardAtS - pushedAtS > MOST_BATCH_S || (stream.hasSides() && !fast)) {
      pushedAtS = heardAtS;
      urgentUpTo = Math.max(urgentUpTo, offset);
    }
    long taken = channel.reassembly.push(urgentUpTo);
    if (fast && channel.hasWorkForPump(heardAtS)) {
      seat.runErrand(channel::writeForPump);
    }
    if (holdsAnswer(seat)) {
      return;
    }
    boolean free = !tls.hasUnsent() || flush();
    // A source with a lease pings. With no frame, news waits, since it would go under no lease.
    boolean leased = unanswered > 0 || stream.settings.nowS() - heardAtS < Timing.JUST_HEARD_S;
    while (free && leased && compose(taken)) {
      tls.seal(reply);
      free = flush();
    }
  }

  /**
   * A fast lane's frames come in bursts, and an answer costs each end as much as 50 kB of memory
   * does. So one answers many, and none waits for more than a small part of a lease's margin.
   */
  private boolean holdsAnswer(Pump.Seat seat) {
    double nowS = stream.settings.nowS();
    if (!fast || unanswered == 0 || tls.hasUnsent() || !stream.notes.isEmpty()) {
      heldSinceS = Double.POSITIVE_INFINITY;
      return false;
    }
    heldSinceS = Math.min(heldSinceS, nowS);
    if (unansweredBytes >= MOST_HELD_BYTES || nowS >= heldSinceS + MOST_HELD_S) {
      heldSinceS = Double.POSITIVE_INFINITY;
      return false;
    }
    seat.comeBack(nowS + HELD_TIMER_S, nowS + HELD_TIMER_S);
    return true;
  }

  /** Nothing can be answered before a frame's end, so its packets need not each wake the pump. */
  private void sleepThroughFrame() throws IOException {
    // TLS may hold most of a record already.
    long comingBytes = frameEnd - offset - TlsChannel.RECORD_BYTES;
    int bytes =
        comingBytes < Framing.USUAL_PAYLOAD_BYTES
            ? 1
            : (int) Math.min(comingBytes, MOST_UNREAD_BYTES);
    if (bytes != awaitedBytes) {
      tls.kernelSocket().setLowWaterMark(bytes);
      awaitedBytes = bytes;
    }
  }

  private boolean flush() throws IOException {
    stream.settings.freezes.requireNoneSince(acceptedAtS);
    return tls.flush();
  }

  /**
   * Resets a connection that falls silent. Its path may be cut, and the answers that it holds would
   * arrive when it heals, whatever the budget then is. So would a frozen source's whole queue.
   */
  private void requireHeard(Pump.Seat seat) throws IOException {
    double nowS = stream.settings.nowS();
    if (heard) {
      heard = false;
      heardAtS = nowS;
    } else if (used && nowS >= heardAtS + SILENT_S) {
      throw new SocketTimeoutException("the source has fallen silent");
    }
    if (used) {
      seat.comeBack(heardAtS + SILENT_S, heardAtS + SILENT_S);
    }
  }

  @Override
  public void failed(IOException cause) {
    if (cause instanceof ProtocolException) {
      LOG.warn("dropped a lane from {}: {}", stream.source, cause.getMessage());
    } else {
      LOG.debug("a lane from {} ended", stream.source, cause);
    }
    close();
    stream.forget(this);
  }

  private boolean compose(long taken) {
    reply.clear();
    if (unanswered > 0 || (taken > toldBytes && offset == frameEnd)) {
      int frames = Math.min(unanswered, Replies.MOST_FRAMES_AN_ACK);
      if (timed && frames > 0) {
        Replies.putTimedAck(reply, frames, taken, stream.settings.nowS());
      } else {
        Replies.putAck(reply, frames, taken);
      }
      unanswered -= frames;
      unansweredBytes = 0;
      toldBytes = taken;
    }
    if (stream.confirmed() && !toldConfirmed) {
      Replies.putConfirmed(reply);
      toldConfirmed = true;
    }
    if (stream.notes.poll() instanceof byte[] note) {
      Replies.putNote(reply, note);
    }
    return reply.flip().hasRemaining();
  }

  private void takeFetched() throws IOException {
    for (boolean more = true; more; ) {
      long before = offset + header.position();
      more = offset < frameEnd ? takePayload() : takeHeader();
      heard |= more || offset + header.position() != before;
      if (more && offset == frameEnd) {
        unanswered++;
        framed = true;
      }
    }
  }

  /** Returns false if what was fetched has run out. */
  private boolean takeHeader() throws IOException {
    ByteBuffer plain = tls.spare(header.remaining());
    boolean whole = tls.open(plain);
    header.put(plain.flip());
    if (whole) {
      begin(header.clear().getLong(0));
    }
    return whole;
  }

  /**
   * As {@link #takeHeader}. It decrypts straight into the place from which the bytes are written.
   */
  private boolean takePayload() throws IOException {
    long end = Math.min(frameEnd, offset + TlsChannel.LEAST_PART_BYTES);
    Reassembly.Gap gap = channel.reassembly.claim(offset, end);
    long knownBytes = (gap == null ? end : gap.at()) - offset;
    ByteBuffer into = gap == null || knownBytes > 0 ? tls.spare(knownBytes) : gap.space();
    try {
      return tls.open(into);
    } finally {
      offset += into.position();
      if (gap != null) {
        channel.reassembly.filled(gap);
      }
    }
  }

  private void begin(long fields) {
    offset = Frames.offset(fields, channel.reassembly.taken());
    frameEnd = offset + Frames.length(fields);
    used |= frameEnd > offset;
    unansweredBytes += frameEnd - offset;
    fast =
        Frames.isBulk(fields)
            && Frames.isLong(Frames.length(fields))
            && Frames.length(fields) <= MOST_READ_BYTES;
    if (!Frames.isBulk(fields)) {
      urgentUpTo = Math.max(urgentUpTo, frameEnd);
      if (frameEnd > offset) {
        stream.hurry();
      }
    }
  }
}
