package waves.scheduler.http;

import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import waves.site.BadInput;

/** Waits on the scheduler for a request, and turns a failure into its HTTP answer. */
final class HttpWaits {
  static final Duration COMMIT = Duration.ofSeconds(20);

  private HttpWaits() {}

  static <T> T await(CompletableFuture<T> result, Duration limit) {
    try {
      return result.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case HttpRefusal refusal -> refusal;
        case Backend.NotInForce pending -> pending;
        case BadInput refused -> refused;
        case NoSuchElementException unknown ->
            new HttpRefusal(HttpStatus.NOT_FOUND, String.valueOf(unknown.getMessage()));
        case null, default -> new IllegalStateException(e);
      };
    } catch (TimeoutException e) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE,
          "No answer within "
              + limit.toSeconds()
              + " s. It may yet take effect: repeat it unchanged.");
    } catch (InterruptedException e) {
      throw stopping();
    }
  }

  /** Takes permits, or refuses the request for this reason if they are not free by the deadline. */
  static Share acquire(Semaphore from, int permits, long deadlineNanos, String busy) {
    try {
      if (!from.tryAcquire(permits, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, busy + " Try again in a moment.");
      }
      return new Share(() -> from.release(permits));
    } catch (InterruptedException e) {
      throw stopping();
    }
  }

  static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw stopping();
    }
  }

  private static HttpRefusal stopping() {
    Thread.currentThread().interrupt();
    return new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, "This scheduler is stopping.");
  }
}
