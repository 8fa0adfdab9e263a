package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import waves.control.ledger.Eras;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Lineage;

/**
 * This disk's {@link Lineage}. Nothing of it is told to another replica before it is on disk, and
 * reading it never waits for a write.
 */
final class DiskIdentity {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RANDOM_BITS = Eras.GENERATION_RANDOM_BITS;

  private final String self;
  private final StoredMessage<Lineage> file;
  private final Set<String> met = ConcurrentHashMap.newKeySet();
  private volatile Lineage lineage;

  DiskIdentity(String self, Path folder) throws IOException {
    this.self = self;
    file = new StoredMessage<>(folder.resolve("identity"), Lineage.parser());
    lineage = file.read();
  }

  Lineage get() {
    return lineage;
  }

  long generation() {
    return Lineages.generation(lineage, self);
  }

  /** One above both. The clock only spares a second try, and chance keeps two disks apart. */
  long nextGeneration(long known) {
    long count = (Math.max(known, generation()) >> RANDOM_BITS) + 1;
    return Math.max(count, System.currentTimeMillis()) << RANDOM_BITS
        | RANDOM.nextInt(1 << RANDOM_BITS);
  }

  /** At the start. A disk with no entries belongs to no cluster yet. */
  void open(boolean blank, long generation) throws IOException {
    Lineage kept =
        blank || Lineages.isMissing(lineage)
            ? Lineage.newBuilder().addFounders(RANDOM.nextLong()).build()
            : lineage;
    long tookPart = kept.getTookPart() != 0 ? kept.getTookPart() : Lineages.generation(kept, self);
    change(_ -> kept.toBuilder().putGenerations(self, generation).setTookPart(tookPart).build());
  }

  /** Call once the restart rule has let this generation in. */
  void takesPart() throws IOException {
    change(own -> own.toBuilder().setTookPart(Lineages.generation(own, self)).build());
  }

  /** For a disk with no entries, whose cluster has none left either. */
  void leaveCluster() throws IOException {
    met.clear();
    open(true, generation());
  }

  void renew(long generation) throws IOException {
    change(own -> own.toBuilder().putGenerations(self, generation).build());
  }

  /**
   * Takes in what a peer knows, and says whether it is of this cluster.
   *
   * @param takesItsDisk whether its word on its own disk is taken too
   * @param joins this disk has no entries and the peer's has, so it may become of the peer's
   *     cluster
   */
  boolean meet(String peer, Lineage heard, boolean takesItsDisk, boolean joins) throws IOException {
    List<String> except = takesItsDisk ? List.of(self) : List.of(self, peer);
    change(own -> {
      if (Lineages.areOfOneCluster(own, heard)) {
        return Lineages.merge(own, heard, except);
      }
      return joins && !own.getSealed()
          ? Lineages.merge(own.toBuilder().clearFounders().clearColdStarts().build(), heard, except)
          : own;
    });
    boolean kin = Lineages.areOfOneCluster(lineage, heard);
    if (kin && !Lineages.isMissing(heard)) {
      met.add(peer);
    }
    return kin;
  }

  /** Once it has a founder from every member's disk, any disk that shares none is a stranger. */
  void sealIfMet(Set<String> members) throws IOException {
    if (members.stream().allMatch(id -> id.equals(self) || met.contains(id))) {
      change(own -> own.toBuilder().setSealed(true).build());
    }
  }

  void record(ColdStart start) throws IOException {
    change(own -> ColdStarts.add(own, start));
  }

  /**
   * Whether a leader is of this cluster, and neither its disk nor this one has been replaced. A
   * cold start that is news here must first be judged, by a poll.
   */
  boolean admitsLeader(String peer, Lineage stamp) {
    Lineage own = lineage;
    return Lineages.areOfOneCluster(own, stamp)
        && ColdStarts.last(stamp) <= ColdStarts.last(own)
        && !Lineages.isAhead(own, stamp, peer)
        && !Lineages.isAhead(stamp, own, self);
  }

  /** One that has missed any member's change of disk might count a vote from the former disk. */
  boolean admitsCandidate(String peer, Lineage stamp) {
    Lineage own = lineage;
    return admitsLeader(peer, stamp)
        && own.getGenerationsMap().keySet().stream()
            .noneMatch(id -> Lineages.isAhead(own, stamp, id));
  }

  private void change(UnaryOperator<Lineage> edit) throws IOException {
    if (!edit.apply(lineage).equals(lineage)) {
      synchronized (this) {
        Lineage next = edit.apply(lineage);
        if (!next.equals(lineage)) {
          file.write(next);
          lineage = next;
        }
      }
    }
  }
}
