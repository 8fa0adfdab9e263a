package waves.agent.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.ZstdCodec;
import waves.agent.hypervisor.GuestMonitoring;
import waves.control.proto.DiskMatch;
import waves.control.proto.Progress;

/** Joins the two ends directly. The link's clock stands still, so no test depends on speed. */
@Timeout(120)
final class ReferencesTest implements Referrer.Link {
  private static final int BLOCKS = 1024;
  private static final int ON_DISK_BYTES = BLOCKS * PAGE_BYTES;

  private final Random random = new Random(1);
  private final CompressionStage stage = new CompressionStage(1);
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final ByteArrayOutputStream wire = new ByteArrayOutputStream();
  private MemoryHost host;
  private byte[] stream;
  private double allowedBytesPerS = 1e12;
  private double idleBytesALook;
  private double unusedBytes;
  private volatile boolean losesNotes;

  /** Half of the pages are on the disk, in short runs. */
  @BeforeEach
  void indexDisk(@TempDir Path folder) {
    host = new MemoryHost(folder, MadeStream.noise(random, ON_DISK_BYTES));
    assertThat(host.index(MemoryHost.order()).getComplete()).isTrue();
    List<byte[]> pages = new ArrayList<>();
    for (int i = 0; i < BLOCKS; i++) {
      int from = (i / 4 * 37 * 4 + i % 4) % BLOCKS * PAGE_BYTES;
      pages.add(Arrays.copyOfRange(host.disk, from, from + PAGE_BYTES));
      pages.add(MadeStream.noise(random, PAGE_BYTES));
    }
    stream = new MadeStream(pages, random).bytes;
    host.readBytes.set(0);
  }

  @AfterEach
  void endHungReads() {
    ended.complete(true);
  }

  @Test
  void noPageCrossesThatTheDiskHolds() throws IOException {
    Progress figures = move(_ -> {});
    assertThat(figures.getReferredBytes()).isGreaterThan(0.99 * ON_DISK_BYTES);
    assertThat(figures.getMissedBytes()).isZero();
    assertThat(figures.getRemainingBytes()).isZero();
    assertThat((double) wire.size()).isLessThan(stream.length - 0.98 * ON_DISK_BYTES);
  }

  @Test
  void aDiskThatIsRewrittenTrimmedAndResizedOnlyMisses() throws IOException {
    Progress figures =
        move(_ -> {
          byte[] disk = host.disk;
          int at = random.nextInt(disk.length - 2 * PAGE_BYTES);
          switch (random.nextInt(20)) {
            case 0 ->
                host.disk = Arrays.copyOf(disk, ON_DISK_BYTES + random.nextInt(-99_999, 99_999));
            case 1 -> Arrays.fill(disk, at, at + 2 * PAGE_BYTES, (byte) 0);
            case 2 -> disk[at]++;
            default -> {}
          }
        });
    assertThat(figures.getMissedBytes()).isStrictlyBetween(0.0, figures.getReferredBytes());
  }

  @Test
  void storageThatIsWrongInOneBitOfEachBlockGivesNoPage() throws IOException {
    host.fault =
        (offset, bytes) -> {
          for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
            bytes[at + (int) (offset / PAGE_BYTES * 5 % PAGE_BYTES)] ^= 1;
          }
        };
    assertAllMissed(move(_ -> {}));
  }

  @Test
  void storageThatFailsGivesNoPageThoughItsBuffersHoldThem() throws IOException {
    var _ = move(_ -> {});
    host.fault =
        (_, _) -> {
          throw new IOException("the store is away");
        };
    assertAllMissed(move(_ -> {}));
  }

  @Test
  void storageThatHangsIdlesTheLinkForATenthOfASecond() throws IOException {
    host.fault = (_, _) -> ended.join();
    assertAllMissed(move(_ -> idleOnceReading()));
    assertThat(unusedBytes / 2 / bytesPerS()).isLessThan(0.12);
  }

  @Test
  void storageThatHasYetToServeAReadIsGivenNoSecond() throws IOException {
    var reads = new AtomicInteger();
    host.fault =
        (_, _) -> {
          reads.incrementAndGet();
          ended.join();
        };
    assertAllMissed(move(_ -> idleOnceReading()));
    assertThat(reads).hasValueLessThan(2);
  }

  @Test
  void aLostAnswerOnlyMisses() throws IOException {
    losesNotes = true;
    assertAllMissed(move(_ -> idleOnceReading()));
  }

  /** The link never idles here, so nothing else would end the wait. */
  @Test
  void aStoppedGuestWaitsForNoRead() throws IOException {
    assertAllMissed(
        move(source ->
            host.fault =
                (_, _) -> {
                  source.hurry();
                  ended.join();
                }));
  }

  @Test
  void readsKeepWithinTheirGrant() throws IOException {
    allowedBytesPerS = 4 * 100 * PAGE_BYTES;
    assertThat(move(_ -> {}).getReferredBytes()).isEqualTo(100 * PAGE_BYTES);
    allowedBytesPerS = 0;
    assertThat(move(_ -> {}).getHashedBytes()).isZero();
    assertThat(host.readBytes).hasValue(100 * PAGE_BYTES);
  }

  @Test
  void aStreamThatIsDamagedOrCutShortIsRebuiltAllTheSame() throws IOException {
    byte[] whole = stream;
    for (int i = 0; i < 100; i++) {
      stream = Arrays.copyOf(whole, 1 + random.nextInt(1 << random.nextInt(20)));
      stream[random.nextInt(Math.min(stream.length, 400))] = (byte) random.nextInt();
      var _ = move(_ -> {});
    }
  }

  @Test
  void aStreamWithoutReferencesPassesAsItIs() throws IOException {
    for (int alike = 0; alike < Long.BYTES; alike++) {
      byte[] bytes =
          ByteBuffer.allocate(99).putLong(ReferenceFormat.MAGIC).put(alike, (byte) 0).array();
      var rebuilt = new ByteArrayOutputStream();
      try (Rebuilder rebuilder = rebuilder(rebuilt, _ -> {})) {
        for (int at = 0; at < bytes.length; at += 3) {
          rebuilder.write(ByteBuffer.wrap(bytes, at, 3));
        }
      }
      assertThat(rebuilt.toByteArray()).isEqualTo(bytes);
    }
  }

  @Test
  void damagedRecordsAreRefusedAsSuch() throws IOException {
    var _ = move(_ -> {});
    int refused = 0;
    for (int i = 0; i < 300; i++) {
      byte[] bytes = Arrays.copyOf(wire.toByteArray(), 100_000);
      bytes[random.nextInt(80)] = (byte) random.nextInt();
      try (Rebuilder rebuilder = rebuilder(new ByteArrayOutputStream(), _ -> {})) {
        rebuilder.write(ByteBuffer.wrap(bytes));
      } catch (ProtocolException expected) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aSampleTellsTheShareOnDiskAndHowTheRestCompresses() throws IOException {
    byte[] pages = Arrays.copyOf(host.disk, 40 * PAGE_BYTES);
    Arrays.fill(pages, 10 * PAGE_BYTES, pages.length, (byte) 7);
    try (BlockTable table = host.table()) {
      var sample = new DiskSample(table, stage, ZstdCodec::new);
      sample.add(new GuestMonitoring.Pages(ByteString.copyFrom(pages), 3L * pages.length));
      DiskMatch match = sample.match();
      assertThat(match.getOnDisk()).isEqualTo(0.25);
      assertThat(match.getEmpty()).isEqualTo(0.75);
      assertThat(match.getPackedRest()).isLessThan(0.01);
    }
  }

  private void idleOnceReading() {
    idleBytesALook = 0.01 * bytesPerS();
  }

  private static void assertAllMissed(Progress figures) {
    assertThat(figures.getMissedBytes()).isPositive().isEqualTo(figures.getReferredBytes());
  }

  /** Sends the stream in pieces of any size, and requires that it is rebuilt byte for byte. */
  private Progress move(Consumer<Referrer> beforeEachPiece) throws IOException {
    var rebuilt = new ByteArrayOutputStream();
    var memory = Channels.newChannel(new ByteArrayInputStream(stream));
    try (var source = new Referrer(memory, new QemuPages(), host.table(), stage, this);
        Rebuilder destination =
            rebuilder(
                rebuilt,
                note -> {
                  if (!losesNotes) {
                    source.noted(ByteBuffer.wrap(note));
                  }
                })) {
      source.allow(allowedBytesPerS);
      var piece = ByteBuffer.allocate(1 << 17);
      beforeEachPiece.accept(source);
      while (source.read(piece.clear().limit(1 + random.nextInt(1 << random.nextInt(17)))) >= 0) {
        wire.write(piece.array(), 0, piece.position());
        destination.write(piece.flip());
        beforeEachPiece.accept(source);
      }
      assertThat(Arrays.mismatch(rebuilt.toByteArray(), stream)).isEqualTo(-1);
      Progress.Builder figures = Progress.newBuilder();
      source.meter().addTo(figures, 0, 1);
      return figures.build();
    }
  }

  private Rebuilder rebuilder(ByteArrayOutputStream into, Consumer<byte[]> notes) {
    return new Rebuilder(
        Channels.newChannel(into), new BlockFetcher(host, MemoryHost.VM, stage, notes));
  }

  @Override
  public double nowS() {
    return 0;
  }

  @Override
  public double bytesPerS() {
    return 2e6;
  }

  /** A wait looks twice, and counts what is added between. No wait for a core idles the link. */
  @Override
  public double unusedBytes() {
    unusedBytes += host.readBytes.get() > 0 ? idleBytesALook : 0;
    return unusedBytes;
  }
}
