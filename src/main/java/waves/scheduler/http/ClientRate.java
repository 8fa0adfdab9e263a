package waves.scheduler.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Gives each client a steady rate of one kind of request, and a burst for which it has saved up. A
 * request beyond that is given a later turn. See journal/api-floods.md for the rates.
 */
final class ClientRate {
  /** Large answers count against a client's rate, which they use up at this many bytes a second. */
  private static final long ANSWER_BYTES_PER_S = 32 << 20;

  private static final double REFUNDED_SHARE = 0.8;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final int perS;
  private final Duration burst;
  private final String what;
  private final LongSupplier nanos;

  /** By client, until when its rate is used up. */
  private final Cache<String, Long> spentUntil =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** A client that has been quiet may spend {@code burst} of its rate at once. */
  ClientRate(int perS, Duration burst, String what, LongSupplier nanos) {
    this.burst = burst;
    this.perS = perS;
    this.what = what;
    this.nanos = nanos;
  }

  /** Books the client's next turn and returns the wait for it, unless that would be too long. */
  synchronized Optional<Duration> book(String client, Duration longestWait) {
    Duration wait = Duration.ofNanos(Math.max(0, spentUntil(client) - nanos.getAsLong()));
    if (wait.compareTo(longestWait) > 0) {
      return Optional.empty();
    }
    spend(client, SECOND_NANOS / perS);
    return Optional.of(wait);
  }

  /** Charges the client for an answer, whose size is known only afterwards. */
  synchronized void answered(String client, long bytes) {
    spend(client, (long) ((double) bytes * SECOND_NANOS / ANSWER_BYTES_PER_S));
  }

  /** Uses up so much more of the client's rate. */
  synchronized void charge(String client, Duration cost) {
    spend(client, cost.toNanos());
  }

  /**
   * Gives back most of a turn that got no answer for want of a leader. The rest stays spent, or
   * such requests would have no limit.
   */
  synchronized void refund(String client) {
    spend(client, (long) (-REFUNDED_SHARE * SECOND_NANOS / perS));
  }

  String refusal(String client) {
    return ("Too many requests from %s. A scheduler serves each client %d %s a second, and fewer if"
            + " the answers are large. Wait a second, and repeat the request.")
        .formatted(client, perS, what);
  }

  private void spend(String client, long costNanos) {
    spentUntil.put(client, spentUntil(client) + costNanos);
  }

  private long spentUntil(String client) {
    long earliest = nanos.getAsLong() - burst.toNanos();
    return spentUntil.getIfPresent(client) instanceof Long until && until - earliest > 0
        ? until
        : earliest;
  }
}
