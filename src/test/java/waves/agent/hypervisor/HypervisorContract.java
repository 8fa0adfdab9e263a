package waves.agent.hypervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static waves.agent.hypervisor.Capable.handshake;
import static waves.agent.hypervisor.Capable.monitoring;
import static waves.agent.hypervisor.Capable.recovery;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import waves.agent.DeadAgent;

/**
 * What every driver must do. A subclass provides two hosts, with one guest running on the first.
 */
@Timeout(120)
public abstract class HypervisorContract {
  protected static final String VM = "vm-1";
  protected static final String SOURCE = "host-a";
  protected static final String DESTINATION = "host-b";

  protected final AtomicBoolean sourceLost = new AtomicBoolean();
  protected final AtomicBoolean destinationLost = new AtomicBoolean();
  protected Hypervisor source;
  protected Hypervisor destination;

  /** How many {@link SideChannels} a source is asked to offer. */
  protected int sideChannels;

  /** Starts both hosts, and {@link #VM} on {@link #SOURCE}. The guest must write all the time. */
  protected abstract void startHosts() throws Exception;

  protected abstract void stopHosts() throws Exception;

  protected abstract URI uri(String host);

  protected abstract long memoryBytes();

  /** Empty for a guest that was given none. */
  protected String uuid() throws IOException {
    return "";
  }

  /** False for a hypervisor that kills a received copy when its agent goes away. */
  protected boolean keepsReceivedCopies() {
    return true;
  }

  @BeforeEach
  final void attachToBoth() throws Exception {
    startHosts();
    source = attach(SOURCE, () -> sourceLost.set(true));
    destination = attach(DESTINATION, () -> destinationLost.set(true));
  }

  @AfterEach
  final void detachFromBoth() throws Exception {
    source.close();
    destination.close();
    stopHosts();
  }

  @Test
  final void listsItsOwnGuests() throws Exception {
    assertThat(source.guests())
        .containsExactly(new Guest(VM, Guest.State.RUNNING, memoryBytes(), 1).withUuid(uuid()));
    assertThat(destination.guests()).isEmpty();
    assertThat(source.guest(VM)).contains(source.guests().getFirst());
    assertThat(destination.guest(VM)).isEmpty();
  }

  @Test
  final void noticesGuestsThatComeAndGo() throws Exception {
    assertThat(source.guests()).hasSize(1);
    assertThat(monitoring(source).awaitGuestsOtherThan(Set.of())).containsExactly(VM);
    move(source, destination);
    assertThat(monitoring(source).awaitGuestsOtherThan(Set.of(VM))).isEmpty();
    assertThat(monitoring(destination).awaitGuestsOtherThan(Set.of())).containsExactly(VM);
  }

  @Test
  final void samplesWrites() throws Exception {
    assertThat(monitoring(source).sampleDirtyBytes(VM, 0.2)).isBetween(1L, memoryBytes());
    assertThatIOException().isThrownBy(() -> monitoring(destination).sampleDirtyBytes(VM, 0.2));
  }

  @Test
  final void holdsUntilStoppedAndRunsOnlyWhenTold() throws Exception {
    copyAndHold(source, destination);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVING);
    assertThatIOException().isThrownBy(() -> destination.resume(VM, 1));

    source.stopAndFinish(VM);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    destination.awaitFullState(VM);
    assertThat(states(destination)).containsExactly(Guest.State.RECEIVED);

    destination.resume(VM, 1);
    destination.resume(VM, 1);
    source.destroy(VM, 1);
    source.destroy(VM, 1);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    assertThat(source.guests()).isEmpty();
  }

  @Test
  final void movesThereAndBack() throws Exception {
    move(source, destination);
    move(destination, source);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(destination.guests()).isEmpty();
  }

  @Test
  final void fencesNothing() throws Exception {
    copyWhole(source, destination);
    destination.resume(VM, 1);
    source.cancel(VM);
    source.resume(VM, 1);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void anAttemptTouchesNoCopyButItsOwn() throws Exception {
    copyWhole(source, destination);
    assertThat(source.owns(VM, 1)).isTrue();
    assertThat(source.owns(VM, 2)).isFalse();
    for (Call call :
        List.<Call>of(
            () -> source.resume(VM, 2), () -> source.destroy(VM, 2), () -> source.pause(VM, 2))) {
      assertThatIOException().isThrownBy(call::run).isInstanceOf(ForeignCopyException.class);
    }
    source.resume(VM, 1);
    assertThatIOException()
        .isThrownBy(() -> source.destroy(VM, 1))
        .isInstanceOf(ForeignCopyException.class);
    source.pause(VM, 1);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    source.resume(VM, 1);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void aCancelledMoveCanBeMadeAgain() throws Exception {
    source.expectThrottle(VM);
    copyAndHold(source, destination);
    source.throttle(VM, 50);
    source.cancel(VM);
    source.cancel(VM);
    assertThatIOException().isThrownBy(() -> destination.awaitFullState(VM));
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
    destination.destroy(VM, 1);
    move(source, destination);
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void aStoppedGuestStaysStoppedWhenItsStreamBreaks() throws Exception {
    shakeHands(source, destination);
    try (ReadableByteChannel stream = source.startSending(VM, 1)) {
      assertThat(stream.read(ByteBuffer.allocate(1024))).isPositive();
      source.stopAndFinish(VM);
    }
    source.cancel(VM);
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    source.resume(VM, 1);
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void aDeputyResumesAGuestWhoseAgentDiedInItsFinalCopy() throws Exception {
    shakeHands(source, destination);
    try (ReadableByteChannel stream = source.startSending(VM, 1)) {
      assertThat(stream.read(ByteBuffer.allocate(1024))).isPositive();
      source.stopAndFinish(VM);
      source.close();
    }
    DeadAgent.leaves(uri(SOURCE), SOURCE, VM, 1);
    source = attach(SOURCE, () -> {});
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void aDeputyResumesAGuestThatWasWhollySentButNoOtherAttemptsGuest() throws Exception {
    copyWhole(source, destination);
    source.close();
    DeadAgent.leaves(uri(SOURCE), SOURCE, VM, 2);
    try (Hypervisor looking = attach(SOURCE, () -> {})) {
      assertThat(states(looking)).containsExactly(Guest.State.STOPPED);
    }
    DeadAgent.leaves(uri(SOURCE), SOURCE, VM, 1);
    source = attach(SOURCE, () -> {});
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void refusesToReceiveOverACopy() throws Exception {
    assertThatIOException().isThrownBy(() -> receive(source, source));
    assertThat(states(source)).containsExactly(Guest.State.RUNNING);
  }

  @Test
  final void destroyingACopyEndsTheWaitForIt() throws Exception {
    try (WritableByteChannel _ = receive(source, destination)) {
      Future<?> waiting = beside(() -> destination.awaitFullState(VM));
      destination.destroy(VM, 1);
      assertFails(waiting);
    }
  }

  @Test
  final void aNewAttachmentCutsOffTheOld() throws Exception {
    Future<?> relay = copyAndHold(source, destination);
    try (Hypervisor successor = attach(SOURCE, () -> {})) {
      assertThatIOException().isThrownBy(() -> source.destroy(VM, 1));
      assertThatIOException().isThrownBy(() -> source.startSending(VM, 2));
      await().untilTrue(sourceLost);
      await().until(relay::isDone);
      assertThat(states(successor)).containsExactly(Guest.State.RUNNING);
      destination.destroy(VM, 1);
      move(successor, destination);
    }
  }

  @Test
  final void guestsOutliveTheirAgents() throws Exception {
    copyWhole(source, destination);
    source.close();
    destination.close();
    source = attach(SOURCE, () -> {});
    destination = attach(DESTINATION, () -> {});
    assertThat(states(source)).containsExactly(Guest.State.STOPPED);
    if (keepsReceivedCopies()) {
      assertThat(states(destination)).containsExactly(Guest.State.RECEIVED);
      destination.resume(VM, 1);
    } else {
      await().until(() -> destination.guests().isEmpty());
      assertThat(recovery(destination).neverResumed(VM, 1)).isTrue();
      assertThat(recovery(destination).neverResumed(VM, 2)).isFalse();
      source.cancel(VM);
      source.resume(VM, 1);
      move(source, destination);
    }
    assertThat(states(destination)).containsExactly(Guest.State.RUNNING);
    if (destination.capability(Recovery.class).isPresent()) {
      assertThat(recovery(destination).neverResumed(VM, 1)).isFalse();
    }
    assertThat(sourceLost).isFalse();
  }

  /** Does nothing for a driver that has no handshake. */
  protected final void shakeHands(Hypervisor from, Hypervisor to) throws IOException {
    if (from.capability(Handshake.class).isPresent()) {
      Handshake sender = handshake(from);
      sender.accept(VM, handshake(to).prepare(VM, 1, sender.describe(VM, sideChannels)));
    }
  }

  protected final WritableByteChannel receive(Hypervisor from, Hypervisor to) throws IOException {
    shakeHands(from, to);
    return to.startReceiving(VM, 1, memoryBytes());
  }

  protected final Hypervisor attach(String host, Runnable onLost) throws IOException {
    return HypervisorDriver.of(uri(host)).attach(uri(host), host, onLost);
  }

  /** Returns once round one is over, with the relay that goes on. */
  protected final Future<?> copyAndHold(Hypervisor from, Hypervisor to) throws IOException {
    WritableByteChannel in = receive(from, to);
    ReadableByteChannel out = from.startSending(VM, 1);
    List<WritableByteChannel> sides = SideChannels.ofReceiving(in);
    assertThat(SideChannels.ofSending(out)).hasSize(sideChannels).hasSameSizeAs(sides);
    for (int i = 0; i < sides.size(); i++) {
      int side = i;
      // A side channel's socket must stay blocking, which a virtual thread would change.
      Thread.ofPlatform()
          .daemon()
          .start(
              new FutureTask<>(() -> {
                relayOrClose(SideChannels.ofSending(out).get(side), sides.get(side), out, in);
                return true;
              }));
    }
    Future<?> relay = beside(() -> relayOrClose(out, in, out, in));
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(1))
        .until(() -> from.progress(VM).round() > 1);
    return relay;
  }

  protected final void copyWhole(Hypervisor from, Hypervisor to) throws IOException {
    copyAndHold(from, to);
    from.stopAndFinish(VM);
    to.awaitFullState(VM);
  }

  protected final void move(Hypervisor from, Hypervisor to) throws IOException {
    copyWhole(from, to);
    to.resume(VM, 1);
    from.destroy(VM, 1);
  }

  protected static List<Guest.State> states(Hypervisor hypervisor) throws IOException {
    return hypervisor.guests().stream().map(Guest::state).toList();
  }

  /** A call that blocks. */
  protected interface Call {
    void run() throws IOException;
  }

  protected static Future<?> beside(Call call) {
    var task =
        new FutureTask<>(() -> {
          call.run();
          return true;
        });
    Thread.startVirtualThread(task);
    return task;
  }

  protected static void assertFails(Future<?> call) {
    assertThat(call)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(IOException.class);
  }

  /** As an agent does, it closes both ends of the stream if any of its channels fails. */
  private static void relayOrClose(
      ReadableByteChannel from, WritableByteChannel to, Closeable out, Closeable in)
      throws IOException {
    try {
      relay(from, to);
    } catch (IOException e) {
      out.close();
      in.close();
    }
  }

  private static void relay(ReadableByteChannel from, WritableByteChannel to) throws IOException {
    // An odd size, so that the stream is cut in the middle of its records.
    var buffer = ByteBuffer.allocate(16_381);
    while (from.read(buffer.clear()) >= 0) {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        to.write(buffer);
      }
    }
  }
}
