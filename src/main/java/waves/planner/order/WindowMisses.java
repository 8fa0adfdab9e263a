package waves.planner.order;

import org.jspecify.annotations.Nullable;
import waves.planner.cost.PlanningJob;
import waves.planner.work.Obstacle;
import waves.site.SwitchWindow;

/** Says why a window cannot be kept, for the plan and for the night. */
public final class WindowMisses {
  private WindowMisses() {}

  /**
   * Why a unit cannot switch over in its window, however it is served; null if it can.
   *
   * @param neededS from that time, the least that it needs
   */
  public static @Nullable Obstacle hopeless(SwitchWindow window, long epochMs, double neededS) {
    if (window.opensEpochMs() == Double.POSITIVE_INFINITY) {
      return new Obstacle(
          "its not_before counts from an evacuation, and none has been asked for; evacuate, or give"
              + " a date",
          null);
    } else if (window.opensEpochMs() >= window.closesEpochMs()) {
      return new Obstacle(
          "its window is empty, as a not_before of it or its group is no earlier than a not_after;"
              + " change one in vms.csv",
          null);
    } else if (window.closesInS(epochMs) >= Math.max(neededS, window.opensInS(epochMs))) {
      return null;
    }
    return missed(
        window,
        window.closesEpochMs() <= (double) epochMs
            ? "has passed"
            : "leaves too little time for its copy"
                + (window.splitMs() > 0 ? " and max_split_s, as it must be staged" : "")
                + (window.reserveMs() > 0 ? ", and for copying a lost member again" : ""));
  }

  /** For a group that was found split. No move passes the opening of a window, even for that. */
  public static Obstacle opensTooLate(String group, String opens) {
    return new Obstacle(
        "group %s is split, and its window opens at %s, too late to be whole within max_split_s; put not_before earlier in vms.csv"
            .formatted(group, opens),
        null);
  }

  static Obstacle crowdedOut(PlanningJob job) {
    return missed(
        job.window,
        "is forecast to be too short for it behind the moves that come first, though it will be"
            + " tried");
  }

  private static Obstacle missed(SwitchWindow window, String how) {
    return new Obstacle(
        "its window, which ends at %s, %s; put not_after later in vms.csv"
            .formatted(SwitchWindow.words(window.closesEpochMs()), how),
        null);
  }
}
