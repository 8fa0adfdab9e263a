package waves.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Does a server's handshake arithmetic on a fixed number of threads, so that a crowd of peers
 * leaves it the other cores. The greatest {@link DialPriority} goes first, and within it a
 * handshake that has begun. Idle peers also wait for as long as the server has no use for them.
 */
public final class HandshakeQueue {
  /** Between idle peers while the server is starting. */
  private static final Duration TRICKLE = Duration.ofMillis(100);

  /** A server with more has the cores to take its peers in while it starts. */
  private static final int FEW_THREADS = 2;

  private static final long THREAD_KEPT_S = 10;

  /** The peer would give up before a handshake that began any later was through. */
  private static final long LONGEST_WAIT_MS = SecureSocket.HANDSHAKE_TIMEOUT_MS * 9L / 10;

  /** A server that stands by spreads the handshakes of those who wait over this long. */
  static final Duration SPREAD = Duration.ofMillis(SecureSocket.HANDSHAKE_TIMEOUT_MS * 7L / 10);

  static final Duration LONGEST_GAP = Duration.ofMillis(10);

  private record Step(DialPriority need, boolean first, long cameAt, Runnable work)
      implements Runnable {
    static final Comparator<Step> ORDER =
        Comparator.comparing(Step::need).thenComparing(Step::first).thenComparing(Step::cameAt);

    @Override
    public void run() {
      work.run();
    }
  }

  private final ThreadPoolExecutor threads;
  private final Lock firstIdle = new ReentrantLock(true);
  private final AtomicInteger idleWaiting = new AtomicInteger();
  private final BooleanSupplier starting;
  private final BooleanSupplier standsBy;
  private volatile boolean anyGuestStopped;

  /**
   * Makes an empty queue.
   *
   * @param starting whether the server has yet to do what other peers wait for. On a small server
   *     idle ones only trickle in meanwhile, and leave the cores to that work.
   * @param standsBy whether the server has no use for idle peers yet. A crowd of them then comes in
   *     at an even pace, and not in one burst that would hold up other work on both sides.
   */
  public HandshakeQueue(int cores, BooleanSupplier starting, BooleanSupplier standsBy) {
    threads =
        new ThreadPoolExecutor(
            cores,
            cores,
            THREAD_KEPT_S,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(cores, Comparator.comparing(Step.class::cast, Step.ORDER)),
            Thread.ofPlatform()
                .daemon()
                .name("handshakes")
                .priority(Thread.MIN_PRIORITY)
                .factory());
    threads.allowCoreThreadTimeOut(true);
    this.starting = () -> cores <= FEW_THREADS && starting.getAsBoolean();
    this.standsBy = standsBy;
  }

  /** Whether a peer with a stopped guest has ever come. */
  public boolean hasSeenStoppedGuest() {
    return anyGuestStopped;
  }

  /** The wait before a peer's turn that lets the last of those behind it in within the spread. */
  static Duration gap(Duration waited, int behind) {
    if (behind == 0 || waited.compareTo(SPREAD) >= 0) {
      return Duration.ZERO;
    }
    Duration even = SPREAD.minus(waited).dividedBy(behind + 1);
    return even.compareTo(LONGEST_GAP) < 0 ? even : LONGEST_GAP;
  }

  /** Answers a hello in its turn. */
  void begin(DialPriority need, long cameAt, TlsStreams.Arithmetic work) throws IOException {
    SecureSocket.await(
        () -> {
          if (NANOSECONDS.toMillis(System.nanoTime() - cameAt) > LONGEST_WAIT_MS) {
            throw tooMany();
          }
          work.run();
        },
        task -> threads.execute(new Step(need, true, cameAt, task)));
  }

  void resume(DialPriority need, TlsStreams.Arithmetic work) throws IOException {
    SecureSocket.await(
        work, task -> threads.execute(new Step(need, false, System.nanoTime(), task)));
  }

  /** Holds an idle peer back while the server has no use for it. Returns when the peer came. */
  long awaitUse(DialPriority need) throws IOException {
    long cameAt = System.nanoTime();
    if (need == DialPriority.STOPPED_GUEST) {
      anyGuestStopped = true;
    } else if (need == DialPriority.IDLE) {
      holdBack(cameAt);
    }
    return cameAt;
  }

  private void holdBack(long cameAt) throws IOException {
    idleWaiting.incrementAndGet();
    try {
      if (!firstIdle.tryLock(LONGEST_WAIT_MS, MILLISECONDS)) {
        throw tooMany();
      }
      try {
        if (starting.getAsBoolean()) {
          Thread.sleep(TRICKLE);
        } else if (standsBy.getAsBoolean()) {
          Thread.sleep(gap(Duration.ofNanos(System.nanoTime() - cameAt), idleWaiting.get() - 1));
        }
      } finally {
        firstIdle.unlock();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    } finally {
      idleWaiting.decrementAndGet();
    }
  }

  private static IOException tooMany() {
    return new IOException("too many peers wait for a handshake");
  }
}
