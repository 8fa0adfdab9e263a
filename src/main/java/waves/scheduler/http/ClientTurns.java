package waves.scheduler.http;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.Semaphore;

/** Lets each client do only a few of some costly thing at once, and the rest in order. */
final class ClientTurns {
  /** A client's entry lasts while a thread waits on it or a share refers to it. */
  private final LoadingCache<String, Semaphore> byClient;

  ClientTurns(int atOnce) {
    byClient =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(CacheLoader.from(() -> new Semaphore(atOnce, true)));
  }

  /** Waits for the client's turn, and refuses the request if it has not come by the deadline. */
  Share await(String client, long deadlineNanos) {
    return HttpWaits.acquire(
        byClient.getUnchecked(client),
        1,
        deadlineNanos,
        "This scheduler is still at work on earlier requests from " + client + ".");
  }
}
