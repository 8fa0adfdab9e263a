package waves.agent.compression;

import java.util.HashMap;
import java.util.Map;

/** How many cores a host's streams would each need to fill their leases, at either effort. */
final class Demands {
  /** A stream that has compressed nothing for this long needs none. */
  private static final double STALE_S = 0.5;

  /** Cores to fill one or more leases. */
  record Demand(double usual, double thorough) {}

  private record Stated(Demand demand, double atS) {}

  private final Map<EffortChooser, Stated> byStream = new HashMap<>();

  /** Takes one stream's demand, and returns that of them all. */
  synchronized Demand state(EffortChooser stream, Demand demand, double nowS) {
    byStream.put(stream, new Stated(demand, nowS));
    byStream.values().removeIf(stated -> nowS - stated.atS() > STALE_S);
    double usual = 0;
    double thorough = 0;
    for (Stated stated : byStream.values()) {
      usual += stated.demand().usual();
      thorough += stated.demand().thorough();
    }
    return new Demand(usual, thorough);
  }
}
