package waves.scheduler.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Lineage;
import waves.scheduler.raft.wire.Mark;
import waves.scheduler.raft.wire.Report;

/**
 * Applies the {@link RestartRule} to the local replica, and keeps its high-water mark ahead of
 * every promise that leaves the process. Ratis's log is never read under this object's lock.
 */
final class Guard {
  private final LocalRaft raft;
  private final MarkFile mark;
  private final DiskIdentity identity;
  private final RestartRule rule;
  private final Consumer<Throwable> onFailure;
  private TermIndex flushed = Positions.EMPTY;
  private Optional<StrayLog> strayLog = Optional.empty();
  private boolean checked;
  private boolean installing;
  private boolean shut;

  Guard(
      String id,
      LocalRaft raft,
      MarkFile mark,
      DiskIdentity identity,
      Consumer<Throwable> onFailure) {
    this.identity = identity;
    this.raft = raft;
    this.mark = mark;
    this.rule = new RestartRule(id);
    this.onFailure = onFailure;
  }

  /** Compares the disk, as Ratis has loaded it, with the mark. Nothing is admitted before this. */
  void checkDisk(Optional<StrayLog> beside) throws IOException {
    boolean intact = mark.read().filter(this::isOnDisk).isPresent();
    TermIndex logEnd = raft.logEnd();
    long generation = intact ? identity.generation() : identity.nextGeneration(0);
    identity.open(logEnd.getIndex() < 0, generation);
    Report own = own();
    synchronized (this) {
      strayLog = beside;
      rule.found(own);
      rule.startOver(generation);
      flushed = logEnd;
      checked = true;
      if (intact) {
        rule.provedIntact();
      } else {
        // A half-repaired disk could pass the old mark and still lack what it has promised since.
        mark.erase();
      }
    }
    // A replica with no peers has already heard from all of them.
    advance(() -> {});
  }

  /** Takes the disk for an old one from now on, which is to be repaired in this generation. */
  synchronized void distrustDisk(long generation) throws IOException {
    rule.startOver(generation);
    mark.erase();
  }

  /** Whether the disk has been checked, and the replica has not stopped. */
  synchronized boolean isOpen() {
    return checked && !shut;
  }

  /** Call after the term or the vote is on disk, and before anyone else can learn of it. */
  synchronized void mark() {
    if (!checked || shut) {
      return;
    }
    RaftStorageMetadata stored = raft.stored();
    rule.stored(stored.getTerm(), flushed);
    try {
      if (rule.caughtUp()) {
        mark.write(rule.generation(), stored.getTerm(), stored.getVotedFor().toString(), flushed);
      }
    } catch (IOException e) {
      onFailure.accept(e);
      throw new UncheckedIOException(e);
    }
  }

  /** Call after the log is on disk up to here, and before that counts towards a commit. */
  synchronized void flushed(TermIndex logEnd) {
    flushed = logEnd;
    mark();
  }

  /** Call before the log is cut back to here. What goes never committed, so it was no promise. */
  synchronized void cuttingTo(TermIndex logEnd) {
    if (flushed.getIndex() > logEnd.getIndex()) {
      flushed(logEnd);
    }
  }

  /** While Ratis swaps in a snapshot it understates its log, so it must not vote or report. */
  synchronized void installing() {
    installing = true;
  }

  synchronized void installed(TermIndex snapshotEnd) {
    installing = false;
    flushed(snapshotEnd);
  }

  synchronized void shut() {
    shut = true;
  }

  synchronized boolean admitsLeader(long term) {
    return !shut && rule.admitsTerm(term);
  }

  /** A pre-vote changes nothing, and names the term before the one that it sounds out. */
  synchronized boolean admitsCandidate(long term, boolean preVote, TermIndex logEnd) {
    return !shut && !installing && rule.admitsLog(logEnd) && (preVote || rule.admitsTerm(term));
  }

  /** The answer to a poll, unless this replica cannot give a true one just now. */
  Optional<Report> answer() {
    boolean before = canAnswer();
    Report own = own();
    return before && canAnswer() && strayLogInTheWay(own).isEmpty()
        ? Optional.of(own)
        : Optional.empty();
  }

  Optional<StrayLog> strayLogInTheWay() {
    return strayLogInTheWay(own());
  }

  /**
   * While it knows of no other log, this replica answers no poll. Its empty disk would otherwise
   * let the others form a new cluster.
   */
  private synchronized Optional<StrayLog> strayLogInTheWay(Report own) {
    return strayLog.filter(_ -> !rule.caughtUp() && rule.knowsNoEntry(own));
  }

  void heard(String peer, Report report) {
    advance(() -> rule.heard(peer, report));
  }

  synchronized void unreachable(String peer) {
    rule.unreachable(peer);
  }

  void vouch() {
    advance(rule::vouch);
  }

  synchronized boolean isReplaced() {
    return rule.isReplaced();
  }

  synchronized boolean takesPart() {
    return !rule.waiting();
  }

  synchronized boolean caughtUp() {
    return rule.caughtUp();
  }

  synchronized long refusedTerm() {
    return rule.refusedTerm();
  }

  /** Empty unless the replica is waiting. */
  List<String> waitingFor() {
    Report own = own();
    synchronized (this) {
      return rule.waiting() ? rule.unheard(own) : List.of();
    }
  }

  /** The Raft addresses of the replicas to poll, by id. */
  Map<String, String> members() {
    Report own = own();
    synchronized (this) {
      return rule.members(own);
    }
  }

  private synchronized boolean canAnswer() {
    return isOpen() && !installing;
  }

  private void advance(Runnable news) {
    if (!caughtUp()) {
      Report own = own();
      synchronized (this) {
        news.run();
        boolean waited = rule.waiting();
        rule.advance(own);
        if (strayLogInTheWay(own).orElse(null) instanceof StrayLog stray
            && (!rule.waiting() || rule.hasHeardAll(own))) {
          shut();
          onFailure.accept(new IOException(stray.refusal()));
        } else if (waited && !rule.waiting()) {
          recordStart(own);
        }
        mark();
      }
    }
  }

  private void recordStart(Report own) {
    try {
      identity.takesPart();
      if (rule.coldStart(own).orElse(null) instanceof ColdStart start) {
        identity.record(start);
      }
    } catch (IOException e) {
      shut();
      onFailure.accept(e);
    }
  }

  private Report own() {
    // First, so that the rest is as it was after this replica learned of any new disk.
    Lineage lineage = identity.get();
    boolean caughtUp = caughtUp();
    TermIndex logEnd = raft.logEnd();
    return Report.newBuilder()
        .setLineage(lineage)
        .setCaughtUp(caughtUp)
        .setLogEnd(Positions.toWire(logEnd))
        // Ratis does not sync the folder of its term file, so after a power cut the log may lead
        // it.
        .setTerm(Math.max(Math.max(raft.term(), logEnd.getTerm()), refusedTerm()))
        .putAllMembers(raft.members())
        .build();
  }

  private boolean isOnDisk(Mark mark) {
    RaftStorageMetadata stored = raft.stored();
    boolean sameVote =
        mark.getVote().isEmpty() || mark.getVote().equals(stored.getVotedFor().toString());
    return (stored.getTerm() > mark.getTerm() || (stored.getTerm() == mark.getTerm() && sameVote))
        && mark.getGeneration() == identity.generation()
        && raft.holds(Positions.of(mark.getLogEnd()));
  }
}
