package waves.planner.room;

import java.util.Arrays;
import java.util.List;
import waves.planner.room.ChatterMeter.LinkLoad;

/**
 * The rise in load that all links share. Chatter spreads over the links by their capacity, so it
 * has grown by no more than the link shows whose tenants seem closest to their lowest.
 */
final class CommonRise {
  private double[] capacitiesBytesPerS = {};

  /** For each link, the least share of it that tenants have had. */
  private double[] lowestShares = {};

  /** The most chatter that there can be beyond the given. Unbounded if the links have changed. */
  double bytesPerS(List<LinkLoad> links, double chatterBytesPerS) {
    double least = Double.POSITIVE_INFINITY;
    if (Arrays.equals(capacities(links), capacitiesBytesPerS)) {
      double[] shares = tenantShares(links, chatterBytesPerS);
      for (int i = 0; i < shares.length; i++) {
        least = Math.min(least, shares[i] - lowestShares[i]);
      }
    }
    return Math.max(0, least) * capacity(links);
  }

  /** Takes the links' loads, and the chatter that is thought to be in them. */
  void follow(List<LinkLoad> links, double chatterBytesPerS) {
    double[] shares = tenantShares(links, chatterBytesPerS);
    if (Arrays.equals(capacities(links), capacitiesBytesPerS)) {
      Arrays.setAll(shares, i -> Math.min(shares[i], lowestShares[i]));
    }
    capacitiesBytesPerS = capacities(links);
    lowestShares = shares;
  }

  private static double[] tenantShares(List<LinkLoad> links, double chatterBytesPerS) {
    double chatterShare = chatterBytesPerS / capacity(links);
    return links.stream()
        .mapToDouble(link -> link.bytesPerS() / link.capacityBytesPerS() - chatterShare)
        .toArray();
  }

  private static double[] capacities(List<LinkLoad> links) {
    return links.stream().mapToDouble(LinkLoad::capacityBytesPerS).toArray();
  }

  private static double capacity(List<LinkLoad> links) {
    return Arrays.stream(capacities(links)).sum();
  }
}
