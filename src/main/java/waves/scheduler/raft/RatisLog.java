package waves.scheduler.raft;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.Address;
import waves.net.ClusterFile;
import waves.net.Role;
import waves.scheduler.raft.ReplicaHealth.State;

/** A replica on Apache Ratis. This class puts the parts together, and starts and stops them. */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long BACKUP_PATIENCE_MS = 20_000;
  private static final long LEAST_FREE_BYTES = 1 << 20;

  private final String id;
  private final Path folder;
  private final LocalRaft raft = new LocalRaft();
  private final Submitter submitter;
  private final PeerHealth peerHealth = new PeerHealth();
  private final Vitals vitals = new Vitals();
  private final Tenure tenure;
  private final Elections elections;
  private final MarkFile mark;
  private final Guard guard;
  private final TermHistory terms;
  private final LineageCheck lineageCheck;
  private final SharedRevocations revocations;
  private final Peers peers;
  private final ListenerCalls delivery;
  private final LogStateMachine machine;
  private final RaftServer server;
  private final DefinitionFolder definitions;
  private final Thread definitionRepair;
  private final Stall stall = new Stall();

  /** One thread for the tick, which must never wait for the disk, and one for what may. */
  private final ScheduledExecutorService ticker =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("log-tick").factory());

  /** Completes when the replica stops: with the cause, or empty if it was closed. */
  private final CompletableFuture<Optional<Throwable>> stopped = new CompletableFuture<>();

  private final AtomicBoolean closed = new AtomicBoolean();
  private final LogListener listener;
  private List<ClusterFile.Scheduler> announced = List.of();
  private String lastDetail = "";
  private boolean named;
  private volatile boolean caughtUpOnce;

  private RatisLog(ReplicaConfig config, LogListener listener) throws IOException {
    id = config.cluster().scheduler(config.id()).id();
    // Under its id, so that another replica's disk looks empty rather than intact.
    folder = Files.createDirectories(config.dataFolder().resolve(id));
    RatisInternals.mendTermFile(folder);
    mark = new MarkFile(config.runtimeFolder(), id);
    var identity = new DiskIdentity(id, folder);
    guard = new Guard(id, raft, mark, identity, this::fail);
    terms = new TermHistory(raft, folder);
    lineageCheck = new LineageCheck(id, folder, raft, identity, terms, guard, this::fail);
    revocations = new SharedRevocations(listener, config.credentials(), folder);
    this.listener = listener;
    delivery = new ListenerCalls(listener, raft);
    submitter = new Submitter(raft, delivery);
    tenure = new Tenure(raft, peerHealth, vitals, submitter, delivery);
    var snapshots = new SnapshotFiles(folder);
    int snapshotEveryEntries = config.snapshotEveryEntries();
    machine =
        new LogStateMachine(
            raft, guard, terms, delivery, snapshots, snapshotEveryEntries, this::fail);
    var newcomers = new NewMemberVotes(raft);
    var intake = new RaftIntake(raft, snapshots, newcomers, machine::installing);
    elections =
        new Elections(
            id,
            raft,
            guard,
            peerHealth,
            vitals,
            tenure,
            intake,
            () -> machine.getLastAppliedTermIndex().getIndex());
    peers = new Peers(config, guard, elections, peerHealth, lineageCheck, terms, revocations);
    definitions = DefinitionFolder.of(config.dataFolder(), id);
    var repair = new DefinitionRepair(definitions, listener);
    definitionRepair =
        Thread.ofPlatform()
            .daemon()
            .name("definition-repair")
            .unstarted(() ->
                repair.run(peers, () -> Sets.difference(raft.members().keySet(), Set.of(id))));

    RaftProperties properties =
        RatisSettings.properties(config.listen(), folder, snapshotEveryEntries);
    RaftConfigKeys.Rpc.setType(properties, new RaftTransport());
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters, RatisSettings.tls(config.credentials(), peer -> peer.role() == Role.SCHEDULER));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            builder
                .addService(peers.service(repair))
                .intercept(new RaftGate(id, guard, identity, revocations)));
    var votes = new VoteRequests(raft, guard, peers, elections, identity, newcomers);
    RaftTransport.provide(parameters, votes, peers, intake, identity);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(id))
            .setGroup(RatisSettings.group(config.cluster()))
            .setProperties(properties)
            .setParameters(parameters)
            .setStateMachine(machine)
            // This formats an empty folder without a word. The guard then treats it as a lost disk.
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
  }

  /**
   * Loads the disk and starts the replica, without waiting for any other. The listener may be
   * called before this returns.
   */
  public static ReplicatedLog start(ReplicaConfig config, LogListener listener) throws IOException {
    RatisInternals.configureProcess();
    RatisLog log = new RatisLog(config, listener);
    Thread.ofPlatform().daemon().name("log-failure").start(log::reportFailure);
    try {
      log.raft.attach(log.server);
      log.server.start();
      log.raft.guardTermFile();
      log.checkDisk();
    } catch (IOException | RuntimeException e) {
      log.close();
      throw new IOException(
          "cannot start the log in %s on %s: %s".formatted(log.folder, config.listen(), reason(e)),
          e);
    }
    log.ticker.scheduleWithFixedDelay(log::tick, 0, Tenure.TICK_MS, TimeUnit.MILLISECONDS);
    log.ticker.scheduleWithFixedDelay(log::tendDisk, 0, Tenure.TICK_MS, TimeUnit.MILLISECONDS);
    return log;
  }

  private void checkDisk() throws IOException {
    if (raft.hasGap()) {
      throw new IOException(
          "a snapshot or an older log file is damaged or missing. Empty this folder, and start"
              + " again");
    }
    if (raft.logEnd().getIndex() >= 0) {
      revocations.load();
    }
    terms.load();
    guard.checkDisk(StrayLog.beside(folder));
    // A replica with no peers has already met all of them.
    lineageCheck.sealIfComplete();
  }

  @Override
  public boolean submit(long term, byte[] entry) {
    return !stopped.isDone() && submitter.submit(term, entry);
  }

  @Override
  public boolean submitAside(long term, byte[] entry) {
    return !stopped.isDone() && submitter.submitAside(term, entry);
  }

  @Override
  public Optional<String> leaderHint() {
    return !stopped.isDone() ? elections.leader() : Optional.empty();
  }

  @Override
  public List<ClusterFile.Scheduler> members() {
    return peers.directory(raft.members().keySet());
  }

  @Override
  public Map<String, Long> diskGenerations() {
    return Maps.toMap(
        raft.members().keySet(), member -> Lineages.generation(lineageCheck.own(), member));
  }

  @Override
  public ReplicaHealth health() {
    if (stopped.isDone()) {
      String why = stopped.join().map(RatisLog::reason).orElse("closed");
      return health(State.STOPPED, "stopped: " + why, List.of());
    }
    List<String> needed = guard.waitingFor();
    if (!needed.isEmpty()) {
      return health(
          State.WAITING,
          "waiting for "
              + String.join(", ", needed)
              + ": "
              + guard
                  .strayLogInTheWay()
                  .map(stray -> "without their logs, " + stray.refusal())
                  .orElse("this replica's disk is new, or not proved to be up to date"),
          needed);
    }
    if (!guard.caughtUp()) {
      return health(
          State.CATCHING_UP,
          guard.members().containsKey(id)
              ? "catching up once a new leader is elected"
              : "not a member: it takes part once `waves replicas --replace` has made it one",
          List.of());
    }
    if (raft.leads()) {
      return delivery.leading()
          ? health(State.LEADER, "leading in term " + raft.term(), List.of())
          : health(State.ELECTING, "elected, and applying the log", List.of());
    }
    return elections
        .leader()
        .filter(leader -> !leader.equals(id))
        .map(leader -> health(State.FOLLOWER, "following " + leader, List.of()))
        .orElseGet(() -> health(State.ELECTING, "no leader is known", List.of()));
  }

  @Override
  public boolean knowsRevocations() {
    return caughtUpOnce || isMajorityWith(revocations.informants());
  }

  @Override
  public boolean learnRevocations(Duration patience) {
    // An answer in this same millisecond may have come before the call.
    long sinceMs = PeerHealth.nowMs() + 1;
    while (!isMajorityWith(peerHealth.since(sinceMs).keySet())) {
      if (PeerHealth.nowMs() - sinceMs > patience.toMillis()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Tenure.TICK_MS));
    }
    return true;
  }

  /** A disk that is not yet cleared may have missed a change of members. */
  private boolean isMajorityWith(Set<String> others) {
    if (guard.caughtUp()) {
      return raft.isMajorityWith(others);
    }
    Set<String> members = guard.members().keySet();
    return members.stream().filter(one -> one.equals(id) || others.contains(one)).count()
        > members.size() / 2;
  }

  @Override
  public byte[] backUp(Runnable commitAnEntry) throws IOException {
    long wanted = machine.askForSnapshot();
    long giveUpMs = PeerHealth.nowMs() + BACKUP_PATIENCE_MS;
    while (raft.snapshotEnd().getIndex() < wanted) {
      if (PeerHealth.nowMs() > giveUpMs) {
        throw new IOException("its snapshot is still being written");
      }
      commitAnEntry.run();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Tenure.TICK_MS));
    }
    return Backups.pack(
        folder, definitions, machine.getLatestSnapshot().getFiles().getFirst().getPath());
  }

  @Override
  public void vouch() {
    LOG.warn("an operator vouches for this replica's disk");
    guard.vouch();
  }

  @Override
  public CompletableFuture<List<String>> replace(String deadId, String newId, Address newAddress) {
    // One that has just stopped seems to run, as does every member just after an election.
    long waitMs = raft.leads() && seemsRunning(deadId) ? Tenure.SILENCE_MS * 3 / 2 : 0;
    return CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(waitMs, TimeUnit.MILLISECONDS))
        .thenCompose(_ -> replaceNow(deadId, newId, newAddress));
  }

  private boolean seemsRunning(String id) {
    return raft.followersHeardWithin(Tenure.SILENCE_MS).contains(id)
        || raft.leader().equals(Optional.of(id));
  }

  private CompletableFuture<List<String>> replaceNow(
      String deadId, String newId, Address newAddress) {
    Map<String, String> members = raft.members();
    try {
      if (!raft.leads() || !raft.hasCommittedInTerm() || raft.isChangingMembers()) {
        throw new IOException("the leader or the members are changing");
      }
      // A repeat finds the new one running, which a slip that swaps the two does not.
      if (members.containsKey(deadId) == members.containsKey(newId)
          || (members.containsKey(newId) && !seemsRunning(newId))) {
        throw new NotReplaced(
            "of %s and %s, the first must be a member and the second not; the members are %s"
                .formatted(deadId, newId, members.keySet()));
      }
      if (seemsRunning(deadId)) {
        throw new NotReplaced(deadId + " is running; stop it first");
      }
      members.remove(deadId);
      members.putIfAbsent(newId, newAddress.toString());
      List<RaftPeer> next = new ArrayList<>();
      members.forEach((id, address) -> next.add(RatisSettings.peer(id, Address.parse(address))));
      return raft.setMembers(next)
          .handle((reply, error) -> {
            Throwable failure = reply == null ? error : reply.getException();
            if (failure != null) {
              // Only a change that timed out before the new member had caught up was never logged.
              throw new CompletionException(
                  Throwables.getRootCause(failure) instanceof ReconfigurationTimeoutException late
                      ? new NotReplaced(String.valueOf(late.getMessage()))
                      : failure);
            }
            return List.copyOf(members.keySet());
          });
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    delivery.stop();
    stopped.complete(Optional.empty());
    if (closed.compareAndSet(false, true)) {
      guard.shut();
      ticker.shutdown();
      definitionRepair.interrupt();
      submitter.close();
      peers.close();
      try (mark) {
        server.close();
      } catch (IOException e) {
        LOG.warn("the log did not close cleanly", e);
      }
    }
  }

  private ReplicaHealth health(State state, String detail, List<String> waitingFor) {
    Set<String> strangers = lineageCheck.strangers();
    return new ReplicaHealth(
        state,
        strangers.isEmpty() || state == State.STOPPED
            ? detail
            : detail + "; on a disk of another cluster: " + String.join(", ", strangers),
        waitingFor,
        List.copyOf(raft.members().keySet()),
        raft.term(),
        machine.getLastAppliedTermIndex().getIndex());
  }

  private void tendDisk() {
    try {
      if (folder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
        throw new IOException("the disk of " + folder + " is full or gone");
      }
      raft.requireTermOnDisk();
      revocations.storeIfChanged();
      terms.storeIfChanged();
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void tick() {
    try {
      if (!raft.running()) {
        throw new IOException("Raft has stopped: its disk failed, or it is no longer a member");
      }
      if (guard.isReplaced()) {
        throw new IOException("it has been replaced, and is no longer a member");
      }
      if (peers.hasLostItsId()) {
        throw new IOException(
            "the other schedulers reach another machine as %s. Disable the service on the old one, and restart the others with the new cluster file"
                .formatted(id));
      }
      stall.check(machine.getLastAppliedTermIndex().getIndex(), raft.committedIndex());
      revocations.shutOut();
      peers.follow(guard.members());
      vitals.tick(
          raft.logEnd().getIndex(),
          raft.syncedIndex(),
          listener.agentsHeard(),
          OwnWork.soFar(),
          PeerHealth.nowMs());
      tenure.review(peers.refusedTerm(), guard.takesPart());
      AppendLinks links = raft.appendLinks();
      links.review(raft, peerHealth);
      elections.review();
      peers.hurry(elections.doubts() || tenure.doubts() || links.doubts());
      if (machine.hasDraft()) {
        raft.compact();
      }
      List<ClusterFile.Scheduler> members = members();
      if (guard.caughtUp() && !members.equals(announced)) {
        announced = members;
        listener.membersAre(members);
      }
      ReplicaHealth health = health();
      if (!caughtUpOnce
          && health.ready()
          && machine.getLastAppliedTermIndex().getTerm() == health.term()) {
        caughtUpOnce = true;
        listener.caughtUp();
        definitionRepair.start();
      }
      if (caughtUpOnce && !named && lineageCheck.own().getSealed()) {
        named = true;
        listener.foundersAre(lineageCheck.own().getFoundersList());
      }
      String detail = health.detail();
      if (!detail.equals(lastDetail)) {
        LOG.info(detail);
        lastDetail = detail;
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  /**
   * Called on Ratis's own threads too, which closing waits for. It only hands the cause to a thread
   * that is already waiting, since a replica that is short of memory may not get a new one.
   */
  private void fail(Throwable cause) {
    delivery.stop();
    stopped.complete(Optional.of(cause));
    guard.shut();
  }

  private void reportFailure() {
    stopped
        .join()
        .ifPresent(cause -> {
          try {
            LOG.error("this replica stops: {}", reason(cause));
          } finally {
            try {
              delivery.failed(cause);
            } finally {
              close();
            }
          }
        });
  }

  private static String reason(Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    return root instanceof IOException && root.getMessage() != null
        ? root.getMessage()
        : root.toString();
  }
}
