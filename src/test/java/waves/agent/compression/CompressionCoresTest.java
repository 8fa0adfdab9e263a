package waves.agent.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class CompressionCoresTest {
  @Test
  void allStreamsTogetherKeepWithinTheCoresAsTheyChange() {
    var cores = new CompressionCores(4);
    for (int limit : List.of(3, 1, 5)) {
      cores.limit(limit);
      var running = new AtomicInteger();
      List<Integer> seen = new CopyOnWriteArrayList<>();
      var gate = new Semaphore(0);
      for (int stream = 0; stream < 20; stream++) {
        cores
            .queue(() -> false)
            .execute(() -> {
              int together = running.incrementAndGet();
              gate.acquireUninterruptibly();
              running.decrementAndGet();
              seen.add(together);
            });
      }
      await().until(() -> running.get() >= limit);
      gate.release(20);
      await().until(() -> seen.size() == 20);
      assertThat(seen).contains(limit).allMatch(together -> together <= limit);
    }
  }

  @Test
  void whatAStoppedGuestWaitsForGoesFirstAndInOrder() {
    var cores = new CompressionCores(1);
    var stopped = new AtomicBoolean();
    Executor other = cores.queue(() -> false);
    Executor switching = cores.queue(stopped::get);
    List<String> done = new CopyOnWriteArrayList<>();
    var gate = new Semaphore(0);
    other.execute(gate::acquireUninterruptibly);
    await().until(gate::hasQueuedThreads);
    other.execute(() -> done.add("other"));
    switching.execute(() -> done.add("before the stop"));
    stopped.set(true);
    switching.execute(() -> done.add("after it"));
    gate.release();
    await().until(() -> done.size() == 3);
    assertThat(done).containsExactly("before the stop", "after it", "other");
  }

  @Test
  void aQuarterOfACoreRestsThreeTimesAsLongAsItWorks() {
    Executor queue = new CompressionCores(0.25).queue(() -> false);
    List<Long> nanos = new CopyOnWriteArrayList<>();
    queue.execute(() -> {
      nanos.add(System.nanoTime());
      LockSupport.parkNanos(10_000_000);
      nanos.add(System.nanoTime());
    });
    queue.execute(() -> nanos.add(System.nanoTime()));
    await().until(() -> nanos.size() == 3);
    assertThat(nanos.get(2) - nanos.get(1)).isGreaterThan(3 * (nanos.get(1) - nanos.get(0)));
  }
}
