package waves.agent.stream;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Puts off closing a confirmed stream's connections until its guest runs again. They are silent, so
 * nothing waits for that, and it would take both hosts' time inside the pause.
 */
enum Linger {
  /** It goes first, so that the source puts nothing more on the link. */
  DESTINATION(400),
  SOURCE(1500);

  private final long ms;

  Linger(long ms) {
    this.ms = ms;
  }

  void then(Runnable close) {
    CompletableFuture.delayedExecutor(ms, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(close);
  }
}
