package waves.agent.stream;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.compression.Codec;
import waves.agent.compression.Effort;
import waves.agent.compression.EffortChooser;
import waves.agent.compression.ZstdCodec;
import waves.agent.disk.DiskRecord;
import waves.agent.disk.Multiplexer;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;

/** Real streams through the compression stage. */
class CompressedStreamTest implements OutgoingStream.Listener {
  private static final int SCALE = 64;
  private static final StreamId ID = new StreamId("vm-1", 7);
  private static final Identity HOST = Identity.agent("a");
  private static final Lease LEASE = new Lease(10e6 * SCALE, 60_000 * SCALE, POSITIVE_INFINITY);
  private static final int PAGE_BYTES = 1024;

  @TempDir Path folder;
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private final MemoryChannel destination = new MemoryChannel(new byte[0]);
  private final AtomicInteger openCodecs = new AtomicInteger();
  private volatile Consumer<ByteBuffer> afterCompressing = _ -> {};
  private StreamSettings settings;
  private StreamServer server;
  private OutgoingStream outgoing;
  private Lease lease = LEASE;
  private Tap one;
  private Tap two;

  @BeforeEach
  void open() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(HOST));
    var clock = ProcessClock.machine();
    settings = new StreamSettings(Credentials.load(folder, HOST), null, SCALE, clock::nowS);
    server =
        new StreamServer(
            new StreamSettings(settings.credentials(), null, SCALE, clock::nowS),
            new Address("127.0.0.1", 0));
    outgoing = new OutgoingStream(settings, ID, HOST.name(), this);
    one = new Tap(server.port());
    two = new Tap(server.port());
  }

  @AfterEach
  void close() throws IOException {
    outgoing.close();
    server.close();
    one.close();
    two.close();
    await(() -> openCodecs.get() == 0);
  }

  @Test
  void sendsWhatIsLeftOfTheMemory() {
    byte[] memory = memory(4_000_000, 0.25);
    send(memory, destination);
    awaitWhole(memory);
    EffortChooser.Totals compressed = outgoing.status().compressed();
    assertThat(compressed.outBytes() / compressed.inBytes()).isCloseTo(0.25, withinPercentage(5));
    assertThat(one.sentBytes.get() + two.sentBytes.get()).isLessThan(memory.length / 2);
    await(() -> outgoing.status().bufferedBytes() == 0);
  }

  @Test
  void sendsWhatDoesNotCompressAsItIs() {
    byte[] memory = memory(1_000_000, 1);
    send(memory, destination);
    awaitWhole(memory);
    EffortChooser.Totals compressed = outgoing.status().compressed();
    assertThat(compressed.outBytes()).isPositive().isEqualTo(compressed.inBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void arrivesWholeThoughItsMemoryItsOrdersAndItsLanesKeepChanging(int seed) {
    byte[] memory = memory(12_000_000, 0.3, 1, 0.01, 0.9, 1, 0.5);
    var random = new Random(seed);
    send(memory, destination);
    await(() -> {
      outgoing.compress(random.nextInt(3) > 0);
      outgoing.expect(random.nextInt(2_000_000) * (long) SCALE);
      settings.compression().cores().limit(1 + random.nextInt(4));
      if (random.nextInt(40) == 0) {
        one.reset();
      }
      return destination.keptBytes() > memory.length * 0.9 || !failures.isEmpty();
    });
    outgoing.hurry();
    awaitWhole(memory);
  }

  @Test
  void fillsWithRawBatchesWhatItsCoresLeaveOfItsLease() {
    settings.compression().cores().limit(1);
    afterCompressing = _ -> LockSupport.parkNanos(20_000_000);
    byte[] memory = memory(4_000_000, 0.25);
    send(memory, destination);
    await(() -> outgoing.status().shortOfCores());
    awaitWhole(memory);
    assertThat(outgoing.status().compressed().inBytes() / SCALE)
        .isBetween(1.0, memory.length / 2.0);
  }

  /**
   * A stream may also hold the memory that two round trips carry, which compression multiplies by a
   * hundred here. The lease is so slow that even the longest round trip keeps that under two
   * windows.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void countsAndBoundsTheMemoryThatADestinationHasNotTaken(int delayMs) throws IOException {
    lease = new Lease(25_000 * SCALE, LEASE.allowanceBytes(), POSITIVE_INFINITY);
    one.delay(Duration.ofMillis(delayMs));
    two.delay(Duration.ofMillis(delayMs));
    Pipe stuck = Pipe.open();
    try (var _ = stuck.source()) {
      MemoryChannel source = send(memory(30_000_000, 0.01), stuck.sink());
      await(() -> outgoing.status().backedUp());
      // The pipe itself takes 64 KiB.
      await(() -> source.givenBytes() - outgoing.status().bufferedBytes() / SCALE < 200_000);
      assertThat(source.givenBytes()).isLessThan(8 * settings.windowBytes());
    }
  }

  @Test
  void anIdleDisksLastRecordIsSentThoughMoreIsExpected() throws IOException {
    try (var disks = new Multiplexer()) {
      disks.put(DiskRecord.CHECKPOINT, ByteBuffer.allocate(8));
      send(disks, 100_000_000, destination);
      await(() -> destination.keptBytes() > 8);
    }
  }

  @Test
  void aTrickleThatFillsNoBatchIsDelivered() throws IOException {
    try (var disks = new Multiplexer()) {
      // With one lane, since an idle one would ping.
      server.expect(ID, HOST.name(), destination, Watched::new, this::failed);
      outgoing.lease(Map.of(one.route("one", 0), lease));
      outgoing.expect(100_000_000L * SCALE);
      outgoing.start(disks, Watched::new);
      disks.put(DiskRecord.IDLE);
      await(() -> destination.keptBytes() > 0);
      for (int i = 0; i < 600 && destination.keptBytes() < 100; i++) {
        disks.put(DiskRecord.IDLE);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      }
      assertThat(destination.keptBytes()).isGreaterThanOrEqualTo(100);
    }
  }

  @Test
  void aDamagedBatchFailsTheStream() {
    afterCompressing = to -> to.put(to.position() / 2, (byte) ~to.get(to.position() / 2));
    assertFails("damaged");
  }

  @Test
  void aBatchOfTooMuchMemoryFailsTheStream() {
    afterCompressing =
        to -> {
          try (var codec = new ZstdCodec()) {
            int tooMany = settings.compression().mostBatchBytes() + 1;
            codec.compress(
                ByteBuffer.allocateDirect(tooMany),
                to.position(Records.BatchHeader.BYTES),
                Effort.USUAL);
          }
        };
    assertFails("too large");
  }

  @Test
  void aCodecThatThrowsFailsTheStream() {
    afterCompressing =
        _ -> {
          throw new IllegalStateException("out of order");
        };
    send(memory(1_000_000, 0.25), destination);
    await(() -> !failures.isEmpty());
    assertThat(failures.getFirst()).contains("out of order");
  }

  private void assertFails(String words) {
    send(memory(100_000, 0.25), destination);
    await(() -> !failures.isEmpty());
    assertThat(failures.getFirst()).contains(words);
    assertThat(destination.keptBytes()).isZero();
  }

  private MemoryChannel send(byte[] memory, WritableByteChannel to) {
    var source = new MemoryChannel(memory);
    send(source, memory.length, to);
    return source;
  }

  private void send(ReadableByteChannel source, long bytes, WritableByteChannel to) {
    server.expect(ID, HOST.name(), to, Watched::new, this::failed);
    outgoing.lease(Map.of(one.route("one", 0), lease, two.route("two", 0), lease));
    outgoing.compress(true);
    outgoing.expect(bytes * SCALE);
    outgoing.start(source, Watched::new);
  }

  private void awaitWhole(byte[] memory) {
    await(() -> destination.keptBytes() >= memory.length || !failures.isEmpty());
    assertThat(failures).isEmpty();
    assertThat(Arrays.mismatch(destination.kept(), memory)).isEqualTo(-1);
  }

  /** Runs of a hundred pages, which compress to each share in turn. */
  private static byte[] memory(int bytes, double... shares) {
    byte[] memory = new byte[bytes];
    new Random(1).nextBytes(memory);
    for (int page = 0; page < bytes / PAGE_BYTES; page++) {
      int noiseBytes = (int) (shares[page / 100 % shares.length] * PAGE_BYTES);
      Arrays.fill(memory, page * PAGE_BYTES + noiseBytes, (page + 1) * PAGE_BYTES, (byte) 0);
    }
    return memory;
  }

  private static void await(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(30))
        .until(condition);
  }

  @Override
  public void failed(IOException cause) {
    failures.add(String.valueOf(cause.getMessage()));
  }

  @Override
  public void ended() {}

  @Override
  public void confirmed() {}

  private final class Watched implements Codec {
    private final Codec real = new ZstdCodec();

    Watched() {
      openCodecs.incrementAndGet();
    }

    @Override
    public void compress(ByteBuffer from, ByteBuffer to, Effort effort) throws IOException {
      real.compress(from, to, effort);
      afterCompressing.accept(to);
    }

    @Override
    public void decompress(ByteBuffer from, ByteBuffer to) throws IOException {
      real.decompress(from, to);
    }

    @Override
    public void close() {
      real.close();
      openCodecs.decrementAndGet();
    }
  }
}
