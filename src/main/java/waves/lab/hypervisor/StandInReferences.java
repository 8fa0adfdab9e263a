package waves.lab.hypervisor;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.References;
import waves.agent.storage.Disk;
import waves.control.proto.DiskFolder;
import waves.control.proto.GuestDisk;
import waves.simulation.DiskImages;
import waves.site.OnDisk;
import waves.world.GuestMemory;

/** Lets an agent index the stand-in's disks, and read them for references. */
record StandInReferences(StandInClient client, Path folder, String host) implements References {
  /** One block in so many has changed since it was indexed. */
  private static final int CHANGED_EVERY = 100;

  /** At a large scale a sample has so few slots that it would not show the share. */
  private static final int LEAST_SAMPLED = 32;

  /** The evidence hears this often what has been read. */
  private static final long TELL_EVERY_NANOS = 250_000_000;

  /** Why blocks were read. */
  enum Purpose {
    INDEX,
    END_OF_INDEX,
    REFERENCES
  }

  private record Facts(PageCache cache, long realDiskBytes) {}

  static Reply reply(long id, long memoryBytes, long diskBytes, double scale, GuestMemory memory) {
    OnDisk onDisk = memory.onDisk();
    return Reply.done(
        id,
        (double) memoryBytes,
        (double) diskBytes,
        scale,
        memory.packed(),
        onDisk.share(),
        onDisk.packedRest());
  }

  private Facts facts(String vm) throws IOException {
    Reply reply = client.call(Request.Verb.CACHE, vm, 0, 0, ByteString.EMPTY);
    List<Double> numbers = reply.numbers();
    var paging = Paging.of(reply.whole(0), numbers.get(2));
    return new Facts(
        new PageCache(vm, paging, numbers.get(3), new OnDisk(numbers.get(4), numbers.get(5))),
        (long) Math.ceil(numbers.get(1) / paging.scale() / PAGE_BYTES) * PAGE_BYTES);
  }

  /** The start of the guest's memory, or nothing if none of that is on its disk. */
  byte[] samplePages(String vm, int mostBytes) throws IOException {
    PageCache cache = facts(vm).cache;
    var pages = new ByteArrayOutputStream();
    for (int slot = 0;
        cache.onDisk().share() > 0
            && slot < Math.min(cache.slots(), Math.max(LEAST_SAMPLED, mostBytes / PAGE_BYTES));
        slot++) {
      pages.writeBytes(cache.slot(slot));
    }
    return pages.toByteArray();
  }

  @Override
  public Path indexFolder() {
    return folder.resolve("host-" + URLEncoder.encode(host, StandardCharsets.UTF_8));
  }

  @Override
  public Map<String, Path> storeIndexFolders() {
    return Maps.toMap(
        new StandInDiskMoves(client)
            .folders().getDiskFoldersList().stream()
                .map(DiskFolder::getStore)
                .filter(store -> !store.isEmpty())
                .toList(),
        store -> folder.resolve("store-" + URLEncoder.encode(store, StandardCharsets.UTF_8)));
  }

  @Override
  public Map<String, Disk> disks(String vm) throws IOException {
    boolean arriving =
        client.guest(vm).filter(guest -> guest.state() == Guest.State.RECEIVING).isPresent();
    return Map.of(DiskImages.DISK, () -> new Image(facts(vm), arriving));
  }

  /** The stand-in names an image after its VM. */
  @Override
  public Disk stored(GuestDisk disk) {
    return () -> new Image(facts(disk.getPathInFolder()), false);
  }

  @Override
  public PageFinder pageFinder(String vm) {
    return new Slots(
        Suppliers.memoize(() -> {
          try {
            return facts(vm).cache.slots();
          } catch (IOException lost) {
            return 0L;
          }
        }));
  }

  private static final class Slots implements PageFinder {
    private final Supplier<Long> count;
    private long scannedBytes;
    private long next;

    Slots(Supplier<Long> count) {
      this.count = count;
    }

    @Override
    public void scan(ByteBuffer part, IntConsumer pageAt) {
      for (; next < count.get() && next * PAGE_BYTES < scannedBytes + part.remaining(); next++) {
        pageAt.accept(part.position() + (int) (next * PAGE_BYTES - scannedBytes));
      }
      scannedBytes += part.remaining();
    }

    @Override
    public boolean isOver() {
      return next >= count.get();
    }
  }

  private final class Image implements Blocks {
    private final Facts facts;
    private final boolean arriving;
    private long untoldBytes;
    private long sinceNanos = System.nanoTime();

    Image(Facts facts, boolean arriving) {
      this.facts = facts;
      this.arriving = arriving;
    }

    @Override
    public long sizeBytes() {
      return facts.realDiskBytes;
    }

    @Override
    public long read(long offset, ByteBuffer into) throws IOException {
      long end = offset + into.remaining();
      while (into.hasRemaining()) {
        long at = end - into.remaining();
        byte[] block = facts.cache.block(at / PAGE_BYTES);
        if (arriving && at / PAGE_BYTES % CHANGED_EVERY == 1) {
          block[0]++;
        }
        int within = (int) (at % PAGE_BYTES);
        into.put(block, within, Math.min(into.remaining(), PAGE_BYTES - within));
      }
      boolean last = !arriving && end >= sizeBytes();
      count(end - offset, last ? Purpose.END_OF_INDEX : purpose(), last);
      return end - offset;
    }

    private Purpose purpose() {
      return arriving ? Purpose.REFERENCES : Purpose.INDEX;
    }

    private synchronized void count(long bytes, Purpose purpose, boolean atOnce)
        throws IOException {
      untoldBytes += bytes;
      long spanNanos = System.nanoTime() - sinceNanos;
      if (untoldBytes > 0 && (atOnce || spanNanos >= TELL_EVERY_NANOS)) {
        client.call(
            Request.Verb.BLOCKS_READ,
            facts.cache.vm(),
            spanNanos,
            (double) untoldBytes,
            ByteString.copyFromUtf8(purpose.name()));
        untoldBytes = 0;
        sinceNanos += spanNanos;
      }
    }

    @Override
    public void close() throws IOException {
      count(0, purpose(), true);
    }
  }
}
