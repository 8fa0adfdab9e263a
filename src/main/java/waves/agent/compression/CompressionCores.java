package waves.agent.compression;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The cores that a host may spend on compressing and decompressing: a thread for each, while there
 * is work. Jobs run in the order of their arrival, but those of a stopped guest first.
 */
public final class CompressionCores {
  private static final int MOST_THREADS = 256;
  private static final int IDLE_THREAD_S = 10;

  /** A core waits this long for a stopped guest's next batch, as another's job could be long. */
  private static final long HELD_NANOS = 10_000_000;

  private record Waiting(Runnable work, BooleanSupplier urgent) {}

  private final List<Waiting> waiting = new ArrayList<>();
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          1,
          1,
          IDLE_THREAD_S,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          worker -> ordinaryThread("compressor", worker));

  private final AtomicInteger working = new AtomicInteger();
  private volatile int count = 1;
  private volatile double allowed;
  private long urgentAtNanos = System.nanoTime() - HELD_NANOS;
  private boolean holding;

  CompressionCores(double cores) {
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
    allowed = cores > 0 ? Math.min(cores, wanted) : 1;
  }

  /** If it is not a whole number, each thread rests after a job. */
  double allowed() {
    return allowed;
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
        notifyAll();
      }
      threads.execute(this::runNext);
    };
  }

  /** An unstarted thread for long work, which keeps no real-time priority of the agent's. */
  public static Thread ordinaryThread(String name, Runnable worker) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .unstarted(() -> {
          Priority.giveUpRealTime();
          worker.run();
        });
  }

  private void runNext() {
    try {
      if (working.incrementAndGet() <= count) {
        runAndRest(next());
      } else {
        // This thread is left over from a higher limit, and the pool ends it once it returns.
        threads.execute(this::runNext);
      }
    } finally {
      working.decrementAndGet();
    }
  }

  private void runAndRest(Runnable work) {
    long beganNanos = System.nanoTime();
    work.run();
    long restedNanos = beganNanos + (long) ((System.nanoTime() - beganNanos) * count / allowed);
    for (long now = System.nanoTime(); now < restedNanos; now = System.nanoTime()) {
      LockSupport.parkNanos(restedNanos - now);
    }
  }

  /** There are as many calls as jobs, so one is always waiting. */
  private synchronized Runnable next() {
    while (true) {
      for (int i = 0; i < waiting.size(); i++) {
        if (waiting.get(i).urgent().getAsBoolean()) {
          urgentAtNanos = System.nanoTime();
          return waiting.remove(i).work();
        }
      }
      long heldNanos = urgentAtNanos + HELD_NANOS - System.nanoTime();
      if (holding || heldNanos <= 0 || !hold(heldNanos)) {
        return waiting.removeFirst().work();
      }
    }
  }

  /** Returns false if it was interrupted. */
  private boolean hold(long nanos) {
    holding = true;
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
      return true;
    } catch (InterruptedException e) {
      return false;
    } finally {
      holding = false;
    }
  }
}
