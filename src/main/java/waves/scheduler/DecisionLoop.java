package waves.scheduler;

import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The one thread on which decisions are made: events in the order of their arrival, one timer, and
 * then what can wait. An event that throws stops the loop, since the state behind it can no longer
 * be trusted.
 */
final class DecisionLoop implements AutoCloseable {
  static final int MAX_QUEUED_EVENTS = 8192;

  /** How many events a round may wait for, if they take no longer than a backlog may. */
  private static final int BATCH = 128;

  /** However quick a turn is, it takes this many of the events that can wait. */
  static final int LEAST_UNHURRIED = 16;

  /** A backlog gets as long as the last round took, up to this, so slow rounds cannot starve it. */
  private static final double LONGEST_CATCH_UP_S = 0.05;

  /** The clock may be stepped, so no wait is long. */
  private static final double LONGEST_WAIT_S = 0.05;

  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MAX_QUEUED_EVENTS);
  private final Queue<Runnable> unhurried = new LinkedBlockingQueue<>();
  private final AtomicBoolean nudged = new AtomicBoolean();
  private final DoubleSupplier clockS;
  private final LongConsumer busyNanos;
  private final Consumer<Throwable> failed;
  private volatile boolean stopped;
  private double wakeAtS = Double.POSITIVE_INFINITY;

  /** {@code busyNanos} is told how long each turn kept the next from starting. */
  DecisionLoop(DoubleSupplier clockS, LongConsumer busyNanos, Consumer<Throwable> failed) {
    this.clockS = clockS;
    this.busyNanos = busyNanos;
    this.failed = failed;
  }

  void start(DoubleConsumer wake) {
    Thread.ofPlatform().name("scheduler-loop").daemon().start(() -> run(wake));
  }

  /** From another thread. Waits for room, which holds the caller's own source back. */
  void post(Runnable event) {
    room.acquireUninterruptibly();
    if (stopped) {
      room.release();
    } else {
      events.add(() -> {
        room.release();
        event.run();
      });
    }
  }

  /** From another thread, which must bound what it posts. Other events may pass this one. */
  void postUnhurried(Runnable event) {
    unhurried.add(event);
    if (!nudged.getAndSet(true)) {
      events.add(() -> nudged.set(false));
    }
  }

  /** From another thread. Runs the work after all that was posted before, and waits for it. */
  <T> T call(Supplier<T> work) {
    var result = new CompletableFuture<T>();
    post(() -> result.complete(work.get()));
    while (!stopped) {
      try {
        return result.get(100, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        continue;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
    throw new IllegalStateException("the scheduler is stopping");
  }

  /** On the loop. Replaces any earlier request. */
  void wakeAt(double atS) {
    wakeAtS = atS;
  }

  int queued() {
    return events.size() + unhurried.size();
  }

  @Override
  public void close() {
    stopped = true;
    // Each thread that waits for room passes this on to the next.
    room.release();
  }

  private void run(DoubleConsumer wake) {
    double roundS = 0;
    try {
      while (!stopped) {
        double waitS =
            !unhurried.isEmpty()
                ? 0
                : Math.clamp(wakeAtS - clockS.getAsDouble(), 0, LONGEST_WAIT_S);
        Runnable first = events.poll((long) (waitS * 1e9), TimeUnit.NANOSECONDS);
        long began = System.nanoTime();
        double beganAtS = clockS.getAsDouble();
        if (first != null) {
          double untilS = beganAtS + Math.min(roundS, LONGEST_CATCH_UP_S);
          first.run();
          runEvents(BATCH - 1, beganAtS + LONGEST_CATCH_UP_S);
          while (events.size() >= BATCH && clockS.getAsDouble() < untilS) {
            runEvents(BATCH, untilS);
          }
        }
        double nowS = clockS.getAsDouble();
        boolean due = nowS >= wakeAtS;
        if (due) {
          wakeAtS = Double.POSITIVE_INFINITY;
          wake.accept(nowS);
          roundS = clockS.getAsDouble() - nowS;
        }
        boolean caughtUp = catchUp(clockS.getAsDouble() - beganAtS);
        if (due || first != null || caughtUp) {
          busyNanos.accept(System.nanoTime() - began);
        }
      }
    } catch (Throwable e) {
      close();
      failed.accept(e);
    }
  }

  private void runEvents(int most, double untilS) {
    int due = Math.min(events.size(), most);
    for (; due > 0 && clockS.getAsDouble() < untilS; due--) {
      events.remove().run();
    }
  }

  /** Gives what can wait at least a third of a turn, and returns whether there was any. */
  private boolean catchUp(double busyS) {
    double untilS = clockS.getAsDouble() + Math.max(Math.min(busyS, LONGEST_CATCH_UP_S), busyS / 2);
    int waiting = unhurried.size();
    for (int done = 0;
        done < waiting && (done < LEAST_UNHURRIED || clockS.getAsDouble() < untilS);
        done++) {
      unhurried.remove().run();
    }
    return waiting > 0;
  }
}
