package waves.scheduler.raft;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.Poll;
import waves.scheduler.raft.wire.Report;
import waves.scheduler.raft.wire.TermStart;
import waves.scheduler.raft.wire.TermStarts;

/**
 * Records where each leader's term begins in this replica's log, so that two replicas can prove
 * that their logs have forked. A cluster that is restored from a backup uses the lost terms and
 * indexes again, and Raft would take a later backup's entries for its own.
 *
 * <p>A leader adds its term once the term's first entry has committed, and polls spread it. Raft
 * never contradicts a committed entry, so a missing record can hide a fork but cannot feign one. No
 * clock is involved.
 */
final class TermHistory {
  private static final int MOST_KEPT = 1_024;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What is needed of the local log. */
  interface Log {
    TermIndex logEnd();

    /** The last entry that the snapshot covers. All up to it have committed. */
    TermIndex snapshotEnd();

    Optional<TermIndex> entryAt(long index);

    /** Whether the log has this entry, or the snapshot reaches its index. */
    boolean holds(TermIndex entry);
  }

  /** The starts by term, and a digest by which two replicas see that they know the same. */
  private record Known(ImmutableSortedMap<Long, TermStart> byTerm, long digest) {
    static Known of(NavigableMap<Long, TermStart> starts) {
      byte[] bytes = toWire(starts.values()).toByteArray();
      return new Known(
          ImmutableSortedMap.copyOfSorted(starts), Hashing.murmur3_128().hashBytes(bytes).asLong());
    }
  }

  private final Log log;
  private final StoredMessage<TermStarts> file;
  private volatile Known known = Known.of(new TreeMap<>());
  private long storedDigest = known.digest();

  TermHistory(Log log, Path folder) {
    this.log = log;
    file = new StoredMessage<>(folder.resolve("terms"), TermStarts.parser());
  }

  /** Call once the log is open. A backup may have copied this file later than it did the log. */
  void load() throws IOException {
    TermStarts stored = file.read();
    add(stored.getStartsList());
    if (!stored.equals(toWire(known.byTerm().values()))) {
      file.write(toWire(known.byTerm().values()));
    }
    storedDigest = known.digest();
  }

  /** Called by one thread at a time, which may wait for the disk. */
  void storeIfChanged() throws IOException {
    Known now = known;
    if (now.digest() != storedDigest) {
      file.write(toWire(now.byTerm().values()));
      storedDigest = now.digest();
    }
  }

  /** This replica leads, and the first entry of its term has committed. */
  void opened(TermIndex first, long previousTerm) {
    add(
        List.of(
            TermStart.newBuilder()
                .setTerm(first.getTerm())
                .setIndex(first.getIndex())
                .setPreviousTerm(previousTerm)
                .setNonce(RANDOM.nextLong())
                .build()));
  }

  long digest() {
    return known.digest();
  }

  /** Adds this replica's record to its answer, if the poller's differs. */
  void tell(Poll poll, Report.Builder report) {
    Known now = known;
    if (poll.hasTermStartsDigest() && poll.getTermStartsDigest() != now.digest()) {
      report.setTermStarts(toWire(now.byTerm().values()));
    }
  }

  /** Learns from a peer whose log has not forked from this one. */
  void heard(Report report) {
    add(report.getTermStarts().getStartsList());
  }

  /** Whether the peer's log and this one cannot both come from one history. */
  boolean hasForkedFrom(Report report) {
    return report.getTermStarts().getStartsList().stream()
        .anyMatch(start -> contradictsRecord(start) || contradictsLog(start));
  }

  private boolean contradictsRecord(TermStart theirs) {
    ImmutableSortedMap<Long, TermStart> own = known.byTerm();
    if (own.get(theirs.getTerm()) instanceof TermStart same) {
      return !same.equals(theirs);
    }
    var earlier = own.lowerEntry(theirs.getTerm());
    var later = own.higherEntry(theirs.getTerm());
    return (earlier != null && !mayFollow(earlier.getValue(), theirs))
        || (later != null && !mayFollow(theirs, later.getValue()));
  }

  private static boolean mayFollow(TermStart earlier, TermStart later) {
    return earlier.getIndex() < later.getIndex() && earlier.getTerm() <= later.getPreviousTerm();
  }

  /**
   * Every leader from that term on had the entry, so a log with an entry of theirs has it too. An
   * older log may differ there only in entries that never committed, and so are in no snapshot.
   */
  private boolean contradictsLog(TermStart theirs) {
    TermIndex snapshotEnd = log.snapshotEnd();
    if (snapshotEnd.getIndex() >= theirs.getIndex()) {
      return snapshotEnd.getTerm() < theirs.getTerm();
    }
    // An entry that is absent proves nothing, since a new snapshot may just have replaced it.
    TermIndex end = log.logEnd();
    return end.getTerm() >= theirs.getTerm()
        && (end.getIndex() < theirs.getIndex()
            || log.entryAt(theirs.getIndex())
                .filter(own -> !own.equals(first(theirs)))
                .isPresent());
  }

  /** Keeps only what this replica's own log has, so that the record never outruns a backup. */
  private void add(List<TermStart> starts) {
    List<TermStart> news =
        starts.stream()
            .filter(
                start -> !known.byTerm().containsKey(start.getTerm()) && log.holds(first(start)))
            .toList();
    if (!news.isEmpty()) {
      synchronized (this) {
        var next = new TreeMap<>(known.byTerm());
        news.forEach(start -> next.putIfAbsent(start.getTerm(), start));
        while (next.size() > MOST_KEPT) {
          next.pollFirstEntry();
        }
        known = Known.of(next);
      }
    }
  }

  private static TermIndex first(TermStart start) {
    return TermIndex.valueOf(start.getTerm(), start.getIndex());
  }

  private static TermStarts toWire(Collection<TermStart> starts) {
    return TermStarts.newBuilder().addAllStarts(starts).build();
  }
}
