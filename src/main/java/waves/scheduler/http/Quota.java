package waves.scheduler.http;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.javalin.http.HttpStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** A limit on what is in hand at once. Past it a request is refused at once, and never queued. */
final class Quota {
  private final Semaphore free;
  private final Semaphore reserve;
  private final Multiset<String> holders = ConcurrentHashMultiset.create();
  private final String refusal;

  Quota(int limit, String what) {
    free = new Semaphore(limit);
    reserve = new Semaphore(limit / 2);
    refusal = "This scheduler takes " + limit + " " + what + " at once. Try again in a moment.";
  }

  /** Something taken, and given back on close. */
  final class Share implements AutoCloseable {
    private final Runnable giveBack;
    private CompletableFuture<?> work = CompletableFuture.completedFuture(true);

    private Share(Runnable giveBack) {
      this.giveBack = giveBack;
    }

    /** It stays taken after its close, until this work has ended too. */
    void holdFor(CompletableFuture<?> unfinished) {
      work = unfinished;
    }

    @Override
    public void close() {
      var _ = work.whenComplete((_, _) -> giveBack.run());
    }
  }

  Share take(int amount) {
    if (!free.tryAcquire(amount)) {
      throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, refusal);
    }
    return new Share(() -> free.release(amount));
  }

  /**
   * Takes one place for a client. Half as many places again are reserved for clients that hold
   * none, so that one client cannot shut the others out.
   */
  synchronized Share takeFor(String client) {
    Semaphore from = free.availablePermits() > 0 || holders.contains(client) ? free : reserve;
    if (!from.tryAcquire()) {
      throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, refusal);
    }
    holders.add(client);
    return new Share(() -> {
      holders.remove(client);
      from.release();
    });
  }
}
