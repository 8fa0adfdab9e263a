package waves.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Lets a few handshakes run at a time, since thousands that were begun together would share the
 * cores until all had timed out. Peers that are pressed have a line of their own. Anyone can claim
 * to be, so that line is as narrow as the other.
 */
public final class HandshakeQueue {
  /** However slow the handshakes under way are, the next one begins after this long. */
  private static final long LONGEST_TURN_MS = 20;

  private static final Duration YIELDING_TURN = Duration.ofMillis(100);

  /** The peer would give up before a handshake that began any later was through. */
  private static final long LONGEST_WAIT_MS = SecureSocket.HANDSHAKE_TIMEOUT_MS * 9L / 10;

  /** A server that stands by spreads the handshakes of those who wait over this long. */
  static final Duration SPREAD = Duration.ofMillis(SecureSocket.HANDSHAKE_TIMEOUT_MS * 7L / 10);

  static final Duration LONGEST_GAP = Duration.ofMillis(10);

  /** The work that waits for a turn. */
  interface Handshake<T> {
    T make() throws IOException;
  }

  private record Line(Lock head, Semaphore turns, AtomicInteger waiting) {
    Line(int atOnce) {
      this(new ReentrantLock(true), new Semaphore(atOnce), new AtomicInteger());
    }
  }

  private final Line pressedLine;
  private final Line otherLine;
  private final BooleanSupplier unready;
  private final BooleanSupplier standsBy;
  private volatile boolean anyPressed;

  /**
   * Makes an empty queue.
   *
   * @param unready whether the server has yet to do what a pressed peer waits for. If one has come,
   *     the others only trickle in meanwhile, and leave the cores to that work.
   * @param standsBy whether the server has no use for its peers yet. A crowd of them then comes in
   *     at an even pace, and not in one burst that would hold up other work on both sides.
   */
  public HandshakeQueue(int atOnce, BooleanSupplier unready, BooleanSupplier standsBy) {
    pressedLine = new Line(atOnce);
    otherLine = new Line(atOnce);
    this.unready = unready;
    this.standsBy = standsBy;
  }

  /** Whether a pressed peer has come, and the server is still not ready for it. */
  public boolean yields() {
    return anyPressed && unready.getAsBoolean();
  }

  /** The wait before a peer's turn that lets the last of those behind it in within the spread. */
  static Duration gap(Duration waited, int behind) {
    if (behind == 0 || waited.compareTo(SPREAD) >= 0) {
      return Duration.ZERO;
    }
    Duration even = SPREAD.minus(waited).dividedBy(behind + 1);
    return even.compareTo(LONGEST_GAP) < 0 ? even : LONGEST_GAP;
  }

  <T> T inTurn(boolean pressed, Handshake<T> handshake) throws IOException {
    Line line = pressed ? pressedLine : otherLine;
    boolean hasTurn = awaitTurn(line, pressed);
    try {
      return handshake.make();
    } finally {
      line.turns.release(hasTurn ? 1 : 0);
    }
  }

  private boolean awaitTurn(Line line, boolean pressed) throws IOException {
    if (pressed) {
      anyPressed = true;
    }
    long cameAt = System.nanoTime();
    line.waiting.incrementAndGet();
    try {
      if (!line.head.tryLock(LONGEST_WAIT_MS, MILLISECONDS)) {
        throw new IOException("too many peers wait for a handshake");
      }
      try {
        if (!pressed && yields()) {
          Thread.sleep(YIELDING_TURN);
        } else if (!pressed && standsBy.getAsBoolean()) {
          Thread.sleep(gap(Duration.ofNanos(System.nanoTime() - cameAt), line.waiting.get() - 1));
        }
        return line.turns.tryAcquire(LONGEST_TURN_MS, MILLISECONDS);
      } finally {
        line.head.unlock();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    } finally {
      line.waiting.decrementAndGet();
    }
  }
}
