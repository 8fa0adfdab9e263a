package waves.agent.compression;

import java.util.HashMap;
import java.util.Map;

/** How many cores a host's streams would each need to fill their leases, at each effort. */
final class Demands {
  /** A stream that has compressed nothing for this long needs none. */
  private static final double STALE_S = 0.5;

  /** Cores to fill one or more leases. */
  record Demand(double quick, double usual, double thorough, double utmost) {
    static final Demand NONE = new Demand(0, 0, 0, 0);

    Demand plus(Demand other) {
      return new Demand(
          quick + other.quick,
          usual + other.usual,
          thorough + other.thorough,
          utmost + other.utmost);
    }
  }

  private record Stated(Demand demand, double atS) {}

  private final Map<EffortChooser, Stated> byStream = new HashMap<>();

  /** Takes one stream's demand, and returns that of them all. */
  synchronized Demand state(EffortChooser stream, Demand demand, double nowS) {
    byStream.put(stream, new Stated(demand, nowS));
    byStream.values().removeIf(stated -> nowS - stated.atS() > STALE_S);
    return byStream.values().stream().map(Stated::demand).reduce(Demand.NONE, Demand::plus);
  }
}
