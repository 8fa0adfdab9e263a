package waves.scheduler.http;

import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import waves.scheduler.raft.ReplicaHealth;
import waves.scheduler.view.StatusSnapshot;

/** Metrics and health checks, which every scheduler answers for itself. */
final class MonitoringRoutes {
  private static final Duration PROBE_WAIT = Duration.ofSeconds(2);

  /**
   * Enough for a read of the racks to wait for the one before it, and then for its own listings.
   */
  private static final Duration SCRAPE_WAIT = Duration.ofSeconds(5);

  private final Backend backend;
  private final Supplier<String> processMetrics;

  MonitoringRoutes(Backend backend, Supplier<String> processMetrics) {
    this.backend = backend;
    this.processMetrics = processMetrics;
  }

  String metrics() {
    Optional<StatusSnapshot> snapshot =
        backend
            .snapshotOfRacks()
            .copy()
            .completeOnTimeout(Optional.empty(), SCRAPE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    return processMetrics.get() + snapshot.map(p -> StatusMetrics.scrape(p.status())).orElse("");
  }

  String healthy() {
    if (backend.log().health().state() == ReplicaHealth.State.STOPPED) {
      throw new HttpRefusal(
          HttpStatus.SERVICE_UNAVAILABLE, "This replica has stopped: restart it.");
    }
    HttpWaits.await(backend.ping(), PROBE_WAIT);
    return "ok\n";
  }

  String ready() {
    if (!backend.log().health().ready()) {
      throw new HttpRefusal(HttpStatus.SERVICE_UNAVAILABLE, "Not ready: see `waves replicas`.");
    }
    return healthy();
  }
}
