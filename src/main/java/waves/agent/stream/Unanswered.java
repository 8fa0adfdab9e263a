package waves.agent.stream;

import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.OptionalDouble;
import waves.agent.stream.Outbox.Piece;

/**
 * What one connection has spent and sent that the destination has not yet answered. It holds that
 * much of its lane's allowance. Guarded by the stream's lock.
 */
final class Unanswered {
  private record Frame(Piece piece, double spentBytes, double sentAtS) {}

  private final Lane lane;
  private final Outbox outbox;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private double spentBytes;
  private double settledBytes;
  private double lastSentAtS;
  private boolean givenBack;

  Unanswered(Lane lane, Outbox outbox) {
    this.lane = lane;
    this.outbox = outbox;
  }

  void spend(double wireBytes) {
    lane.pacer.spend(wireBytes);
    spentBytes += wireBytes;
  }

  /** All that the connection has ever spent. */
  double spentBytes() {
    return spentBytes;
  }

  /** What it has spent and no answer has settled. */
  double heldBytes() {
    return spentBytes - settledBytes;
  }

  /** The answer to this frame will settle all that has been spent so far. */
  void sent(Piece piece, double nowS) {
    lastSentAtS = nowS;
    frames.add(new Frame(piece, spentBytes, nowS));
  }

  double lastSentAtS() {
    return lastSentAtS;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** When the oldest frame was sent: infinite if there is none. */
  double sinceS() {
    return frames.isEmpty() ? Double.POSITIVE_INFINITY : frames.element().sentAtS();
  }

  /** Settles the oldest frames, at least one, and returns when the last of them was sent. */
  double answer(int count, OptionalDouble destinationS) throws ProtocolException {
    if (count > frames.size()) {
      throw new ProtocolException("an ack for " + count + " of " + frames.size() + " frames");
    }
    Frame frame = frames.remove();
    for (int more = 1; more < count; more++) {
      frame = frames.remove();
    }
    if (destinationS.isPresent()) {
      double nowS = lane.stream.settings.nowS();
      lane.pacer.confirm(destinationS.getAsDouble(), nowS - frame.sentAtS(), nowS);
    }
    settle(frame.spentBytes());
    givenBack &= !frames.isEmpty();
    return frame.sentAtS();
  }

  /** Offers the frames' bytes to other lanes, once. */
  void giveBack() {
    if (!givenBack) {
      givenBack = true;
      frames.forEach(frame -> outbox.giveBack(frame.piece()));
    }
  }

  /** True until all that was given back has been answered. No more should be sent meanwhile. */
  boolean isGivenBack() {
    return givenBack;
  }

  /** Frees its part of the allowance, once nothing of it can still arrive. */
  void writeOff() {
    settle(spentBytes);
  }

  private void settle(double upToBytes) {
    lane.settle(upToBytes - settledBytes);
    settledBytes = upToBytes;
  }
}
