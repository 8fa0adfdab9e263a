package waves.agent;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.GuestMonitoring;

/**
 * Tells the loop of guests that start or end, so that status need not wait for a routine listing.
 */
final class GuestWatch {
  private static final Logger LOG = LoggerFactory.getLogger(GuestWatch.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(2);

  private GuestWatch() {}

  /** It goes on until the thread is interrupted. */
  static Thread start(Machinery host) {
    return Thread.startVirtualThread(() -> {
      try {
        watch(host);
      } catch (InterruptedException over) {
        Thread.currentThread().interrupt();
      }
    });
  }

  private static void watch(Machinery host) throws InterruptedException {
    Set<String> known = Set.of();
    while (host.monitoring() instanceof GuestMonitoring monitoring) {
      try {
        Set<String> now = monitoring.awaitGuestsOtherThan(known);
        known = now;
        host.loop().post((core, nowS) -> core.glanced(now, nowS));
      } catch (IOException e) {
        LOG.debug("cannot watch the guests", e);
        Thread.sleep(AFTER_FAILURE);
      }
    }
  }
}
