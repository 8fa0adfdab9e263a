package waves.agent.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.GuestDisk;
import waves.control.proto.IndexDisks;
import waves.control.proto.IndexState;

@Timeout(120)
final class IndexTest {
  private static final int DISK_BYTES = 6 << 20;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final ByteBuffer disk =
      ByteBuffer.wrap(MadeStream.noise(random, DISK_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
  private MemoryHost host;

  @BeforeEach
  void makeHost() {
    host = new MemoryHost(folder.resolve("own"), disk.array());
  }

  @Test
  void primaryAndLogicalPartitionsAreIndexedFromAnySector() {
    mbr(0, 0x83, 63, 0x05, 4001);
    mbr(4001, 0x83, 2, 0x05, 4000);
    mbr(8001, 0x83, 5, 0, 0);
    assertThat(host.index(MemoryHost.order()).getIndexedBytes()).isEqualTo(DISK_BYTES);
    assertFinds(host, 63, 4003, 8006);
  }

  @Test
  void aSeedIndexesTheUnalignedPartitionsOfAGpt() {
    mbr(0, 0xee, 1, 0, 0);
    disk.put(512, "EFI PART".getBytes(UTF_8)).putLong(512 + 72, 2);
    disk.putLong(1024 + 32, 34).putLong(1024 + 128 + 32, 5001);
    var seed = new SeedIndexer(new Indexes(host.indexFolder()), MemoryHost.VM, host);
    seed.begin(MemoryHost.DISK, host::read, DISK_BYTES);
    for (int at = 0; at < DISK_BYTES; at += 1 << 16) {
      seed.add(at, disk.slice(at, 1 << 16));
    }
    seed.passed(0, DISK_BYTES, DISK_BYTES);
    seed.end();
    assertFinds(host, 34, 5001);
  }

  @Test
  void partitionTablesThatNameEachOtherAreLeftSoon() {
    mbr(0, 0x05, 0, 0x0f, 0);
    assertThat(host.index(MemoryHost.order()).getComplete()).isTrue();
    assertFinds(host, 0);
  }

  @Test
  void anOrderIsHeldToItsRateAndTimeAndAnotherAgentGoesOn() throws InterruptedException {
    var states = new LinkedBlockingQueue<IndexState>();
    var looks = new AtomicLong();
    try (var indexer =
        new DiskIndexer(host, 1, () -> looks.incrementAndGet() * 0.01, states::add)) {
      indexer.obey(MemoryHost.order().setBytesPerS(1e6).setForS(1).build());
      assertThat(states.take().getIndexedBytes()).isZero();
      IndexState last = states.take();
      assertThat(last.getIndexedBytes()).isBetween(0.9e6, 1.1e6);
      assertThat(last.getComplete()).isFalse();
    }
    assertThat(host.index(MemoryHost.order()).getIndexedBytes()).isEqualTo(DISK_BYTES);
    assertThat(host.readBytes.get()).isLessThan(DISK_BYTES + PAGE_BYTES);
    assertFinds(host, 0, 8000);
  }

  @Test
  void aNewVmIsNotGivenTheIndexOfAnEarlierOneOfItsName() {
    var _ = host.index(MemoryHost.order().setUuid("first"));
    assertFinds(host, 0);
    host.uuid = "second";
    try (BlockTable table = host.table()) {
      assertThat(table.disks()).isEmpty();
    }
  }

  @Test
  void theDiskOfANewVmIsReadThoughOneOfItsNameWasIndexed() {
    var _ = host.index(MemoryHost.order().setUuid("first"));
    var _ = host.index(MemoryHost.order().setUuid("second"));
    assertThat(host.readBytes.get()).isGreaterThanOrEqualTo(2L * DISK_BYTES);
  }

  /**
   * The kernel counts what a thread has read. The last piece lies beyond what an address can name.
   */
  @Test
  void theHolesOfAThinDisksIndexAreNotRead() throws IOException {
    Path file = folder.resolve("thin");
    try (var index = new IndexFile(file, host::read, 20L << 40, 0)) {
      for (long tib : List.of(0L, 1L, 19L)) {
        index.add(tib << 40, disk.slice(0, PAGE_BYTES));
      }
      index.passed(0, 20L << 40, 0);
    }
    List<Long> offsets = new ArrayList<>();
    long before = bytesReadByThisThread();
    assertThat(IndexFile.read(file, (_, offset) -> offsets.add(offset))).isTrue();
    assertThat(bytesReadByThisThread() - before).isLessThan(100 << 20);
    assertThat(offsets).containsExactly(0L, 1L << 40);
  }

  private static long bytesReadByThisThread() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst().replace("rchar: ", ""));
  }

  @Test
  void aFailedReadIsReported() {
    host.fault =
        (_, _) -> {
          throw new IOException("the store is away");
        };
    assertThat(host.index(MemoryHost.order()).getFailure()).isEqualTo("the store is away");
  }

  @Test
  void aHostFetchesWhatAnotherLeftOnTheStoreAndDeletesBoth() {
    IndexDisks.Builder order =
        MemoryHost.order()
            .addDisks(GuestDisk.newBuilder().setName(MemoryHost.DISK).setStore("store"));
    assertThat(host.index(order.setFetch(true)).getFailure()).contains("no whole index");
    var reader = new MemoryHost(folder.resolve("reader"), disk.array());
    assertThat(reader.index(order.setFetch(false)).getComplete()).isTrue();
    assertThat(host.index(order.setFetch(true)).getIndexedBytes()).isEqualTo(DISK_BYTES);
    assertThat(host.readBytes).hasValue(0);
    assertFinds(host, 0, 8000);

    new DiskIndexer(host, 1, () -> 0, _ -> {}).forget(MemoryHost.VM);
    await().forever().untilAsserted(() -> assertThat(folder.resolve("store")).isEmptyDirectory());
    assertThat(host.indexFolder()).isEmptyDirectory();
  }

  @Test
  void aDamagedIndexIsLoadedAndFindsNothing() throws IOException {
    Path file = new Indexes(host.indexFolder()).fileToWrite(MemoryHost.VM, MemoryHost.DISK);
    for (int i = 0; i < 50; i++) {
      Files.write(file, MadeStream.noise(random, random.nextInt(1 << random.nextInt(17))));
      try (BlockTable table = host.table()) {
        assertThat(table.find(disk, new int[] {0, PAGE_BYTES})).containsOnly(BlockTable.NONE);
      }
    }
  }

  @Test
  void anIndexThatWasCutShortWipedOrGarbledIsMadeAgain() throws IOException {
    Path file = new Indexes(host.indexFolder()).file(MemoryHost.VM, MemoryHost.DISK);
    var _ = host.index(MemoryHost.order());
    byte[] whole = Files.readAllBytes(file);
    byte[] garbled = whole.clone();
    System.arraycopy(MadeStream.noise(random, 64), 0, garbled, 2000, 64);
    byte[] holed = whole.clone();
    Arrays.fill(holed, 4096, 8192, (byte) 0);
    byte[] lengthened = Bytes.concat(whole, MadeStream.noise(random, 64));
    for (byte[] left :
        List.of(Arrays.copyOf(whole, 1000), new byte[whole.length], garbled, holed, lengthened)) {
      Files.write(file, left);
      try (BlockTable table = host.table()) {
        assertThat(table.awaitComplete()).isFalse();
      }
      assertThat(host.index(MemoryHost.order()).getComplete()).isTrue();
      assertFinds(host, 0, 8000);
    }
  }

  @Test
  void anIndexThatLostOneDiskOfTwoIsNotWhole() throws IOException {
    var indexes = new Indexes(host.indexFolder());
    var _ = host.index(MemoryHost.order());
    try (IndexFile second = indexes.open(MemoryHost.VM, "second", host::read, DISK_BYTES, 0)) {
      second.passed(0, DISK_BYTES, 0);
    }
    Files.delete(indexes.file(MemoryHost.VM, MemoryHost.DISK));
    try (BlockTable table = host.table()) {
      assertThat(table.awaitComplete()).isFalse();
    }
    assertThat(host.index(MemoryHost.order()).getComplete()).isTrue();
    assertFinds(host, 0, 8000);
  }

  @Test
  void anIndexThatIsGarbledOnItsStoreFailsItsFetchAndIsMadeAgain() throws IOException {
    IndexDisks.Builder order =
        MemoryHost.order()
            .addDisks(GuestDisk.newBuilder().setName(MemoryHost.DISK).setStore("store"));
    var _ = host.index(order);
    Path stored = new Indexes(folder.resolve("store")).file(MemoryHost.VM, MemoryHost.DISK);
    Files.write(stored, MadeStream.noise(random, 64), StandardOpenOption.APPEND);
    assertThat(host.index(order.setFetch(true)).getFailure()).contains("damaged");
    assertThat(host.index(order.setFetch(false)).getComplete()).isTrue();
    assertThat(host.index(order.setFetch(true)).getComplete()).isTrue();
    assertFinds(host, 0, 8000);
  }

  @Test
  void eachPreparationReadsADiskOnce() {
    var _ = host.index(MemoryHost.order().setPreparation(1));
    random.nextBytes(disk.array());
    host.readBytes.set(0);
    assertThat(host.index(MemoryHost.order().setPreparation(1)).getComplete()).isTrue();
    assertThat(host.readBytes).hasValue(0);
    assertThat(host.index(MemoryHost.order().setPreparation(2)).getComplete()).isTrue();
    assertFinds(host, 0, 8000);
    try (BlockTable table = host.table()) {
      assertThat(table.preparation()).isEqualTo(2);
    }
  }

  @Test
  void storageThatHangsIsReported() throws InterruptedException {
    var hung = new CompletableFuture<Boolean>();
    var freed = new CompletableFuture<Boolean>();
    host.fault =
        (_, _) -> {
          hung.complete(true);
          freed.join();
          throw new IOException("the store is away");
        };
    var states = new LinkedBlockingQueue<IndexState>();
    var nowS = new AtomicLong();
    try (var indexer = new DiskIndexer(host, 1, nowS::doubleValue, states::add)) {
      indexer.obey(MemoryHost.order().build());
      hung.join();
      assertThat(states.take().getFailure()).isEmpty();
      nowS.set(31);
      indexer.obey(MemoryHost.order().build());
      assertThat(states.take().getFailure()).contains("has not answered");
      freed.complete(true);
      assertThat(states.take().getFailure()).isEqualTo("the store is away");
    }
  }

  private void mbr(int sector, int firstType, int firstStart, int secondType, int secondStart) {
    int at = sector * 512 + 446;
    disk.put(at, new byte[64]).putChar(at + 64, (char) 0xaa55);
    disk.put(at + 4, (byte) firstType).putInt(at + 8, firstStart);
    disk.put(at + 20, (byte) secondType).putInt(at + 24, secondStart);
  }

  /** From each sector on, the table has nearly all of 400 blocks, which span several reads. */
  private void assertFinds(MemoryHost at, int... sectors) {
    try (BlockTable table = at.table()) {
      assertThat(table.awaitComplete()).isTrue();
      for (int sector : sectors) {
        int[] starts = IntStream.range(0, 400).map(i -> sector * 512 + i * PAGE_BYTES).toArray();
        long[] found = table.find(disk, starts);
        assertThat(IntStream.range(0, 400).filter(i -> found[i] != BlockAddress.of(0, starts[i])))
            .hasSizeLessThan(4);
      }
    }
  }
}
