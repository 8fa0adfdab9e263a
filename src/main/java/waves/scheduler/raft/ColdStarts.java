package waves.scheduler.raft;

import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import waves.scheduler.raft.wire.ColdStart;
import waves.scheduler.raft.wire.Lineage;

/**
 * Tells a disk of a history that the cluster has left. A cluster that is restored whole uses the
 * lost terms and indexes again, so Raft would take such a disk's entries for its own.
 */
final class ColdStarts {
  private static final int MOST_KEPT = 16;

  private ColdStarts() {}

  /** The number of the latest, or 0. */
  static long last(Lineage lineage) {
    return lineage.getColdStartsCount() == 0
        ? 0
        : lineage.getColdStartsList().getLast().getNumber();
  }

  static Lineage add(Lineage own, ColdStart start) {
    if (start.getNumber() <= last(own)) {
      return own;
    }
    Lineage.Builder next = own.toBuilder().addColdStarts(start);
    return (next.getColdStartsCount() > MOST_KEPT ? next.removeColdStarts(0) : next).build();
  }

  /** Call it only for a disk that {@link #leftBehind} has cleared. */
  static Lineage adopt(Lineage own, Lineage heard) {
    return last(heard) > last(own)
        ? own.toBuilder().clearColdStarts().addAllColdStarts(heard.getColdStartsList()).build()
        : own;
  }

  /** For a stamp, which goes with every append. */
  static Lineage shorten(Lineage own) {
    return last(own) == 0
        ? own
        : own.toBuilder()
            .clearColdStarts()
            .addColdStarts(ColdStart.newBuilder().setNumber(last(own)))
            .build();
  }

  /** Whether this disk may hold entries that a cold start, which is news to it, went on without. */
  static boolean leftBehind(String self, Lineage own, TermIndex logEnd, Lineage heard) {
    if (last(heard) <= last(own) || logEnd.getIndex() < 0) {
      return false;
    }
    List<ColdStart> all = heard.getColdStartsList();
    long compared = all.getLast().getGenerationsOrDefault(self, last(heard));
    if (compared == Lineages.generation(own, self) || compared <= own.getTookPart()) {
      return false;
    }
    // An earlier release keeps no record of those in which its disk was compared.
    Stream<ColdStart> tookPartIn =
        all.stream().filter(start -> start.getGenerationsOrDefault(self, -1) == own.getTookPart());
    long wentOnFrom =
        Stream.concat(own.getColdStartsList().stream(), tookPartIn)
            .filter(start -> passes(logEnd, start))
            .mapToLong(ColdStart::getNumber)
            .max()
            .orElse(0);
    boolean isAncestor =
        wentOnFrom == 0
            ? all.size() < MOST_KEPT
            : all.stream().anyMatch(start -> start.getNumber() == wentOnFrom);
    return !isAncestor
        || all.stream().anyMatch(start -> start.getNumber() > wentOnFrom && passes(logEnd, start));
  }

  private static boolean passes(TermIndex logEnd, ColdStart start) {
    return logEnd.compareTo(Positions.of(start.getLogEnd())) > 0;
  }
}
