package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.monitoring;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorContract;
import waves.agent.hypervisor.SideChannels;
import waves.audit.evidence.Event;
import waves.lab.hypervisor.Traps;
import waves.world.GuestLoad;

/** The contract on real QEMUs, and what is particular to them. */
@EnabledIf(value = "installed", disabledReason = "needs QEMU 10 and binutils")
final class QemuDriverIT extends HypervisorContract {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir Path root;
  private final List<Event> events = new CopyOnWriteArrayList<>();

  @SuppressWarnings("NullAway.Init") // The contract calls startHosts before each test.
  private QemuHosts hosts;

  static boolean installed() throws IOException {
    return new Emulation(0).missing().isEmpty();
  }

  @Override
  protected void startHosts() throws IOException {
    hosts = new QemuHosts(root, List.of(SOURCE, DESTINATION), root.resolve("log"), events::add);
    assertThat(hosts.boot(VM, SOURCE, MEMORY_BYTES, 0.5, new GuestLoad(8e6, 8 << 20)).join())
        .isTrue();
  }

  @Override
  protected void stopHosts() throws IOException {
    hosts.close();
  }

  @Override
  protected URI uri(String host) {
    return QemuHosts.uri(root, host);
  }

  @Override
  protected long memoryBytes() {
    return MEMORY_BYTES;
  }

  @Test
  void theGuestFindsItsMemoryIntactAndEmptyPagesAreCounted() throws IOException {
    copyAndHold(source, destination);
    assertThat(source.progress(VM).emptyBytes()).isBetween(16L << 20, 17L << 20);
    assertThat(source.progress(VM).sweepS()).isZero();
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(arrival().state()).isZero();
    assertThat(destination.turnedAt(VM).orElseThrow().toEpochMilli() / 1000.0)
        .isCloseTo(arrival().atS(), within(0.002));
  }

  @Test
  void aGuestOnSideChannelsIsHeldUntilItsStopAndFindsItsMemoryIntact() throws IOException {
    sideChannels = 3;
    copyAndHold(source, destination);
    await().atMost(LIMIT).until(() -> source.progress(VM).round() > 20);
    assertThat(source.progress(VM).sentBytes()).isGreaterThan(MEMORY_BYTES / 3);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(arrival().state()).isZero();
    source.destroy(VM, 1);
    sideChannels = 0;
    move(destination, source);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  void aDestinationAnswersWhileItsSideChannelsLagAndIsThenDestroyed() throws IOException {
    sideChannels = 2;
    try (WritableByteChannel in = receive(source, destination);
        ReadableByteChannel out = source.startSending(VM, 1)) {
      assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
      for (int side = 0; side < sideChannels; side++) {
        var greeting = ByteBuffer.allocate(64);
        SideChannels.ofSending(out).get(side).read(greeting);
        SideChannels.ofReceiving(in).get(side).write(greeting.flip());
      }
      Future<?> main = beside(() -> ByteStreams.copy(out, in));
      await()
          .during(Duration.ofSeconds(1))
          .until(
              () -> states(destination).equals(List.of(Guest.State.RECEIVING)) && !main.isDone());
    }
    source.cancel(VM);
    destination.destroy(VM, 1);
    assertThat(destination.guests()).isEmpty();
    move(source, destination);
  }

  @Test
  void aDestinationAnswersAfterASideChannelEndsWithinItsFirstBytes() throws IOException {
    sideChannels = 2;
    try (WritableByteChannel in = receive(source, destination)) {
      SideChannels.ofReceiving(in).getFirst().write(ByteBuffer.wrap(new byte[] {0x11}));
      assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
    }
    destination.destroy(VM, 1);
    assertThat(destination.guests()).isEmpty();
  }

  @Test
  void aGuestOnSideChannelsIsThrottledInItsFirstAttemptAndFindsItsMemoryIntact()
      throws IOException {
    sideChannels = 2;
    source.expectThrottle(VM);
    copyAndHold(source, destination);
    source.throttle(VM, 60);
    await().atMost(LIMIT).until(() -> source.progress(VM).throttlePercent() == 60);
    source.stopAndFinish(VM);
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(arrival().state()).isZero();
  }

  @Test
  void aThrottledCopyWhoseSideChannelsStandStillIsEndedAndTheNextHasOneChannel()
      throws IOException {
    sideChannels = 2;
    source.expectThrottle(VM);
    try (var _ = receive(source, destination);
        ReadableByteChannel out = source.startSending(VM, 1)) {
      assertThat(SideChannels.ofSending(out)).hasSize(2);
      Future<?> main = beside(() -> ByteStreams.exhaust(Channels.newInputStream(out)));
      await().atMost(LIMIT).until(main::isDone);
      assertThatIOException()
          .isThrownBy(() -> source.progress(VM))
          .withMessageContaining("stood still");
    }
    source.cancel(VM);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    destination.destroy(VM, 1);
    source.expectThrottle(VM);
    try (var _ = receive(source, destination);
        ReadableByteChannel out = source.startSending(VM, 1)) {
      assertThat(SideChannels.ofSending(out)).isEmpty();
    }
  }

  @Test
  void samplesPagesThatAreNotEmpty() throws IOException {
    assertSamplesPages(source);
  }

  /** Every word of a filled page but its first holds the page's address. */
  static void assertSamplesPages(Hypervisor host) throws IOException {
    assertThat(monitoring(host).samplePages(VM, 64 << 20).emptyBytes()).isPositive();
    var sample = ByteBuffer.wrap(monitoring(host).samplePages(VM, 2 << 20).filled().toByteArray());
    assertThat(sample.capacity()).isBetween(1 << 20, 2 << 20);
    List<Integer> addresses =
        IntStream.range(0, sample.capacity() / 4096)
            .mapToObj(page -> Integer.reverseBytes(sample.getInt(4096 * page + 4092)))
            .filter(address -> address > 0 && address % 4096 == 0)
            .sorted()
            .toList();
    assertThat(addresses).hasSizeGreaterThan(200).doesNotHaveDuplicates();
    assertThat(addresses.getLast() - addresses.getFirst()).isGreaterThan(4 << 20);
  }

  @Test
  void theGuestNoticesOneWrongByte() throws IOException {
    WritableByteChannel in = destination.startReceiving(VM, 1, MEMORY_BYTES);
    ReadableByteChannel out = source.startSending(VM, 1);
    source.stopAndFinish(VM);
    var stream = ByteBuffer.allocate(2 * (int) MEMORY_BYTES);
    while (out.read(stream) >= 0) {
      assertThat(stream.hasRemaining()).isTrue();
    }
    // The last word of the page at 12 MiB, which is filled and is never written again.
    byte[] all = stream.array();
    int at = stream.position() - 8;
    while (stream.getLong(at) != 0x0000c000_0000c000L) {
      at--;
    }
    all[at] ^= 1;
    for (stream.flip(); stream.hasRemaining(); ) {
      in.write(stream);
    }
    destination.awaitFullState(VM);
    destination.resume(VM, 1);
    assertThat(arrival().state()).isNotZero();
  }

  @Test
  void throttlesOnlyACopyThatExpectedItAndSaysByHowMuch() throws IOException {
    for (int i = 0; i < 2; i++) {
      copyAndHold(source, destination);
      source.throttle(VM, 0);
      assertThatIOException().isThrownBy(() -> source.throttle(VM, 60));
      source.cancel(VM);
      destination.destroy(VM, 1);
    }

    source.expectThrottle(VM);
    copyAndHold(source, destination);
    source.throttle(VM, 60);
    await()
        .atMost(LIMIT)
        .until(() -> of(Event.Throttled.class).stream().anyMatch(e -> e.throttle() == 0.6));
    assertThat(of(Event.Throttled.class)).allMatch(event -> event.throttle() <= 0.6);
    assertThat(source.progress(VM).throttlePercent()).isEqualTo(60);
  }

  @Test
  void aThrottledCopyThatStandsStillIsEndedBeforeItFreezesTheGuest() throws IOException {
    source.expectThrottle(VM);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      await().atMost(LIMIT).until(() -> !out.isOpen());
      assertThatIOException()
          .isThrownBy(() -> source.progress(VM))
          .withMessageContaining("stood still");
    }
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  void aDestinationThatCannotLoadTheStreamGivesQemusWords() throws IOException {
    receive(source, destination).write(ByteBuffer.allocate(8));
    assertThatIOException()
        .isThrownBy(() -> destination.awaitFullState(VM))
        .withMessageContaining("load of migration failed");
  }

  @Test
  void aDestinationThatDiesIsGoneAndFailsItsWait() throws IOException {
    copyAndHold(source, destination);
    await().atMost(LIMIT).until(() -> !of(Event.Receiving.class).isEmpty());
    hosts.crash(VM, DESTINATION);
    assertThatIOException().isThrownBy(() -> destination.awaitFullState(VM));
    assertThat(destination.guests()).isEmpty();
    await().atMost(LIMIT).until(() -> of(Event.Crashed.class).size() == 1);
  }

  @Test
  void aGuestWhoseDestinationIsKilledAtItsResumeRunsOnIntactAtItsSource() throws IOException {
    var trapped = new CompletableFuture<List<String>>();
    var traps = new Traps(trapped::complete);
    hosts.tap(traps);
    traps.arm(Traps.Step.RESUME);
    copyWhole(source, destination);
    Future<?> resume = beside(() -> destination.resume(VM, 1));
    assertThat(trapped.join()).containsExactly("trapped", "resume", VM, DESTINATION);
    await().atMost(LIMIT).until(() -> !of(Event.Receiving.class).isEmpty());
    hosts.crash(VM, DESTINATION);
    traps.release(VM);
    assertFails(resume);
    assertThat(destination.guests()).isEmpty();

    source.resume(VM, 1);
    move(source, destination);
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 3);
    assertThat(of(Event.Running.class))
        .extracting(Event.Running::host, Event.Running::state)
        .containsExactly(tuple(SOURCE, 0L), tuple(SOURCE, 0L), tuple(DESTINATION, 0L));
  }

  private Event.Running arrival() {
    await().atMost(LIMIT).until(() -> of(Event.Running.class).size() == 2);
    assertThat(of(Event.Running.class).getLast().host()).isEqualTo(DESTINATION);
    return of(Event.Running.class).getLast();
  }

  private <T extends Event> List<T> of(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  @Test
  @KnownBug(value = "pause-restarts-a-throttled-copy", failsWith = "the held copy")
  void aCopyThatMayBeThrottledCanBeHeld() throws IOException {
    source.expectThrottle(VM);
    try (ReadableByteChannel out = source.startSending(VM, 1)) {
      for (int tenths = 0; tenths < 300 && out.isOpen(); tenths++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
      assertThat(out.isOpen()).as("the held copy").isTrue();
    }
  }
}
