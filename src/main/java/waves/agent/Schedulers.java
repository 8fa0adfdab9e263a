package waves.agent;

import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import com.google.common.collect.TreeBasedTable;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.control.proto.HostDescription;
import waves.control.proto.ToAgent;
import waves.control.proto.ToScheduler;
import waves.net.Address;
import waves.net.Connection;
import waves.net.Credentials;
import waves.net.DialPriority;
import waves.net.Identity;
import waves.net.Redialer;
import waves.net.Revocations;

/** A connection to every scheduler, so that a new leader or a decision needs no dialling. */
final class Schedulers implements AutoCloseable, Connection.Listener<ToAgent, ToScheduler> {
  private static final Logger LOG = LoggerFactory.getLogger(Schedulers.class);
  private static final int MAX_SCHEDULERS = 64;

  private final Prober prober;
  private final AgentConfig config;
  private final HostDescription description;
  private final Credentials credentials;
  private final Map<String, Redialer> redialers = new HashMap<>();
  private final Map<String, Connection<ToScheduler>> open = new ConcurrentHashMap<>();

  /** By scheduler, and then by who said so. The next incarnation takes it over. */
  private final Table<String, String, Address> announced = TreeBasedTable.create();

  private Runnable onAnotherCluster = () -> {};
  private boolean anotherCluster;
  private volatile @Nullable IncarnationUplink user;
  private List<Long> founders = List.of();
  private DialPriority need;
  private boolean closed;

  Schedulers(
      AgentConfig config, HostDescription description, Credentials credentials, DialPriority need) {
    this.need = need;
    prober = new Prober(config.localAddress());
    this.config = config;
    this.description = description;
    this.credentials = credentials;
    config.cluster().schedulers().forEach(scheduler -> dial(scheduler.id(), scheduler.agent()));
  }

  /** Gives the connections to a new incarnation. Empty if they have been closed. */
  synchronized Optional<Uplink> serve(AgentLoop loop) {
    if (closed) {
      return Optional.empty();
    }
    user = new IncarnationUplink(this, open, loop);
    return Optional.of(user);
  }

  /** Keeps the connections for the next incarnation, but only if it begins in time. */
  synchronized void keepFor(Duration patience) {
    IncarnationUplink last = user;
    CompletableFuture.delayedExecutor(patience.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> closeIfStillOf(last));
  }

  private synchronized void closeIfStillOf(@Nullable IncarnationUplink last) {
    if (Objects.equals(user, last)) {
      close();
    }
  }

  synchronized void setNeed(DialPriority now) {
    if (now != need) {
      need = now;
      redialers.values().forEach(redialer -> redialer.setNeed(now));
    }
  }

  @Override
  public void opened(Connection<ToScheduler> connection) {
    synchronized (this) {
      if (connection.closeIfRevoked(credentials.revoked())) {
        return;
      }
      connection.send(ToScheduler.newBuilder().setDescription(description).build());
      open.put(connection.peer().name(), connection);
    }
    LOG.info("connected scheduler={}", connection.peer().name());
  }

  @Override
  public void received(Connection<ToScheduler> connection, ToAgent message) {
    if (!connection.equals(open.get(connection.peer().name()))) {
      return;
    }
    if (message.hasMembers()) {
      noteCluster(message.getMembers().getFoundersList());
      noteRevoked(new Revocations(message.getMembers().getRevokedEpochMsMap()));
      follow(connection.peer().name(), message.getMembers().getAddressesMap());
      return;
    }
    if (!message.getRenewedCertificate().isEmpty()) {
      // Orders on this connection must not wait for the disk.
      Thread.ofPlatform().daemon().start(() -> renew(message.getRenewedCertificate()));
      return;
    }
    if (message.hasProbe()) {
      prober.probe(
          message.getProbe(),
          probed -> connection.send(ToScheduler.newBuilder().setProbed(probed).build()));
      return;
    }
    try {
      if (user instanceof IncarnationUplink uplink) {
        uplink.deliver(connection.peer().name(), message);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      connection.close();
    }
  }

  @Override
  public void closed(Connection<ToScheduler> connection, IOException cause) {
    open.remove(connection.peer().name());
    LOG.info("disconnected scheduler={} cause=\"{}\"", connection.peer().name(), cause.toString());
  }

  @Override
  public synchronized void close() {
    closed = true;
    redialers.values().forEach(Redialer::close);
  }

  /** Sets what to do if the schedulers have been made anew, and so know nothing of this host. */
  synchronized void onAnotherCluster(Runnable action) {
    onAnotherCluster = action;
    if (anotherCluster) {
      action.run();
    }
  }

  private void renew(String certificates) {
    try {
      credentials.renew(certificates);
      LOG.info(
          "renewed its certificate until={}", credentials.certificate().getNotAfter().toInstant());
      var certified =
          ToScheduler.newBuilder().setCertified(Credentials.describe(credentials.chain())).build();
      open.values().forEach(connection -> connection.send(certified));
    } catch (IOException | GeneralSecurityException e) {
      LOG.warn("cannot store its renewed certificate cause=\"{}\"", e.toString());
    }
  }

  private synchronized void noteRevoked(Revocations heard) {
    if (credentials.addRevoked(heard)) {
      open.values().removeIf(connection -> connection.closeIfRevoked(credentials.revoked()));
      Thread.ofPlatform().daemon().start(credentials::keepRevoked);
    }
  }

  private synchronized void noteCluster(List<Long> heard) {
    if (founders.isEmpty()) {
      founders = heard;
    } else if (!anotherCluster && !heard.isEmpty() && Collections.disjoint(founders, heard)) {
      // The new cluster says which agents are its own.
      credentials.setRevoked(Revocations.parse(credentials.revoked().schedulersAsText()));
      anotherCluster = true;
      onAnotherCluster.run();
    }
  }

  /** Dials those that an earlier incarnation was told of, which the cluster file may lack. */
  void takeOver(Schedulers earlier) {
    earlier.announced().columnMap().forEach(this::follow);
  }

  private synchronized Table<String, String, String> announced() {
    return ImmutableTable.copyOf(Tables.transformValues(announced, Address::toString));
  }

  /** Schedulers differ while their files are being corrected, so each one's word is tried. */
  private synchronized void follow(String informant, Map<String, String> addresses) {
    addresses.forEach((id, given) -> {
      Address address = Address.parse(given);
      dial(id, address);
      if (redialers.get(id) instanceof Redialer redialer) {
        announced.put(id, informant, address);
        redialer.setAlternatives(announced.row(id).values());
      }
    });
  }

  /** One that seems to have been replaced is still dialled, since the news may be the older. */
  private synchronized void dial(String id, Address address) {
    if (!closed && !redialers.containsKey(id) && redialers.size() < MAX_SCHEDULERS) {
      redialers.put(
          id,
          Redialer.start(
              credentials.context(Identity.scheduler(id)::equals),
              config.localAddress(),
              address,
              Connection.handler(ToAgent.parser(), this),
              need));
    }
  }
}
