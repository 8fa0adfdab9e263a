package waves.scheduler.http;

import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * The quarter of the heap in which large commands are carried out and large answers are built. A
 * request reserves its estimate first. No client decides how long it keeps that, so requests queue.
 * Each client has one place in the queue, which makes clients take turns, and keeps one client's
 * large requests to one thread. See journal/client-shares.md.
 */
final class WorkingMemory {
  static final Duration PATIENCE = Duration.ofSeconds(8);

  /** Less needs no reservation, so `pause` and its like never wait here. */
  private static final int LEAST_KIB = 64;

  private static final Duration ASK_EVERY = Duration.ofMillis(50);

  private final int sizeKib;
  private final LongSupplier planningBytes;
  private final Duration patience;
  private final Semaphore freeKib;
  private final ClientTurns turns = new ClientTurns(1);

  /** {@code planningBytes} is what the leader's own planning takes at the moment. */
  WorkingMemory(long heapBytes, LongSupplier planningBytes, Duration patience) {
    this.planningBytes = planningBytes;
    this.patience = patience;
    sizeKib = Math.clamp(heapBytes / 4 >> 10, LEAST_KIB, Integer.MAX_VALUE);
    freeKib = new Semaphore(sizeKib, true);
  }

  /** Waits for so much room. What needs more than there is runs alone. */
  Share reserve(String client, long bytes) {
    int kib = (int) Math.min(bytes >> 10, sizeKib);
    if (kib < LEAST_KIB) {
      return Share.none();
    }
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    Share turn = turns.await(client, deadlineNanos);
    try {
      if (kib > sizeKib / 2) {
        awaitLargePlan(deadlineNanos);
      }
      Share room =
          HttpWaits.acquire(
              freeKib, kib, deadlineNanos, "Other large requests have this scheduler's memory.");
      return new Share(() -> {
        room.close();
        turn.close();
      });
    } catch (HttpRefusal refusal) {
      turn.close();
      throw refusal;
    }
  }

  /**
   * The moves need their plan, so it waits for no request. The largest requests wait for it, if the
   * heap is so small for the site that the two would not fit together.
   */
  private void awaitLargePlan(long deadlineNanos) {
    while (planningBytes.getAsLong() >> 10 > sizeKib / 2) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new HttpRefusal(
            HttpStatus.TOO_MANY_REQUESTS,
            "The leader is making a plan, and its heap has no room for this request beside that."
                + " Try again in a moment, or raise -Xmx in WAVES_JAVA_OPTS.");
      }
      HttpWaits.sleep(ASK_EVERY);
    }
  }
}
