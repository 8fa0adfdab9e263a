package waves.lab.hypervisor;

import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.nio.ByteBuffer;
import waves.site.OnDisk;

/**
 * Round one of a guest whose memory is partly on its disk. Any process can work out the same bytes.
 * The stream is cut into slots of a block's size, and the disk begins with copies of some of them.
 */
record PageCache(String vm, Paging paging, double packed, OnDisk onDisk) {
  /** A page as it is before the guest writes to it. */
  void fillRecord(ByteBuffer record, int page) {
    long slot = (long) page * paging.realBytes() / PAGE_BYTES;
    boolean cached = slotOf((long) Math.ceil((double) slot * onDisk.share())) == slot;
    double packedCache =
        Math.clamp((packed - (1 - onDisk.share()) * onDisk.packedRest()) / onDisk.share(), 0, 1);
    new PageBytes(Paging.mask((long) vm.hashCode() << Integer.SIZE | page))
        .fill(record, 0, paging.realBytes(), cached ? packedCache : onDisk.packedRest());
    record.putLong(0, Paging.head(page, 0, page));
  }

  long slots() {
    return (long) paging.pages() * paging.realBytes() / PAGE_BYTES;
  }

  private long slotOf(long block) {
    return (long) ((double) block / onDisk.share());
  }

  byte[] slot(long slot) {
    var bytes = ByteBuffer.allocate(PAGE_BYTES);
    var record = ByteBuffer.allocate(paging.realBytes());
    while (bytes.hasRemaining()) {
      long offset = slot * PAGE_BYTES + bytes.position();
      int within = (int) (offset % paging.realBytes());
      fillRecord(record, (int) (offset / paging.realBytes()));
      bytes.put(record.array(), within, Math.min(bytes.remaining(), record.capacity() - within));
    }
    return bytes.array();
  }

  /** The rest of the disk is zeros. */
  byte[] block(long block) {
    return onDisk.share() > 0 && slotOf(block) < slots()
        ? slot(slotOf(block))
        : new byte[PAGE_BYTES];
  }
}
