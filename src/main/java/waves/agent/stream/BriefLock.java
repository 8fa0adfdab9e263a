package waves.agent.stream;

import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock that is held for a microsecond at a time, by threads that each take it for every frame.
 * One that finds it taken waits a little on its core, since to sleep and be woken costs many
 * frames, and the sleeper's connection stands still meanwhile.
 */
@SuppressWarnings("serial") // It is never serialised.
final class BriefLock extends ReentrantLock {
  /** Some microseconds. A holder that takes longer has lost its core. */
  private static final int SPINS = 200;

  @Override
  public void lock() {
    for (int spin = 0; spin < SPINS; spin++) {
      if ((spin == 0 || !isLocked()) && tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    super.lock();
  }
}
