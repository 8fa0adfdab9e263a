package waves.agent.stream;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import waves.net.EagerChannel;

/** A hypervisor's end of a stream for tests: it gives fixed bytes, and keeps what it is given. */
final class MemoryChannel implements ByteChannel, EagerChannel {
  final AtomicLong eagerBytes = new AtomicLong();

  private final Random room = new Random(1);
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

  /** Now and then it is full, so that pumps and the writer take turns in mid-record. */
  @Override
  public int writeNow(ByteBuffer from) {
    int bytes = room.nextInt(4) == 0 ? room.nextInt(from.remaining()) : from.remaining();
    write(from.slice(from.position(), bytes));
    from.position(from.position() + bytes);
    eagerBytes.addAndGet(bytes);
    return bytes;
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
