package waves.agent.stream;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleSupplier;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.compression.ZstdCodec;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.net.Revocations;

/** Real streams between two ends, through links that count and fail. */
class StreamTest implements OutgoingStream.Listener {
  private static final int SCALE = 16;
  private static final StreamId ID = new StreamId("vm-1", 7);
  private static final byte[] MEMORY = new byte[3_000_000];
  private static final double ALLOWANCE = 40_000 * SCALE;
  private static final Lease SLOW = new Lease(200_000 * SCALE, 4096 * SCALE, POSITIVE_INFINITY);

  /** At 2 GB/s, this round trip holds more than one connection can have in flight. */
  private static final double TWO_CONNECTIONS_PATH_S = 0.0015;

  private static final Lease FAST = new Lease(20e6 * SCALE, ALLOWANCE, POSITIVE_INFINITY);

  static {
    new Random(1).nextBytes(MEMORY);
  }

  @TempDir Path folder;
  private final ProcessClock clock = ProcessClock.machine();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final MemoryChannel source = new MemoryChannel(MEMORY);
  private final MemoryChannel destination = new MemoryChannel(new byte[0]);
  private final AtomicBoolean killPump = new AtomicBoolean();
  private volatile double jumpS;

  /** To the kernel a tap's delay is a late destination. So a test states a long path here. */
  private volatile StreamSettings.PathMeter paths = StreamSettings.PathMeter.KERNEL;

  private StreamSettings receiver;
  private StreamServer server;
  private IncomingStream incoming;
  private OutgoingStream outgoing;
  private Tap one;
  private Tap two;

  @BeforeEach
  void open() throws IOException {
    CertificateAuthority.open(folder)
        .issue(List.of(Identity.agent("a"), Identity.agent("b"), Identity.agent("c")));
    receiver = settings("b");
    server = new StreamServer(receiver, new Address("127.0.0.1", 0));
    incoming = server.expect(ID, "a", destination, ZstdCodec::new, this::failed);
    outgoing = new OutgoingStream(settings("a"), ID, "b", this);
    one = new Tap(server.port());
    two = new Tap(server.port());
  }

  @AfterEach
  void close() throws IOException {
    outgoing.close();
    incoming.close();
    server.close();
    one.close();
    two.close();
    assertThat(events).noneMatch(event -> event.startsWith("failed"));
  }

  @Test
  void stripesOverTwoLinksAndChargesExactlyTheBytesOnEach() {
    outgoing.lease(Map.of(one.route("one", 0), FAST, two.route("two", 0), FAST));
    await(() -> outgoing.status().lanes().stream().allMatch(lane -> lane.stalledS() == 0));
    await(() -> outgoing.status().silentS() < 1);
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();

    Lease none = new Lease(0, 0, POSITIVE_INFINITY);
    outgoing.lease(Map.of(one.route("one", 0), none, two.route("two", 0), none));
    for (var lane : outgoing.status().lanes()) {
      Tap tap = lane.link().equals("one") ? one : two;
      await(() -> tap.sentBytes.get() * SCALE == lane.carriedBytes());
      assertThat(tap.sentBytes.get()).isGreaterThan(MEMORY.length / 50);
    }
  }

  @Test
  void aDestinationResetsAConnectionThatFallsSilentAndTheStreamGoesOnLater() {
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    outgoing.start(source, ZstdCodec::new);
    await(() -> destination.keptBytes() > 0);
    outgoing.lease(Map.of(one.route("one", 0), new Lease(0, ALLOWANCE, POSITIVE_INFINITY)));
    await(() -> incoming.laneCount() == 0);
    outgoing.lease(Map.of(one.route("one", 0), FAST));
    awaitWholeStream();
  }

  @Test
  void takesNothingMoreFromASourceThatIsRevokedInMidStream() {
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    outgoing.start(source, ZstdCodec::new);
    await(() -> destination.keptBytes() > 0);

    receiver
        .credentials()
        .setRevoked(new Revocations(Map.of("agent:a", System.currentTimeMillis())));
    outgoing.lease(Map.of(one.route("one", 0), FAST, two.route("two", 0), FAST));

    await(() -> outgoing.status().silentS() > 1);
    assertThat(destination.keptBytes()).isLessThan(MEMORY.length / 2);
  }

  @Test
  void neverSendsMoreThanItsLeaseHasGiven() {
    double startS = clock.nowS();
    outgoing.lease(Map.of(one.route("one", 1500), SLOW));
    outgoing.start(source, ZstdCodec::new);
    await(() -> {
      double sent = one.sentBytes.get() * SCALE;
      assertThat(sent).isLessThanOrEqualTo((clock.nowS() - startS) * SLOW.bytesPerS());
      return destination.keptBytes() > 100_000;
    });
    assertThat(source.givenBytes() - destination.keptBytes()).isLessThan(2 * 4096);
  }

  @Test
  void sendsNothingOnceItsLeaseHasLapsedAndGoesOnWithTheNext() {
    Route route = one.route("one", 0);
    outgoing.lease(Map.of(route, new Lease(SLOW.bytesPerS(), SLOW.allowanceBytes(), 1000)));
    outgoing.start(source, ZstdCodec::new);
    await(() -> destination.keptBytes() > 0);

    jumpS = 1000;
    double charged = outgoing.status().lanes().getFirst().carriedBytes();
    holds(() -> one.sentBytes.get() * SCALE <= charged);

    outgoing.lease(Map.of(route, FAST));
    awaitWholeStream();
  }

  @Test
  void putsNoMoreThanItsAllowanceIntoAStalledLinkAndResendsOnAnother() {
    Route stalled = one.route("one", 0);
    outgoing.lease(Map.of(stalled, FAST));
    await(() -> outgoing.status().silentS() < 1);
    startIntoAStalledLinkAndSendOneAllowance();

    outgoing.lease(Map.of(stalled, FAST, two.route("two", 0), FAST));
    awaitWholeStream();
    one.heal();
    await(() -> outgoing.status().lanes().stream().allMatch(lane -> lane.stalledS() < 0.1));
    assertThat(destination.keptBytes()).isEqualTo(MEMORY.length);
  }

  @Test
  void aVeryFastLaneHasSeveralConnectionsAndOneAllowance() {
    paths = _ -> TWO_CONNECTIONS_PATH_S;
    Route route = one.route("one", 0);
    outgoing.lease(Map.of(route, new Lease(2e9 * SCALE, ALLOWANCE, POSITIVE_INFINITY)));
    await(() -> one.connections.get() == 2 && outgoing.status().silentS() < 1);
    startIntoAStalledLinkAndSendOneAllowance();

    one.heal();
    await(() -> destination.keptBytes() > 0);
    one.reset();
    awaitWholeStream();
  }

  @Test
  void aWiderAllowanceAndLateAnswersOpenNoMoreConnections() {
    paths = _ -> TWO_CONNECTIONS_PATH_S;
    Route route = one.route("one", 0);
    double bytesPerS = 2e9 * SCALE;
    outgoing.lease(Map.of(route, new Lease(bytesPerS, 0.005 * bytesPerS, POSITIVE_INFINITY)));
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();
    await(() -> one.connections.get() == 2);

    one.delay(Duration.ofMillis(20));
    await(() -> outgoing.status().lanes().getFirst().roundTripS() > 0.03);
    outgoing.lease(Map.of(route, new Lease(bytesPerS, 0.09 * bytesPerS, POSITIVE_INFINITY)));
    holds(() -> one.connections.get() == 2);
  }

  @Test
  void norDoesADestinationThatIsLateFromTheStart() {
    paths = _ -> TWO_CONNECTIONS_PATH_S;
    one.delay(Duration.ofMillis(20));
    outgoing.lease(
        Map.of(one.route("one", 0), new Lease(2e9 * SCALE, 100 * ALLOWANCE, POSITIVE_INFINITY)));
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();
    holds(() -> one.connections.get() == 2);
  }

  @Test
  void aLeaseThatNoLaneCouldFillOpensNoMoreConnections() {
    paths = _ -> 0.001;
    outgoing.lease(
        Map.of(one.route("one", 0), new Lease(200e9 * SCALE, ALLOWANCE, POSITIVE_INFINITY)));
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();
    holds(() -> one.connections.get() == 2);
  }

  @Test
  void aLongPathGetsConnectionsForWhatItHolds() {
    paths = _ -> 0.04;
    one.delay(Duration.ofMillis(20));
    double bytesPerS = 0.4e9 * SCALE;
    outgoing.lease(
        Map.of(one.route("one", 0), new Lease(bytesPerS, 0.045 * bytesPerS, POSITIVE_INFINITY)));
    // 16 MB are on their way.
    await(() -> one.connections.get() == 8);
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();
  }

  @Test
  void connectionsThatWaitForEachOtherCarryOnAfterAStall() {
    paths = _ -> TWO_CONNECTIONS_PATH_S;
    Route route = one.route("one", 0);
    outgoing.lease(Map.of(route, new Lease(2e9 * SCALE, 100 * ALLOWANCE, POSITIVE_INFINITY)));
    await(() -> one.connections.get() == 2 && outgoing.status().silentS() < 1);
    one.stall();
    outgoing.start(source, ZstdCodec::new);
    await(() -> outgoing.status().lanes().getFirst().stalledS() > 0.2);

    one.heal();
    awaitWholeStream();
  }

  @Test
  void soDoTheManyConnectionsOfALongPath() {
    paths = _ -> 0.04;
    one.delay(Duration.ofMillis(20));
    outgoing.lease(
        Map.of(one.route("one", 0), new Lease(0.4e9 * SCALE, 100 * ALLOWANCE, POSITIVE_INFINITY)));
    await(() -> one.connections.get() > 2 && outgoing.status().silentS() < 1);
    one.stall();
    outgoing.start(source, ZstdCodec::new);
    await(() -> outgoing.status().lanes().getFirst().stalledS() > 0.2);

    one.heal();
    await(() -> destination.keptBytes() > 0);
    one.reset();
    awaitWholeStream();
  }

  @Test
  void worksInBatchesOnlyUntilTheGuestIsStopped() {
    outgoing.expect((long) MEMORY.length * SCALE);
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    outgoing.start(source, ZstdCodec::new);
    await(() -> source.givenBytes() - destination.keptBytes() > 50_000);

    outgoing.hurry();
    await(() -> source.givenBytes() - destination.keptBytes() < 2 * 4096);
    outgoing.lease(Map.of(one.route("one", 0), FAST));
    awaitWholeStream();
  }

  @Test
  void deliversItsLastByteWhenItEndsSoonerThanExpected() {
    outgoing.expect(Long.MAX_VALUE / 2);
    outgoing.lease(Map.of(one.route("one", 0), FAST));
    outgoing.start(source, ZstdCodec::new);
    awaitWholeStream();
  }

  @Test
  void aHypervisorThatTakesNothingHoldsUpNoOtherStream() throws IOException {
    var other = new StreamId("vm-2", 8);
    Pipe full = Pipe.open();
    try (var _ = full.source();
        var _ = server.expect(other, "a", full.sink(), ZstdCodec::new, this::failed);
        var stuck = new OutgoingStream(settings("a"), other, "b", this)) {
      var stuckSource = new MemoryChannel(MEMORY);
      stuck.lease(Map.of(two.route("two", 0), FAST));
      stuck.start(stuckSource, ZstdCodec::new);
      await(() -> stuck.status().bufferedBytes() > 300_000L * SCALE);

      outgoing.lease(Map.of(one.route("one", 0), FAST));
      outgoing.start(source, ZstdCodec::new);
      awaitWholeStream();
      assertThat(stuckSource.givenBytes()).isLessThan(MEMORY.length / 2);
    }
  }

  @Test
  void survivesResetsAndHavingNoLaneAndConfirmsOnALaterOne() {
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    outgoing.start(source, ZstdCodec::new);
    for (int reset = 0; reset < 3; reset++) {
      int kept = destination.keptBytes();
      await(() -> destination.keptBytes() > kept + 10_000);
      one.reset();
    }
    outgoing.lease(Map.of());
    assertThat(outgoing.status().lanes()).isEmpty();
    outgoing.lease(Map.of(two.route("two", 0), FAST));
    awaitWholeStream();

    outgoing.lease(Map.of());
    incoming.confirm();
    assertThat(events).doesNotContain("confirmed");
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    await(() -> events.contains("confirmed"));
  }

  @Test
  void refusesAnotherHostAndAnotherAttemptAndSendsToNoOtherDestination() throws IOException {
    try (var otherHost = new OutgoingStream(settings("c"), ID, "b", this);
        var otherAttempt = new OutgoingStream(settings("a"), new StreamId("vm-1", 6), "b", this);
        var otherDestination = new OutgoingStream(settings("a"), ID, "c", this)) {
      for (OutgoingStream stream : List.of(otherHost, otherAttempt, otherDestination)) {
        try (Tap tap = new Tap(server.port())) {
          stream.start(source, ZstdCodec::new);
          stream.lease(Map.of(tap.route("one", 0), FAST));
          await(() -> tap.connections.get() >= 2);
          assertThat(stream.status().silentS()).isInfinite();
          stream.close();
        }
      }
    }
    assertThat(source.givenBytes()).isZero();
    assertThat(destination.keptBytes()).isZero();
  }

  @Test
  void aStreamOutlivesItsPumps() {
    outgoing.lease(Map.of(one.route("one", 0), SLOW));
    outgoing.start(source, ZstdCodec::new);
    for (int i = 0; i < 4; i++) {
      long before = destination.keptBytes();
      await(() -> destination.keptBytes() > before + 20_000);
      killPump.set(true);
      await(() -> !killPump.get());
    }
    outgoing.lease(Map.of(one.route("one", 0), FAST));
    awaitWholeStream();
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
    events.add("failed: " + cause);
  }

  private void startIntoAStalledLinkAndSendOneAllowance() {
    one.stall();
    long before = one.sentBytes.get();
    outgoing.start(source, ZstdCodec::new);
    await(() -> outgoing.status().lanes().getFirst().stalledS() > 0.2);
    assertThat(outgoing.status().lanes().getFirst().carriedBytes())
        .isLessThanOrEqualTo(before * SCALE + ALLOWANCE);
  }

  private void awaitWholeStream() {
    await(() -> destination.keptBytes() >= MEMORY.length && events.contains("ended"));
    assertThat(destination.kept()).isEqualTo(MEMORY);
  }

  private StreamSettings settings(String host) throws IOException {
    DoubleSupplier jumping =
        () -> {
          if (Thread.currentThread().getName().equals("pump") && killPump.getAndSet(false)) {
            throw new StackOverflowError("as the test asked");
          }
          return clock.nowS() + jumpS;
        };
    return new StreamSettings(
        Credentials.load(folder, Identity.agent(host)),
        null,
        SCALE,
        jumping,
        channel -> paths.roundTripS(channel));
  }

  private static void await(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofSeconds(30))
        .until(condition);
  }

  private static void holds(Callable<Boolean> condition) {
    Awaitility.await().during(Duration.ofMillis(300)).until(condition);
  }
}
