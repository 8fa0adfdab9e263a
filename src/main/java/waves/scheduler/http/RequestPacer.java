package waves.scheduler.http;

import static waves.scheduler.http.JavalinInternals.connection;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.Optional;
import waves.scheduler.logging.EventLog;

/**
 * Makes each request wait for its client's turn, so that a flood takes little from the migrations
 * and nothing from other clients.
 */
final class RequestPacer {
  private static final String ANSWERED_AT = "waves.answered";

  /** A connection that asks again within this time is taken to be part of a flood. */
  private static final Duration EAGER = Duration.ofMillis(100);

  /**
   * An eager connection is refused sooner than others. So an operator's command still gets through
   * while a script floods with the same certificate, from the same machine.
   */
  private static final Duration LONGEST_EAGER_WAIT = Duration.ofMillis(500);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  /** A client that ignores Retry-After would otherwise turn quick refusals into a greater flood. */
  private static final Duration BEFORE_REFUSAL = Duration.ofSeconds(1);

  private static final Duration BURST = Duration.ofSeconds(5);

  private final ClientRate reads = new ClientRate(50, BURST, "reads", System::nanoTime);
  private final ClientRate commands = new ClientRate(10, BURST, "commands", System::nanoTime);
  private final ClientRate others =
      new ClientRate(
          200, BURST, "requests that need no credentials or lack them", System::nanoTime);

  /** The clients whose flood has been logged within the last minute. */
  private final Cache<String, Boolean> logged =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Returns when the request may be served, or refuses it. */
  void await(Context context, ApiRoute.Access access) {
    if (!isPaced(context)) {
      return;
    }
    String client = ApiGate.client(context);
    boolean eager =
        connection(context).getAttribute(ANSWERED_AT) instanceof Long at
            && System.nanoTime() - at < EAGER.toNanos();
    Optional<Duration> wait = pace(access).book(client, eager ? LONGEST_EAGER_WAIT : LONGEST_WAIT);
    HttpWaits.sleep(wait.orElse(BEFORE_REFUSAL));
    if (wait.isEmpty()) {
      if (logged.asMap().putIfAbsent(client, true) == null) {
        EventLog.info("api_flood", "client", client, "path", context.path());
      }
      throw new HttpRefusal(HttpStatus.TOO_MANY_REQUESTS, pace(access).refusal(client));
    }
  }

  /** Charges the request's client for the size of its answer. */
  void charge(Context context, long bytes) {
    if (isPaced(context)) {
      reads.answered(ApiGate.client(context), bytes);
    }
  }

  /** The request has had its turn, but no leader has served it, and its client has to repeat it. */
  void refund(Context context, ApiRoute.Access access) {
    if (isPaced(context)) {
      pace(access).refund(ApiGate.client(context));
    }
  }

  /** Notes that the request has ended, however it did. */
  void ended(Context context) {
    connection(context).setAttribute(ANSWERED_AT, System.nanoTime());
  }

  /** A follower has already paced the reads that it forwards. */
  private static boolean isPaced(Context context) {
    return !ApiGate.isForwarded(context);
  }

  private ClientRate pace(ApiRoute.Access access) {
    return switch (access) {
      case ANYONE -> others;
      case DIAGNOSE, READ, CONFIDENTIAL -> reads;
      case STEER -> commands;
    };
  }
}
