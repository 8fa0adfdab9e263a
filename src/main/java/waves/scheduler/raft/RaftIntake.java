package waves.scheduler.raft;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Hands Ratis one append, vote or snapshot at a time, each finished and on disk before the next.
 *
 * <p>Ratis checks a message under its lock, but writes the entries later. A vote or another
 * leader's message that comes between is judged against a log that is about to change, and
 * acknowledged entries are lost. {@code FollowerIT} has the cases.
 */
final class RaftIntake {
  private static final long CHECK_MS = 100;

  /** A step that may touch the disk. */
  private interface Step<T> {
    T run() throws IOException, InterruptedException;
  }

  private final LocalRaft raft;
  private final SnapshotFiles snapshots;
  private final BooleanSupplier loadingSnapshot;
  private final NewMemberVotes newcomers;
  private final Lock turn = new ReentrantLock(true);
  private volatile long heardMs = PeerHealth.nowMs();

  RaftIntake(
      LocalRaft raft,
      SnapshotFiles snapshots,
      NewMemberVotes newcomers,
      BooleanSupplier loadingSnapshot) {
    this.newcomers = newcomers;
    this.raft = raft;
    this.snapshots = snapshots;
    this.loadingSnapshot = loadingSnapshot;
  }

  /** The server as the transport should see it. */
  RaftServer before(RaftServer server) {
    return Reflection.newProxy(
        RaftServer.class,
        (_, method, arguments) -> {
          try {
            return switch (arguments == null ? null : arguments[0]) {
              case AppendEntriesRequestProto request ->
                  CompletableFuture.completedFuture(inTurn(() -> append(server, request)));
              case InstallSnapshotRequestProto request -> inTurn(() -> install(server, request));
              case RequestVoteRequestProto request -> inTurn(() -> vote(server, request));
              case null, default -> method.invoke(server, arguments);
            };
          } catch (InvocationTargetException e) {
            throw Throwables.getCauseAs(e, Exception.class);
          }
        });
  }

  /** Since it gave a vote, or took an append of its present term. */
  long silentMs() {
    return PeerHealth.nowMs() - heardMs;
  }

  /** Stands for election, unless a message is being taken in. */
  void standIfIdle(long term, long highest) throws IOException {
    if (turn.tryLock()) {
      try {
        raft.stand(term, highest);
      } finally {
        turn.unlock();
      }
    }
  }

  private <T> T inTurn(Step<T> step) throws IOException {
    try {
      if (!turn.tryLock(PeerHealth.MOST_PATIENCE_MS, TimeUnit.MILLISECONDS)) {
        throw new IOException("an earlier message is still being written");
      }
      try {
        T reply = step.run();
        raft.requireTermOnDisk();
        return reply;
      } finally {
        turn.unlock();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private RequestVoteReplyProto vote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    RequestVoteReplyProto reply = newcomers.vote(server, request);
    if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
      heardMs = PeerHealth.nowMs();
    }
    return reply;
  }

  private AppendEntriesReplyProto append(RaftServer server, AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    if (!request.hasPreviousLog()) {
      // Ratis would count one entry more than this message vouches for as committed.
      long commit = Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1);
      request = request.toBuilder().setLeaderCommit(commit).build();
    }
    AppendEntriesReplyProto reply = await(server.appendEntriesAsync(request));
    // Ratis does not wait for entries that it had already, as a deposed leader has its own.
    awaitUntil(() -> raft.syncedIndex() >= reply.getMatchIndex());
    if (reply.getTerm() == request.getLeaderTerm()) {
      heardMs = PeerHealth.nowMs();
    }
    return reply;
  }

  /** Ratis installs a snapshot soundly only over a log that is all on disk, and ends before it. */
  private InstallSnapshotReplyProto install(RaftServer server, InstallSnapshotRequestProto request)
      throws IOException, InterruptedException {
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    TermIndex end = TermIndex.valueOf(chunk.getTermIndex());
    // An empty append deposes a leader, which would otherwise go on adding to its log.
    await(
        server.appendEntriesAsync(
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest())
                .setLeaderTerm(request.getLeaderTerm())
                .setLeaderCommit(Positions.EMPTY.getIndex())
                .build()));
    if (request.getLeaderTerm() != raft.term()) {
      return withoutMembers(server, request);
    }
    awaitUntil(() -> raft.syncedIndex() >= raft.logEnd().getIndex());
    if (raft.holds(end)) {
      // Ratis then answers that it needs no snapshot, and the entries after it stay.
      raft.commitUpTo(end.getIndex());
      return withoutMembers(server, request);
    }
    snapshots.expect(chunk.getRequestId(), end);
    if (chunk.getDone() && raft.logEnd().getIndex() >= end.getIndex()) {
      // Another entry committed in that place, so this one and those after it never will.
      await(raft.dropFrom(end.getIndex()));
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    awaitUntil(() -> !loadingSnapshot.getAsBoolean());
    return reply;
  }

  /**
   * Has Ratis turn a chunk down. It would adopt the chunk's list of members even so, and a late
   * chunk would bring back a member that has been replaced since.
   */
  private static InstallSnapshotReplyProto withoutMembers(
      RaftServer server, InstallSnapshotRequestProto request) throws IOException {
    return server.installSnapshot(
        request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
  }

  /** A log that has closed leaves its futures unfinished. */
  private <T> T await(Future<T> future) throws IOException, InterruptedException {
    while (true) {
      try {
        return future.get(CHECK_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        checkRunning();
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      }
    }
  }

  private void awaitUntil(BooleanSupplier done) throws IOException, InterruptedException {
    while (!done.getAsBoolean()) {
      checkRunning();
      Thread.sleep(1);
    }
  }

  private void checkRunning() throws IOException {
    if (!raft.running()) {
      throw new IOException("this replica has stopped");
    }
  }
}
