package waves.planner.cost;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import waves.planner.model.MemoryBytes;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireBytes;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Units;

/**
 * Lays what a group's members have yet to send on the links and their own ports, backwards from the
 * commit. Each member has two stints: round one, and catching up on what it has written since. It
 * is parked between them, and held ready after the second, which takes rate from the others.
 *
 * <p>The last places go to whatever would cost most, for each byte, if it were sent sooner. A guest
 * that would fill its hot set anyway loses nothing by going first.
 *
 * <p>What a member has to catch up on depends on the timetable, so each is laid from the last.
 * Bytes and rates are on the wire.
 */
public final class Timetable {
  /** A bid that has fallen to no less than this share of the next one still wins. */
  private static final double NEAR_ENOUGH = 0.9;

  /** However much the members that are held ready write, this share of the flow is laid out. */
  private static final double LEAST_SHARE = 0.1;

  /**
   * A round that has begun sends a page twice if it is written meanwhile, which doubles the cost.
   */
  private static final double CATCH_UP_WEIGHT = 2;

  /** What a second of full throttle is worth in bytes. */
  private static final double THROTTLE_PRICE_BYTES_PER_S = 200 * Units.MB;

  /**
   * A bid is averaged over this share of the places that are left. A small, busy hot set has much
   * to gain from the very last place, and nothing from any other.
   */
  private static final double AHEAD_SHARE = 0.5;

  /** A group's first timetable is laid this often, to settle. */
  private static final int FIRST_DRAFTS = 4;

  private static final Comparator<Stint> DEAREST_FIRST =
      Comparator.comparingDouble(stint -> -stint.bid);

  /** How far a member has come. */
  public enum Step {
    WAITING,
    FIRST_ROUND,
    /** Past round one, with no rate. */
    PARKED,
    /** It has rate to catch up, or to stay ready. */
    CATCHING_UP
  }

  /**
   * One VM of the group.
   *
   * @param copy with the group's terms, its throttle among them
   * @param ports its hosts and racks in round one, without the links
   * @param later the same for catching up
   * @param last its slot in the timetable before
   * @param awaitedS it delays the commit by no more than this
   */
  public record Member(
      RemainingPreCopy copy,
      ResourceCosts ports,
      ResourceCosts later,
      Step step,
      Slot last,
      double awaitedS) {

    /** One that has yet to begin. */
    public Member(RemainingPreCopy copy, ResourceCosts ports, ResourceCosts later) {
      this(copy, ports, later, Step.WAITING, Slot.NONE, Double.POSITIVE_INFINITY);
    }

    private Member after(Slot slot) {
      return new Member(copy, ports, later, step, slot, awaitedS);
    }
  }

  /**
   * A member's times. All but the last are counted back from the commit.
   *
   * @param leadS when its next stint should begin
   * @param catchUpLeadS when it should begin to catch up
   * @param spareS when its next stint should be over
   * @param ownS how long it would need with the links to itself
   */
  public record Slot(double leadS, double catchUpLeadS, double spareS, double ownS) {
    public static final Slot NONE = new Slot(0, 0, 0, 0);
  }

  /**
   * A timetable.
   *
   * @param slots in the members' order
   * @param timeS until the commit
   * @param bytes what the group sends until then
   * @param flow the links' room, or less where most of the group passes one rack or host
   */
  public record Layout(List<Slot> slots, double timeS, WireBytes bytes, WireRate flow) {
    public static final Layout NONE = new Layout(List.of(), 0, new WireBytes(0), new WireRate(0));
  }

  /** One member's catching up, and then its round one. */
  private static final class Stint {
    final Member member;

    /** Whether round one is being laid. */
    boolean first;

    double bid;

    /** What it has yet to gain on the guest's writes, and how fast it can. */
    double bytes;

    double topBytesPerS;
    double bytesPerS;
    double holdBytesPerS;
    double leadS;
    double catchUpLeadS;
    double spareS;
    double ownS;

    Stint(Member member) {
      this.member = member;
    }

    ResourceCosts ports() {
      return first ? member.ports : member.later;
    }
  }

  private final CostModel costs;
  private final FinalCopy finalCopy;
  private final double roomBytesPerS;
  private final double flowBytesPerS;
  private final double lastTimeS;

  /** From the group's start to its commit, by the last timetable. */
  private final double spanS;

  private final Load laid = new Load();
  private final PriorityQueue<Stint> bids = new PriorityQueue<>(DEAREST_FIRST);
  private final List<Stint> running = new ArrayList<>();
  private double heldBytesPerS;

  /** How long before the commit the laying has come. */
  private double atS;

  private double idleBytes;

  private Timetable(
      CostModel costs,
      FinalCopy finalCopy,
      WireRate room,
      double flowBytesPerS,
      double lastTimeS,
      double elapsedS) {
    this.costs = costs;
    this.finalCopy = finalCopy;
    this.roomBytesPerS = room.bytesPerS();
    this.flowBytesPerS = flowBytesPerS;
    this.lastTimeS = lastTimeS;
    spanS = lastTimeS + elapsedS;
  }

  /** The timetable of a group that has yet to begin. The room must be above 0. */
  public static Layout lay(
      List<Member> members, FinalCopy finalCopy, CostModel costs, WireRate room) {
    return lay(members, finalCopy, costs, room, 0, 0);
  }

  /**
   * The timetable that follows an earlier one.
   *
   * @param lastTimeS that one's time to the commit, or 0 if there was none
   * @param elapsedS since the group began
   */
  public static Layout lay(
      List<Member> members,
      FinalCopy finalCopy,
      CostModel costs,
      WireRate room,
      double lastTimeS,
      double elapsedS) {
    double flow = flow(members, room.bytesPerS());
    List<Member> next = new ArrayList<>(members);
    Layout layout = new Timetable(costs, finalCopy, room, flow, lastTimeS, elapsedS).draft(next);
    for (int drafts = lastTimeS > 0 ? 0 : FIRST_DRAFTS - 1; drafts > 0; drafts--) {
      for (int i = 0; i < next.size(); i++) {
        next.set(i, next.get(i).after(layout.slots.get(i)));
      }
      layout = new Timetable(costs, finalCopy, room, flow, layout.timeS, elapsedS).draft(next);
    }
    return layout;
  }

  /** How fast the group can pass the links, and the resources that carry most of it. */
  private static double flow(List<Member> members, double roomBytesPerS) {
    var memory = new Load();
    double bytes = 0;
    for (Member member : members) {
      double own = member.ports.packed() * (double) member.copy.vm().memoryBytes();
      memory.add(member.ports, own);
      bytes += own;
    }
    double flow = roomBytesPerS;
    for (Member member : members) {
      for (int i = 0; i < member.ports.size(); i++) {
        SharedResource resource = member.ports.resource(i);
        if (memory.of(resource) > member.ports.cost(i) * bytes / 2) {
          flow = Math.min(flow, bytes / memory.seconds(resource));
        }
      }
    }
    return flow;
  }

  private Layout draft(List<Member> members) {
    List<Stint> stints = members.stream().map(this::enter).toList();
    while (!bids.isEmpty() || !running.isEmpty()) {
      advance(share());
    }
    List<Slot> slots = new ArrayList<>(stints.size());
    double timeS = 0;
    for (Stint stint : stints) {
      slots.add(new Slot(stint.leadS, stint.catchUpLeadS, stint.spareS, stint.ownS));
      timeS = Math.max(timeS, Math.min(stint.leadS, stint.member.awaitedS));
    }
    return new Layout(
        slots, timeS, new WireBytes(atS * flowBytesPerS - idleBytes), new WireRate(flowBytesPerS));
  }

  private Stint enter(Member member) {
    var stint = new Stint(member);
    double top = top(member.later);
    if (top <= 0) {
      return stint;
    }
    RemainingPreCopy copy = member.copy;
    double firstS = copy.firstRound() ? wire(copy.unsent(), member.ports) / top(member.ports) : 0;
    double waitS =
        (member.step == Step.WAITING ? member.last.leadS : lastTimeS) - member.last.catchUpLeadS;
    MemoryBytes behind =
        behind(copy, member.step == Step.CATCHING_UP ? 0 : Math.max(firstS, waitS));
    double catchUpS =
        costs.on(member.later).price(copy.catchingUp(behind), new WireRate(top)).timeS();
    stint.ownS = firstS + catchUpS;
    stint.bytes = wire(behind, member.later);
    stint.topBytesPerS = stint.bytes > 0 ? stint.bytes / catchUpS : top;
    stint.holdBytesPerS =
        finalCopy
            .holdRate(
                copy.writes().throttled(copy.terms().throttle()), costs.on(member.later).encoding())
            .bytesPerS();
    stint.bid = catchUpBid(member, behind.bytes());
    heldBytesPerS += stint.holdBytesPerS;
    bids.add(stint);
    return stint;
  }

  /** What a member will have to catch up on, if it begins to after this long. */
  public static MemoryBytes behind(RemainingPreCopy copy, double waitS) {
    RemainingPreCopy.Terms terms = copy.terms();
    Writes writes = copy.writes().throttled(terms.throttledEarly() ? terms.throttle() : 0);
    MemoryBytes now = copy.firstRound() ? copy.dirty() : copy.unsent();
    return new MemoryBytes(writes.dirtyAfter(now.bytes(), waitS));
  }

  private double top(ResourceCosts ports) {
    return Math.min(ports.topPerS(), roomBytesPerS);
  }

  private double wire(MemoryBytes amount, ResourceCosts ports) {
    return costs.on(ports).encoding().wire(amount).bytes();
  }

  /** Shares out the flow, starting stints while there is rate. Returns what is left. */
  private double share() {
    double free = Math.max(LEAST_SHARE * flowBytesPerS, flowBytesPerS - heldBytesPerS);
    for (int i = 0; i < running.size() || (free > 0 && start()); i++) {
      Stint stint = running.get(i);
      stint.bytesPerS = Math.min(free, stint.topBytesPerS);
      free -= stint.bytesPerS;
    }
    return free;
  }

  private boolean start() {
    for (Stint stint = bids.poll(); stint != null; stint = bids.poll()) {
      if (stint.first && !bids.isEmpty()) {
        stint.bid = firstBid(stint);
        if (stint.bid < NEAR_ENOUGH * bids.element().bid) {
          bids.add(stint);
          continue;
        }
      }
      if (stint.bytes > 0) {
        double ownS = stint.bytes / stint.topBytesPerS;
        laid.add(stint.ports(), stint.bytes + stint.holdBytesPerS * (atS + ownS));
        stint.topBytesPerS = stint.bytes / Math.max(laid.longestS(stint.ports()) - atS, ownS);
      }
      stint.spareS = atS;
      running.add(stint);
      return true;
    }
    return false;
  }

  /** Goes back to where the next stint begins. */
  private void advance(double idleBytesPerS) {
    Stint next = running.getFirst();
    for (Stint stint : running) {
      next = stint.bytes * next.bytesPerS < next.bytes * stint.bytesPerS ? stint : next;
    }
    double stepS = Math.max(0, next.bytes / next.bytesPerS);
    for (Stint stint : running) {
      stint.bytes -= stint.bytesPerS * stepS;
    }
    atS += stepS;
    idleBytes += idleBytesPerS * stepS;
    running.remove(next);
    next.leadS = atS;
    if (next.first) {
      return;
    }
    Member member = next.member;
    next.catchUpLeadS = atS;
    heldBytesPerS -= member.step == Step.CATCHING_UP ? 0 : next.holdBytesPerS;
    if (member.copy.firstRound()) {
      next.first = true;
      next.bytes = wire(member.copy.unsent(), member.ports);
      next.topBytesPerS = top(member.ports);
      next.holdBytesPerS = 0;
      next.bid = firstBid(next);
      bids.add(next);
    }
  }

  /** What a byte of catching up costs for each second sooner, in pages and in throttling. */
  private double catchUpBid(Member member, double behindBytes) {
    Writes writes = member.copy.writes();
    double bytes = 1 + (member.step == Step.PARKED ? behindBytes : writes.dirtyAfter(spanS / 2));
    double rewritten = writes.bytesPerS() - writes.growthBytesPerS(bytes);
    double throttling =
        member.copy.terms().throttle() * (THROTTLE_PRICE_BYTES_PER_S - writes.bytesPerS());
    return CATCH_UP_WEIGHT * (rewritten + throttling) / bytes;
  }

  /** The same for round one. */
  private double firstBid(Stint stint) {
    Writes writes = stint.member.copy.writes();
    double packed = stint.member.ports.packed() / stint.member.later.packed();
    double memory = packed * (double) stint.member.copy.vm().memoryBytes();
    double waitS = atS - stint.catchUpLeadS;
    double soonerS = 1 + AHEAD_SHARE * Math.max(0, spanS - atS);
    return (1 + (writes.dirtyAfter(waitS + soonerS) - writes.dirtyAfter(waitS)) / soonerS) / memory;
  }
}
