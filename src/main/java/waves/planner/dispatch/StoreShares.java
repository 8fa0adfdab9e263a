package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.cost.Allocator;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.SharedResource;

/**
 * Chooses which moves send references where a shared store cannot serve them all: those that spare
 * the links most for each byte read. A few more that spare above the average wait for it, unless
 * they have a window to keep. The others fill the links with their pages.
 * journal/references-planning.md has the measurements.
 */
final class StoreShares {
  /** A move keeps its references until another would gain this many times as much. */
  private static final double KEPT = 1.1;

  /** A move sends references only if the store has this share of the rate that it could use. */
  private static final double LEAST_SHARE = 0.5;

  /** Moves wait for a store until it is asked for this many times its rate. */
  private static final double MOST_ASKED = 3;

  /** For each move of the last round, the memory that its hosts and racks had rate for. */
  private final Map<Migration, Double> memoryBytesPerS = new HashMap<>();

  private final List<Migration> wanting = new ArrayList<>();

  /** Over all the moves that have wanted references. */
  private final DoubleSummaryStatistics gains = new DoubleSummaryStatistics();

  /** Comes once every encoding has been chosen. */
  void choose(Collection<CommitGroup> groups) {
    wanting.clear();
    for (CommitGroup group : groups) {
      for (Migration member : group.members()) {
        if (member.refers()) {
          wanting.add(member);
          if (!memoryBytesPerS.containsKey(member)) {
            gains.accept(member.gainPerRead());
          }
        }
      }
    }
    wanting.sort(
        Comparator.comparingDouble(
            member -> -member.gainPerRead() * (member.referred() ? KEPT : 1)));
    var asked = new Load();
    wanting.forEach(member -> choose(member, asked));
  }

  private void choose(Migration member, Load asked) {
    ResourceCosts ports = member.ports();
    double bytesPerS =
        Math.min(
            ports.topPerS(),
            ports.packed() * memoryBytesPerS.getOrDefault(member, Double.POSITIVE_INFINITY));
    boolean waits =
        member.gainPerRead() > KEPT * gains.getAverage() && member.vm().rules().notAfter() == null;
    asked.add(ports, LEAST_SHARE * bytesPerS);
    boolean served = asked.longestS(ports, SharedResource.Kind.STORE) < (waits ? MOST_ASKED : 1);
    asked.add(ports, -LEAST_SHARE * bytesPerS);
    if (!served) {
      member.sendPages();
    } else if (member.bytesPerS() > 0 || (waits && member.schedule().wantedBytesPerS() > 0)) {
      asked.add(ports, bytesPerS);
    }
  }

  /** Comes once every rate has been handed out. */
  void served(Allocator allocator) {
    memoryBytesPerS.clear();
    for (Migration member : wanting) {
      ResourceCosts ports = member.ports();
      double moreBytesPerS = Double.POSITIVE_INFINITY;
      for (int i = 0; i < ports.size(); i++) {
        if (ports.resource(i).kind() != SharedResource.Kind.STORE) {
          moreBytesPerS =
              Math.min(moreBytesPerS, allocator.free(ports.resource(i)) / ports.cost(i));
        }
      }
      memoryBytesPerS.put(member, (member.bytesPerS() + moreBytesPerS) / ports.packed());
    }
  }
}
