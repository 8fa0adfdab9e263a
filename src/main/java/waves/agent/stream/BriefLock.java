package waves.agent.stream;

import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock that is held for microseconds at a time, by threads that each take it several times for
 * every frame. One that finds it taken waits on its core. If it slept, the lock would lie free
 * while its core was woken, and the other channels would queue up behind it. See
 * journal/one-path.md.
 */
@SuppressWarnings("serial") // It is never serialised.
final class BriefLock extends ReentrantLock {
  /** It covers a turn for each channel. A holder that takes longer has lost its core. */
  private static final long SPIN_NANOS = 100_000;

  @Override
  public void lock() {
    if (tryLock()) {
      return;
    }
    for (long beganNanos = System.nanoTime(); System.nanoTime() - beganNanos < SPIN_NANOS; ) {
      if (!isLocked() && tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    super.lock();
  }
}
