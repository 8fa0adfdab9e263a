package waves.agent.compression;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The cores that a host may spend on compressing and decompressing: a thread for each, while there
 * is work. Jobs run in the order of their arrival, but those of a stopped guest first.
 */
public final class Cores {
  private static final int MOST_THREADS = 256;
  private static final int IDLE_THREAD_S = 1;

  private record Waiting(Runnable work, BooleanSupplier urgent) {}

  private final List<Waiting> waiting = new ArrayList<>();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          1,
          1,
          IDLE_THREAD_S,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("compressor").factory());

  private volatile int count = 1;

  /** How long a thread rests for each second of work, where the cores are not a whole number. */
  private volatile double restShare;

  Cores(double cores) {
    threads.allowCoreThreadTimeOut(true);
    limit(cores);
  }

  /** With none, one still finishes what streams have already been told to compress. */
  public synchronized void limit(double cores) {
    int wanted = (int) Math.clamp(Math.ceil(cores), 1, MOST_THREADS);
    threads.setMaximumPoolSize(Math.max(count, wanted));
    threads.setCorePoolSize(wanted);
    threads.setMaximumPoolSize(wanted);
    count = wanted;
    restShare = cores > 0 ? Math.max(0, wanted / cores - 1) : 0;
  }

  /** How many jobs run at once. */
  public int count() {
    return count;
  }

  /** Takes one stream's jobs. Those that wait become urgent as soon as the stream does. */
  public Executor queue(BooleanSupplier urgent) {
    return work -> {
      synchronized (this) {
        waiting.add(new Waiting(work, urgent));
      }
      threads.execute(this::runNext);
    };
  }

  private void runNext() {
    long beganNanos = System.nanoTime();
    next().work().run();
    long endedNanos = System.nanoTime();
    long restedNanos = endedNanos + (long) (restShare * (endedNanos - beganNanos));
    for (long now = endedNanos; now < restedNanos; now = System.nanoTime()) {
      LockSupport.parkNanos(restedNanos - now);
    }
  }

  private synchronized Waiting next() {
    for (int i = 0; i < waiting.size(); i++) {
      if (waiting.get(i).urgent().getAsBoolean()) {
        return waiting.remove(i);
      }
    }
    return waiting.removeFirst();
  }
}
