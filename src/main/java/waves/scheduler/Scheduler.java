package waves.scheduler;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import waves.control.ControlPlane;
import waves.control.Tuning;
import waves.control.proto.ToScheduler;
import waves.net.Acceptor;
import waves.net.Address;
import waves.net.Connection;
import waves.net.ProcessClock;
import waves.net.Role;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.scheduler.counters.CounterPoller;
import waves.scheduler.counters.CounterSource;
import waves.scheduler.http.ApiServer;
import waves.scheduler.logging.EventLog;
import waves.scheduler.raft.ReplicaConfig;

/** One running scheduler: its replica of the log, its agents' port, its counters and its API. */
public final class Scheduler implements AutoCloseable {
  private static final int MAX_AGENTS = 60_000;
  private static final Duration ELECTION_HEAD_START = Duration.ofSeconds(3);

  /** What a scheduler needs to start. */
  public record Config(
      ReplicaConfig replica,
      Address agents,
      Address api,
      Tuning tuning,
      Function<ClusterView, Dispatcher> dispatchers,
      ProcessClock clock,
      List<CounterSource> counters,
      ControlPlane controlPlane) {}

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private final CoreDriver driver;

  /** Starts every part, or none. */
  public Scheduler(Config config) throws IOException {
    try {
      driver = start(config);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Has it rehearse leading once it follows with many agents. */
  public void warmUpBy(StandbyWarmUp.Rehearsal rehearsal) {
    parts.push(new StandbyWarmUp(rehearsal, driver::leads, driver.agents()::heard));
  }

  /** Waits until this scheduler can no longer work, and returns why. */
  public Throwable awaitFailure() {
    return failure.join();
  }

  @Override
  public void close() {
    for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
      try {
        part.close();
      } catch (Exception e) {
        EventLog.error("close_failed", e);
      }
    }
  }

  private CoreDriver start(Config config) throws IOException {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    ReplicaConfig replica = config.replica();
    var acceptor = new Acceptor(config.agents(), MAX_AGENTS);
    parts.push(acceptor);
    var driver = new CoreDriver(config, meters, failure::complete);
    parts.push(driver);
    acceptor
        .handshakesIn(driver.handshakes())
        .rememberingIn(replica.dataFolder().resolve(replica.id()).resolve("verified-agents"));
    acceptor.start(
        replica.credentials(),
        peer -> peer.role() == Role.AGENT,
        Connection.handler(ToScheduler.parser(), driver.agents()));
    // After a restart a stopped guest may be waiting for a leader, so that comes before the API.
    Opening.yieldWhile(() -> !driver.log().health().ready(), ELECTION_HEAD_START);
    driver.yieldToStoppedGuests();
    Gauge.builder(
            "waves.scheduler.certificate.expiry.timestamp.seconds",
            () -> replica.credentials().expiresEpochMs() / 1e3)
        .description("When its own certificate or the authority's ends")
        .register(meters);
    new JvmMemoryMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    config
        .counters()
        .forEach(source -> parts.push(new CounterPoller(source, driver::leads, driver::counted)));
    if (config.controlPlane() instanceof Cloud cloud) {
      CloudLog log = driver.cloudLog();
      parts.push(new CloudFollower(cloud.inventory(), log).start(() -> log.warn(cloud.warnings())));
    }
    parts.push(
        new ApiServer(replica.cluster(), replica.credentials(), config.api(), driver, meters));
    EventLog.info("started", "id", replica.id(), "api", config.api(), "agents", config.agents());
    if (config.counters().isEmpty()) {
      EventLog.warn("no_counters", "advice", "tenants' traffic is unknown: see --counters");
    }
    return driver;
  }
}
