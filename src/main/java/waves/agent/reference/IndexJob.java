package waves.agent.reference;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import waves.agent.compression.CompressionCores;
import waves.agent.hypervisor.References;
import waves.agent.hypervisor.References.Blocks;
import waves.agent.hypervisor.References.Disk;
import waves.agent.reference.IndexFile.State;
import waves.control.proto.GuestDisk;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;

/**
 * Carries out the orders for one guest's index, on a thread that lasts as long as they do. It goes
 * on from where any earlier agent stopped.
 */
final class IndexJob {
  private static final int MOST_PIECE_BYTES = 1 << 20;

  /** It reads this much of its rate at once, and makes up for no more lost time than that. */
  private static final double PIECE_S = 0.05;

  /** Storage that takes longer over one piece has failed, so that other indexes get their turn. */
  private static final int HUNG_S = 30;

  private interface Pieces {
    /** Takes the data at an offset. There is none between {@code lastEnd} and that. */
    void take(long lastEnd, long offset, ByteBuffer piece) throws IOException;
  }

  private final References host;
  private final int scale;
  private final DoubleSupplier clock;
  private final Consumer<IndexState> onState;
  private volatile IndexDisks order = IndexDisks.getDefaultInstance();
  private volatile double untilS;
  private volatile double steppedAtS;

  /** Only the thread that reads uses this and the next. The job's lock guards those after. */
  private double owedBytes;

  private double paidAtS = Double.NEGATIVE_INFINITY;
  private final Map<String, State> states = new HashMap<>();
  private String failure = "";
  private boolean running;

  IndexJob(References host, int scale, DoubleSupplier clock, Consumer<IndexState> onState) {
    this.host = host;
    this.scale = scale;
    this.clock = clock;
    this.onState = onState;
  }

  synchronized void obey(IndexDisks next) {
    order = next;
    untilS = clock.getAsDouble() + next.getForS();
    if (!running) {
      running = true;
      steppedAtS = clock.getAsDouble();
      states.clear();
      CompressionCores.ordinaryThread("indexer", this::run).start();
    } else if (!states.isEmpty()) {
      report();
    }
  }

  void stop() {
    untilS = Double.NEGATIVE_INFINITY;
  }

  private void run() {
    try {
      boolean finished;
      do {
        finished = work(order);
      } while (!endUnlessRenewed(finished));
    } catch (IOException | RuntimeException e) {
      boolean isWordless = e instanceof FileSystemException || e.getMessage() == null;
      synchronized (this) {
        failure = isWordless ? e.toString() : String.valueOf(e.getMessage());
        var _ = endUnlessRenewed(true);
      }
    }
  }

  private synchronized boolean endUnlessRenewed(boolean finished) {
    running = !finished && mayRead();
    report();
    return !running;
  }

  /** Returns false if the order ran out first. */
  private boolean work(IndexDisks asked) throws IOException {
    String vm = asked.getVm();
    var own = new Indexes(host.indexFolder());
    Indexes target = asked.getDisksCount() == 0 || asked.getFetch() ? own : onStore(asked);
    Map<String, Disk> disks = disks(asked);
    if (!asked.getUuid().isEmpty()) {
      target.claim(vm, asked.getUuid());
      if (asked.getFetch()) {
        onStore(asked).claim(vm, asked.getUuid());
      }
    }
    for (String disk : target.disks(vm)) {
      var _ = mayRead() && target.deleteIfDamaged(vm, disk);
    }
    Map<String, State> found = new LinkedHashMap<>();
    for (String disk : disks.keySet()) {
      found.put(disk, IndexFile.state(target.file(vm, disk)).within(asked.getPreparation()));
    }
    if (!begin(found)) {
      return false;
    }
    for (String disk : target.disks(vm)) {
      if (!disks.containsKey(disk)) {
        Files.delete(target.file(vm, disk));
      }
    }
    found.values().removeIf(State::isComplete);
    disks.keySet().retainAll(found.keySet());
    // Without a file for each disk, a sample would take those that are done for the whole index.
    for (String disk : disks.keySet()) {
      FileChannel.open(target.fileToWrite(vm, disk), CREATE, WRITE).close();
    }
    target.tallyDisks(vm);
    for (var disk : disks.entrySet()) {
      if (!(asked.getFetch()
          ? fetch(vm, disk.getKey(), onStore(asked), own)
          : index(asked, disk.getKey(), disk.getValue(), target))) {
        return false;
      }
    }
    return true;
  }

  private Map<String, Disk> disks(IndexDisks asked) throws IOException {
    Map<String, Disk> disks = new LinkedHashMap<>();
    for (GuestDisk disk : asked.getDisksList()) {
      disks.put(disk.getName(), host.stored(disk));
    }
    if (disks.isEmpty()) {
      disks.putAll(host.disks(asked.getVm()));
    }
    if (disks.isEmpty()) {
      throw new IOException("it writes no disk");
    }
    return disks;
  }

  private Indexes onStore(IndexDisks asked) throws IOException {
    String store = asked.getDisks(0).getStore();
    if (host.storeIndexFolders().get(store) instanceof Path folder) {
      return new Indexes(folder);
    }
    throw new IOException("this host has no folder for " + store);
  }

  private synchronized boolean begin(Map<String, State> found) {
    states.clear();
    states.putAll(found);
    if (mayRead()) {
      failure = "";
      report();
    }
    return mayRead();
  }

  private boolean index(IndexDisks asked, String name, Disk disk, Indexes target)
      throws IOException {
    try (Blocks blocks = disk.open();
        IndexFile index =
            target.open(
                asked.getVm(), name, blocks::read, blocks.sizeBytes(), asked.getPreparation())) {
      return readPaced(
          blocks,
          index.state().position(),
          (lastEnd, offset, piece) -> {
            index.add(offset, piece);
            index.passed(lastEnd, offset + piece.limit(), piece.limit());
            reached(name, index.state());
          });
    }
  }

  /** Copies an index that a host in the store's hall has built. */
  private boolean fetch(String vm, String name, Indexes from, Indexes to) throws IOException {
    if (!IndexFile.state(from.file(vm, name)).isComplete()) {
      throw new IOException("there is no whole index at " + from.file(vm, name));
    }
    Path part = Path.of(to.fileToWrite(vm, name) + ".part");
    try (var stored = new RawImage(from.file(vm, name));
        FileChannel copy = FileChannel.open(part, CREATE, WRITE)) {
      var fileSystem = Files.getFileStore(part);
      Pieces write = (_, offset, piece) -> IndexFile.write(fileSystem, copy, piece, offset);
      if (!readPaced(stored, copy.size(), write)) {
        return false;
      }
    }
    Path fetched = Files.move(part, to.file(vm, name), ATOMIC_MOVE);
    if (to.deleteIfDamaged(vm, name)) {
      throw new IOException("the index from %s arrived damaged".formatted(from.file(vm, name)));
    }
    reached(name, IndexFile.state(fetched));
    return true;
  }

  /** Reads all data from an offset on. Returns false if the order runs out first. */
  private boolean readPaced(Blocks blocks, long start, Pieces pieces) throws IOException {
    var piece = ByteBuffer.allocate(Math.max(PAGE_BYTES, MOST_PIECE_BYTES / scale));
    for (long at = start; awaitTurn(); ) {
      long offset = Math.max(at, blocks.nextData(at));
      int wantedBytes = Math.clamp((long) (PIECE_S * bytesPerS()), PAGE_BYTES, piece.capacity());
      int length = Math.clamp(blocks.sizeBytes() - offset, 0, wantedBytes & -PAGE_BYTES);
      owedBytes += (double) blocks.read(offset, piece.clear().limit(length));
      pieces.take(at, offset, piece.rewind());
      at = offset + length;
      if (at >= blocks.sizeBytes()) {
        return true;
      }
    }
    return false;
  }

  /** Waits until what it has read is paid for. Returns false if the order runs out first. */
  private boolean awaitTurn() {
    for (double rate = bytesPerS(); rate > 0 && mayRead(); rate = bytesPerS()) {
      double nowS = clock.getAsDouble();
      owedBytes = Math.max(-PIECE_S * rate, owedBytes - rate * (nowS - paidAtS));
      paidAtS = nowS;
      steppedAtS = nowS;
      if (owedBytes <= 0) {
        return true;
      }
      double waitS = Math.min(PIECE_S, owedBytes / rate);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos((long) (1e9 * waitS)));
    }
    return false;
  }

  private double bytesPerS() {
    return order.getBytesPerS() / scale;
  }

  private boolean mayRead() {
    return bytesPerS() > 0 && clock.getAsDouble() < untilS;
  }

  private synchronized void reached(String disk, State state) {
    states.put(disk, state);
  }

  private void report() {
    List<State> all = List.copyOf(states.values());
    boolean hangs = running && clock.getAsDouble() - steppedAtS > HUNG_S;
    onState.accept(
        IndexState.newBuilder()
            .setVm(order.getVm())
            .setIndexedBytes(
                scale * all.stream().mapToDouble(state -> (double) state.indexedBytes()).sum())
            .setComplete(!all.isEmpty() && all.stream().allMatch(State::isComplete))
            .setFailure(hangs ? "its storage has not answered for %d s".formatted(HUNG_S) : failure)
            .build());
  }
}
