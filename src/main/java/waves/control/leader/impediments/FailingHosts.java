package waves.control.leader.impediments;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.planner.cost.Impediments.Impediment;
import waves.planner.work.Obstacle;
import waves.site.Shell;

/**
 * Destinations that have failed since they last took a guest. A few failures may be the guests'
 * fault, so they only put a host in doubt: it is offered other guests, and is closed if many fail
 * too. If no other comes, it is closed only if it has never taken a guest.
 *
 * <p>No number of failures shows whose fault they are. So a closed host is called failing only once
 * it has lost a guest, cannot start an empty one, or one that failed there has landed elsewhere.
 */
final class FailingHosts {
  private static final int GUESTS_TO_DOUBT = 3;
  private static final int GUESTS_TO_CLOSE = 6;
  private static final int MOST_FAILURES = 2;
  private static final int MOST_FAILED_STARTS = 3;

  /** Or a few faulty guests would end each trial before a sound one had been tried. */
  private static final double HEAD_START_S = 10;

  /** How far a failed attempt had come. */
  enum Failure {
    START,
    /** A guest with no device would not start either. */
    EMPTY_START,
    LOAD,
    /** The guest was lost after its commit, which is too dear to try on many. */
    RESUME
  }

  /** What the log says of a host. */
  interface Records {
    boolean hasTakenAGuest(String host);

    boolean isReceiving(String host);
  }

  private static final class Streak {
    final Set<String> vms = new HashSet<>();
    final Probation probation = new Probation();
    int failures;
    int failedEmptyStarts;
    boolean lostAGuest;
    boolean landedElsewhere;
    boolean doubted;
    double headStartEndsAtS = Double.NEGATIVE_INFINITY;
    String reason = "";

    boolean isAtFault() {
      return lostAGuest || landedElsewhere || startsNothing();
    }

    boolean startsNothing() {
      return failedEmptyStarts >= MOST_FAILURES;
    }

    Obstacle obstacle(String host) {
      String words =
          isAtFault()
              ? "%s has failed to take a guest %d times running; the last time, %s; mend it, and"
                  + " reopen it"
              : "moves to %s have failed %d times running, by its fault or their guests'; the last"
                  + " time, %s; it is tried again later, or when you reopen it";
      return new Obstacle(
          words.formatted(host, failures, reason), Shell.command("waves cordon --undo", host));
    }

    boolean isConclusive() {
      return lostAGuest || startsNothing() || vms.size() >= GUESTS_TO_CLOSE;
    }
  }

  private final Map<String, Streak> streaks = new TreeMap<>();

  /** The guests that have failed on a host which takes others, since they last moved. */
  private final Set<String> faulty = new HashSet<>();

  private final Records records;
  private final Runnable onChange;
  private double tickedAtS = Double.NEGATIVE_INFINITY;

  FailingHosts(Records records, Runnable onChange) {
    this.records = records;
    this.onChange = onChange;
  }

  /**
   * Notes a failure. One to start a guest ends the host's trial. One to load a guest that has
   * failed there before does not, since that is more often the guest's fault. A host that is not
   * known to be at fault is tried on as many new guests as first closed it.
   *
   * @param receivesOthers the host has started another guest, which is still on its way
   */
  void failed(
      String host, String vm, String reason, Failure failure, boolean receivesOthers, double nowS) {
    Streak streak = streaks.computeIfAbsent(host, _ -> new Streak());
    streak.failures++;
    streak.reason = reason;
    streak.lostAGuest |= failure == Failure.RESUME;
    streak.failedEmptyStarts += failure == Failure.EMPTY_START ? 1 : 0;
    if (streak.startsNothing() && !receivesOthers) {
      streak.vms.add(vm);
      close(host, streak, nowS);
      return;
    }
    boolean proven = records.hasTakenAGuest(host);
    if (proven) {
      faulty.add(vm);
    }
    boolean first = streak.vms.add(vm);
    if (first
        && streak.probation.onTrial()
        && !streak.isAtFault()
        && streak.vms.size() % GUESTS_TO_CLOSE != 0) {
      return;
    }
    boolean enough = first && streak.vms.size() >= GUESTS_TO_DOUBT;
    boolean neverWorked =
        streak.failures >= MOST_FAILED_STARTS && !proven && !faulty.containsAll(streak.vms);
    if ((enough || (failure != Failure.LOAD && (streak.probation.onTrial() || neverWorked)))
        && !receivesOthers) {
      doubt(host, streak, nowS);
    }
  }

  void landed(String vm, String destination, double nowS) {
    if (streaks.get(destination) instanceof Streak own) {
      faulty.addAll(own.vms);
    }
    faulty.remove(vm);
    forget(destination);
    streaks.forEach((host, streak) -> {
      if (streak.vms.contains(vm) && !streak.landedElsewhere) {
        streak.landedElsewhere = true;
        if (streak.probation.impediment() != null) {
          onChange.run();
        }
      }
      if (streak.vms.contains(vm) && streak.failures >= MOST_FAILURES) {
        doubt(host, streak, nowS);
      }
    });
  }

  private void doubt(String host, Streak streak, double nowS) {
    if (streak.isConclusive() || streak.probation.impediment() != null) {
      close(host, streak, nowS);
    } else if (!streak.doubted) {
      streak.doubted = true;
      streak.headStartEndsAtS = nowS + HEAD_START_S;
    }
  }

  /** Whether only its guests are known to be at fault. */
  private boolean isExcused(String host, Streak streak) {
    return !streak.isConclusive()
        && (records.hasTakenAGuest(host) || faulty.containsAll(streak.vms));
  }

  private void close(String host, Streak streak, double nowS) {
    streak.doubted = false;
    if (!streak.probation.inForce()) {
      streak.probation.impose(streak.obstacle(host), Probation.SHORTEST_S, nowS);
      onChange.run();
    }
  }

  /**
   * Whether the host is in doubt or newly on trial, when guests that have not failed there go
   * first.
   */
  boolean prefersOthersTo(String vm, String host) {
    Streak streak = streaks.get(host);
    return streak != null
        && (streak.doubted || tickedAtS < streak.headStartEndsAtS)
        && streak.vms.contains(vm);
  }

  /** Whether failures there are not held against their guests. */
  boolean takesTheBlame(String host) {
    return streaks.get(host) instanceof Streak streak
        && (streak.doubted || streak.probation.inForce());
  }

  boolean isClosed(String host) {
    Streak streak = streaks.get(host);
    return streak != null && streak.probation.inForce();
  }

  void forget(String host) {
    Streak streak = streaks.remove(host);
    if (streak != null && streak.probation.impediment() != null) {
      onChange.run();
    }
  }

  Set<String> names() {
    return Set.copyOf(streaks.keySet());
  }

  void tick(double nowS) {
    tickedAtS = nowS;
    for (String host : List.copyOf(streaks.keySet())) {
      Streak streak = requireNonNull(streaks.get(host));
      if (streak.doubted && nowS >= streak.headStartEndsAtS && !records.isReceiving(host)) {
        streak.doubted = false;
        if (!isExcused(host, streak)) {
          close(host, streak, nowS);
        }
      } else if (streak.probation.impediment() != null && isExcused(host, streak)) {
        forget(host);
      } else if (streak.probation.isTrialDue(nowS) && streak.probation.beginTrial()) {
        streak.headStartEndsAtS = nowS + HEAD_START_S;
        onChange.run();
      }
    }
  }

  Map<String, Impediment> impediments() {
    Map<String, Impediment> found = new TreeMap<>();
    streaks.forEach((host, streak) -> {
      if (streak.probation.impediment() != null) {
        found.put(
            host,
            new Impediment(streak.obstacle(host), streak.probation.onTrial(), streak.isAtFault()));
      }
    });
    return found;
  }
}
