package waves.agent.stream;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.compression.ZstdCodec;
import waves.control.Tuning;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.site.Limits;

/** Streams of real bytes at rates where the pumps call the hypervisors, which stall and fail. */
class FastStreamTest implements OutgoingStream.Listener {
  private static final StreamId ID = new StreamId("vm-1", 7);
  private static final int BYTES = 40 << 20;
  private static final Lease HALF_A_PUMP = new Lease(0.2e9, 2e6, POSITIVE_INFINITY);
  private static final Lease ONE_PUMP = new Lease(0.4e9, 4e6, POSITIVE_INFINITY);
  private static final Lease MORE_THAN_A_PUMP = new Lease(2e9, 10e6, POSITIVE_INFINITY);

  @TempDir Path folder;
  private final ProcessClock clock = ProcessClock.machine();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final List<Hypervisor> sources = new ArrayList<>();
  private final List<Hypervisor> destinations = new ArrayList<>();
  private StreamServer server;
  private OutgoingStream outgoing;
  private Tap tap;

  /** One channel, which can be made to stall or fail in the next call that a pump makes. */
  private static final class Hypervisor implements ByteChannel {
    final byte[] memory;
    final MemoryChannel channel;
    final CompletableFuture<Boolean> released = new CompletableFuture<>();
    volatile boolean stallsPump;
    volatile boolean failsPump;
    volatile boolean stalled;

    Hypervisor(int bytes, int seed) {
      memory = new byte[bytes];
      new Random(seed).nextBytes(memory);
      channel = new MemoryChannel(memory);
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      enter();
      return channel.read(into);
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
      enter();
      return channel.write(from);
    }

    private void enter() throws IOException {
      boolean pump = Thread.currentThread().getName().equals("pump");
      if (pump && failsPump) {
        throw new IOException("as the test asked");
      } else if (pump && stallsPump) {
        stalled = true;
        released.join();
      }
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {
      released.complete(true);
    }
  }

  @BeforeEach
  void open() throws IOException {
    CertificateAuthority.open(folder).issue(List.of(Identity.agent("a"), Identity.agent("b")));
    server = new StreamServer(settings("b"), new Address("127.0.0.1", 0));
    outgoing = new OutgoingStream(settings("a"), ID, "b", this);
    outgoing.expect(Long.MAX_VALUE / 2);
    tap = new Tap(server.port());
  }

  @AfterEach
  void close() throws IOException {
    outgoing.close();
    server.close();
    tap.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fastConnectionsCarryOnThroughResetsAndPayForEveryByte(boolean onTwoLinks) {
    prepare(0);
    start(onTwoLinks ? HALF_A_PUMP : MORE_THAN_A_PUMP);
    if (onTwoLinks) {
      outgoing.lease(Map.of(tap.route("one", 0), HALF_A_PUMP, tap.route("two", 0), HALF_A_PUMP));
    }
    await(() -> destinations.getFirst().channel.keptBytes() > 0);
    tap.reset();
    awaitWholeStream();
    assertThat((double) tap.sentBytes.get()).isLessThanOrEqualTo(outgoing.status().carriedBytes());
  }

  @Test
  void aChannelHasOneConnectionOnAShortPathHoweverFastItsLease() {
    prepare(0);
    start(MORE_THAN_A_PUMP);
    awaitWholeStream();
    assertThat(tap.connections).hasValue(1);
  }

  @Test
  void aSourceThatStallsItsPumpStillHearsItsDestinationAndDropsItsLane() {
    prepare(0);
    Hypervisor source = sources.getFirst();
    source.stallsPump = true;
    start(ONE_PUMP);
    await(() -> source.stalled);
    awaitAnswerToLaterFrame();
    outgoing.lease(Map.of());
    source.close();
    outgoing.lease(Map.of(tap.route("one", 0), ONE_PUMP));
    awaitWholeStream();
  }

  @Test
  void aDestinationThatStallsItsPumpStillAnswersAndIsSeenToBeBackedUp() {
    prepare(0);
    Hypervisor destination = destinations.getFirst();
    destination.stallsPump = true;
    start(ONE_PUMP);
    await(() -> destination.stalled && outgoing.status().backedUp());
    awaitAnswerToLaterFrame();
    destination.close();
    awaitWholeStream();
    assertThat(tap.connections).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHypervisorThatFailsItsPumpFailsTheStreamOnce(boolean atSource) {
    prepare(0);
    (atSource ? sources : destinations).getFirst().failsPump = true;
    start(ONE_PUMP);
    await(() -> events.contains("failed: as the test asked"));
    awaitAnswerToLaterFrame();
    assertThat(events).containsOnlyOnce("failed: as the test asked").doesNotContain("confirmed");
  }

  @Test
  void sideChannelsShareOneLeaseAndOneAllowance() {
    prepare(3);
    double startS = clock.nowS();
    start(ONE_PUMP);
    await(() -> tap.connections.get() == 4 && destinations.getLast().channel.keptBytes() > 0);
    tap.stall();
    await(() -> outgoing.status().lanes().getFirst().stalledS() > 0.2 || events.contains("ended"));
    assertThat(outgoing.unansweredBytes("one")).isLessThanOrEqualTo(ONE_PUMP.allowanceBytes());
    tap.heal();
    tap.reset();
    awaitWholeStream();
    assertThat((double) tap.sentBytes.get())
        .isLessThanOrEqualTo((clock.nowS() - startS) * ONE_PUMP.bytesPerS());
  }

  @Test
  void aSideChannelThatIsHeldUpStopsNoOtherButHoldsBackTheConfirmation() {
    IncomingStream incoming = prepare(2);
    Hypervisor held = destinations.getLast();
    held.stallsPump = true;
    incoming.confirm();
    start(ONE_PUMP);
    await(() ->
        held.stalled && destinations.get(1).channel.keptBytes() == sources.get(1).memory.length);
    awaitAnswerToLaterFrame();
    assertThat(events).doesNotContain("confirmed");
    held.close();
    awaitWholeStream();
    await(() -> events.contains("confirmed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Limits.MOST_SIDE_CHANNELS})
  void everyChannelOpensAndResumesUnderTheLeastAllowance(int sides) {
    var trickle = new Lease(80_000, Tuning.LEAST_REAL_ALLOWANCE_BYTES, POSITIVE_INFINITY);
    // With their packets' headers, the first messages of all channels fill the allowance.
    Map<Route, Lease> leases = Map.of(tap.route("one", 1500), trickle);
    prepare(sides);
    start(leases);
    awaitMoreOnEverySide();
    assertThat(tap.connections.get()).isEqualTo(1 + sides);

    outgoing.lease(Map.of());
    outgoing.lease(leases);
    awaitMoreOnEverySide();
    assertThat(tap.connections.get()).isEqualTo(2 * (1 + sides));
  }

  /** QEMU gives no more on any channel until the destination has what each has given so far. */
  @Test
  void noChannelHoldsItsBytesBackToFillABatch() throws IOException {
    prepare(1);
    Pipe main = Pipe.open();
    Pipe side = Pipe.open();
    try (var toMain = main.sink();
        var toSide = side.sink()) {
      toMain.write(ByteBuffer.allocate(100));
      toSide.write(ByteBuffer.allocate(100));
      outgoing.compress(true);
      outgoing.lease(Map.of(tap.route("one", 0), ONE_PUMP));
      outgoing.start(main.source(), List.of(side.source()), ZstdCodec::new);
      await(() -> destinations.stream().allMatch(each -> each.channel.keptBytes() == 100));
    }
  }

  @Override
  public void ended() {
    events.add("ended");
  }

  @Override
  public void confirmed() {
    events.add("confirmed");
  }

  @Override
  public void failed(IOException cause) {
    events.add("failed: " + cause.getMessage());
  }

  private IncomingStream prepare(int sides) {
    for (int channel = 0; channel <= sides; channel++) {
      sources.add(new Hypervisor(channel == 0 && sides > 0 ? 1000 : BYTES, channel));
      destinations.add(new Hypervisor(0, 0));
    }
    return server.expect(
        ID,
        "a",
        destinations.getFirst(),
        List.copyOf(destinations.subList(1, sides + 1)),
        ZstdCodec::new,
        this::failed);
  }

  private void start(Lease lease) {
    start(Map.of(tap.route("one", 0), lease));
  }

  private void start(Map<Route, Lease> leases) {
    outgoing.lease(leases);
    outgoing.start(
        sources.getFirst(), List.copyOf(sources.subList(1, sources.size())), ZstdCodec::new);
  }

  private void awaitMoreOnEverySide() {
    List<Hypervisor> sides = destinations.subList(1, destinations.size());
    int[] before = sides.stream().mapToInt(side -> side.channel.keptBytes()).toArray();
    for (int i = 0; i < before.length; i++) {
      MemoryChannel side = sides.get(i).channel;
      long enoughBytes = before[i] + Tuning.LEAST_REAL_ALLOWANCE_BYTES;
      await(() -> side.keptBytes() > enoughBytes);
    }
  }

  private void awaitAnswerToLaterFrame() {
    double fromS = clock.nowS();
    await(() -> clock.nowS() - outgoing.status().silentS() > fromS + 0.1);
  }

  private void awaitWholeStream() {
    await(() -> events.contains("ended"));
    for (int channel = 0; channel < sources.size(); channel++) {
      byte[] sent = sources.get(channel).memory;
      MemoryChannel kept = destinations.get(channel).channel;
      await(() -> kept.keptBytes() >= sent.length);
      assertThat(Arrays.mismatch(kept.kept(), sent)).isEqualTo(-1);
    }
    assertThat(events).containsOnlyOnce("ended").noneMatch(event -> event.startsWith("failed"));
  }

  private StreamSettings settings(String host) throws IOException {
    return new StreamSettings(Credentials.load(folder, Identity.agent(host)), null, 1, clock::nowS);
  }

  private static void await(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(30))
        .until(condition);
  }
}
