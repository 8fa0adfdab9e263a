package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.List;
import waves.planner.cost.Allocator;
import waves.planner.cost.ResourceCosts;
import waves.planner.links.LinkShares;
import waves.planner.work.Precedence;
import waves.site.HallPair;

/**
 * The rate that new moves can count on, once a round has handed out the rest: what is idle, and
 * what is about to come free. A move can also count on all that those of a lower priority hold.
 */
final class SpareRates {
  /** How many of a group's members stand ready beyond those that have rate. */
  static final int STANDBY_MEMBERS = 2;

  private record Rate(ResourceCosts needs, double bytesPerS) {}

  /** The groups of one priority, and what the links had left before they were served. */
  private static final class Tier {
    final int priority;
    final LinkShares before;
    final List<CommitGroup> groups = new ArrayList<>();
    final List<Rate> ending = new ArrayList<>();
    final List<Migration> leavingPorts = new ArrayList<>();

    Tier(int priority, LinkShares before) {
      this.priority = priority;
      this.before = before;
    }
  }

  private final Bandwidth bandwidth;
  private final Allocator allocator;
  private final List<Tier> tiers = new ArrayList<>();
  private final List<Rate> stopping = new ArrayList<>();
  private LinkShares idle;
  private LinkShares soon;

  /** How many tiers keep their rates in the present reckoning. */
  private int kept = -1;

  SpareRates(Bandwidth bandwidth) {
    this.bandwidth = bandwidth;
    allocator = bandwidth.allocator();
    idle = allocator.links().copy();
    soon = idle.copy();
  }

  void clear() {
    tiers.clear();
    stopping.clear();
    kept = -1;
  }

  /** Notes a final copy, which keeps its rate whoever comes. */
  void stops(ResourceCosts needs, double bytesPerS) {
    stopping.add(new Rate(needs, bytesPerS));
  }

  /** Notes the group that is about to be served. */
  void nextIs(CommitGroup group, Precedence precedence) {
    tier(precedence.hurried() ? Integer.MAX_VALUE : precedence.priority()).groups.add(group);
  }

  private Tier tier(int priority) {
    if (tiers.isEmpty() || tiers.getLast().priority != priority) {
      tiers.add(new Tier(priority, allocator.links().copy()));
    }
    return tiers.getLast();
  }

  /** Notes that a member of that group is about to give up its rate, and perhaps its ports. */
  void ends(Migration member, boolean leavesPorts) {
    tiers.getLast().ending.add(new Rate(member.needs(), member.bytesPerS()));
    if (leavesPorts) {
      tiers.getLast().leavingPorts.add(member);
    }
  }

  void allServed() {
    tier(Precedence.LAST.priority());
  }

  /** Marks the members that should be admitted, so that they stand ready for that rate. */
  void standBy() {
    tiers.forEach(tier -> reckonFor(tier.priority));
  }

  /** Has the allocator, and the answers here, stand as they do for a move of this priority. */
  void reckonFor(int priority) {
    int count = 0;
    while (count < tiers.size() - 1 && tiers.get(count).priority >= priority) {
      count++;
    }
    if (count == kept) {
      return;
    }
    kept = count;
    idle = tiers.get(count).before.copy();
    soon = idle.copy();
    allocator.clear();
    for (Rate rate : stopping) {
      allocator.charge(rate.needs, rate.bytesPerS);
      soon.add(rate.needs.halls(), -rate.bytesPerS);
    }
    // Parked groups give up the links to any move, but their ports only to a higher priority.
    List<Tier> holding =
        count == tiers.size() - 1 && priority <= 0 ? tiers : tiers.subList(0, count);
    for (Tier tier : holding) {
      tier.groups.forEach(group ->
          group.members().forEach(each -> allocator.charge(each.needs(), each.bytesPerS())));
      tier.leavingPorts.forEach(each -> allocator.release(each.ports(), each.bytesPerS()));
      tier.ending.forEach(rate -> soon.add(rate.needs.halls(), -rate.bytesPerS));
    }
    holding.forEach(tier -> tier.groups.forEach(this::keepPorts));
  }

  private void keepPorts(CommitGroup group) {
    double idleBytesPerS = Double.NaN;
    boolean next = true;
    int spare = group.isBegun() ? STANDBY_MEMBERS : 1;
    for (Migration member : group.members()) {
      if (member.isBegun() || !member.schedule().isSoon() || member.isStalled()) {
        continue;
      }
      idleBytesPerS = next ? idle.balance(group.halls()) : idleBytesPerS;
      // A group's next member stands ready even at a full port, which its own mates may be filling.
      member.setDue(member.isDue() || next);
      next = false;
      if (bandwidth.hasPorts(member.ports()) && (idleBytesPerS >= 1 || spare-- > 0)) {
        double free = allocator.grant(member.ports(), 0, member.room().bytesPerS());
        member.setDue(true);
        idleBytesPerS -= free;
        take(member.halls(), member.schedule().wantedBytesPerS() > 0 ? free : 0);
      }
    }
  }

  /** Keeps a rate for a move that has yet to begin. */
  void take(HallPair halls, double bytesPerS) {
    idle.add(halls, bytesPerS);
    soon.add(halls, bytesPerS);
  }

  /**
   * Whether some rate is left that neither moves under way nor those that stand ready will take.
   */
  boolean isIdle(HallPair halls) {
    return idle.balance(halls) >= 1;
  }

  /** Whether another move should stand ready. One does even while the links are full. */
  boolean wantsMore(HallPair halls) {
    PairRoom paths = bandwidth.of(halls);
    return soon.balance(halls) > -1
        || (paths.critical && soon.used().getOrDefault(halls, 0.0) < paths.now().bytesPerS() + 1);
  }
}
