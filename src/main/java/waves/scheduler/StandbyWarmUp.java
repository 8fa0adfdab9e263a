package waves.scheduler;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import waves.scheduler.logging.EventLog;

/**
 * Has a follower of many agents rehearse leading, once, so that the leader's code is compiled
 * before it is needed. A new leader would otherwise interpret that code in its busiest seconds. See
 * journal/recovery.md.
 */
public final class StandbyWarmUp implements AutoCloseable {
  /** With fewer agents, a new leader has so little to do that cold code is quick enough. */
  static final int LEAST_AGENTS = 100;

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(3);

  /** Commits wait for a follower too, so it rests this many times as long as it has worked. */
  private static final int REST_FOR_WORK = 2;

  /** Runs the leader's code on a made-up hall, and touches nothing else. */
  public interface Rehearsal {
    /** Calls {@code rest} between its steps, and lets what that throws through. */
    void run(Runnable rest);
  }

  private final BooleanSupplier leads;
  private final IntSupplier agents;
  private final Thread thread;
  private long restedAtNanos;

  StandbyWarmUp(Rehearsal rehearsal, BooleanSupplier leads, IntSupplier agents) {
    this.leads = leads;
    this.agents = agents;
    thread =
        Thread.ofPlatform()
            .name("warm-up")
            .priority(Thread.MIN_PRIORITY)
            .daemon()
            .start(() -> run(rehearsal));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run(Rehearsal rehearsal) {
    try {
      // Agents that are still arriving need the cores more.
      for (int before = 0, now = 0; now < LEAST_AGENTS || now > before; now = agents.getAsInt()) {
        before = now;
        rest(BETWEEN_LOOKS);
      }
      rehearsal.run(
          () -> rest(Duration.ofNanos(REST_FOR_WORK * (System.nanoTime() - restedAtNanos))));
      EventLog.info("warmed_up");
    } catch (CancellationException _) {
      // It leads, which warms the code too, or it has been closed.
    } catch (RuntimeException e) {
      EventLog.error("warm_up_failed", e);
    }
  }

  private void rest(Duration span) {
    try {
      Thread.sleep(span);
    } catch (InterruptedException closed) {
      throw new CancellationException();
    }
    if (leads.getAsBoolean()) {
      throw new CancellationException();
    }
    restedAtNanos = System.nanoTime();
  }
}
