package waves.control.flows;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.proto.FlowSummary;
import waves.control.proto.Listing;
import waves.site.Site;

/**
 * Each host's latest flows, and its guests' addresses. None of it is logged: the agents send a new
 * leader both at once. They stand while a host is out of reach.
 */
public final class FlowSummaries {
  /** The rest of the hosts that were asked together answer within this time. */
  private static final double GATHERING_S = 0.3;

  private static final double LEAST_GAP_S = 1;
  private static final double LONGEST_GAP_S = 1500;

  /** Estimates are spaced in step with their cost. */
  private static final double LEAST_GAP_S_PER_VM = 0.000_1;

  private final Map<String, FlowSummary> summaries = new LinkedHashMap<>();
  private final Map<String, Listing> listings = new LinkedHashMap<>();
  private @Nullable TrafficEstimate estimate;
  private @Nullable Site estimatedSite;
  private Set<String> estimatedHalls = Set.of();
  private double estimatedAtS = Double.NEGATIVE_INFINITY;
  private double newsAtS = Double.POSITIVE_INFINITY;

  /** When a host last sent its first flows. Estimates change most soon after that. */
  private double newcomerAtS;

  public void received(String host, FlowSummary summary, double nowS) {
    if (summary.getFlowsCount() > FlowTable.MOST_FLOWS) {
      return;
    }
    FlowSummary before = summaries.put(host, summary);
    newcomerAtS = before == null ? nowS : newcomerAtS;
    newsAtS = Math.min(newsAtS, nowS);
  }

  public void listed(String host, Listing listing) {
    if (listing.getAnswered()) {
      listings.put(host, listing);
    }
  }

  /** Makes a new {@link #estimate} if one is due. */
  public void review(Site site, double nowS) {
    double leastS = Math.max(LEAST_GAP_S, LEAST_GAP_S_PER_VM * site.vms().size());
    double gapS = Math.max(leastS, Math.min((nowS - newcomerAtS) / 2.5, LONGEST_GAP_S));
    if (nowS >= Math.max(newsAtS + GATHERING_S, estimatedAtS + gapS)) {
      estimatedAtS = nowS;
      newsAtS = Double.POSITIVE_INFINITY;
      estimate = null;
    }
  }

  /** The same object until there is enough news, or another inventory. Null with no summary. */
  public @Nullable TrafficEstimate estimate(Site site) {
    return estimate(site, Set.of());
  }

  /** The same, of the traffic around some halls alone if any are given. */
  @SuppressWarnings("ReferenceEquality") // Comparing inventories would cost as much as they hold.
  public @Nullable TrafficEstimate estimate(Site site, Set<String> halls) {
    if (!summaries.isEmpty()
        && (estimate == null || site != estimatedSite || !halls.equals(estimatedHalls))) {
      estimatedHalls = halls;
      estimatedSite = site;
      estimate = latest(site, halls);
    }
    return estimate;
  }

  /** From all that has come by now. */
  public TrafficEstimate latest(Site site) {
    return latest(site, Set.of());
  }

  private TrafficEstimate latest(Site site, Set<String> halls) {
    return new TrafficEstimate(
        site, halls, new LinkedHashMap<>(listings), new LinkedHashMap<>(summaries));
  }
}
