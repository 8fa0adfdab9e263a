package waves.agent.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes apart what a {@link Multiplexer} has joined. Memory is passed on as it arrives. */
public final class Demultiplexer {
  /** Is given each whole disk record, and memory in any pieces. It must not keep the buffer. */
  public interface Listener {
    void take(DiskRecord kind, ByteBuffer body) throws IOException;
  }

  private final Listener listener;
  private final ByteBuffer header = ByteBuffer.allocate(DiskRecord.HEADER_BYTES);
  private final ByteBuffer body = ByteBuffer.allocate(DiskRecord.MOST_DISK_BYTES);
  private int seenBytes;

  public Demultiplexer(Listener listener) {
    this.listener = listener;
  }

  /** Takes the next bytes of the stream, which may end anywhere. Returns how many they were. */
  public int write(ByteBuffer from) throws IOException {
    int total = from.remaining();
    while (!header.put(next(from, header.remaining())).hasRemaining()) {
      DiskRecord kind = DiskRecord.of(header.getInt(0));
      int length = DiskRecord.length(header.getInt(0));
      ByteBuffer part = next(from, length - seenBytes);
      seenBytes += part.remaining();
      if (kind == DiskRecord.MEMORY) {
        listener.take(kind, part);
      } else if (body.put(part).position() == length) {
        listener.take(kind, body.flip());
      }
      if (seenBytes < length) {
        break;
      }
      seenBytes = 0;
      header.clear();
      body.clear();
    }
    return total;
  }

  private static ByteBuffer next(ByteBuffer from, int mostBytes) {
    ByteBuffer part = from.slice(from.position(), Math.min(mostBytes, from.remaining()));
    from.position(from.position() + part.remaining());
    return part;
  }
}
