package waves.agent.reference;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;
import waves.agent.compression.CompressionCores;

/**
 * Finds a VM's blocks by their fingerprints. It is a hash table outside the heap, of 3 MiB for each
 * GiB of data, which a thread of its own loads from the index and frees when it is closed. An entry
 * that finds no place nearby is left out, so no disk's contents can make it slow.
 */
public final class BlockTable implements AutoCloseable {
  static final long NONE = -1;

  /** All of an agent's tables together take no more, and one waits until there is room. */
  private static final int MOST_MIB = 2048;

  private static final Semaphore FREE_MIB = new Semaphore(MOST_MIB);
  private static final long SLOTS_A_MIB = (1 << 20) / Long.BYTES;
  private static final long MOST_SLOTS = MOST_MIB / 2 * SLOTS_A_MIB;
  private static final int MOST_PROBES = 32;
  private static final long ADDRESS_MASK = (1L << BlockAddress.BITS) - 1;
  private static final int BATCH = 128;
  private static final int LISTING_S = 1;

  private final CompletableFuture<List<String>> disks = new CompletableFuture<>();
  private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final long[] fingerprints = new long[BATCH];
  private final long[] addresses = new long[BATCH];
  private final long[] firstEntries = new long[BATCH];
  private int gathered;
  private MemorySegment entries = MemorySegment.NULL;
  private long slots;
  private boolean complete = true;
  private long preparation = Long.MAX_VALUE;

  private BlockTable() {}

  /** Begins to load the index of some of a VM's disks. It does not block. */
  public static BlockTable load(
      Indexes indexes, String vm, Indexes.Guests guests, Predicate<String> wanted) {
    var table = new BlockTable();
    CompressionCores.ordinaryThread("block-table", () -> table.hold(indexes, vm, guests, wanted))
        .start();
    return table;
  }

  /** The disks in the order of their numbers. There are none if the index is absent or hangs. */
  public List<String> disks() {
    return disks.completeOnTimeout(List.of(), LISTING_S, TimeUnit.SECONDS).join();
  }

  boolean isLoaded() {
    return loaded.getNow(false);
  }

  /**
   * Returns, once it is loaded, whether it has all its disks, each read to its end and undamaged.
   */
  public boolean awaitComplete() {
    return loaded.join() && complete;
  }

  /** The earliest that made a part of a complete index. */
  long preparation() {
    return preparation;
  }

  private void hold(Indexes indexes, String vm, Indexes.Guests guests, Predicate<String> wanted) {
    try {
      if (!indexes.disks(vm).isEmpty()) {
        indexes.claim(vm, guests.uuidOf(vm));
      }
      disks.complete(
          indexes.disks(vm).stream().filter(wanted).limit(BlockAddress.MOST_DISKS).toList());
      complete = indexes.hasAllDisks(vm);
      var blocks = new long[1];
      for (String disk : disks.join()) {
        complete &= IndexFile.read(indexes.file(vm, disk), (_, _) -> blocks[0]++);
        IndexFile.State state = IndexFile.state(indexes.file(vm, disk));
        complete &= state.isComplete();
        preparation = Math.min(preparation, state.preparation());
      }
      if (!disks.join().isEmpty()) {
        slots = Math.clamp(blocks[0] * 3 / 2, 1, MOST_SLOTS);
        fillAndHold(indexes, vm);
      }
    } catch (IOException | IllegalArgumentException e) {
      LoggerFactory.getLogger(BlockTable.class)
          .warn("cannot read an index vm={} cause=\"{}\"", vm, e.toString());
    } finally {
      disks.complete(List.of());
      loaded.complete(false);
    }
  }

  private void fillAndHold(Indexes indexes, String vm) throws IOException {
    int mib = (int) Math.ceilDiv(slots, SLOTS_A_MIB);
    FREE_MIB.acquireUninterruptibly(mib);
    try (Arena arena = Arena.ofShared()) {
      entries = arena.allocate(JAVA_LONG, slots + MOST_PROBES);
      for (int i = 0; i < disks.join().size() && !closed.isDone(); i++) {
        int disk = i;
        IndexFile.read(
            indexes.file(vm, disks.join().get(i)),
            (fingerprint, offset) -> gather(fingerprint, BlockAddress.of(disk, offset)));
      }
      putGathered();
      loaded.complete(true);
      closed.join();
      lock.writeLock().lock();
      lock.writeLock().unlock();
    } finally {
      FREE_MIB.release(mib);
    }
  }

  private void gather(long fingerprint, long address) {
    fingerprints[gathered] = fingerprint;
    addresses[gathered++] = address;
    if (gathered == BATCH) {
      putGathered();
    }
  }

  /**
   * Each first slot misses the processor's cache. In a loop with no branch, those misses overlap.
   */
  private void putGathered() {
    for (int i = 0; i < gathered; i++) {
      firstEntries[i] =
          entries.getAtIndex(JAVA_LONG, Math.unsignedMultiplyHigh(fingerprints[i], slots));
    }
    for (int i = 0; i < gathered; i++) {
      if ((firstEntries[i] & ~ADDRESS_MASK) != tag(fingerprints[i])) {
        put(fingerprints[i], addresses[i]);
      }
    }
    gathered = 0;
  }

  private void put(long fingerprint, long address) {
    long slot = slotOf(fingerprint);
    if (slot != NONE && entries.getAtIndex(JAVA_LONG, slot) == 0) {
      entries.setAtIndex(JAVA_LONG, slot, tag(fingerprint) | address);
    }
  }

  /** The {@link BlockAddress} for the page at each of these positions, or {@link #NONE}. */
  long[] find(ByteBuffer bytes, int[] pages) {
    var blocks = new long[pages.length];
    Arrays.fill(blocks, NONE);
    lock.readLock().lock();
    try {
      for (int i = 0; i < pages.length && isLoaded() && !closed.isDone(); i++) {
        long fingerprint = IndexFile.fingerprint(bytes, pages[i]);
        long slot = fingerprint == 0 ? NONE : slotOf(fingerprint);
        long entry = slot == NONE ? 0 : entries.getAtIndex(JAVA_LONG, slot);
        blocks[i] = entry == 0 ? NONE : entry & ADDRESS_MASK;
      }
    } finally {
      lock.readLock().unlock();
    }
    return blocks;
  }

  /** The slot that holds a fingerprint or is free for it. Its high bits choose where to begin. */
  private long slotOf(long fingerprint) {
    long first = Math.unsignedMultiplyHigh(fingerprint, slots);
    for (long slot = first; slot < first + MOST_PROBES; slot++) {
      long entry = entries.getAtIndex(JAVA_LONG, slot);
      if (entry == 0 || (entry & ~ADDRESS_MASK) == tag(fingerprint)) {
        return slot;
      }
    }
    return NONE;
  }

  /** Some low bits of a fingerprint, above an entry's address. They are never all zero. */
  private static long tag(long fingerprint) {
    return (fingerprint >>> 2 | 1) << BlockAddress.BITS;
  }

  /** It does not block. */
  @Override
  public void close() {
    closed.complete(true);
  }
}
