package waves.scheduler.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusException;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;

/** Polls every other member for as long as this replica runs, and answers their polls. */
final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final Duration POLL_PERIOD = Duration.ofMillis(40);

  /**
   * Between replicas that are both caught up and hear their leader. One that has restarted polls
   * the others itself.
   */
  private static final Duration CALM_POLL_PERIOD = Duration.ofSeconds(1);

  private static final Duration LONG_OUTAGE = Duration.ofSeconds(2);

  private final ReplicaConfig config;
  private final Guard guard;
  private final Elections elections;
  private final PeerHealth peerHealth;
  private final Monitor pace = new Monitor();
  private final Monitor.Guard hurried = pace.newGuard(this::isHurried);
  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private final Map<String, ClusterFile.Scheduler> known = new ConcurrentHashMap<>();
  private volatile Consumer<String> onReturn = _ -> {};
  private volatile long refusedTerm;
  private boolean hurry;
  private boolean closed;

  Peers(ReplicaConfig config, Guard guard, Elections elections, PeerHealth peerHealth) {
    this.elections = elections;
    this.peerHealth = peerHealth;
    this.config = config;
    config.cluster().schedulers().forEach(each -> known.put(each.id(), each));
    this.guard = guard;
  }

  /** The cluster file's address for a member if it has one, so that a scheduler can be moved. */
  Address addressOf(String id, String logged) {
    return config.cluster().schedulers().stream()
        .filter(scheduler -> scheduler.id().equals(id))
        .map(ClusterFile.Scheduler::raft)
        .findFirst()
        .orElseGet(() -> Address.parse(logged));
  }

  /** The addresses of those of these replicas that are in the cluster file or have answered. */
  List<ClusterFile.Scheduler> directory(Collection<String> ids) {
    return ids.stream().filter(known::containsKey).map(known::get).toList();
  }

  /** Sets what to do when a peer answers after a long outage. */
  void onReturn(Consumer<String> action) {
    onReturn = action;
  }

  /** Starts polling new members and stops polling former ones. */
  synchronized void follow(Map<String, String> members) {
    for (String id : links.keySet()) {
      if (!members.containsKey(id)) {
        links.remove(id).close();
      }
    }
    members.forEach((id, logged) -> {
      if (!closed && !id.equals(config.id()) && !links.containsKey(id)) {
        Address address = addressOf(id, logged);
        PeerLink link = new PeerLink(id, address, config.credentials());
        links.put(id, link);
        Thread.ofPlatform().daemon().name("poll-" + id).start(() -> poll(id, address, link));
      }
    });
  }

  /** Sets whether every peer is polled without pause. */
  void hurry(boolean wanted) {
    pace.enter();
    hurry = wanted;
    pace.leave();
  }

  PeerLink link(String id) throws IOException {
    PeerLink link = links.get(id);
    if (link == null) {
      throw new IOException("not connected to " + id);
    }
    return link;
  }

  /** The highest term in which some restarted peer will take no part. */
  long refusedTerm() {
    return refusedTerm;
  }

  ServerServiceDefinition service() {
    return ServerServiceDefinition.builder(PeerLink.SERVICE)
        .addMethod(PeerLink.POLL, ServerCalls.asyncUnaryCall(this::answer))
        .build();
  }

  @Override
  public synchronized void close() {
    closed = true;
    follow(Map.of());
  }

  private void answer(Poll poll, StreamObserver<Report> reply) {
    synchronized (this) {
      refusedTerm = Math.max(refusedTerm, poll.getRefusedTerm());
    }
    elections
        .answer()
        .ifPresentOrElse(
            report -> {
              ClusterFile.Scheduler own = config.cluster().scheduler(config.id());
              reply.onNext(
                  report.toBuilder()
                      .setAgentAddress(own.agent().toString())
                      .setApiAddress(own.api().toString())
                      .build());
              reply.onCompleted();
            },
            () -> reply.onError(Status.UNAVAILABLE.asException()));
  }

  private boolean isHurried() {
    return hurry;
  }

  private void poll(String id, Address address, PeerLink link) {
    long heardNanos = System.nanoTime();
    boolean lost = false;
    try {
      while (link.equals(links.get(id))) {
        boolean calm = false;
        long askedMs = PeerHealth.nowMs();
        try {
          Report report = link.poll(Poll.newBuilder().setRefusedTerm(guard.refusedTerm()).build());
          peerHealth.answered(id, report, askedMs, PeerHealth.nowMs());
          calm = guard.caughtUp() && report.getCaughtUp();
          guard.heard(id, report);
          if (!report.getApiAddress().isEmpty()) {
            known.computeIfAbsent(
                id,
                _ ->
                    new ClusterFile.Scheduler(
                        id,
                        address,
                        Address.parse(report.getAgentAddress()),
                        Address.parse(report.getApiAddress())));
          }
          if (lost) {
            LOG.info("scheduler {} answers again", id);
            onReturn.accept(id);
          }
          lost = false;
          heardNanos = System.nanoTime();
        } catch (StatusException e) {
          if (e.getStatus().getCode() == Status.Code.UNAVAILABLE) {
            peerHealth.refused(id, PeerHealth.nowMs());
          }
          guard.unreachable(id);
          if (!lost && System.nanoTime() - heardNanos > LONG_OUTAGE.toNanos()) {
            lost = true;
            LOG.warn("scheduler {} does not answer: {}", id, Throwables.getRootCause(e).toString());
          }
        }
        Thread.sleep(POLL_PERIOD);
        if (calm && pace.enterWhen(hurried, CALM_POLL_PERIOD)) {
          pace.leave();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
