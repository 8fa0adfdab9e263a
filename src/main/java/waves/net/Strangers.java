package waves.net;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;

/**
 * Limits what each address can take from a port before it shows a certificate. Many peers may share
 * an address, so only handshakes that keep failing count against it.
 */
final class Strangers {
  static final int MOST_FAILURES_IN_A_ROW = 100;

  /** For all such addresses together. A handshake takes about a millisecond of a core. */
  private static final double DISTRUSTED_HANDSHAKES_PER_S = 50;

  private static final int MOST_ADDRESSES = 100_000;

  private final Multiset<InetAddress> unproved = ConcurrentHashMultiset.create();
  private final Map<InetAddress, Integer> failuresInARow =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_ADDRESSES)
          .expireAfterWrite(Duration.ofMinutes(1))
          .<InetAddress, Integer>build()
          .asMap();
  private final RateLimiter distrusted = RateLimiter.create(DISTRUSTED_HANDSHAKES_PER_S);

  /** Counts a new connection, unless its address would then leave fewer places than it holds. */
  boolean admit(InetAddress from, long freePlaces) {
    return unproved.count(from) < freePlaces && unproved.add(from);
  }

  /** Holds the handshake of a distrusted address back. Throws if it would wait too long. */
  void awaitTurn(InetAddress from) throws IOException {
    if (isDistrusted(from)
        && !distrusted.tryAcquire(Duration.ofMillis(SecureSocket.HANDSHAKE_TIMEOUT_MS / 2))) {
      throw new IOException("too many handshakes from this address have failed");
    }
  }

  boolean isDistrusted(InetAddress from) {
    return failuresInARow.getOrDefault(from, 0) >= MOST_FAILURES_IN_A_ROW;
  }

  void proved(InetAddress from) {
    failuresInARow.remove(from);
  }

  /** The server has worked on a handshake in vain. */
  void failed(InetAddress from) {
    failuresInARow.merge(from, 1, (before, one) -> Math.min(before + one, MOST_FAILURES_IN_A_ROW));
  }

  /** The handshake of an admitted connection has ended, in either way. */
  void left(InetAddress from) {
    unproved.remove(from);
  }
}
