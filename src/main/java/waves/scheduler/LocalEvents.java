package waves.scheduler;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import waves.control.ledger.EventEntries;
import waves.control.proto.EventRecord;
import waves.control.replica.SchedulerCore;
import waves.net.ProcessClock;
import waves.scheduler.http.EventSource;

/**
 * Lets readers' threads fetch events from the loop, which never waits for a reader and keeps
 * nothing for one.
 */
final class LocalEvents implements EventSource {
  private static final int MOST_AT_ONCE = 1_000;

  /** The last index, and what opens once there is a later one. */
  private record Head(long index, CountDownLatch passed) {}

  private final DecisionLoop loop;
  private final SchedulerCore core;
  private final ProcessClock clock;
  private volatile Head head = new Head(0, new CountDownLatch(1));

  LocalEvents(DecisionLoop loop, SchedulerCore core, ProcessClock clock) {
    this.loop = loop;
    this.core = core;
    this.clock = clock;
  }

  /** On the loop, after the ledger has changed. */
  void publish() {
    Head before = head;
    long index = core.lastEvent();
    if (index != before.index) {
      head = new Head(index, new CountDownLatch(1));
      before.passed.countDown();
    }
  }

  @Override
  public Optional<List<EventRecord>> after(long index) {
    return loop.call(() -> Optional.ofNullable(core.eventsAfter(index, MOST_AT_ONCE)));
  }

  @Override
  public EventEntries.Sum sum() {
    return loop.call(() -> EventEntries.sum(core.ledger(), clock.epochMs()));
  }

  @Override
  public boolean await(long index, Duration limit) {
    long endNs = System.nanoTime() + limit.toNanos();
    for (Head now = head; now.index < index; now = head) {
      if (!Uninterruptibles.awaitUninterruptibly(
          now.passed, Duration.ofNanos(endNs - System.nanoTime()))) {
        return false;
      }
    }
    return true;
  }
}
