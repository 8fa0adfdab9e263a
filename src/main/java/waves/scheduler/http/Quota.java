package waves.scheduler.http;

import io.javalin.http.HttpStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** A limit on what is in hand at once. Past it a request is refused at once, and never queued. */
final class Quota {
  private final Semaphore free;
  private final String refusal;

  Quota(int limit, String what) {
    free = new Semaphore(limit);
    refusal = "This scheduler takes " + limit + " " + what + " at once. Try again in a moment.";
  }

  /** Something taken, and given back on close. */
  final class Share implements AutoCloseable {
    private final int amount;
    private CompletableFuture<?> work = CompletableFuture.completedFuture(true);

    private Share(int amount) {
      this.amount = amount;
    }

    /** It stays taken after its close, until this work has ended too. */
    void holdFor(CompletableFuture<?> unfinished) {
      work = unfinished;
    }

    @Override
    public void close() {
      var _ = work.whenComplete((_, _) -> free.release(amount));
    }
  }

  Share take(int amount) {
    if (!free.tryAcquire(amount)) {
      throw new Refusal(HttpStatus.TOO_MANY_REQUESTS, refusal);
    }
    return new Share(amount);
  }
}
