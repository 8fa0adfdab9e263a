package waves.planner.cost;

import java.util.List;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.model.Encoding;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.Price;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.site.Limits;
import waves.site.Site;
import waves.site.Vm;

/**
 * Prices moves, for the plan, the forecast and the dispatcher alike. Rates come in and go out as
 * bytes on the wire, and everything between is reckoned in bytes of memory.
 *
 * @param sweepS see {@link PreCopy#swept}
 * @param roundTripS between the halls, which a pause must hold beside the final copy
 */
public record CostModel(Limits limits, Encoding encoding, double sweepS, double roundTripS) {

  /** A throttled guest's writes are left this share of the rate that could just carry them. */
  private static final double THROTTLED_LOAD = 0.05;

  /**
   * QEMU throttles by sleeps between runs of 10 ms, and under emulation the copy waits them out. So
   * a guest runs less than this share of the time only to get its load down to the next figure.
   */
  private static final double LEAST_RUNNING_SHARE = 0.05;

  private static final double DEEP_LOAD = 0.2;

  /** For halls that stand side by side. */
  public CostModel(Limits limits, Encoding encoding, double sweepS) {
    this(limits, encoding, sweepS, 0);
  }

  public CostModel apart(double otherRoundTripS) {
    return new CostModel(limits, encoding, sweepS, otherRoundTripS);
  }

  /** For one move, which may be compressed. */
  public CostModel on(ResourceCosts ports) {
    return ports.isCompressed()
        ? new CostModel(
            limits, new Encoding(encoding.memoryPerWireByte() / ports.packed()), sweepS, roundTripS)
        : this;
  }

  /** The fastest that a move can copy, with its ports and that room to itself. */
  MemoryRate top(ResourceCosts ports, WireRate room) {
    return on(ports).encoding.memory(ports.top(room));
  }

  /**
   * The same ports compressed or raw, whichever gains on the guest's writes for fewer bytes in a
   * round of this size. A slower round leaves more to send again.
   */
  ResourceCosts cheaper(ResourceCosts ports, Writes writes, MemoryBytes round, WireRate room) {
    if (!ports.isCompressed() || room.bytesPerS() <= 0) {
      return ports;
    }
    double bytes = round.bytes();
    double gained = bytes - writes.dirtyAfter(bytes / top(ports, room).bytesPerS());
    double gainedRaw = bytes - writes.dirtyAfter(bytes / top(ports.raw(), room).bytesPerS());
    return gained >= gainedRaw || gained >= ports.packed() * gainedRaw ? ports : ports.raw();
  }

  /**
   * What the rest of a move costs at its top rate.
   *
   * @param first its ports for round one
   * @param later those for catching up, which may be raw where the first are not
   */
  public Price price(
      RemainingPreCopy copy, ResourceCosts first, ResourceCosts later, WireRate room) {
    if (!copy.firstRound() || (!first.refers() && first.isCompressed() == later.isCompressed())) {
      return on(later).price(copy, later.top(room));
    }
    double firstS = copy.unsent().bytes() / top(first, room).bytesPerS();
    RemainingPreCopy rest = copy.catchingUp(Timetable.behind(copy, firstS));
    return on(later)
        .price(rest, later.top(room))
        .after(copy.unsent(), on(first).encoding.wire(copy.unsent()), firstS);
  }

  /** The ports for round one of a move that is to catch up on the later ones. */
  public ResourceCosts first(
      RemainingPreCopy copy, ResourceCosts ports, ResourceCosts later, WireRate room) {
    var memory = new MemoryBytes((double) copy.vm().memoryBytes());
    ResourceCosts pages =
        later.isCompressed() ? later : cheaper(ports.pages(), copy.writes(), memory, room);
    return ports.refers() && gains(copy.vm(), copy.writes(), ports, pages, room) ? ports : pages;
  }

  /**
   * Whether references beat sending the pages. Hashing and reading can slow round one, which then
   * leaves more to send again, and might miss a window.
   */
  public boolean gains(
      Vm vm, Writes writes, ResourceCosts referring, ResourceCosts pages, WireRate room) {
    double bytes = (double) vm.memoryBytes();
    double withS = bytes / top(referring, room).bytesPerS();
    double withoutS = bytes / top(pages, room).bytesPerS();
    if (!Double.isFinite(withS) || (withS > withoutS && vm.rules().notAfter() != null)) {
      return false;
    }
    double moreBytes =
        withS > withoutS ? writes.dirtyAfter(withS) - writes.dirtyAfter(withoutS) : 0;
    return bytes * referring.packed() + moreBytes * pages.packed() < bytes * pages.packed();
  }

  /** The longest final copy that this pause limit leaves. */
  public double windowS(double limitS) {
    return PauseBudget.copyS(limitS, roundTripS);
  }

  /** For hypervisors that look for dirty pages only between rounds. */
  public static CostModel of(Site site) {
    return new CostModel(site.limits(), Encoding.of(site), 0);
  }

  /** What the rest of a move costs if it is given this rate whenever it sends. */
  public Price price(RemainingPreCopy copy, WireRate rate) {
    RemainingPreCopy.Terms terms = copy.terms();
    Writes own = copy.writes();
    double windowS = terms.windowS();
    double bytesPerS = encoding.memory(rate).bytesPerS();
    double least = PreCopy.leastThrottle(own, bytesPerS, windowS);
    if (least > copy.vm().maxThrottle()
        && PreCopy.scrapesThrough(copy.vm(), own, bytesPerS, windowS)) {
      least = copy.vm().maxThrottle();
    }
    double throttle = Math.max(terms.throttle(), throttleFor(least, copy.vm()));
    Writes slowed = own.throttled(Math.max(throttle, least));
    var finalCopy =
        FinalCopy.shortest(windowS, heldS -> PreCopy.leastRate(slowed, heldS) < bytesPerS);
    double finalS = finalCopy.aimS(copy.vm(), slowed, new MemoryRate(bytesPerS), terms.members());
    if (sweepS > 0 && throttle == 0 && terms.members() == 1 && finalCopy.isShort()) {
      finalS = afterSweepS(finalS, slowed, bytesPerS);
    }

    double firstBytes = copy.firstRound() ? copy.unsent().bytes() : 0;
    double firstS = firstBytes > 0 ? firstBytes / bytesPerS : 0;
    double behindBytes =
        (terms.throttledEarly() ? slowed : own)
            .dirtyAfter(copy.dirty().bytes() + copy.unsent().bytes() - firstBytes, firstS);
    PreCopy.Prediction rest =
        PreCopy.swept(
            behindBytes, slowed, bytesPerS, finalS * bytesPerS, throttle > 0 ? 0 : sweepS);
    var memory = new MemoryBytes(firstBytes + rest.bytes());

    return new Price(
        bytesPerS > 0
            && PauseBudget.canKeep(copy.vm().maxDowntimeS(), roundTripS)
            && least <= copy.vm().maxThrottle(),
        rest.rounds() + (copy.firstRound() ? 1 : 0),
        memory,
        encoding.wire(memory),
        firstS + rest.timeS(),
        rest.timeS(),
        finalS,
        throttle,
        finalCopy.holdRate(slowed, encoding),
        leastRate(own, windowS));
  }

  /** Judges VMs that commit together against their streams, hosts and racks, and the links. */
  public JointConvergence.Verdict judge(List<Member> members, WireRate room) {
    return JointConvergence.judge(members, this, room);
  }

  /** The least rate at which such writes leave a final copy of no more than the window. */
  public WireRate leastRate(Writes writes, double windowS) {
    return encoding.wire(new MemoryRate(PreCopy.leastRate(writes, windowS)));
  }

  /**
   * The throttle to set where this one is the least that converges. At the least a move takes
   * endless rounds, so one that needs any gets more, within the guest's limit.
   */
  public static double throttleFor(double leastThrottle, Vm vm) {
    if (leastThrottle <= 0) {
      return 0;
    }
    double running = Math.max(0, 1 - leastThrottle);
    double left = Math.clamp(LEAST_RUNNING_SHARE, THROTTLED_LOAD * running, DEEP_LOAD * running);
    return Math.min(Math.ceil(100 * (1 - left)) / 100, vm.maxThrottle());
  }

  /** The throttle for a guest that converges without one, but too late for its window. */
  public static double throttleForWindow(Vm vm) {
    return throttleFor(Double.MIN_VALUE, vm);
  }

  /**
   * A hypervisor that sweeps brings what is left below the mark while a lone guest's stop waits.
   */
  private static double afterSweepS(double aimS, Writes writes, double bytesPerS) {
    double leftBytes =
        writes.sweptAfter(aimS * bytesPerS, bytesPerS, PauseBudget.MOST_SWEEP_WAIT_S);
    return Math.clamp(leftBytes / bytesPerS, Math.min(aimS, PauseBudget.EARLY_COPY_S), aimS);
  }
}
