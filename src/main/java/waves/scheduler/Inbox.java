package waves.scheduler;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One host's events on their way to the loop, in their order. The loop takes all that are there at
 * once, and no host waits for another's room: see journal/region-overload.md.
 */
final class Inbox {
  static final int ROOM_BYTES = 16 << 10;
  private static final int EVENT_BYTES = 64;

  private final DecisionLoop loop;
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(ROOM_BYTES);
  private final AtomicBoolean inLine = new AtomicBoolean();
  private final AtomicBoolean hurried = new AtomicBoolean();

  Inbox(DecisionLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns once there is room again, which holds the host back. An urgent event takes the earlier
   * ones with it past other hosts'.
   */
  void post(int bytes, boolean urgent, Runnable event) {
    // Room is left behind the largest listing for a report that hurries it.
    int weight = Math.min(EVENT_BYTES + bytes, ROOM_BYTES * 3 / 4);
    events.add(() -> {
      room.release(weight);
      event.run();
    });
    if (urgent && !hurried.getAndSet(true)) {
      loop.post(() -> deliver(hurried));
    } else if (!urgent && !inLine.getAndSet(true)) {
      loop.postUnhurried(() -> deliver(inLine));
    }
    room.acquireUninterruptibly(weight);
  }

  private void deliver(AtomicBoolean posted) {
    posted.set(false);
    for (int due = events.size(); due > 0; due--) {
      events.remove().run();
    }
  }
}
