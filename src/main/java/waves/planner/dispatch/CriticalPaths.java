package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.links.Topology;
import waves.site.HallPair;

/**
 * A {@link CriticalPath} for each set of hall pairs that share links. Moves that share none, such
 * as those within a hall, end in their own time.
 */
final class CriticalPaths {
  private final ClusterView cluster;
  private final Bandwidth bandwidth;
  private final MoveQueue queue;
  private final Sampler sampler;
  private final List<CriticalPath> all = new ArrayList<>();

  CriticalPaths(ClusterView cluster, Bandwidth bandwidth, MoveQueue queue, Sampler sampler) {
    this.cluster = cluster;
    this.bandwidth = bandwidth;
    this.queue = queue;
    this.sampler = sampler;
  }

  CriticalPath of(HallPair halls) {
    for (CriticalPath path : all) {
      if (path.pairs().contains(halls)) {
        return path;
      }
    }
    all.add(open(Set.of(halls)));
    return all.getLast();
  }

  private CriticalPath open(Set<HallPair> pairs) {
    return new CriticalPath(pairs, cluster, bandwidth, queue, sampler);
  }

  void adopt(Plan plan) {
    List<CriticalPath> before = List.copyOf(all);
    all.clear();
    for (Set<HallPair> pairs : sharingLinks()) {
      all.add(
          before.stream()
              .filter(path -> path.pairs().equals(pairs))
              .findAny()
              .orElseGet(() -> open(pairs)));
      all.getLast().recountSoon(plan.busyS(pairs::contains));
    }
  }

  private List<Set<HallPair>> sharingLinks() {
    Topology topology = bandwidth.usable().topology();
    List<Set<HallPair>> sets = new ArrayList<>();
    for (HallPair halls :
        queue.lines().keySet().stream().map(MoveQueue.Line::halls).distinct().toList()) {
      Set<HallPair> joined = new LinkedHashSet<>(List.of(halls));
      sets.removeIf(set ->
          set.stream().anyMatch(other -> topology.compete(halls, other)) && joined.addAll(set));
      sets.add(joined);
    }
    return sets;
  }

  void review(Collection<CommitGroup> groups, double nowS) {
    groups.forEach(group -> of(group.halls()));
    all.forEach(path -> path.review(groups, nowS));
  }

  /** The longest of their times. */
  double longestS(ToDoubleFunction<CriticalPath> timeS) {
    return all.stream().mapToDouble(timeS).max().orElse(0);
  }

  List<QueueEntry> pressing() {
    return all.stream().flatMap(path -> path.pressing().stream()).toList();
  }
}
