package waves.scheduler;

import com.google.common.collect.EvictingQueue;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Reads the clock on a thread of its own. Its readings show that time really passed during a long
 * turn of the decision loop, which by itself cannot tell that from a leap of the clock.
 */
final class ClockWitness implements AutoCloseable {
  private static final long EVERY_MS = 40;

  /** For ten seconds. The earlier part of a longer turn passes for a leap. */
  private static final int READINGS_KEPT = 250;

  private final DoubleSupplier clockS;
  private final Queue<Double> readingsS = EvictingQueue.create(READINGS_KEPT);
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("clock-witness").daemon().factory());

  ClockWitness(DoubleSupplier clockS) {
    this.clockS = clockS;
  }

  void start() {
    var _ = thread.scheduleWithFixedDelay(this::read, 0, EVERY_MS, TimeUnit.MILLISECONDS);
  }

  synchronized void read() {
    readingsS.add(clockS.getAsDouble());
  }

  synchronized List<Double> readingsBetween(double fromS, double untilS) {
    return readingsS.stream().filter(atS -> atS > fromS && atS < untilS).toList();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
