package waves.control.leader;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import waves.planner.Impediments.Impediment;
import waves.planner.Obstacle;
import waves.site.Shell;

/**
 * Destinations that have failed since they last took a guest. One failure may be the guest's fault,
 * so a host is closed only once several guests have failed there, one of them has moved elsewhere,
 * or it has never started any.
 */
final class FailingHosts {
  private static final int MOST_GUESTS = 3;
  private static final int MOST_FAILURES = 2;
  private static final int MOST_FAILED_STARTS = 3;

  /** Or a few faulty guests would end each trial before a sound one had been tried. */
  private static final double HEAD_START_S = 10;

  private static final class Streak {
    final Set<String> vms = new HashSet<>();
    final Probation probation = new Probation();
    int failures;
    double headStartEndsAtS = Double.NEGATIVE_INFINITY;
    String reason = "";
  }

  private final Map<String, Streak> streaks = new TreeMap<>();

  /** The hosts that have taken a guest in this term. */
  private final Set<String> proven = new HashSet<>();

  private final Runnable onChange;
  private double tickedAtS = Double.NEGATIVE_INFINITY;

  FailingHosts(Runnable onChange) {
    this.onChange = onChange;
  }

  /**
   * Notes a failure. One to start a guest ends the host's trial. One to load a guest that has
   * failed there before does not, since that is more often the guest's fault.
   *
   * @param receivesOthers the host has started another guest, which is still on its way
   */
  void failed(
      String host, String vm, String reason, boolean started, boolean receivesOthers, double nowS) {
    Streak streak = streaks.computeIfAbsent(host, _ -> new Streak());
    streak.failures++;
    streak.reason = reason;
    boolean enough = streak.vms.add(vm) && streak.vms.size() >= MOST_GUESTS;
    boolean neverWorked = streak.failures >= MOST_FAILED_STARTS && !proven.contains(host);
    if ((enough || (!started && (streak.probation.onTrial() || neverWorked))) && !receivesOthers) {
      close(host, streak, nowS);
    }
  }

  void landed(String vm, String destination, double nowS) {
    proven.add(destination);
    forget(destination);
    streaks.forEach((host, streak) -> {
      if (streak.vms.contains(vm) && streak.failures >= MOST_FAILURES) {
        close(host, streak, nowS);
      }
    });
  }

  private void close(String host, Streak streak, double nowS) {
    if (!streak.probation.inForce()) {
      String reason =
          "%s has failed to take a guest %d times running; the last time, %s; mend it, and reopen it"
              .formatted(host, streak.failures, streak.reason);
      var obstacle = new Obstacle(reason, Shell.command("waves cordon --undo", host));
      streak.probation.impose(obstacle, Probation.SHORTEST_S, nowS);
      onChange.run();
    }
  }

  /** Whether a trial has just begun, in which guests that have not failed there go first. */
  boolean prefersOthersTo(String vm, String host) {
    Streak streak = streaks.get(host);
    return streak != null && tickedAtS < streak.headStartEndsAtS && streak.vms.contains(vm);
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
    for (Streak streak : streaks.values()) {
      if (streak.probation.isTrialDue(nowS) && streak.probation.beginTrial()) {
        streak.headStartEndsAtS = nowS + HEAD_START_S;
        onChange.run();
      }
    }
  }

  Map<String, Impediment> impediments() {
    Map<String, Impediment> found = new TreeMap<>();
    streaks.forEach((host, streak) -> found.compute(host, (_, _) -> streak.probation.impediment()));
    return found;
  }
}
