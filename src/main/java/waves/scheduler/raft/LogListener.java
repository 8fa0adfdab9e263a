package waves.scheduler.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import waves.net.ClusterFile;
import waves.net.Revocations;

/**
 * The state that a log replicates. Calls come one at a time and in log order, from the log's own
 * threads. A call may block: that holds up later calls, but neither replication nor heartbeats.
 */
public interface LogListener {

  /**
   * A committed entry. Indexes rise, with gaps. {@code term} is the term it was appended in, or on
   * the leader the one that it was submitted for.
   */
  void apply(long index, long term, byte[] entry);

  /** This replica leads in {@code term}, and every entry of earlier terms has been applied. */
  void becameLeader(long term);

  /**
   * This leader will stand again, to repair a replica, once it is told that now is a good moment or
   * a few seconds have passed. This may come beside another call, and must not block.
   */
  default void windDown(long term, Runnable ready) {
    ready.run();
  }

  /**
   * It stood again and won this term, the very next. The leadership goes on under the term that it
   * began in, and has lost no entry.
   */
  default void ledOn(long term) {}

  /** That leadership is over. Its entries that are not applied yet may still be, or never. */
  void lostLeadership(long term);

  /** Captures the state after the last {@link #apply}. It is written later, on another thread. */
  Snapshot snapshot();

  /** Replaces the whole state with a snapshot, taken here or on another replica. */
  void restore(InputStream snapshot) throws IOException;

  /**
   * For the first time since its start, this replica is ready and has applied an entry of its
   * leader's term. This may come beside another call.
   */
  default void caughtUp() {}

  /** {@link ReplicatedLog#members} has changed. This may come beside another call. */
  default void membersAre(List<ClusterFile.Scheduler> members) {}

  /**
   * The numbers that name this cluster, told once it has them and has caught up. Another cluster
   * shares none. This may come beside another call.
   */
  default void foundersAre(List<Long> founders) {}

  /** Who it knows to be revoked, from the log or from {@link #revoked}. This must not block. */
  default Revocations revocations() {
    return Revocations.NONE;
  }

  /**
   * These have committed, though maybe not been applied here. This may come beside another call.
   */
  default void revoked(Revocations committed) {}

  /**
   * Stores what this scheduler lacks of one file of a peer's {@link DefinitionFolder}, and then
   * returns. This may come beside another call.
   */
  default void peerHasDefinitions(ByteString file) throws IOException, InterruptedException {}

  /** Whether the host of that file has reported since this scheduler started. It must not block. */
  default boolean hasFreshDefinitions(String fileName) {
    return false;
  }

  /** How many agents this scheduler hears, for the choice of a leader. This must not block. */
  default int agentsHeard() {
    return 0;
  }

  /** The replica has stopped for good, on a full disk for instance. The process should exit. */
  void failed(Throwable cause);

  /** State as it was at one moment. */
  @FunctionalInterface
  interface Snapshot {
    /** Writes the bytes that {@link LogListener#restore} will be given. */
    void writeTo(OutputStream out) throws IOException;
  }
}
