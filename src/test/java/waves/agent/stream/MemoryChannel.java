package waves.agent.stream;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;

/** A hypervisor's end of a stream for tests: it gives fixed bytes, and keeps what it is given. */
final class MemoryChannel implements ByteChannel {
  private final ByteBuffer toGive;
  private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private volatile boolean open = true;

  MemoryChannel(byte[] toGive) {
    this.toGive = ByteBuffer.wrap(toGive);
  }

  synchronized int givenBytes() {
    return toGive.position();
  }

  int keptBytes() {
    return kept.size();
  }

  byte[] kept() {
    return kept.toByteArray();
  }

  @Override
  public synchronized int read(ByteBuffer into) {
    if (!toGive.hasRemaining()) {
      return -1;
    }
    byte[] bytes = new byte[Math.min(into.remaining(), toGive.remaining())];
    toGive.get(bytes);
    into.put(bytes);
    return bytes.length;
  }

  @Override
  public int write(ByteBuffer from) {
    byte[] bytes = new byte[from.remaining()];
    from.get(bytes);
    kept.writeBytes(bytes);
    return bytes.length;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
  }
}
