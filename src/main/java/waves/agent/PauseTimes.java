package waves.agent;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * When this process stopped and resumed its attempts' guests. It outlives an incarnation, so that a
 * pause is still timed if the agent starts over in the middle of it. Any thread may use it.
 */
final class PauseTimes {
  private final Map<Long, Instant> stoppedAt = new ConcurrentHashMap<>();
  private final Map<Long, Instant> resumedAt = new ConcurrentHashMap<>();
  private final LongFunction<Optional<Instant>> rescuedAt;

  /** {@code rescuedAt} tells when the deputy resumed an attempt's guest, if it did. */
  PauseTimes(LongFunction<Optional<Instant>> rescuedAt) {
    this.rescuedAt = rescuedAt;
  }

  void stopped(long attempt, Instant at) {
    stoppedAt.put(attempt, at);
  }

  void resumed(long attempt, Instant at) {
    resumedAt.putIfAbsent(attempt, at);
  }

  Optional<Duration> length(long attempt) {
    return Optional.ofNullable(stoppedAt.get(attempt))
        .flatMap(stop ->
            Optional.ofNullable(resumedAt.get(attempt))
                .or(() -> rescuedAt.apply(attempt))
                .filter(stop::isBefore)
                .map(resume -> Duration.between(stop, resume)));
  }

  void forget(long attempt) {
    stoppedAt.remove(attempt);
    resumedAt.remove(attempt);
  }
}
