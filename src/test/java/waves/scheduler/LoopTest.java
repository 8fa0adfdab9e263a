package waves.scheduler;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LoopTest {
  private static final int AGENTS = Loop.MAX_QUEUED_EVENTS + 1_000;

  private final AtomicInteger clockS = new AtomicInteger();
  private final Loop loop = new Loop(clockS::get, _ -> {}, _ -> {});
  private final AtomicInteger heard = new AtomicInteger();
  private List<Thread> agents = List.of();

  /** Each agent has either posted, or waits without ever waking to try again. */
  @BeforeEach
  void crowdTheLoop() throws InterruptedException {
    agents =
        Stream.generate(
                () -> Thread.startVirtualThread(() -> loop.postFromAgent(heard::incrementAndGet)))
            .limit(AGENTS)
            .toList();
    while (loop.queued() < Loop.MAX_QUEUED_OF_AGENTS
        || agents.stream()
            .anyMatch(one -> one.isAlive() && one.getState() != Thread.State.WAITING)) {
      Thread.sleep(1);
    }
  }

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void theLogPassesAgentsThatWaitForRoomAndNoneOfThemIsLost() throws InterruptedException {
    var heardBefore = new AtomicInteger();
    loop.post(() -> heardBefore.set(heard.get()));
    loop.start(_ -> {});
    joinAgents();
    assertEquals(AGENTS, loop.call(heard::get));
    assertEquals(Loop.MAX_QUEUED_OF_AGENTS, heardBefore.get());
  }

  @Test
  void aBacklogIsWorkedOffAfterASlowRound() {
    var heardBySecondRound = new CompletableFuture<Integer>();
    loop.wakeAt(0);
    loop.start(nowS -> {
      if (clockS.incrementAndGet() == 1) {
        loop.wakeAt(nowS);
      } else {
        heardBySecondRound.complete(heard.get());
      }
    });
    assertTrue(heardBySecondRound.join() >= Loop.MAX_QUEUED_OF_AGENTS);
  }

  @Test
  void closingLetsAllThatWaitGo() throws InterruptedException {
    loop.close();
    joinAgents();
    assertEquals(Loop.MAX_QUEUED_OF_AGENTS, loop.queued());
  }

  private void joinAgents() throws InterruptedException {
    for (Thread agent : agents) {
      agent.join();
    }
  }
}
