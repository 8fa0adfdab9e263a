package waves.scheduler;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DecisionLoopTest {
  private static final int HOSTS = 18_000;

  private final AtomicInteger clockS = new AtomicInteger();
  private final DecisionLoop loop = new DecisionLoop(clockS::get, _ -> {}, _ -> {});
  private final AtomicInteger heard = new AtomicInteger();

  /** No host waits for room that the others have taken. */
  @BeforeEach
  void crowdTheLoop() {
    for (int i = 0; i < HOSTS; i++) {
      new Inbox(loop).post(100, false, heard::incrementAndGet);
    }
  }

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void theLogPassesIdleHostsAndNoneOfThemIsLost() {
    var heardBefore = new CompletableFuture<Integer>();
    var heardInAll = new CompletableFuture<Integer>();
    loop.post(() -> heardBefore.complete(heard.get()));
    loop.postUnhurried(() -> heardInAll.complete(heard.get()));
    loop.start(_ -> {});
    assertEquals(0, heardBefore.join());
    assertEquals(HOSTS, heardInAll.join());
  }

  @Test
  void aBacklogIsWorkedOffAfterASlowRound() {
    for (int i = 0; i < 2_047; i++) {
      loop.post(heard::incrementAndGet);
    }
    var heardBySecondRound = new CompletableFuture<Integer>();
    loop.wakeAt(0);
    loop.start(nowS -> {
      if (clockS.incrementAndGet() == 1) {
        loop.wakeAt(nowS);
      } else {
        heardBySecondRound.complete(heard.get());
      }
    });
    assertEquals(HOSTS + 2_047, heardBySecondRound.join());
  }

  @Test
  void aRoundWaitsForOneSlowEventAndNotForAllThatAreQueued() {
    for (int i = 0; i < 100; i++) {
      loop.post(clockS::incrementAndGet);
    }
    var firstRoundAtS = new CompletableFuture<Double>();
    loop.wakeAt(0);
    loop.start(firstRoundAtS::complete);
    assertEquals(1.0, firstRoundAtS.join());
  }

  @Test
  void aHostThatSaysTooMuchIsHeldBackUntilItIsHeard() throws InterruptedException {
    var inbox = new Inbox(loop);
    var posted = new AtomicInteger();
    Thread host =
        untilItWaits(
            10,
            () -> {
              inbox.post(Inbox.ROOM_BYTES, false, () -> {});
              posted.incrementAndGet();
            });
    assertEquals(1, posted.get());
    loop.start(_ -> {});
    host.join();
    assertEquals(10, posted.get());
  }

  @Test
  void closingLetsAllThatWaitGo() throws InterruptedException {
    Thread one = untilItWaits(DecisionLoop.MAX_QUEUED_EVENTS + 1, () -> loop.post(() -> {}));
    Thread other = untilItWaits(2, () -> loop.post(() -> {}));
    int queued = loop.queued();
    loop.close();
    one.join();
    other.join();
    assertEquals(queued, loop.queued());
  }

  private static Thread untilItWaits(int times, Runnable post) throws InterruptedException {
    Thread thread =
        Thread.startVirtualThread(() -> Collections.nCopies(times, post).forEach(Runnable::run));
    while (thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }
}
