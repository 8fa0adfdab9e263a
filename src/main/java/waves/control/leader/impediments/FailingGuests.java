package waves.control.leader.impediments;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/**
 * Guests whose attempts a hypervisor or a stream has ended since they last moved. The fault may lie
 * with one destination, so a guest is given up only once others have been tried, if there are any.
 */
final class FailingGuests {
  private static final int FAILURES_BEFORE_DIVERTING = 2;
  private static final int LEAST_FAILURES = 3;
  private static final int MOST_DESTINATIONS = 3;
  private static final int MOST_FAILURES = 6;

  /** The other hosts' room may all be promised, so a guest waits for it no longer than this. */
  private static final double DIVERTED_S = 20;

  /** Where else a guest could go. */
  interface Alternatives {
    /** Whether an open host that passes the test has room for the VM. */
    boolean exist(String vm, Predicate<String> hosts);
  }

  /** The end of a move at which it failed. */
  enum End {
    SOURCE,
    DESTINATION
  }

  /** How far a move had come when it failed. */
  enum Reached {
    FIRST_ROUND,
    WHOLE_COPY,
    COMMIT
  }

  private record Failure(String destination, End end, Reached reached) {}

  private static final class Streak {
    final List<Failure> latest = new ArrayList<>();
    final Probation probation = new Probation();
    final Multiset<String> refusers = HashMultiset.create();
    int failures;
    boolean suspect;
    double divertedUntilS = Double.NEGATIVE_INFINITY;

    boolean hasTried(String host) {
      return latest.stream().anyMatch(failure -> failure.destination.equals(host));
    }
  }

  private final Map<String, Streak> streaks = new TreeMap<>();
  private final FailingHosts hosts;
  private final Alternatives alternatives;
  private final Runnable onChange;
  private double tickedAtS = Double.NEGATIVE_INFINITY;

  FailingGuests(FailingHosts hosts, Alternatives alternatives, Runnable onChange) {
    this.hosts = hosts;
    this.alternatives = alternatives;
    this.onChange = onChange;
  }

  /** Notes a failure. One that came after a whole copy is dear to try again. */
  void failed(String vm, String destination, End end, String reason, Reached reached, double nowS) {
    Streak streak = streaks.computeIfAbsent(vm, _ -> new Streak());
    streak.failures++;
    if (streak.latest.size() == MOST_FAILURES) {
      streak.latest.removeFirst();
    }
    streak.latest.add(new Failure(destination, end, reached));
    if (end == End.DESTINATION) {
      streak.refusers.add(destination);
    }
    if (streak.failures < FAILURES_BEFORE_DIVERTING) {
      return;
    }
    boolean diverted = divert(vm, streak, nowS);
    List<Failure> own =
        streak.latest.stream().filter(one -> !hosts.takesTheBlame(one.destination)).toList();
    // A guest's own fault shows at the same end and stage each time, and unrelated faults seldom
    // do.
    List<String> alike =
        own.stream()
            .filter(one -> one.end == end && one.reached == reached)
            .map(Failure::destination)
            .toList();
    if (streak.probation.onTrial()
        || own.size() == MOST_FAILURES
        || Set.copyOf(alike).size() >= MOST_DESTINATIONS
        || (alike.size() >= LEAST_FAILURES && !diverted)) {
      String why =
          "it has failed %d times; the last time, on its way to %s, %s; %s"
              .formatted(streak.failures, destination, reason, GuestCheck.REMEDY);
      streak.probation.impose(
          new Obstacle(why, Shell.command("waves move", vm)),
          reached == Reached.FIRST_ROUND ? Probation.SHORTEST_S : Probation.LONGEST_S,
          nowS);
      onChange.run();
    }
  }

  private boolean divert(String vm, Streak streak, double nowS) {
    boolean possible = alternatives.exist(vm, host -> !streak.hasTried(host));
    streak.divertedUntilS = possible ? nowS + DIVERTED_S : Double.NEGATIVE_INFINITY;
    return possible;
  }

  /** Whether the guest has failed on its way to this host, and should now try another. */
  boolean shuns(String vm, String host) {
    Streak streak = streaks.get(vm);
    return streak != null && tickedAtS < streak.divertedUntilS && streak.hasTried(host);
  }

  /** Whether this host keeps failing the guest, and there is one that has never done so. */
  boolean isRefusedBy(String vm, String host) {
    return streaks.get(vm) instanceof Streak streak
        && streak.refusers.count(host) >= FAILURES_BEFORE_DIVERTING
        && alternatives.exist(vm, other -> !streak.refusers.contains(other));
  }

  /** The host has taken a guest, so those that failed there before were at fault themselves. */
  void vindicated(String host) {
    streaks.values().forEach(streak -> streak.suspect |= streak.hasTried(host));
  }

  /** Whether the guest's failures say nothing against a host. */
  boolean isSuspect(String vm) {
    Streak streak = streaks.get(vm);
    return streak != null && (streak.suspect || streak.probation.onTrial());
  }

  /** Gives another try to those of the guests that were given up. */
  void retry(Predicate<String> vms, double nowS) {
    streaks.forEach((vm, streak) -> {
      if (vms.test(vm)) {
        beginTrial(vm, streak, nowS);
      }
    });
  }

  /** The same for those that have failed on their way to this host. */
  void retryThoseOf(String host, double nowS) {
    streaks.forEach((vm, streak) -> {
      streak.refusers.setCount(host, 0);
      if (streak.latest.removeIf(failure -> failure.destination.equals(host))) {
        beginTrial(vm, streak, nowS);
      }
    });
  }

  private void beginTrial(String vm, Streak streak, double nowS) {
    if (streak.probation.beginTrial()) {
      divert(vm, streak, nowS);
      onChange.run();
    }
  }

  void forget(String vm) {
    Streak streak = streaks.remove(vm);
    if (streak != null && streak.probation.impediment() != null) {
      onChange.run();
    }
  }

  Set<String> names() {
    return Set.copyOf(streaks.keySet());
  }

  void tick(double nowS) {
    tickedAtS = nowS;
    streaks.forEach((vm, streak) -> {
      if (streak.probation.isTrialDue(nowS)) {
        beginTrial(vm, streak, nowS);
      }
    });
  }

  Map<String, Impediment> impediments() {
    Map<String, Impediment> found = new TreeMap<>();
    streaks.forEach((vm, streak) -> found.compute(vm, (_, _) -> streak.probation.impediment()));
    return found;
  }
}
