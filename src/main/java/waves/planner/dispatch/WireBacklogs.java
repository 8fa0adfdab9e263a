package waves.planner.dispatch;

import java.util.Map;
import waves.planner.cost.Load;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.cost.SharedResource;
import waves.planner.cost.SharedResource.Kind;

/** What each host and rack has yet to carry on the wire, as last counted. */
final class WireBacklogs {
  /**
   * A host that holds one stream at most cannot make up lost time, so it gets this much in hand.
   */
  private static final double NARROW_SLIP = 1.3;

  /**
   * A guest goes uncompressed while at least this share of what it has left should. That share then
   * falls, so a guest that only partly fits its source's cores alternates between the two.
   */
  private static final double RAW_FROM = 0.5;

  private Resources resources = new Resources();
  private Load left = new Load();
  private Map<String, Double> rawShares = Map.of();

  /** A port that needs this long has no rate to waste. */
  private double criticalS = Double.POSITIVE_INFINITY;

  /** Changes to a new plan's resources, of which nothing has been counted. */
  void use(Resources planned) {
    resources = planned;
    left = new Load();
  }

  /** Puts a count in force. */
  void adopt(Load counted, double criticalFromS) {
    left = counted;
    criticalS = criticalFromS;
  }

  /** How long a move's busier host may well take, by that count. */
  static double hostS(Load count, ResourceCosts ports) {
    double longestS = 0;
    for (int i = 0; i < ports.size(); i++) {
      longestS = Math.max(longestS, hostS(count, ports, i));
    }
    return longestS;
  }

  private static double hostS(Load count, ResourceCosts ports, int i) {
    SharedResource port = ports.resource(i);
    double slip = port.perS() / ports.cost(i) <= ports.streamPerS() ? NARROW_SLIP : 1;
    return port.isOfHost() ? slip * count.seconds(port) : 0;
  }

  /** How long the busiest of a move's ports that have less than this to carry needs for it. */
  double longestS(ResourceCosts ports, double belowBytes) {
    double longestS = 0;
    for (int i = 0; i < ports.size(); i++) {
      if (left.of(ports.resource(i)) < belowBytes) {
        longestS = Math.max(longestS, left.seconds(ports.resource(i)));
      }
    }
    return longestS;
  }

  /** Whether some host or rack of a move has no rate to waste. */
  boolean isCritical(ResourceCosts ports) {
    return portsBusyFor(ports, criticalS) > 0;
  }

  /** Whether the move is compressed by cores that have work for all the time that is left. */
  boolean hasScarceCores(ResourceCosts ports) {
    return ports.isCompressed() && left.seconds(ports.sourceCores()) >= criticalS;
  }

  boolean hasCriticalHost(ResourceCosts ports) {
    return hostsBusyFor(ports, criticalS) > 0;
  }

  /**
   * How many of a move's ports need at least this long. Its racks count as one, or it would park
   * the moves that feed the same rack from elsewhere.
   */
  int portsBusyFor(ResourceCosts ports, double seconds) {
    return hostsBusyFor(ports, seconds) + (rackS(ports) >= seconds ? 1 : 0);
  }

  int hostsBusyFor(ResourceCosts ports, double seconds) {
    int busy = 0;
    for (int i = 0; i < ports.size(); i++) {
      busy += ports.resource(i).isOfHost() && hostS(left, ports, i) >= seconds ? 1 : 0;
    }
    return busy;
  }

  /** How long a move's busier rack needs. */
  double rackS(ResourceCosts ports) {
    return left.longestS(ports, Kind.RACK);
  }

  /** Puts a choice of {@link RawShares} in force, and returns whether it differs from the last. */
  boolean sendRaw(Map<String, Double> sharesByVm) {
    boolean differs = !sharesByVm.equals(rawShares);
    rawShares = sharesByVm;
    return differs;
  }

  double rawShare(String vm) {
    return rawShares.getOrDefault(vm, 0.0);
  }

  /** Whether the VM should leave its source's cores to guests that gain more by them. */
  boolean goesRaw(String vm) {
    return rawShare(vm) >= RAW_FROM;
  }

  double busiestRackS() {
    return resources.all().stream()
        .filter(resource -> resource.kind() == Kind.RACK)
        .mapToDouble(left::seconds)
        .max()
        .orElse(0);
  }
}
