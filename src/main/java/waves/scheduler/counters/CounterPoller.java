package waves.scheduler.counters;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import waves.planner.links.LinkReading;
import waves.scheduler.logging.EventLog;

/**
 * Reads one source for ever. While it fails there are no readings, so the last ones age and the
 * dispatcher assumes less room.
 */
public final class CounterPoller implements AutoCloseable {
  /** A follower uses no reading. It polls once in so many periods, to be ready to take over. */
  private static final int FOLLOWER_PERIODS = 10;

  private final Thread thread;

  /** Starts polling, on a thread of its own. */
  public CounterPoller(
      CounterSource source, BooleanSupplier leading, Consumer<LinkReading> readings) {
    thread = Thread.ofVirtual().name("counters").start(() -> poll(source, leading, readings));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void poll(
      CounterSource source, BooleanSupplier leading, Consumer<LinkReading> readings) {
    boolean failing = false;
    int periods = 0;
    try {
      while (true) {
        try {
          source.read(source.period().multipliedBy(periods)).forEach(readings);
          if (failing) {
            EventLog.info("counters_back", "source", source);
          }
          failing = false;
        } catch (IOException e) {
          if (!failing) {
            EventLog.warn("counters_failed", "source", source, "cause", e);
          }
          failing = true;
        }
        periods = 0;
        do {
          Thread.sleep(source.period());
        } while (++periods < FOLLOWER_PERIODS && !leading.getAsBoolean());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
