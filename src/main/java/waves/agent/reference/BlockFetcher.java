package waves.agent.reference;

import static java.util.Objects.requireNonNull;
import static waves.agent.hypervisor.References.PAGE_BYTES;
import static waves.agent.reference.ReferenceFormat.require;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import waves.agent.compression.CompressionCores;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.References.Blocks;
import waves.agent.reference.ReferenceFormat.Answer;
import waves.agent.reference.ReferenceFormat.Offer;
import waves.agent.reference.ReferenceFormat.Opening;
import waves.agent.reference.ReferenceFormat.Reference;
import waves.net.SecureSocket;

/**
 * Reads the blocks that a source offers, checks them on the host's cores, and answers. It reads
 * only the disks that this host's own copy of the VM has, so a source never names a file. None of
 * its methods waits for storage.
 */
public final class BlockFetcher {
  private static final int READERS = ReadWindow.MOST_READS;
  private static final int MOST_PAGES_A_READ = 32;
  private static final int READS_A_TASK = 8;

  /** A chunk's buffer, with the pages that were found in their places. */
  record Fetched(Offer offer, ByteBuffer chunk) {}

  /** An offer whose chunk has yet to come. Its lock guards the buffer, until it is dropped. */
  private static final class Pending {
    final Fetched fetched;

    /** The pages that were read, each by its position in the chunk over the size of a page. */
    final BitSet read = new BitSet();

    volatile @Nullable BitSet found;
    volatile boolean dropped;

    Pending(Fetched fetched) {
      this.fetched = fetched;
    }
  }

  private final References host;
  private final String vm;
  private final CompressionStage stage;
  private final Consumer<byte[]> notes;
  private final ThreadPoolExecutor readers =
      new ThreadPoolExecutor(
          READERS,
          READERS,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          work -> CompressionCores.ordinaryThread("block-reader", work));

  /** Those that could be opened, by their numbers. */
  private final CompletableFuture<Map<Integer, Blocks>> disks = new CompletableFuture<>();

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final Map<Integer, Pending> pending = new HashMap<>();
  private final ReadWindow window = new ReadWindow(() -> (double) System.nanoTime() / 1e9);
  private final AtomicLong excessBytes = new AtomicLong();
  private final AtomicBoolean warned = new AtomicBoolean();
  private volatile @Nullable Opening opening;

  public BlockFetcher(References host, String vm, CompressionStage stage, Consumer<byte[]> notes) {
    this.host = host;
    this.vm = vm;
    this.stage = stage;
    this.notes = notes;
    readers.allowCoreThreadTimeOut(true);
  }

  void open(Opening first) throws ProtocolException {
    require(opening == null, "a second opening");
    opening = first;
    CompressionCores.ordinaryThread("block-opener", () -> holdOpen(first.disks())).start();
  }

  private void holdOpen(List<String> names) {
    Map<Integer, Blocks> opened = new HashMap<>();
    try {
      Map<String, References.Disk> own = host.disks(vm);
      for (int i = 0; i < names.size(); i++) {
        try {
          opened.put(i, requireNonNull(own.get(names.get(i)), "no disk " + names.get(i)).open());
        } catch (IOException | RuntimeException e) {
          warn(e);
        }
      }
    } catch (IOException e) {
      warn(e);
    } finally {
      disks.complete(opened);
    }
    closed.join();
    opened.values().forEach(SecureSocket::closeQuietly);
  }

  synchronized void fetch(Offer offer) throws ProtocolException {
    require(opening != null && !pending.containsKey(offer.number()), "an offer out of turn");
    if (closed.isDone() || !Room.isLeft() || isStuck()) {
      answer(offer, new BitSet());
      return;
    }
    var entry = new Pending(new Fetched(offer, Room.take(stage.buffers(), offer.chunkBytes())));
    pending.put(offer.number(), entry);
    window.allow(offer.readBytesPerS());
    var reads =
        Lists.partition(runs(offer), READS_A_TASK).stream()
            .map(runs ->
                disks.thenAcceptAsync(open -> runs.forEach(run -> read(open, run, entry)), readers))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(reads)
            .thenRunAsync(() -> check(entry), stage.cores().queue(() -> false));
  }

  /** Whether more reads wait than a whole window could bring, as when the storage hangs. */
  private boolean isStuck() {
    return readers.getQueue().size() + disks.getNumberOfDependents() > 64 * READERS;
  }

  /** Groups references to blocks that follow each other on a disk. */
  private static List<List<Reference>> runs(Offer offer) {
    List<List<Reference>> runs = new ArrayList<>();
    List<Reference> sorted = new ArrayList<>(offer.references());
    sorted.sort(Comparator.comparingLong(Reference::block));
    for (Reference reference : sorted) {
      if (runs.isEmpty()
          || runs.getLast().size() == MOST_PAGES_A_READ
          || reference.block() - runs.getLast().getLast().block()
              != BlockAddress.of(0, PAGE_BYTES)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(reference);
    }
    return runs;
  }

  private void read(Map<Integer, Blocks> open, List<Reference> run, Pending entry) {
    long first = run.getFirst().block();
    if (entry.dropped
        || !(open.get(BlockAddress.disk(first)) instanceof Blocks disk)
        || !(window.begin(() -> !entry.dropped) instanceof ReadWindow.Read turn)) {
      return;
    }
    long tookBytes = 0;
    ByteBuffer blocks = stage.buffers().take(run.size() * PAGE_BYTES);
    try {
      tookBytes = disk.read(BlockAddress.offset(first), blocks);
      excessBytes.addAndGet(Math.max(0, tookBytes - blocks.limit()));
      synchronized (entry) {
        for (int i = 0; i < run.size() && !entry.dropped; i++) {
          entry.fetched.chunk.put(run.get(i).at(), blocks, i * PAGE_BYTES, PAGE_BYTES);
          entry.read.set(run.get(i).at() / PAGE_BYTES);
        }
      }
    } catch (IOException | RuntimeException e) {
      warn(e);
    } finally {
      window.end(turn, tookBytes);
      stage.buffers().giveBack(blocks);
    }
  }

  /** A place that was not read may hold another VM's memory, of which no answer may tell. */
  private void check(Pending entry) {
    Offer offer = entry.fetched.offer;
    var found = new BitSet();
    var hasher = new PageHasher(requireNonNull(opening).salt());
    synchronized (entry) {
      for (int i = 0; i < offer.references().size() && !entry.dropped; i++) {
        Reference page = offer.references().get(i);
        found.set(
            i,
            entry.read.get(page.at() / PAGE_BYTES)
                && hasher.digest(entry.fetched.chunk, page.at()).equals(page.digest()));
      }
    }
    entry.found = found;
    if (!closed.isDone()) { // Even a chunk that was given up tells what the reads have taken.
      answer(offer, found);
    }
  }

  private void answer(Offer offer, BitSet found) {
    notes.accept(new Answer(offer.number(), found, excessBytes.get()).toNote());
  }

  /** Hands over a chunk of which these pages were found, until it is given back. */
  synchronized Fetched take(int number, BitSet pages) throws ProtocolException {
    Pending entry = pending.get(number);
    require(
        entry != null && entry.found instanceof BitSet found && pages.stream().allMatch(found::get),
        "a chunk without pages that were not found");
    Fetched fetched = requireNonNull(pending.remove(number)).fetched;
    Room.abandon(fetched.chunk);
    return fetched;
  }

  void giveBack(ByteBuffer chunk) {
    stage.buffers().giveBack(chunk);
  }

  /** Forgets an offer. Its reads that have not begun never will. */
  synchronized void drop(int number) {
    if (pending.remove(number) instanceof Pending entry) {
      entry.dropped = true;
      synchronized (entry) {
        Room.giveBack(stage.buffers(), entry.fetched.chunk);
      }
    }
  }

  synchronized void close() {
    closed.complete(true);
    List.copyOf(pending.keySet()).forEach(this::drop);
  }

  private void warn(Exception cause) {
    if (!closed.isDone() && !warned.getAndSet(true)) {
      LoggerFactory.getLogger(BlockFetcher.class)
          .warn(
              "cannot read a disk, so its pages are sent vm={} cause=\"{}\"",
              vm,
              cause.getMessage());
    }
  }
}
