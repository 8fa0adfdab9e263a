package waves.planner.cost;

import java.util.Arrays;
import waves.planner.links.LinkRates;
import waves.planner.links.LinkShares;

/**
 * Shares the links and a list of {@link Resources} among moves, in the order in which they ask:
 * each gets what it wants, or what its tightest resource has left. The dispatcher and the forecast
 * both use it.
 *
 * <p>Its answers depend only on the calls since the last {@link #clear}, and on the limits. It
 * knows nothing of time, or of what a resource is, so a new kind is one more entry in {@link
 * ResourceCosts}.
 */
public final class Allocator {
  /** A move goes raw only to be this many times as fast, and on this share of its top rate. */
  private static final double QUICKER = 1.1;

  private static final double LEAST_RAW_SHARE = 0.1;

  private final Load used = new Load();
  private final LinkShares links;
  private double[] limits = new double[0];

  public Allocator(LinkRates usable) {
    links = new LinkShares(usable);
  }

  public LinkShares links() {
    return links;
  }

  /** Sets what a resource offers for the time being, where that is less than its capacity. */
  public void limit(SharedResource resource, double perS) {
    int known = limits.length;
    if (resource.index() >= known) {
      limits = Arrays.copyOf(limits, 2 * resource.index() + 1);
      Arrays.fill(limits, known, limits.length, Double.POSITIVE_INFINITY);
    }
    limits[resource.index()] = perS;
  }

  /** Has every resource offer its capacity again. */
  public void liftLimits() {
    limits = new double[0];
  }

  /** All that the resource offers. */
  public double offered(SharedResource resource) {
    int index = resource.index();
    return index < limits.length ? Math.min(limits[index], resource.perS()) : resource.perS();
  }

  public double used(SharedResource resource) {
    return used.of(resource);
  }

  /** What the resource has left. */
  public double free(SharedResource resource) {
    return Math.max(0, offered(resource) - used.of(resource));
  }

  /** The rate that a move which has none could be given. */
  public double free(ResourceCosts needs) {
    double free = needs.streamPerS();
    for (int i = 0; i < needs.size() && free > 0; i++) {
      free = Math.min(free, free(needs.resource(i)) / needs.cost(i));
    }
    return free > 0 && needs.isOnLinks() ? Math.min(free, links.free(needs.halls())) : free;
  }

  /** The resource that has least left for the move. It must need at least one. */
  public SharedResource tightest(ResourceCosts needs) {
    int least = 0;
    for (int i = 1; i < needs.size(); i++) {
      double free = free(needs.resource(i)) / needs.cost(i);
      least = free < free(needs.resource(least)) / needs.cost(least) ? i : least;
    }
    return needs.resource(least);
  }

  /**
   * Raises a move's rate towards what it wants, as far as its stream and every resource allow.
   *
   * @param heldPerS what it has been granted already
   * @return its new rate, which is never lower
   */
  public double grant(ResourceCosts needs, double heldPerS, double wantedPerS) {
    double more = Math.min(Math.min(wantedPerS, needs.streamPerS()) - heldPerS, free(needs));
    if (more <= 0) {
      return heldPerS;
    }
    charge(needs, more);
    return heldPerS + more;
  }

  /**
   * Trades a move's rate for all that it can have in a plainer encoding, if that copies its memory
   * faster.
   *
   * @return its new rate, or 0 if it keeps what it holds
   */
  public double trade(ResourceCosts compressed, double heldPerS, ResourceCosts plainer) {
    double leastPerS =
        Math.max(
            QUICKER * heldPerS / compressed.packed(),
            LEAST_RAW_SHARE * Math.min(plainer.topPerS(), links.usable().between(plainer.halls())));
    release(compressed, heldPerS);
    if (free(plainer) > leastPerS) {
      return grant(plainer, 0, Double.POSITIVE_INFINITY);
    }
    charge(compressed, heldPerS);
    return 0;
  }

  /** The same, for sending it raw. */
  public double rawInstead(ResourceCosts compressed, double heldPerS) {
    return trade(compressed, heldPerS, compressed.raw());
  }

  /** Counts a rate that is in use whether or not there is room for it. */
  public void charge(ResourceCosts needs, double perS) {
    used.add(needs, perS);
    if (needs.isOnLinks()) {
      links.add(needs.halls(), perS);
    }
  }

  public void release(ResourceCosts needs, double perS) {
    charge(needs, -perS);
  }

  /** Takes every rate back. The limits stay. */
  public void clear() {
    used.clear();
    links.clear();
  }
}
