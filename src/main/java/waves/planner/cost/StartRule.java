package waves.planner.cost;

import java.util.List;
import waves.site.HallPair;

/**
 * Whether a unit whose {@link waves.planner.work.Precedence} has come may begin, or is passed over.
 * The plan's rehearsal and the night's dispatcher both ask here, each with its own account of the
 * moment.
 */
public interface StartRule {
  /** No move begins on less than this share of its top rate. */
  double SLIVER_SHARE = 0.02;

  /** While the links are full, none begins on a host or rack that has less than this share. */
  double PORT_SHARE = 0.3;

  /** The links are not full while this share of their room has no use. */
  double UNUSED_SHARE = 0.1;

  /** A host or rack that needs this share of the rest of the night has no rate to waste. */
  double CRITICAL_PORT_SHARE = 0.85;

  /** The links can idle while they need less than this share of the time of some rack. */
  double IDLE_SHARE = 0.9;

  /**
   * Any unit may pass this many moves that wait. One that runs further leaves its neighbours
   * behind.
   */
  int NEAR = 12;

  /** What the links, hosts and racks have left. */
  Allocator allocator();

  /** Whether the links between the halls were not full once the last rates had been handed out. */
  boolean wereUnused(HallPair halls);

  /** Whether some host or rack of the move has no rate to waste. */
  boolean isCritical(ResourceCosts ports);

  /** Whether others would make way for the move, so that it needs nothing to be free. */
  default boolean feedsIdleHost(ResourceCosts ports) {
    return false;
  }

  /** Whether only the moves that feed the busiest ports gain anything by running ahead. */
  static boolean linksCanIdle(double linksS, double rackS) {
    return linksS < IDLE_SHARE * rackS;
  }

  /** Whether the links have enough left to begin the move on. */
  default boolean hasLinks(ResourceCosts ports) {
    return allocator().links().free(ports.halls())
        > SLIVER_SHARE * Math.min(ports.topPerS(), room(ports));
  }

  /**
   * The same for its hosts and racks. The least rate is a share of the stream limit, not of its own
   * top rate, or it would go to a slow host far down the order.
   */
  default boolean hasPorts(ResourceCosts ports) {
    double free = allocator().free(ports);
    return free > PORT_SHARE * Math.min(ports.topPerS(), room(ports))
        || (free > SLIVER_SHARE * Math.min(ports.streamPerS(), room(ports))
            && (wereUnused(ports.halls()) || isCritical(ports)));
  }

  /** Whether some member of a unit has ports, or with {@code onlyCritical} critical ones. */
  default boolean anyHasPorts(List<ResourceCosts> members, boolean onlyCritical) {
    for (ResourceCosts ports : members) {
      if (((!onlyCritical || isCritical(ports)) && hasPorts(ports)) || feedsIdleHost(ports)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a unit has ports to start on, and reason to go before that many moves which have none.
   */
  default boolean mayPass(List<ResourceCosts> members, int passed, boolean linksCanIdle) {
    boolean far = passed >= NEAR && !members.getFirst().halls().isLocal();
    boolean early = (far || (members.size() > 1 && passed > 0)) && linksCanIdle;
    // Some member of a large group always has ports.
    return anyHasPorts(members, early)
        && (!far || 2 * members.stream().filter(this::hasPorts).count() > members.size());
  }

  private double room(ResourceCosts ports) {
    return allocator().links().usable().between(ports.halls());
  }
}
