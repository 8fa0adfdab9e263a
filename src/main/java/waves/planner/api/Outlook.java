package waves.planner.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.links.LinkState;
import waves.planner.work.Obstacle;
import waves.site.Units;

/**
 * A dispatcher's account of the rest of the night.
 *
 * @param remainingS until the last VM that can move has moved; infinite where there is no room
 * @param requestsS the same for each {@link waves.planner.work.Goal#request} that the plan knows
 * @param wave the one under way, from 1; 0 before there is a plan
 * @param blocked by VM, why it cannot move and what would free it
 * @param unheard by VM, the silent destination that it waits for, as no other has room
 * @param warnings what holds up the whole evacuation, each with the way out
 */
public record Outlook(
    double remainingS,
    Map<String, Double> requestsS,
    int wave,
    int waves,
    List<LinkOutlook> links,
    Map<String, Obstacle> blocked,
    Map<String, String> unheard,
    List<String> warnings,
    Chatter chatter) {

  /** With nothing known of requests or chatter. */
  public Outlook(
      double remainingS,
      int wave,
      int waves,
      List<LinkOutlook> links,
      Map<String, Obstacle> blocked,
      Map<String, String> unheard,
      List<String> warnings) {
    this(remainingS, Map.of(), wave, waves, links, blocked, unheard, warnings, Chatter.NONE);
  }

  /** Until the request's last VM that can move has moved. One with no forecast has the night's. */
  public double remainingS(String request) {
    return requestsS.getOrDefault(request, remainingS);
  }

  /**
   * The traffic between VMs in different halls now, in the migration's direction.
   *
   * @param plannedBytesPerS by the traffic that the present plan was made from
   * @param measuredBytesPerS by the latest flow samples alone; null if there are none
   */
  public record Chatter(double plannedBytesPerS, @Nullable Double measuredBytesPerS) {
    public static final Chatter NONE = new Chatter(0, null);

    public String words() {
      String planned = "%.2f Gbps".formatted(plannedBytesPerS / Units.GBPS);
      return measuredBytesPerS == null
          ? planned + " planned; no flow samples"
          : "%.2f Gbps measured, %s planned".formatted(measuredBytesPerS / Units.GBPS, planned);
    }
  }

  /**
   * One link's load as last measured, and the age of that measurement.
   *
   * @param state the way out, to plan from, and {@code back} the same for the other direction
   * @param countedOut the way out by this leader's own counters, with chatter among its tenants, or
   *     null if it has had none; {@code countedIn} is the same for the way in
   */
  public record LinkOutlook(
      String link,
      double roomBytesPerS,
      double tenantBytesPerS,
      double chatterBytesPerS,
      double countersAgeS,
      LinkState state,
      LinkState back,
      @Nullable LinkState countedOut,
      @Nullable LinkState countedIn) {}

  /**
   * Whether something that a warning names leaves the work with no forecast. A new leader also has
   * none for a moment, but then has no warning either.
   */
  public boolean isStalled() {
    return !Double.isFinite(remainingS) && !warnings.isEmpty();
  }
}
