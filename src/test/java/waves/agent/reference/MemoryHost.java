package waves.agent.reference;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.References;
import waves.control.proto.GuestDisk;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;

/** A host whose one guest has one disk, which is an array. */
final class MemoryHost implements References, References.Blocks, Indexes.Guests {
  static final String VM = "vm/1";
  static final String DISK = "disk/0";

  /** Runs before each read, and may spoil the bytes that it will give. */
  interface Fault {
    void strike(long offset, byte[] bytes) throws IOException;
  }

  final AtomicLong readBytes = new AtomicLong();
  volatile byte[] disk;
  volatile String uuid = "first";
  volatile Fault fault = (_, _) -> {};
  private final Path folder;

  MemoryHost(Path folder, byte[] disk) {
    this.folder = folder;
    this.disk = disk;
  }

  static IndexDisks.Builder order() {
    return IndexDisks.newBuilder().setVm(VM).setBytesPerS(1e12).setForS(1e6);
  }

  /** Returns the first state that is complete or has failed. */
  IndexState index(IndexDisks.Builder order) {
    var states = new LinkedBlockingQueue<IndexState>();
    try (var indexer = new DiskIndexer(this, 1, () -> System.nanoTime() / 1e9, states::add)) {
      indexer.obey(order.build());
      IndexState state;
      do {
        state = Uninterruptibles.takeUninterruptibly(states);
      } while (!state.getComplete() && state.getFailure().isEmpty());
      return state;
    }
  }

  BlockTable table() {
    BlockTable table = BlockTable.load(new Indexes(folder), VM, this, _ -> true);
    var _ = table.awaitComplete();
    return table;
  }

  @Override
  public Optional<Guest> guest(String vm) {
    return Optional.of(new Guest(vm, Guest.State.RUNNING, 0, 0).withUuid(uuid));
  }

  @Override
  public Path indexFolder() {
    return folder;
  }

  @Override
  public Map<String, Path> storeIndexFolders() {
    return Map.of("store", folder.resolveSibling("store"));
  }

  @Override
  public Map<String, Disk> disks(String vm) {
    return Map.of(DISK, () -> this);
  }

  @Override
  public Disk stored(GuestDisk listed) {
    return () -> this;
  }

  @Override
  public PageFinder pageFinder(String vm) {
    return new QemuPages();
  }

  @Override
  public long sizeBytes() {
    return disk.length;
  }

  @Override
  public long read(long offset, ByteBuffer into) throws IOException {
    byte[] now = disk;
    int from = (int) Math.min(offset, now.length);
    byte[] bytes = Arrays.copyOfRange(now, from, from + into.remaining());
    readBytes.addAndGet(bytes.length);
    fault.strike(offset, bytes);
    into.put(bytes);
    return bytes.length;
  }

  @Override
  public void close() {}
}
