package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.Lineage;
import waves.scheduler.raft.wire.Report;

/**
 * Judges each poll and report by its sender's {@link Lineage}, before anything else is believed.
 */
final class LineageCheck {
  private final String self;
  private final Path folder;
  private final LocalRaft raft;
  private final DiskIdentity identity;
  private final TermHistory terms;
  private final Guard guard;
  private final Consumer<Throwable> onFailure;

  /** Peers of another cluster, and whether each is a sound member of it. */
  private final Map<String, Boolean> strangers = new ConcurrentHashMap<>();

  /** Peers that last answered from a disk with no entries. */
  private final Set<String> blank = ConcurrentHashMap.newKeySet();

  /** Peers whose logs have forked from this one, and whose disks are no less proved. */
  private final Set<String> forked = ConcurrentHashMap.newKeySet();

  private final ReplicaIdClaims claims = new ReplicaIdClaims();

  LineageCheck(
      String self,
      Path folder,
      LocalRaft raft,
      DiskIdentity identity,
      TermHistory terms,
      Guard guard,
      Consumer<Throwable> onFailure) {
    this.self = self;
    this.folder = folder;
    this.raft = raft;
    this.identity = identity;
    this.terms = terms;
    this.guard = guard;
    this.onFailure = onFailure;
  }

  ReplicaIdClaims claims() {
    return claims;
  }

  Lineage own() {
    return identity.get();
  }

  /**
   * Whether a poll counts. A member's new disk is believed only once it answers at that member's
   * address, since a machine that the id has left can still poll.
   */
  boolean takesPoll(String peer, Lineage heard) {
    return meet(peer, heard, !guard.members().containsKey(peer), false);
  }

  /** Whether it is of this cluster, and not the disk that this replica knows under its id. */
  boolean isOtherDisk(String peer, Lineage heard) {
    return !Lineages.isMissing(heard)
        && Lineages.areOfOneCluster(own(), heard)
        && Lineages.generation(heard, peer) != Lineages.generation(own(), peer);
  }

  /** Whether a report counts. A replica stops once a sound majority is of another cluster. */
  boolean takesReport(String peer, Report report) {
    Lineage heard = report.getLineage();
    boolean hasEntries = Positions.of(report.getLogEnd()).getIndex() >= 0;
    if (hasEntries) {
      blank.remove(peer);
    } else {
      blank.add(peer);
    }
    leaveIfAllAreBlank(heard);
    if (refusesFork(peer, report)) {
      return false;
    }
    if (isLeftBehindBy(heard)) {
      stopAsLeftBehind();
    }
    boolean taken = meet(peer, heard, true, hasEntries);
    if (Lineages.areOfOneCluster(own(), heard)) {
      strangers.remove(peer);
    } else {
      strangers.put(peer, heard.getSealed() && report.getCaughtUp());
      Set<String> members = guard.members().keySet();
      if (members.stream().filter(id -> strangers.getOrDefault(id, false)).count()
          > members.size() / 2) {
        onFailure.accept(new IOException(whyItStops()));
      }
    }
    return taken;
  }

  /**
   * A replica takes no report from a forked log, so an unproved disk cannot take part on its word.
   * It stops if a majority, or a cold start, has gone on without it. A proved disk never stops on
   * the word of an unproved one, which may be a backup.
   */
  private boolean refusesFork(String peer, Report report) {
    Lineage heard = report.getLineage();
    boolean isFork = Lineages.areOfOneCluster(own(), heard) && terms.hasForkedFrom(report);
    if (isFork && (report.getCaughtUp() || !guard.caughtUp())) {
      forked.add(peer);
      Set<String> members = guard.members().keySet();
      if (members.stream().filter(forked::contains).count() > members.size() / 2
          || (report.getCaughtUp() && isLeftBehindBy(heard))) {
        stopAsLeftBehind();
      }
    } else {
      forked.remove(peer);
    }
    return isFork;
  }

  private void stopAsLeftBehind() {
    onFailure.accept(
        new IOException(
            "the log in %s may hold entries that the cluster has gone on without, as after a restore. Move that folder away and start again, and the others will repair it"
                .formatted(folder)));
  }

  /** After a report has been taken in, since that may change who the members are. */
  void sealIfComplete() {
    try {
      if (!own().getSealed()) {
        identity.sealIfMet(guard.members().keySet());
      }
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  /** The peers that last answered from a disk of another cluster. */
  Set<String> strangers() {
    return new TreeSet<>(strangers.keySet());
  }

  private boolean meet(String peer, Lineage heard, boolean takesItsDisk, boolean hasEntries) {
    try {
      if (!guard.isOpen() || isLeftBehindBy(heard)) {
        return false;
      }
      if (!identity.meet(peer, heard, takesItsDisk, hasEntries && isBlank())) {
        return false;
      }
      giveWayIfReplaced(heard);
      return Lineages.isMissing(heard)
          || Lineages.generation(heard, peer) == Lineages.generation(own(), peer);
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    }
  }

  /**
   * A blank disk joins a cluster before it is sent any entry. If the rest are then emptied too,
   * what they form is another cluster, and must not pass for that one.
   */
  private void leaveIfAllAreBlank(Lineage heard) {
    try {
      if (guard.isOpen()
          && isBlank()
          && own().getSealed()
          && !Lineages.areOfOneCluster(own(), heard)
          && guard.members().keySet().stream()
              .allMatch(id -> id.equals(self) || blank.contains(id))) {
        identity.leaveCluster();
      }
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  private boolean isLeftBehindBy(Lineage heard) {
    return guard.isOpen()
        && ColdStarts.last(heard) > ColdStarts.last(own())
        && Lineages.areOfOneCluster(own(), heard)
        && isLeftBehindAt(raft.logEnd(), heard);
  }

  /** The log is read first, since it may grow once another thread has taken that news in. */
  private boolean isLeftBehindAt(TermIndex logEnd, Lineage heard) {
    return ColdStarts.leftBehind(self, own(), logEnd, heard);
  }

  private boolean isBlank() {
    return raft.logEnd().getIndex() < 0;
  }

  /** This id has made promises on a later disk, so this one is old, whatever its mark says. */
  private void giveWayIfReplaced(Lineage heard) throws IOException {
    if (Lineages.isAhead(heard, own(), self)) {
      synchronized (this) {
        if (Lineages.isAhead(heard, own(), self)) {
          long generation = identity.nextGeneration(Lineages.generation(heard, self));
          guard.distrustDisk(generation);
          if (claims.claim(PeerHealth.nowMs())) {
            identity.renew(generation);
          }
        }
      }
    }
  }

  private String whyItStops() {
    String relation =
        own().getSealed()
            ? "belongs to another cluster than %s"
            : "is from before %s gave their cluster an identity, and may be another cluster's";
    return "the log in %s %s. If the cluster file is right, move that folder away and start again"
        .formatted(folder, relation.formatted(String.join(", ", strangers())));
  }
}
