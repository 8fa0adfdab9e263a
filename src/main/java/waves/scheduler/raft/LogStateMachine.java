package waves.scheduler.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that Ratis sees: it joins pieces into entries, and takes and loads snapshots.
 */
final class LogStateMachine extends BaseStateMachine {
  private static final long SNAPSHOT_EVERY_BYTES = 64 << 20;

  /** A start replays an entry in about the time that it loads this much of a snapshot. */
  private static final int SNAPSHOT_BYTES_AN_ENTRY = 1 << 10;

  private final LocalRaft raft;
  private final Guard guard;
  private final TermHistory terms;
  private final ListenerCalls delivery;
  private final SnapshotFiles snapshots;
  private final int snapshotEveryEntries;
  private final Consumer<Throwable> onFailure;

  // Only Ratis's applying thread touches these.
  private final List<ByteString> inLine = new ArrayList<>();
  private final List<ByteString> aside = new ArrayList<>();
  private long entriesSinceSnapshot;
  private long bytesSinceSnapshot;
  private TermIndex announced = Positions.EMPTY;

  private volatile long entriesBetweenSnapshots;
  private volatile long snapshotWantedAt = RaftLog.INVALID_LOG_INDEX;
  private volatile boolean snapshotting;
  private volatile SnapshotFiles.@Nullable Draft draft;
  private volatile boolean installing;

  LogStateMachine(
      LocalRaft raft,
      Guard guard,
      TermHistory terms,
      ListenerCalls delivery,
      SnapshotFiles snapshots,
      int snapshotEveryEntries,
      Consumer<Throwable> onFailure) {
    this.raft = raft;
    this.guard = guard;
    this.terms = terms;
    this.delivery = delivery;
    this.snapshots = snapshots;
    this.snapshotEveryEntries = snapshotEveryEntries;
    entriesBetweenSnapshots = snapshotEveryEntries;
    this.onFailure = onFailure;
  }

  /** Whether a snapshot waits for Ratis to call {@link #takeSnapshot}. */
  boolean hasDraft() {
    return draft != null;
  }

  /** Has a snapshot made after the next entry, and returns the index that it will reach. */
  long askForSnapshot() {
    long applied = getLastAppliedTermIndex().getIndex();
    snapshotWantedAt = applied;
    return applied;
  }

  /** Whether a snapshot from the leader has arrived, and is not loaded yet. */
  boolean installing() {
    return installing;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.init(storage);
    load(snapshots.getLatestSnapshot());
  }

  @Override
  public SnapshotFiles getStateMachineStorage() {
    return snapshots;
  }

  /** Ratis calls this under the lock that guards its term, so the check cannot go stale. */
  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    if (transaction.getClientRequest().getMessage() instanceof Piece piece
        && raft.leadsIn(piece.term())) {
      return transaction;
    }
    throw new StateMachineException("the entry belongs to another term", false);
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logged = transaction.getLogEntry();
    failOnError(() -> {
      notifyTermIndexUpdated(logged.getTerm(), logged.getIndex());
      Piece piece = new Piece(logged.getTerm(), logged.getStateMachineLogEntry().getLogData());
      List<ByteString> unfinished = piece.isAside() ? aside : inLine;
      unfinished.add(piece.body());
      if (piece.isLast()) {
        byte[] entry = ByteString.copyFrom(unfinished).toByteArray();
        unfinished.clear();
        delivery.apply(logged.getIndex(), logged.getTerm(), entry);
        snapshotIfDue(entry.length);
      }
    });
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    TermIndex last = getLastAppliedTermIndex();
    Preconditions.checkState(index == last.getIndex() + 1, "entry %s follows %s", index, last);
    if (term != last.getTerm()) {
      // The leader fell in the middle of a large entry.
      dropUnfinished();
    }
    updateLastAppliedTermIndex(term, index);
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    announced = TermIndex.valueOf(term, index);
  }

  /** Follows the entry with which a leader opens its term, before that counts as applied. */
  @Override
  public void notifyLeaderReady() {
    failOnError(() -> {
      terms.opened(announced, getLastAppliedTermIndex().getTerm());
      delivery.becameLeader(announced.getTerm());
    });
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    // Ratis holds its own lock here, and the listener may be busy.
    Thread.startVirtualThread(delivery::checkLeadership);
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    guard.mark();
  }

  /**
   * Ratis waits on this future between syncing its log and counting it as synced. That is the one
   * moment at which the mark is neither ahead of the disk nor behind a promise.
   */
  @Override
  public CompletableFuture<Void> flush(long index) {
    return new CompletableFuture<>() {
      @Override
      public @Nullable Void get() {
        raft.entryAt(index).ifPresent(guard::flushed);
        return null;
      }
    };
  }

  /** Ratis calls this before it touches the files. */
  @Override
  public CompletableFuture<Void> truncate(long index) {
    guard.cuttingTo(raft.entryAt(index - 1).orElseGet(raft::snapshotEnd));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    onFailure.accept(cause);
  }

  /** Hands over the snapshot that was written in the background. */
  @Override
  public synchronized long takeSnapshot() {
    SnapshotFiles.Draft written = draft;
    if (written == null) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    SnapshotInfo latest = getLatestSnapshot();
    boolean overtaken =
        installing || (latest != null && latest.getIndex() >= written.end().getIndex());
    if (!overtaken) {
      failOnError(() -> {
        snapshots.publish(written);
        spaceBy(requireNonNull(snapshots.getLatestSnapshot()));
      });
    }
    draft = null;
    snapshotting = false;
    return overtaken ? RaftLog.INVALID_LOG_INDEX : written.end().getIndex();
  }

  /** A snapshot from the leader has arrived whole. */
  @Override
  public synchronized void pause() {
    installing = true;
    guard.installing();
    failOnError(snapshots::syncIncoming);
  }

  @Override
  public synchronized void reinitialize() {
    failOnError(() -> load(snapshots.loadLatestSnapshot()));
    guard.installed(getLastAppliedTermIndex());
    installing = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  private void load(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
    if (snapshot != null) {
      try (InputStream in = SnapshotFiles.open(snapshot)) {
        delivery.restore(in);
      }
      dropUnfinished();
      setLastAppliedTermIndex(snapshot.getTermIndex());
      spaceBy(snapshot);
    }
  }

  private void spaceBy(SingleFileSnapshotInfo latest) throws IOException {
    long bytes = Files.size(latest.getFile().getPath());
    entriesBetweenSnapshots = Math.max(snapshotEveryEntries, bytes / SNAPSHOT_BYTES_AN_ENTRY);
  }

  private void dropUnfinished() {
    inLine.clear();
    aside.clear();
  }

  private boolean isSnapshotWanted() {
    SnapshotInfo latest = snapshots.getLatestSnapshot();
    return snapshotWantedAt > (latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex());
  }

  /** A snapshot holds no pieces, so it waits for an entry that is part way. */
  private void snapshotIfDue(int entryBytes) {
    entriesSinceSnapshot++;
    bytesSinceSnapshot += entryBytes;
    if (snapshotting
        || !aside.isEmpty()
        || (entriesSinceSnapshot < entriesBetweenSnapshots
            && bytesSinceSnapshot < SNAPSHOT_EVERY_BYTES
            && !isSnapshotWanted())) {
      return;
    }
    snapshotting = true;
    entriesSinceSnapshot = 0;
    bytesSinceSnapshot = 0;
    TermIndex end = getLastAppliedTermIndex();
    delivery
        .snapshot()
        .ifPresent(state ->
            Thread.ofPlatform()
                .daemon()
                .name("log-snapshot")
                .start(() -> failOnError(() -> draft = snapshots.write(end, state))));
  }

  private interface Step {
    void run() throws IOException;
  }

  /** A replica that skipped a step would differ from the others, so it stops. */
  private void failOnError(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      onFailure.accept(e);
      throw new UncheckedIOException(e);
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
      throw e;
    }
  }
}
