package waves.scheduler.api;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives silent agents a few seconds to answer before a plan counts them as silent. After a failover
 * or an agent's restart a healthy host is unheard for a moment, which must not stop an evacuation.
 */
public final class RollCall {
  /** Together a little longer than a new leader waits for its agents. */
  private static final List<Duration> PAUSES =
      Stream.of(500, 1000, 2000, 2500).map(Duration::ofMillis).toList();

  /** Reads the leader's present state. */
  @FunctionalInterface
  public interface Read<E extends Exception> {
    LedgerCopy get() throws E;
  }

  private RollCall() {}

  /** The first copy in which no host is silent, or else the last. */
  public static <E extends Exception> LedgerCopy await(Read<E> read) throws E {
    LedgerCopy copy = read.get();
    for (Duration pause : PAUSES) {
      if (copy.silentHosts().isEmpty()) {
        break;
      }
      Uninterruptibles.sleepUninterruptibly(pause);
      copy = read.get();
    }
    return copy;
  }
}
