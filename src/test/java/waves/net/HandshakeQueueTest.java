package waves.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HandshakeQueueTest {
  /** When each of a crowd that came together has its turn. */
  private static List<Duration> turns(int crowd) {
    List<Duration> turns = new ArrayList<>();
    Duration waited = Duration.ZERO;
    for (int behind = crowd - 1; behind >= 0; behind--) {
      waited = waited.plus(HandshakeQueue.gap(waited, behind));
      turns.add(waited);
    }
    return turns;
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void aCrowdComesInEvenlyAndBeforeAnyGivesUp(int crowd) {
    List<Duration> turns = turns(crowd);
    assertThat(turns.getLast()).isLessThanOrEqualTo(HandshakeQueue.SPREAD);
    assertThat(turns.get(crowd / 2))
        .isCloseTo(HandshakeQueue.SPREAD.dividedBy(2), Duration.ofMillis(50));
  }

  @Test
  void theGreatestNeedGoesFirstAndThenAHandshakeThatHasBegun() throws Exception {
    var queue = new HandshakeQueue(1, () -> false, () -> false);
    var busy = new CountDownLatch(1);
    var free = new CompletableFuture<Boolean>();
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> peers = new ArrayList<>();
    peers.add(
        waiting(() ->
            queue.resume(
                DialPriority.IDLE,
                () -> {
                  busy.countDown();
                  free.join();
                })));
    busy.await();
    for (DialPriority need : List.of(DialPriority.values()).reversed()) {
      peers.add(waiting(() -> queue.begin(need, System.nanoTime(), () -> order.add(need + ""))));
    }
    peers.add(waiting(() -> queue.resume(DialPriority.IDLE, () -> order.add("begun"))));

    free.complete(true);
    for (Thread peer : peers) {
      peer.join();
    }
    assertThat(order).containsExactly("STOPPED_GUEST", "MOVING", "begun", "IDLE");
  }

  private static Thread waiting(TlsStreams.Arithmetic call) {
    Thread peer = Thread.ofPlatform().start(() -> assertThatNoException().isThrownBy(call::run));
    await().pollInterval(Duration.ofMillis(2)).until(() -> peer.getState() == Thread.State.WAITING);
    return peer;
  }

  @Test
  void aFewPeersHardlyWait() {
    assertThat(turns(1)).containsExactly(Duration.ZERO);
    assertThat(turns(6).getLast()).isEqualTo(Duration.ofMillis(50));
  }

  @Test
  void aLineThatIsLateIsNotHeldBack() {
    assertThat(HandshakeQueue.gap(Duration.ofSeconds(8), 500)).isZero();
  }
}
