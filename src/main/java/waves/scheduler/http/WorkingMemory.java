package waves.scheduler.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;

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

  private final int sizeKib;
  private final Duration patience;
  private final Semaphore freeKib;
  private final ClientTurns turns = new ClientTurns(1);

  WorkingMemory(long heapBytes, Duration patience) {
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
}
