package waves.agent.libvirt;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import waves.agent.hypervisor.References.PageFinder;
import waves.agent.reference.QemuPages;

/**
 * Finds QEMU's pages within {@link StreamRecord}s, none of which ends inside a page of round one.
 */
final class RecordedPages implements PageFinder {
  private final QemuPages pages = new QemuPages();
  private final ByteBuffer header = ByteBuffer.allocate(StreamRecord.HEADER_BYTES);
  private int leftBytes;
  private boolean memoryEnded;

  @Override
  public void scan(ByteBuffer part, IntConsumer pageAt) {
    while (part.hasRemaining() && !isOver()) {
      if (leftBytes > 0) {
        int length = Math.min(leftBytes, part.remaining());
        pages.scan(part.duplicate().limit(part.position() + length), pageAt);
        part.position(part.position() + length);
        leftBytes -= length;
      } else if (!header.put(part.get()).hasRemaining()) {
        memoryEnded = header.clear().get(0) != StreamRecord.MEMORY.code();
        leftBytes = header.getInt(1);
      }
    }
  }

  @Override
  public boolean isOver() {
    return memoryEnded || pages.isOver();
  }
}
