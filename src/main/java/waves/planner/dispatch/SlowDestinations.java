package waves.planner.dispatch;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.dispatch.Convergence.Hindrance;
import waves.site.Host;

/**
 * Ends the attempt of a busy guest whose destination carries too little for it to converge, so that
 * it can go to another host. It remembers the hosts that each VM has left, and a VM leaves only a
 * few. Where all are slow, or its source is at fault, it then stays and keeps what it has copied.
 */
final class SlowDestinations {
  /**
   * A host's limit lapses while nothing is copied, so a second parking shows that it was no blip.
   */
  private static final int TELLING_PARKINGS = 2;

  /** Each change of destination sends the guest's memory again. */
  private static final int MOST_LEFT = 2;

  private record Parkings(int count, boolean parked) {}

  private final ClusterView cluster;
  private final SetMultimap<String, String> leftByVm = HashMultimap.create();

  /** By attempt, how often its writes have parked it while its destination was found slow. */
  private Map<Long, Parkings> parkings = Map.of();

  SlowDestinations(ClusterView cluster) {
    this.cluster = cluster;
  }

  boolean wasTooSlow(String vm, Host host) {
    return leftByVm.containsEntry(vm, host.name());
  }

  /** The VM has moved, so a later move of it judges the hosts afresh. */
  void landed(String vm) {
    leftByVm.removeAll(vm);
  }

  /**
   * Adds the attempts that should end now, each with its reason.
   *
   * @param isTied whether a move is meant for its present destination and no other
   */
  void review(
      Collection<CommitGroup> groups,
      Books book,
      Predicate<Migration> isTied,
      Map<Long, String> aborts) {
    Map<Long, Parkings> before = parkings;
    parkings = new HashMap<>();
    for (CommitGroup group : groups) {
      Migration member = group.first();
      if (!group.isLone()
          || group.abandoned() != null
          || !(member.move() instanceof AttemptView move)) {
        continue;
      }
      Host to = move.destination();
      Parkings last = before.getOrDefault(move.attempt(), new Parkings(0, false));
      boolean parked = group.convergence().hindrance() == Hindrance.WRITES;
      boolean news = parked && !last.parked && cluster.slowHosts().containsKey(to.name());
      int count = last.count + (news ? 1 : 0);
      if (count > 0 || parked) {
        parkings.put(move.attempt(), new Parkings(count, parked));
      }
      if (parked
          && count >= TELLING_PARKINGS
          && !isTied.test(member)
          && mayLeave(member, to, book)) {
        leftByVm.put(member.vm().name(), to.name());
        aborts.put(
            move.attempt(),
            "its destination %s is too slow for its writes, and another host can take it"
                .formatted(to.name()));
      }
    }
  }

  private boolean mayLeave(Migration member, Host to, Books book) {
    String vm = member.vm().name();
    return (wasTooSlow(vm, to) || leftByVm.get(vm).size() < MOST_LEFT)
        && book.of(vm)
            .hasRoomFor(
                vm,
                to.hall(),
                host ->
                    !host.name().equals(to.name())
                        && !wasTooSlow(vm, host)
                        && !cluster.slowHosts().containsKey(host.name())
                        && cluster.reachable(host.name()));
  }
}
