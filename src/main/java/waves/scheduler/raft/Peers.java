package waves.scheduler.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Monitor;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private final LineageCheck lineageCheck;
  private final TermHistory terms;
  private final SharedRevocations revocations;

  /** The cluster file's entries, but for ids that have left the cluster since the start. */
  private final Map<String, ClusterFile.Scheduler> listed = new ConcurrentHashMap<>();

  /** The peers whose last poll was answered. */
  private final Set<String> answering = ConcurrentHashMap.newKeySet();

  private final Map<String, PeerLink> links = new ConcurrentHashMap<>();
  private final Map<String, ClusterFile.Scheduler> known = new ConcurrentHashMap<>();

  private volatile long refusedTerm;
  private boolean hurry;
  private boolean closed;

  Peers(
      ReplicaConfig config,
      Guard guard,
      Elections elections,
      PeerHealth peerHealth,
      LineageCheck lineageCheck,
      TermHistory terms,
      SharedRevocations revocations) {
    this.terms = terms;
    this.lineageCheck = lineageCheck;
    this.revocations = revocations;
    this.elections = elections;
    this.peerHealth = peerHealth;
    this.config = config;
    config.cluster().schedulers().forEach(each -> listed.put(each.id(), each));
    known.putAll(listed);
    this.guard = guard;
  }

  /** The cluster file's address for a member if it has one, so that a scheduler can be moved. */
  Address addressOf(String id, String logged) {
    ClusterFile.Scheduler inFile = listed.get(id);
    return inFile == null ? Address.parse(logged) : inFile.raft();
  }

  /** The addresses of those of these replicas that are in the cluster file or have answered. */
  List<ClusterFile.Scheduler> directory(Collection<String> ids) {
    return ids.stream().filter(known::containsKey).map(known::get).toList();
  }

  /** Starts polling new members and stops polling former ones. */
  synchronized void follow(Map<String, String> members) {
    links.forEach((id, link) -> {
      String logged = members.get(id);
      if (logged == null && guard.caughtUp()) {
        listed.remove(id);
      }
      if (logged == null || !addressOf(id, logged).equals(link.address())) {
        links.remove(id);
        answering.remove(id);
        lineageCheck.claims().silent(id);
        link.close();
      }
    });
    members.forEach((id, logged) -> {
      if (!closed && !id.equals(config.id()) && !links.containsKey(id)) {
        PeerLink link = new PeerLink(id, addressOf(id, logged), config.credentials());
        links.put(id, link);
        Thread.ofPlatform().daemon().name("poll-" + id).start(() -> poll(id, link));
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

  /** Whether a majority has long been reaching another machine under this replica's id. */
  boolean hasLostItsId() {
    return lineageCheck.claims().isLost(guard.members().size(), PeerHealth.nowMs());
  }

  /** The highest term in which some restarted peer will take no part. */
  long refusedTerm() {
    return refusedTerm;
  }

  ServerServiceDefinition service(DefinitionRepair definitions) {
    return ServerServiceDefinition.builder(PeerLink.SERVICE)
        .addMethod(PeerLink.POLL, ServerCalls.asyncUnaryCall(this::answer))
        .addMethod(PeerLink.DEFINITIONS, ServerCalls.asyncUnaryCall(definitions::answer))
        .build();
  }

  @Override
  public synchronized void close() {
    closed = true;
    follow(Map.of());
  }

  private void answer(Poll poll, StreamObserver<Report> reply) {
    String sender = poll.getSender();
    if (lineageCheck.takesPoll(sender, poll.getLineage())) {
      synchronized (this) {
        refusedTerm = Math.max(refusedTerm, poll.getRefusedTerm());
      }
    }
    elections
        .answer()
        .ifPresentOrElse(
            report -> {
              ClusterFile.Scheduler own = config.cluster().scheduler(config.id());
              Report.Builder full =
                  report.toBuilder()
                      .setAgentAddress(own.agent().toString())
                      .setApiAddress(own.api().toString())
                      .setIdIsTaken(
                          answering.contains(sender)
                              && lineageCheck.isOtherDisk(sender, poll.getLineage()));
              revocations.tell(poll, full);
              terms.tell(poll, full);
              reply.onNext(full.build());
              reply.onCompleted();
            },
            () -> reply.onError(Status.UNAVAILABLE.asException()));
  }

  private boolean isHurried() {
    return hurry;
  }

  private Report ask(String id, PeerLink link) throws StatusException {
    Report report =
        link.poll(
            Poll.newBuilder()
                .setRefusedTerm(guard.refusedTerm())
                .setSender(config.id())
                .setLineage(lineageCheck.own())
                .setRevokedDigest(revocations.digest())
                .setTermStartsDigest(terms.digest())
                .build());
    lineageCheck.claims().answered(id, report.getIdIsTaken(), PeerHealth.nowMs());
    if (!lineageCheck.takesReport(id, report)) {
      throw Status.UNAVAILABLE
          .withDescription(
              "its disk is another cluster's, has been replaced, or has a log that forked from this"
                  + " one")
          .asException();
    }
    return report;
  }

  private void noteAddresses(String id, Address raft, Report report) {
    if (!listed.containsKey(id) && !report.getApiAddress().isEmpty()) {
      known.put(
          id,
          new ClusterFile.Scheduler(
              id,
              raft,
              Address.parse(report.getAgentAddress()),
              Address.parse(report.getApiAddress())));
    }
  }

  private void poll(String id, PeerLink link) {
    long heardNanos = System.nanoTime();
    boolean lost = false;
    try {
      while (link.equals(links.get(id))) {
        boolean calm = false;
        long askedMs = PeerHealth.nowMs();
        try {
          Report report = ask(id, link);
          answering.add(id);
          revocations.heard(id, report);
          terms.heard(report);
          peerHealth.answered(id, report, askedMs, PeerHealth.nowMs());
          calm = guard.caughtUp() && report.getCaughtUp();
          guard.heard(id, report);
          lineageCheck.sealIfComplete();
          noteAddresses(id, link.address(), report);
          if (lost) {
            LOG.info("scheduler {} answers again", id);
          }
          lost = false;
          heardNanos = System.nanoTime();
        } catch (StatusException e) {
          answering.remove(id);
          lineageCheck.claims().silent(id);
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
