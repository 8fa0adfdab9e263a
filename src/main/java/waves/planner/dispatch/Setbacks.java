package waves.planner.dispatch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView.Split;
import waves.planner.work.Controls;
import waves.planner.work.Obstacle;
import waves.site.Vm;

/**
 * The staged groups that have turned back. Each rests twice as long every time, without end, and
 * one that keeps turning back is blocked meanwhile.
 */
final class Setbacks {
  private static final double FIRST_REST_S = 10;
  private static final int MOST_TURNS = 5;
  private static final double FIRST_BLOCKED_S = 1800;

  /** A blocked group is tried once more as soon as these change. */
  record Circumstances(Controls controls, List<Vm> members) {}

  record Rest(Obstacle why, boolean blocked, double untilS) {}

  private record Setback(int count, long sinceEpochMs, double atS) {}

  private final Map<String, Setback> byGroup = new HashMap<>();
  private final Map<String, Circumstances> blockedIn = new HashMap<>();

  /** To be called for as long as it is on its way back. */
  void turnedBack(Split split, double nowS) {
    Setback last = byGroup.get(split.group());
    int count = last == null ? 1 : last.count + (last.sinceEpochMs == split.sinceEpochMs() ? 0 : 1);
    byGroup.put(split.group(), new Setback(count, split.sinceEpochMs(), nowS));
    blockedIn.remove(split.group());
  }

  /** It has crossed. */
  void forget(String group) {
    byGroup.remove(group);
    blockedIn.remove(group);
  }

  /** Null if the group may be staged. */
  @Nullable Rest rest(String group, Circumstances present, double nowS) {
    Setback last = byGroup.get(group);
    if (last == null) {
      return null;
    }
    boolean blocked = last.count >= MOST_TURNS;
    double restS =
        blocked
            ? Math.scalb(FIRST_BLOCKED_S, last.count - MOST_TURNS)
            : Math.scalb(FIRST_REST_S, last.count - 1);
    if (nowS >= last.atS + restS
        || (blocked && !blockedIn.computeIfAbsent(group, _ -> present).equals(present))) {
      return null;
    }
    String why =
        blocked
            ? ("group %s has been split and has moved back %d times, as a member did not follow;"
                    + " `waves events` says why. It is tried again later, or at once if you change"
                    + " its limits or a budget")
                .formatted(group, last.count)
            : "its group stalled while it was split, moved back, and waits to try again";
    return new Rest(new Obstacle(why, null), blocked, last.atS + restS);
  }
}
