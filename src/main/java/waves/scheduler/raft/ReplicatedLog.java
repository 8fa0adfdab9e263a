package waves.scheduler.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import waves.net.Address;
import waves.net.ClusterFile;

/**
 * One replica of the schedulers' log. Its methods are thread-safe and do not block, but for close.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** The largest entry. */
  int MAX_ENTRY_BYTES = 1 << 30;

  /**
   * Appends an entry if the leadership that began in {@code term} still lasts, after all that were
   * submitted before it. The entry is never forwarded, retried or appended by another leadership.
   * Success shows as {@link LogListener#apply}. The entries of one leadership that commit are a
   * prefix of those accepted here. The array must not be changed afterwards.
   *
   * @return false if the entry was dropped because that leadership is over; {@link
   *     LogListener#lostLeadership} has been or will be called
   */
  boolean submit(long term, byte[] entry);

  /**
   * As {@link #submit}, for an entry that may be overtaken. A long one is replicated a piece at a
   * time between the others, and takes its place in the log when its last piece does.
   */
  boolean submitAside(long term, byte[] entry);

  /** The scheduler last known to lead. A hint for clients, which proves nothing. */
  Optional<String> leaderHint();

  /** The members whose addresses are known, from the cluster file or from themselves. */
  List<ClusterFile.Scheduler> members();

  /** By member, a number that changes whenever the restart rule has to repair its disk. */
  Map<String, Long> diskGenerations();

  /** What this replica is doing, and what it waits for. */
  ReplicaHealth health();

  /** Whether a majority has told this replica who is revoked, since it started. */
  boolean knowsRevocations();

  /** Waits until a majority has told it anew who is revoked, and says whether one has. */
  boolean learnRevocations(Duration patience);

  /** An operator's word that this replica's disk is intact, so that it stops waiting for others. */
  void vouch();

  /**
   * Makes a {@linkplain Backups backup} of at least all that has been applied. It blocks.
   *
   * @param commitAnEntry has any entry committed, since a snapshot is only begun after one
   */
  byte[] backUp(Runnable commitAnEntry) throws IOException;

  /** A replacement that has changed nothing, and will not. */
  final class NotReplaced extends IOException {
    NotReplaced(String reason) {
      super(reason);
    }
  }

  /**
   * On the leader: swaps a dead member for a new one that is running on an empty disk. After any
   * other failure than {@link NotReplaced}, it may yet take effect.
   */
  CompletableFuture<List<String>> replace(String deadId, String newId, Address newAddress);

  @Override
  void close();
}
