package waves.lab.relay;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.net.Address;

/**
 * What a relay joins.
 *
 * @param nodeByAddress the node that dials from each IP address
 */
public record Wiring(List<Route> routes, Map<String, String> nodeByAddress, Distance distance) {
  /**
   * How far apart the halls are.
   *
   * @param hallByNode a node that is left out stands in {@code otherHall}
   */
  public record Distance(double roundTripS, Map<String, String> hallByNode, String otherHall) {
    public static final Distance NONE = new Distance(0, Map.of(), "");

    long oneWayNanos(String one, String other) {
      return hallByNode
              .getOrDefault(one, otherHall)
              .equals(hallByNode.getOrDefault(other, otherHall))
          ? 0
          : Math.round(roundTripS / 2 * 1e9);
    }
  }

  /**
   * Connections to {@code listen} go on to {@code target}.
   *
   * @param caller the only node that knows this route, or null to go by the caller's address
   * @param back whether a caller's bytes flow against the link's outward direction
   */
  public record Route(
      Address listen, Address target, @Nullable String caller, String callee, boolean back) {
    private static final String RELAY = "relay";

    /** For connections that an earlier relay has delayed, cuts and accounts for. */
    public static Route onward(Address listen, Address target, boolean back) {
      return new Route(listen, target, RELAY, RELAY, back);
    }

    boolean isOnward() {
      return callee.equals(RELAY);
    }
  }
}
