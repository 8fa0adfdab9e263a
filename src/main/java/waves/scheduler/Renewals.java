package waves.scheduler;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import waves.control.proto.Certified;
import waves.control.proto.ToAgent;
import waves.net.AgentAuthority;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.Revocations;
import waves.scheduler.logging.EventLog;

/**
 * Renews the certificates of the agents that are connected: one that is past half its life, and one
 * whose signer has been replaced, since that scheduler may be revoked next.
 */
final class Renewals implements AutoCloseable {
  private static final Duration RETRY = Duration.ofHours(1);

  private final Optional<AgentAuthority> authority;
  private final Map<Connection<ToAgent>, Certified> held = new ConcurrentHashMap<>();
  private final ScheduledExecutorService signing =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("renewals").priority(Thread.MIN_PRIORITY).daemon().factory());
  private volatile List<String> members = List.of();

  Renewals(Optional<AgentAuthority> authority, MeterRegistry meters) {
    this.authority = authority;
    var _ = signing.scheduleWithFixedDelay(this::renewAll, 0, RETRY.toSeconds(), TimeUnit.SECONDS);
    Gauge.builder("waves.agent.certificate.expiry.timestamp.seconds", this::firstExpiryS)
        .description("When the first certificate of a connected agent ends")
        .register(meters);
    Gauge.builder(
            "waves.agent.certificates.due",
            () -> held.values().stream().filter(this::isDue).count())
        .description("Connected agents whose certificates have yet to be renewed")
        .register(meters);
  }

  void connected(Connection<ToAgent> agent) {
    held.put(agent, Credentials.describe(agent.chain()));
    later(() -> renew(agent));
  }

  /** An agent has stored a new certificate, though its connection still shows the old one. */
  void stored(Connection<ToAgent> agent, Certified certificate) {
    held.replace(agent, certificate);
  }

  void disconnected(Connection<ToAgent> agent) {
    held.remove(agent);
  }

  void setMembers(List<String> ids) {
    members = ids;
    later(this::renewAll);
  }

  @Override
  public synchronized void close() {
    signing.shutdownNow();
  }

  private synchronized void later(Runnable work) {
    if (!signing.isShutdown()) {
      signing.execute(work);
    }
  }

  private double firstExpiryS() {
    return held.values().stream()
        .mapToDouble(certificate -> certificate.getExpiresEpochMs() / 1e3)
        .min()
        .orElse(Double.NaN);
  }

  private boolean isDue(Certified certificate) {
    long leftMs = certificate.getExpiresEpochMs() - System.currentTimeMillis();
    String signer = certificate.getSigner();
    return leftMs < AgentAuthority.LIFE.toMillis() / 2
        || (!signer.isEmpty() && !members.isEmpty() && !members.contains(signer));
  }

  private void renewAll() {
    held.keySet().forEach(this::renew);
  }

  private void renew(Connection<ToAgent> agent) {
    Certified certificate = held.get(agent);
    if (certificate == null
        || !isDue(certificate)
        || authority.filter(own -> members.contains(own.scheduler())).isEmpty()) {
      return;
    }
    String host = agent.peer().name();
    X509Certificate shown = agent.chain().getFirst();
    try {
      String renewed =
          authority
              .get()
              .certify(host, shown.getPublicKey(), Revocations.issuedEpochMs(shown), Instant.now());
      agent.send(ToAgent.newBuilder().setRenewedCertificate(renewed).build());
    } catch (IOException | RuntimeException e) {
      EventLog.warn("not_renewed", "host", host, "cause", e);
    }
  }
}
