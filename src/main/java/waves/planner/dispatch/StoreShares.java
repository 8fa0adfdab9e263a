package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.Load;
import waves.planner.Needs;
import waves.planner.Resource;

/**
 * Chooses which moves send references where a shared store cannot serve them all: those that spare
 * the links most for each byte read. The others send their pages, so no move waits for a store.
 */
final class StoreShares {
  /** A move keeps its references until another would gain this many times as much. */
  private static final double KEPT = 1.1;

  /** A move is left reads for this many times its last rate, so that it can speed up. */
  private static final double GROWTH = 1.1;

  /** The memory that each move which could send references was last given rate for. */
  private final Map<Migration, Double> memoryBytesPerS = new HashMap<>();

  private final List<Migration> wanting = new ArrayList<>();

  /** Comes once every encoding has been chosen. */
  void choose(Collection<CommitGroup> groups) {
    wanting.clear();
    for (CommitGroup group : groups) {
      for (Migration member : group.members()) {
        if (member.refers()) {
          wanting.add(member);
        }
      }
    }
    wanting.sort(
        Comparator.comparingDouble(
            member -> -member.gainPerRead() * (member.referred() ? KEPT : 1)));
    var reads = new Load();
    for (Migration member : wanting) {
      Needs ports = member.ports();
      double bytesPerS =
          Math.min(
              ports.topPerS(), GROWTH * ports.packed() * memoryBytesPerS.getOrDefault(member, 0.0));
      if (reads.longestS(ports, Resource.Kind.STORE) < 1) {
        reads.add(ports, bytesPerS);
      } else {
        member.sendPages();
      }
    }
  }

  /** Comes once every rate has been handed out. */
  void served() {
    memoryBytesPerS.clear();
    wanting.forEach(
        member -> memoryBytesPerS.put(member, member.bytesPerS() / member.ports().packed()));
  }
}
