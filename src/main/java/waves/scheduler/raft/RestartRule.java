package waves.scheduler.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Report;

/**
 * Decides what a replica that may have forgotten its promises is allowed to do. It has no I/O and
 * forgets everything on a restart. {@code model/restart.pml} checks the rule.
 */
final class RestartRule {
  /** Stands in for what was forgotten: no part in terms up to one, no vote for logs below one. */
  private record Floor(long term, TermIndex log) {}

  private final String self;
  private final Map<String, Report> reports = new TreeMap<>();
  private final Set<String> silent = new HashSet<>();
  private @Nullable Floor floor;
  private @Nullable Report asMember;
  private long generation;
  private boolean vouched;
  private boolean caughtUp;

  RestartRule(String self) {
    this.self = self;
  }

  /** Begins anew, for a disk of this generation. */
  void startOver(long ofDisk) {
    generation = ofDisk;
    reports.clear();
    floor = null;
    vouched = false;
    caughtUp = false;
  }

  long generation() {
    return generation;
  }

  /** The disk matches the high-water mark, so nothing was forgotten. */
  void provedIntact() {
    floor = new Floor(0, Positions.EMPTY);
    caughtUp = true;
  }

  /** Notes how the disk was found. A new member's is empty, or does not list it yet. */
  void found(Report own) {
    asMember = own.getLogEnd().getIndex() >= 0 && own.containsMembers(self) ? own : null;
  }

  /** Whether it was a member, and a sound majority has gone on without it. */
  boolean isReplaced() {
    if (caughtUp || asMember == null) {
      return false;
    }
    Set<String> members = members(asMember).keySet();
    return !members.contains(self)
        && members.stream()
                .filter(id ->
                    isCaughtUpPeer(id) && !requireNonNull(reports.get(id)).containsMembers(self))
                .count()
            > members.size() / 2;
  }

  /** A peer answered a poll that was sent after this replica started. */
  void heard(String peer, Report report) {
    reports.put(peer, report);
    silent.remove(peer);
  }

  void unreachable(String peer) {
    silent.add(peer);
  }

  /** The operator's word takes the place of the replicas that do not answer. */
  void vouch() {
    vouched = true;
  }

  /** Draws what follows from the reports so far. */
  void advance(Report own) {
    if (caughtUp || isReplaced()) {
      return;
    }
    if (vouched) {
      reports.keySet().removeAll(silent);
    }
    Set<String> members = members(own).keySet();
    long term = floor != null ? floor.term() : all(own).mapToLong(Report::getTerm).max().orElse(0);
    if (vouched || unheard(own).isEmpty()) {
      lowerFloor(term, Positions.of(best(own).getLogEnd()));
    } else if (members.stream().filter(this::isCaughtUpPeer).count() > members.size() / 2) {
      // An unheard leader may yet commit on the strength of a forgotten acknowledgement, so no log
      // reported here is enough. Only one from a leader of a later term is.
      lowerFloor(term, TermIndex.valueOf(term + 1, 0));
    }
  }

  /**
   * What a majority has just gone on from, unless a majority of proved disks shows that nothing was
   * lost. Fewer may be stale, and the operator's word may be wrong.
   */
  Optional<ColdStart> coldStart(Report own) {
    Map<String, Long> disks = new TreeMap<>(Map.of(self, generation));
    reports.forEach((id, report) -> disks.put(id, Lineages.generation(report.getLineage(), id)));
    Set<String> members = members(own).keySet();
    long proved = all(own).filter(Report::getCaughtUp).count();
    if (proved > members.size() / 2
        || knowsNoEntry(own)
        || members.stream().filter(disks::containsKey).count() <= members.size() / 2) {
      return Optional.empty();
    }
    return Optional.of(
        ColdStart.newBuilder()
            .setNumber(Collections.max(disks.values()))
            .setLogEnd(best(own).getLogEnd())
            .putAllGenerations(disks)
            .build());
  }

  /** Whether this disk, and every disk that has been heard of, is empty. */
  boolean knowsNoEntry(Report own) {
    return best(own).getLogEnd().getIndex() < 0;
  }

  /** Whether every other member has answered, even if it does not know this disk yet. */
  boolean hasHeardAll(Report own) {
    return members(own).keySet().stream()
        .allMatch(id -> id.equals(self) || reports.containsKey(id));
  }

  /** Ends the repair once the disk itself holds all that the floor stood in for. */
  void stored(long term, TermIndex logEnd) {
    caughtUp |= admitsTerm(term) && admitsLog(logEnd);
  }

  boolean waiting() {
    return floor == null;
  }

  boolean caughtUp() {
    return caughtUp;
  }

  /** The highest term that this replica refuses on account of its restart. */
  long refusedTerm() {
    return floor == null ? 0 : floor.term();
  }

  boolean admitsTerm(long term) {
    return floor != null && term > floor.term();
  }

  /** Whether a candidate with this log, this replica included, may have its vote. */
  boolean admitsLog(TermIndex logEnd) {
    return caughtUp || (floor != null && logEnd.compareTo(floor.log()) >= 0);
  }

  /** The members by the best log known, since an old disk may also have an old list. */
  Map<String, String> members(Report own) {
    return (caughtUp ? own : best(own)).getMembersMap();
  }

  List<String> unheard(Report own) {
    return members(own).keySet().stream()
        .filter(id -> !id.equals(self) && !knowsThisDisk(reports.get(id)))
        .sorted()
        .toList();
  }

  /** Any set of reports gives a safe floor. Keeping the lowest avoids chasing a growing log. */
  private void lowerFloor(long term, TermIndex log) {
    floor = new Floor(term, floor == null ? log : Comparators.min(floor.log(), log));
  }

  private boolean isCaughtUpPeer(String id) {
    Report report = reports.get(id);
    return report != null && knowsThisDisk(report) && report.getCaughtUp();
  }

  /** Such a peer turns away every earlier disk of this replica. An older release cannot. */
  private boolean knowsThisDisk(@Nullable Report report) {
    return report != null
        && (Lineages.isMissing(report.getLineage())
            || Lineages.generation(report.getLineage(), self) == generation);
  }

  private Report best(Report own) {
    return all(own).max(Comparator.comparing(r -> Positions.of(r.getLogEnd()))).orElse(own);
  }

  private Stream<Report> all(Report own) {
    return Stream.concat(Stream.of(own), reports.values().stream());
  }
}
