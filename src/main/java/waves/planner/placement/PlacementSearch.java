package waves.planner.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.planner.cost.PlanningJob;
import waves.planner.cost.PlanningJob.PlannedMove;

/**
 * Tries every way to place a few VMs, where {@link Placement} has left some out. The VM with the
 * fewest hosts left chooses next. No search is quick for every site, so this one gives up in time.
 */
final class PlacementSearch {
  private static final long MOST_TRIALS = 200_000;

  private record Seeker(PlanningJob job, PlannedMove move, List<HostCapacity> hosts) {}

  private final Destinations book;
  private final Map<PlanningJob, String> halls = new HashMap<>();
  private long trialsLeft = MOST_TRIALS;

  private PlacementSearch(Destinations book) {
    this.book = book;
  }

  /** Whether the jobs are so few that the search could come to its end. */
  static boolean suits(Destinations book, List<PlanningJob> jobs) {
    long vms = 0;
    long choices = 0;
    for (PlanningJob job : jobs) {
      long own = job.moves.stream().filter(move -> !book.isPinned(move.vm)).count();
      vms += own;
      choices += own * job.halls.stream().mapToLong(hall -> book.hall(hall).size()).sum();
    }
    return (double) vms * choices <= MOST_TRIALS;
  }

  /**
   * Books all the jobs, none of which has a host yet, or else changes nothing. No VM gets a host
   * that is too slow for it, unless all are.
   */
  static boolean place(Destinations book, List<PlanningJob> jobs) {
    return new PlacementSearch(book).placeAll(jobs);
  }

  /** Whether the search runs out of trials before it finds a placement or rules all out. */
  static boolean givesUp(Destinations book, List<PlanningJob> jobs) {
    var search = new PlacementSearch(book);
    return !search.placeAll(jobs) && search.trialsLeft <= 0;
  }

  private boolean placeAll(List<PlanningJob> jobs) {
    List<Seeker> seekers = new ArrayList<>();
    for (PlanningJob job : jobs) {
      job.moves.stream()
          .filter(move -> !book.isPinned(move.vm))
          .forEach(move -> seekers.add(new Seeker(job, move, hosts(book, job, move))));
    }
    seekers.sort(Comparator.comparingLong(seeker -> -seeker.move.vm.roomBytes()));
    boolean placed = addsUp(seekers) && place(seekers);
    halls.forEach((job, hall) -> job.hall = hall);
    return placed;
  }

  /** Whether each of its VMs has some host, while no other is planned anywhere. */
  static boolean mayFit(Destinations book, PlanningJob job) {
    return job.moves.stream()
        .allMatch(move -> book.isPinned(move.vm) || !hosts(book, job, move).isEmpty());
  }

  /** Those of the hall that it was dealt come first, and of those the fastest. */
  private static List<HostCapacity> hosts(Destinations book, PlanningJob job, PlannedMove move) {
    List<HostCapacity> all =
        job.halls.stream()
            .flatMap(hall -> book.hall(hall).stream())
            .filter(capacity -> capacity.fits(move.vm))
            .sorted(
                Comparator.<HostCapacity, Boolean>comparing(
                        one -> !one.host.hall().equals(job.hall))
                    .thenComparingDouble(one -> -one.host.migrationBytesPerS()))
            .toList();
    double needed = Placement.neededBytesPerS(job, move);
    List<HostCapacity> fast =
        all.stream().filter(one -> one.host.migrationBytesPerS() >= needed).toList();
    return fast.isEmpty() ? all : fast;
  }

  private static boolean addsUp(List<Seeker> seekers) {
    List<HostCapacity> hosts =
        seekers.stream().flatMap(seeker -> seeker.hosts.stream()).distinct().toList();
    return seekers.stream().mapToLong(seeker -> seeker.move.vm.roomBytes()).sum()
        <= hosts.stream().mapToLong(HostCapacity::freeBytes).sum();
  }

  private boolean place(List<Seeker> waiting) {
    List<Seeker> others = new ArrayList<>(waiting.stream().map(this::narrowed).toList());
    if (!(others.stream().min(Comparator.comparingInt(one -> one.hosts.size())).orElse(null)
        instanceof Seeker next)) {
      return true;
    }
    others.remove(next);
    boolean choosesHall = !halls.containsKey(next.job);
    for (int i = 0; i < next.hosts.size() && trialsLeft > 0; i++) {
      book.plan(next.move.vm, next.hosts.get(i));
      halls.put(next.job, next.hosts.get(i).host.hall());
      if (place(others)) {
        return true;
      }
      book.drop(next.move.vm);
    }
    if (choosesHall) {
      halls.remove(next.job);
    }
    return false;
  }

  private Seeker narrowed(Seeker seeker) {
    trialsLeft -= seeker.hosts.size();
    String hall = halls.get(seeker.job);
    List<HostCapacity> left = new ArrayList<>(seeker.hosts);
    left.removeIf(
        one -> (hall != null && !hall.equals(one.host.hall())) || !one.fits(seeker.move.vm));
    return new Seeker(seeker.job, seeker.move, left);
  }
}
