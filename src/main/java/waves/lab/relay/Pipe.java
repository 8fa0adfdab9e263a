package waves.lab.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** One direction of a relayed connection. */
final class Pipe {
  static final int MOST_HELD_BYTES = 256 * 1024;
  private static final byte[] NOTHING = {};

  /** What all the pipes of a relay share. */
  static final class Pass {
    final RelayMeter meter;
    final ByteBuffer scratch;
    long sinceNanos;

    Pass(RelayMeter meter, ByteBuffer scratch) {
      this.meter = meter;
      this.scratch = scratch;
    }
  }

  private final Inlet from;
  private final SocketChannel to;
  private final boolean back;
  private byte[] held = NOTHING;

  /** How many of the held bytes have been through the meter, and wait only for their reader. */
  private int metered;

  private long passedBytes;
  private boolean severed;
  private boolean ended;
  private boolean reset;
  private boolean finished;

  Pipe(Inlet from, SocketChannel to, boolean back) {
    this.from = from;
    this.to = to;
    this.back = back;
  }

  void sever(boolean cut) {
    severed = cut;
  }

  long passedBytes() {
    return passedBytes;
  }

  boolean severed() {
    return severed;
  }

  /** Whether the sender will send no more. */
  boolean ended() {
    return ended;
  }

  boolean resetArrived() {
    return reset && !severed;
  }

  boolean finished() {
    return finished;
  }

  boolean wantsBytes() {
    return !ended && from.wantsBytes(held.length < MOST_HELD_BYTES);
  }

  boolean backlogged() {
    return (held.length > 0 || (!ended && from.hasArrivals())) && open();
  }

  void move(boolean readable, Pass pass) {
    if (!readable && !backlogged() && !ended && !from.hasArrivals()) {
      return;
    }
    ByteBuffer bytes = pass.scratch;
    boolean more;
    do {
      bytes.clear().put(held);
      if (!ended) {
        read(bytes, readable);
      }
      more = !bytes.hasRemaining();
      bytes.flip();
      if (open() && !finished) {
        forward(bytes, pass);
      }
      held = bytes.hasRemaining() ? new byte[bytes.remaining()] : NOTHING;
      bytes.get(held);
    } while (more && held.length == 0);
  }

  private boolean open() {
    return !severed && to.isConnected();
  }

  private void read(ByteBuffer bytes, boolean readable) {
    try {
      ended = !from.read(bytes, readable);
    } catch (IOException e) {
      // What a cut held back was still in the sender's kernel, which has now dropped it.
      if (!open()) {
        bytes.position(metered);
      }
      ended = true;
      reset = true;
    }
  }

  private void forward(ByteBuffer bytes, Pass pass) {
    int end = bytes.limit();
    if (end > metered) {
      int passed = pass.meter.pass(back, end - metered, pass.sinceNanos);
      metered += passed;
      passedBytes += passed;
    }
    try {
      if (metered > 0) {
        metered -= to.write(bytes.limit(metered));
        bytes.limit(end);
      }
      if (ended && !reset && !bytes.hasRemaining()) {
        finished = true;
        to.shutdownOutput();
      }
    } catch (IOException receiverGone) {
      bytes.limit(end).position(end);
      metered = 0;
      ended = true;
      reset = true;
    }
  }
}
