package waves.planner.cost;

import waves.planner.cost.JointConvergence.Member;
import waves.planner.model.MemoryBytes;
import waves.planner.model.Price;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;

/**
 * How long some VMs take to cross one by one, with first call on the links: as long as the busiest
 * stream, host, rack or trunk needs for their bytes, resent pages included. It counts on
 * compression only for a VM that cannot converge raw.
 */
public final class CrossingTime {
  /** A split group is allowed this many times its predicted time. */
  public static final double MARGIN = 1.5;

  private final CostModel costs;
  private final WireRate room;
  private final Resources resources = new Resources();
  private final Load load = new Load();
  private double bytes;
  private double longestS;

  public CrossingTime(CostModel costs, WireRate room) {
    this.costs = costs;
    this.room = room;
  }

  /** Adds a VM that has this much unsent. One that cannot converge makes the time infinite. */
  public void add(Member member, double unsentBytes) {
    RemainingPreCopy copy =
        RemainingPreCopy.of(member.vm(), member.writes())
            .inFirstRound(new MemoryBytes(unsentBytes), MemoryBytes.NONE);
    ResourceCosts ports = resources.of(member, costs.limits());
    if (!add(copy, ports.raw()) && !add(copy, ports)) {
      longestS = Double.POSITIVE_INFINITY;
    }
  }

  private boolean add(RemainingPreCopy copy, ResourceCosts ports) {
    Price price = costs.price(copy, ports, ports, room);
    if (price.converges()) {
      bytes += price.wire().bytes();
      load.add(ports, price.wire().bytes());
      longestS = Math.max(longestS, Math.max(price.timeS(), load.longestS(ports)));
    }
    return price.converges();
  }

  public double timeS() {
    return bytes == 0 ? longestS : Math.max(longestS, bytes / room.bytesPerS());
  }
}
