package waves.scheduler.raft;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Queues;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.AwaitForSignal;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower.
 *
 * <p>When the follower refuses an append, the leader must search back for where their logs agree.
 * Ratis steps back one entry in 100 ms, and goes on sending later entries, whose refusal undoes the
 * step. Here a search sends nothing ahead of an answer, and its stride doubles.
 */
final class Appender extends GrpcLogAppender {
  /** It lasts until the follower is known to hold more than {@code matchIndex}. */
  private record Search(long matchIndex, long stride) {}

  static final long HEARTBEAT_MS = 100;

  private final AwaitForSignal wakeUp = new KeptSignal();

  /** Where the latest appends began. Ratis forgets all that are in flight at the first refusal. */
  private final Queue<Long> firstIndexes = Queues.synchronizedQueue(EvictingQueue.create(16));

  private volatile Search search = new Search(Long.MIN_VALUE, 1);

  private final DiskIdentity identity;

  /** Since when entries have been sent, not acknowledged, and no longer awaited. */
  private long unacknowledgedSinceMs = Long.MAX_VALUE;

  Appender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      DiskIdentity identity) {
    super(server, leader, follower);
    this.identity = identity;
  }

  @Override
  public GrpcServicesImpl getServerRpc() {
    return ((RaftTransport.Rpc) getServer().getRaftServer().getServerRpc()).grpc();
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return wakeUp;
  }

  /** Ratis would take half its own election timeout. */
  @Override
  public long getHeartbeatWaitTimeMs() {
    long sinceMs = getFollower().getLastRpcSendTime().elapsedTimeMs();
    return Math.min(super.getHeartbeatWaitTimeMs(), HEARTBEAT_MS - sinceMs);
  }

  @Override
  public boolean hasAppendEntries() {
    return !awaitsAnswer() && super.hasAppendEntries();
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    askAgainIfForgotten();
    // Ratis would send news of a commit at every wake-up, and bury a slow follower in it.
    if ((heartbeat || !hasAppendEntries()) && isUnanswered() && getHeartbeatWaitTimeMs() > 0) {
      return null;
    }
    AppendEntriesRequestProto request =
        super.newAppendEntriesRequest(callId, heartbeat || awaitsAnswer());
    if (request == null) {
      return null;
    }
    if (request.getEntriesCount() > 0) {
      firstIndexes.add(request.getEntries(0).getIndex());
    }
    return request.toBuilder().setServerRequest(stamped(request.getServerRequest())).build();
  }

  @Override
  public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(
      String requestId, SnapshotInfo snapshot) {
    return Iterables.transform(
        super.newInstallSnapshotRequests(requestId, snapshot),
        chunk -> chunk.toBuilder().setServerRequest(stamped(chunk.getServerRequest())).build());
  }

  @Override
  protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
    long next = super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    long matchIndex = getFollower().getMatchIndex();
    long stride = searching() ? search.stride() : 1;
    long refused = next + 1;
    if (!firstIndexes.remove(refused)) {
      // The follower named the end of its log, or of what it has committed.
      search = new Search(matchIndex, stride);
      return next;
    }
    search = new Search(matchIndex, Math.min(2 * stride, refused));
    // A stride past the start of the log would send a snapshot that the follower may not need.
    long earliest = Math.max(matchIndex, getRaftLog().getStartIndex()) + 1;
    return Math.min(next, Math.max(earliest, refused - stride));
  }

  private RaftRpcRequestProto stamped(RaftRpcRequestProto request) {
    return Lineages.stamp(request, identity.get());
  }

  /**
   * Ratis forgets an append that breaks off or times out, and a heartbeat's answer does not say
   * what the follower holds. The last entry, sent again, is acknowledged or starts a search.
   */
  private void askAgainIfForgotten() {
    long last = getRaftLog().getNextIndex() - 1;
    FollowerInfo follower = getFollower();
    long nowMs = PeerHealth.nowMs();
    if (hasPendingDataRequests()
        || follower.getNextIndex() <= last
        || follower.getMatchIndex() >= last) {
      unacknowledgedSinceMs = Long.MAX_VALUE;
    } else if (unacknowledgedSinceMs > nowMs) {
      unacknowledgedSinceMs = nowMs;
    } else if (nowMs - unacknowledgedSinceMs >= HEARTBEAT_MS / 2) {
      follower.setNextIndex(last);
    }
  }

  private boolean searching() {
    return getFollower().getMatchIndex() <= search.matchIndex();
  }

  private boolean isUnanswered() {
    FollowerInfo follower = getFollower();
    return hasPendingDataRequests()
        || follower.getLastRpcSendTime().compareTo(follower.getLastRpcResponseTime()) > 0;
  }

  private boolean awaitsAnswer() {
    return searching() && hasPendingDataRequests();
  }

  /** Ratis drops a signal sent just before the wait, which holds an entry until a heartbeat. */
  private static final class KeptSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    KeptSignal() {
      super("appender");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      boolean signalled = signals.tryAcquire(time, unit);
      signals.drainPermits();
      return signalled;
    }

    @Override
    public void signal() {
      signals.release();
    }
  }
}
