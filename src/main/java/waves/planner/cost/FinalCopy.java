package waves.planner.cost;

import java.util.List;
import java.util.function.DoublePredicate;
import waves.planner.model.Encoding;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Vm;

/**
 * The final copy for which VMs that commit together are held ready. It is the shortest with which
 * they converge: a small, busy hot set needs less rate for a longer one, but what the copy leaves
 * of the pause limit is all the slack that a switchover has.
 *
 * @param windowS {@link PauseBudget#copyS} of their tightest limit
 */
public record FinalCopy(double windowS, Length length) {
  /** With a pause limit of 300 ms, these aim at 20, 100 and 170 ms. */
  public enum Length {
    SHORT,
    MIDDLE,
    LONGEST
  }

  private static final double MIDDLE_SHARE = 0.6;

  /** Members are held for this share of the window, which leaves a margin below the aim. */
  private static final double HELD_SHARE = 0.8;

  /**
   * One VM's writes under its throttle, and its hosts and racks.
   *
   * @param ports without the links
   */
  public record Writer(Writes writes, ResourceCosts ports) {}

  /** The shortest for which every stream, every resource and the links can hold the members. */
  public static FinalCopy of(List<Writer> members, double windowS, CostModel costs, WireRate room) {
    return shortest(windowS, heldS -> canHold(members, heldS, costs, room));
  }

  /** {@code holds} says whether the guests can be held ready with rounds of a given length. */
  static FinalCopy shortest(double windowS, DoublePredicate holds) {
    for (Length length : List.of(Length.SHORT, Length.MIDDLE)) {
      var copy = new FinalCopy(windowS, length);
      if (holds.test(copy.heldS())) {
        return copy;
      }
    }
    return new FinalCopy(windowS, Length.LONGEST);
  }

  private static boolean canHold(
      List<Writer> members, double heldS, CostModel costs, WireRate room) {
    var load = new Load();
    double total = 0;
    for (Writer member : members) {
      double least = costs.on(member.ports).leastRate(member.writes, heldS).bytesPerS();
      total += least;
      if (members.size() > 1) {
        load.add(member.ports, least);
      }
      if (least > member.ports.topPerS()
          || (members.size() > 1 && load.longestS(member.ports) > 1)) {
        return false;
      }
    }
    return total <= room.bytesPerS();
  }

  public boolean isShort() {
    return length == Length.SHORT;
  }

  /** How much of the window a copy that is not short may use. */
  private double usedS() {
    return length == Length.MIDDLE ? MIDDLE_SHARE * windowS : windowS;
  }

  /** What a guest needs just to stay ready. */
  public WireRate holdRate(Writes writes, Encoding encoding) {
    return encoding.wire(new MemoryRate(PreCopy.holdRate(writes, heldS())));
  }

  /** The length of the rounds of a guest that is held ready. */
  public double heldS() {
    return isShort() ? PauseBudget.SHORT_COPY_S : HELD_SHARE * usedS();
  }

  /** With how much left a guest that has this rate may stop. */
  public MemoryBytes stopBelow(Vm vm, Writes writes, MemoryRate rate, int members) {
    return new MemoryBytes(rate.bytesPerS() * aimS(vm, writes, rate, members));
  }

  /** The same, as a time at that rate. */
  double aimS(Vm vm, Writes writes, MemoryRate rate, int members) {
    if (!isShort()) {
      return PauseBudget.longestAimS(usedS());
    }
    double load = PreCopy.holdRate(writes, heldS()) / rate.bytesPerS();
    return PauseBudget.aimS(vm, load, rate.bytesPerS(), members, windowS);
  }
}
