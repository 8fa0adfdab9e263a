package waves.lab.qemu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static waves.agent.hypervisor.Capable.handshake;
import static waves.agent.hypervisor.Capable.monitoring;
import static waves.agent.hypervisor.Capable.recovery;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import waves.agent.hypervisor.ChangeCheck;
import waves.agent.hypervisor.Ending;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.qemu.Idle;

/** What both drivers of real QEMUs do with a guest that is paused or asleep before its move. */
interface IdleGuestsContract {
  Duration PATIENCE = Duration.ofMinutes(1);

  /** The two hosts. The guest begins on the first. */
  enum Side {
    FIRST,
    SECOND
  }

  /** Leaves a guest on the first host in that state, and returns its name. */
  String idleGuest(Idle idle) throws IOException;

  Hypervisor agent(Side side);

  /** Ends the first host's agent, and attaches another. */
  void replaceFirstAgent() throws IOException;

  String runState(Side side) throws IOException;

  /** Gives the order by which an owner resumes a paused guest. It throws if that is refused. */
  void resumeAsOwner(Side side) throws IOException;

  void pauseAsOwner(Side side) throws IOException;

  @ParameterizedTest
  @EnumSource
  @Execution(CONCURRENT)
  default void anIdleGuestMovesThereAndBackInItsState(Idle idle) throws IOException {
    String vm = idleGuest(idle);
    assertThat(monitoring(agent(Side.FIRST)).sampleDirtyBytes(vm, 0.1)).isZero();
    moveIdle(vm, 1, Side.FIRST, Side.SECOND);
    assertIsIdle(vm, Side.SECOND, idle);
    moveIdle(vm, 2, Side.SECOND, Side.FIRST);
    assertIsIdle(vm, Side.FIRST, idle);
  }

  /** A migration that had completed at the source would keep it from ever being sent again. */
  @ParameterizedTest
  @EnumSource
  @Execution(CONCURRENT)
  default void anIdleGuestMovesAfterAbortsBeforeAndAfterItsFinalCopy(Idle idle) throws IOException {
    String vm = idleGuest(idle);
    long attempt = 0;
    for (boolean whole : new boolean[] {false, true}) {
      for (boolean agentDies : new boolean[] {false, true}) {
        sendMemory(vm, ++attempt, Side.FIRST, Side.SECOND);
        if (whole) {
          sendRest(vm, attempt, Side.FIRST, Side.SECOND);
        }
        if (agentDies) {
          replaceFirstAgent();
        }
        abort(vm, attempt);
        assertIsIdle(vm, Side.FIRST, idle);
      }
    }
    moveIdle(vm, ++attempt, Side.FIRST, Side.SECOND);
    assertIsIdle(vm, Side.SECOND, idle);
  }

  @Test
  @Execution(CONCURRENT)
  default void nobodyCanResumeAPausedGuestThatAwaitsItsCommitEvenWithNoAgent() throws IOException {
    String vm = idleGuest(Idle.PAUSED);
    sendMemory(vm, 1, Side.FIRST, Side.SECOND);
    sendRest(vm, 1, Side.FIRST, Side.SECOND);
    assertThatIOException().isThrownBy(() -> resumeAsOwner(Side.FIRST));
    replaceFirstAgent();
    agent(Side.FIRST).cancel(vm);
    assertThat(runState(Side.FIRST)).isEqualTo("paused");
    for (int i = 0; i < 2; i++) {
      assertThatIOException().isThrownBy(() -> resumeAsOwner(Side.FIRST));
    }
    assertThat(agent(Side.FIRST).guest(vm).orElseThrow().state()).isEqualTo(Guest.State.STOPPED);
    assertThat(recovery(agent(Side.SECOND)).neverResumed(vm, 1)).isTrue();

    abort(vm, 1);
    resumeAsOwner(Side.FIRST);
    assertThat(runState(Side.FIRST)).isEqualTo("running");
  }

  @Test
  @Execution(CONCURRENT)
  default void aPausedGuestThatIsResumedBeforeItsCopyIsNotSentAsPaused() throws IOException {
    String vm = idleGuest(Idle.PAUSED);
    shake(vm, 1, Side.FIRST, Side.SECOND);
    resumeAsOwner(Side.FIRST);
    assertThatIOException()
        .isThrownBy(() -> agent(Side.FIRST).startSending(vm, 1))
        .withMessageContaining("paused or resumed");
    assertThat(runState(Side.FIRST)).isEqualTo("running");

    agent(Side.SECOND).destroy(vm, 1);
    agent(Side.SECOND).settle(vm, 1, Ending.TURNED_BACK);
    shake(vm, 2, Side.FIRST, Side.SECOND);
    pauseAsOwner(Side.FIRST);
    assertThatIOException()
        .isThrownBy(() -> agent(Side.FIRST).startSending(vm, 2))
        .withMessageContaining("paused or resumed");
  }

  /** As a destination's copy is, if its commit was reverted while the host was cut off. */
  @Test
  @Execution(CONCURRENT)
  default void aSecondCopyThatAMoveLeftIsNoPausedGuestUntilSomebodyResumesIt() throws IOException {
    String vm = idleGuest(Idle.PAUSED);
    Hypervisor second = agent(Side.SECOND);
    sendMemory(vm, 1, Side.FIRST, Side.SECOND);
    sendRest(vm, 1, Side.FIRST, Side.SECOND);
    second.resume(vm, 1);
    assertThat(recovery(second).neverResumed(vm, 1)).isFalse();
    assertThatIOException().isThrownBy(() -> second.destroy(vm, 1));
    second.pause(vm, 1);
    second.settle(vm, 1, Ending.TURNED_BACK);
    agent(Side.FIRST).destroy(vm, 1);

    assertThat(second.guests())
        .singleElement()
        .returns(Guest.State.STOPPED, Guest::state)
        .returns("it was left paused by a migration", Guest::obstacle);
    assertThatIOException().isThrownBy(() -> handshake(second).describe(vm));
    resumeAsOwner(Side.SECOND);
    assertThat(second.guests()).singleElement().returns(Guest.State.RUNNING, Guest::state);
    pauseAsOwner(Side.SECOND);
    assertIsIdle(vm, Side.SECOND, Idle.PAUSED);
  }

  private void assertIsIdle(String vm, Side side, Idle idle) throws IOException {
    assertThat(runState(side)).isEqualTo(idle == Idle.PAUSED ? "paused" : "suspended");
    assertThat(agent(side).guests())
        .singleElement()
        .returns(vm, Guest::vm)
        .returns(idle == Idle.PAUSED ? Guest.State.PAUSED : Guest.State.RUNNING, Guest::state)
        .returns("", Guest::obstacle);
  }

  private void shake(String vm, long attempt, Side from, Side to) throws IOException {
    var sender = handshake(agent(from));
    sender.accept(vm, handshake(agent(to)).prepare(vm, attempt, sender.describe(vm)));
  }

  /** Returns once nothing is left but the final copy. */
  default void sendMemory(String vm, long attempt, Side from, Side to) throws IOException {
    long memoryBytes = agent(from).guest(vm).orElseThrow().memoryBytes();
    shake(vm, attempt, from, to);
    WritableByteChannel in = agent(to).startReceiving(vm, attempt, memoryBytes);
    ReadableByteChannel out = agent(from).startSending(vm, attempt);
    Thread.startVirtualThread(() -> {
      try {
        Channels.newInputStream(out).transferTo(Channels.newOutputStream(in));
      } catch (IOException aborted) {
        // The test sees that at the destination.
      }
    });
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(PATIENCE)
        .until(() -> agent(from).progress(vm), sent -> sent.idle() && sent.round() > 1);
  }

  default void sendRest(String vm, long attempt, Side from, Side to) throws IOException {
    agent(from).stopAndFinish(vm);
    agent(to).awaitFullState(vm);
    agent(from).capability(ChangeCheck.class).orElseThrow().requireUnchanged(vm, attempt);
  }

  default void moveIdle(String vm, long attempt, Side from, Side to) throws IOException {
    sendMemory(vm, attempt, from, to);
    sendRest(vm, attempt, from, to);
    agent(to).resume(vm, attempt);
    agent(to).resume(vm, attempt);
    agent(from).destroy(vm, attempt);
    agent(from).settle(vm, attempt, Ending.LEFT);
    agent(to).settle(vm, attempt, Ending.ARRIVED);
    assertThat(agent(from).guests()).isEmpty();
  }

  default void abort(String vm, long attempt) throws IOException {
    agent(Side.FIRST).cancel(vm);
    agent(Side.FIRST).resume(vm, attempt);
    agent(Side.FIRST).settle(vm, attempt, Ending.STAYED);
    agent(Side.SECOND).destroy(vm, attempt);
    agent(Side.SECOND).settle(vm, attempt, Ending.TURNED_BACK);
  }
}
