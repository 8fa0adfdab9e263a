package waves.lab.hypervisor;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** The agent's end of a migration stream. */
abstract sealed class StreamEnd implements Channel {
  final DriverConnection wire;

  private StreamEnd(DriverConnection wire) {
    this.wire = wire;
  }

  @Override
  public boolean isOpen() {
    return wire.socket.isOpen();
  }

  @Override
  public void close() {
    wire.close();
  }

  /** Each read asks for just the bytes that it has room for, so nothing waits in a buffer. */
  static final class Source extends StreamEnd implements ReadableByteChannel {
    private final ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    private boolean ended;

    Source(DriverConnection wire) {
      super(wire);
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      int pulled = 0;
      while (!ended && pulled == 0 && into.hasRemaining()) {
        pulled = pull(into);
        ended = pulled == DriverConnection.END_OF_STREAM;
      }
      return ended ? -1 : pulled;
    }

    private int pull(ByteBuffer into) throws IOException {
      wire.writeAll(
          length
              .clear()
              .putInt(Math.min(into.remaining(), DriverConnection.MAX_PULL_BYTES))
              .flip());
      int start = into.position();
      ByteBuffer[] answer = {length.clear(), into};
      while (length.hasRemaining() || into.position() - start < length.getInt(0)) {
        if (wire.socket.read(answer) < 0) {
          throw new EOFException("the hypervisor ended the migration");
        }
      }
      return length.getInt(0);
    }
  }

  static final class Destination extends StreamEnd implements WritableByteChannel {
    Destination(DriverConnection wire) {
      super(wire);
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
      int count = from.remaining();
      wire.writeAll(from);
      return count;
    }
  }
}
