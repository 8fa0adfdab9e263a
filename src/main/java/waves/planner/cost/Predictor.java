package waves.planner.cost;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.PlanningJob.PlannedMove;
import waves.planner.links.Traffic;
import waves.planner.model.Compression;
import waves.planner.model.EarlyThrottle;
import waves.planner.model.Encoding;
import waves.planner.model.MemoryBytes;
import waves.planner.model.MemoryRate;
import waves.planner.model.PauseBudget;
import waves.planner.model.PreCopy;
import waves.planner.model.Price;
import waves.planner.model.Rates;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireBytes;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.planner.work.Blocked;
import waves.planner.work.DiskMove;
import waves.planner.work.Obstacle;
import waves.site.Shell;
import waves.site.Units;
import waves.site.Vm;

/**
 * The predict step: a job's bytes and time, and whether it can cross at all. A VM that commits
 * alone is priced by the {@link CostModel}, and a group is laid out by the dispatcher's {@link
 * Timetable}.
 */
public final class Predictor {
  /**
   * Some move always gets less than a whole stream. Where there is room for only one or two, that
   * adds about this share to what guests resend.
   */
  private static final double REMAINDER_COST = 0.2;

  /** The unluckiest of the last moves is copied again this many times as often as the average. */
  private static final double UNLUCKY_TIMES = 2;

  /** The ends of a range have this share fewer of those copies, or more. */
  private static final double LUCK_SHARE = 0.5;

  private final Backlog backlog;
  private final Rates rates;
  private final CostModel sideBySide;
  private final PlannedLinks links;
  private final Traffic traffic;

  private final double hallBytes;

  // Those of the job in hand.
  private CostModel costs;
  private WireRate room = new WireRate(0);

  /** {@code hallBytes} is the memory in use of all the VMs that are to move. */
  public Predictor(
      Backlog backlog,
      Rates rates,
      CostModel costs,
      PlannedLinks links,
      Traffic traffic,
      double hallBytes) {
    this.backlog = backlog;
    this.rates = rates;
    this.costs = costs;
    sideBySide = costs;
    this.links = links;
    this.traffic = traffic;

    this.hallBytes = hallBytes;
  }

  private void takeUp(PlanningJob job) {
    costs = sideBySide.apart(backlog.roundTripS(job.pair()));
    room = new WireRate(links.workingBytesPerS(job.pair()));
  }

  /** The job must have been routed. */
  public void predict(PlanningJob job) {
    takeUp(job);

    List<Member> expected = new ArrayList<>(job.moves.size());
    List<RemainingPreCopy> copies = new ArrayList<>(job.moves.size());
    for (PlannedMove move : job.moves) {
      Writes writes =
          withDisks(move.vm, rates.expected(move.vm, move.ports.raw().top(room).bytesPerS()));
      Compression compression = backlog.compression(move.vm);

      expected.add(new Member(move.vm, writes, compression, move.from, move.to));
      var filled = new MemoryBytes(rates.filledBytes(move.vm));
      copies.add(RemainingPreCopy.of(move.vm, writes).inFirstRound(filled, MemoryBytes.NONE));
    }
    judge(job);

    if (job.staged || job.moves.size() == 1 || job.obstacle != null) {
      for (int i = 0; i < copies.size(); i++) {
        priceAlone(job.moves.get(i), expected.get(i), copies.get(i));
      }
      if (job.moves.size() == 1 && job.obstacle == null) {
        throttleForWindow(job, expected.getFirst(), copies.getFirst());
      }
    } else {
      priceTogether(job.moves, expected, copies);
    }
    addRetries(job);
    job.memoryBytes = 0;
    job.bytes = 0;
    job.timeS = 0;
    var load = new Load();
    for (PlannedMove move : job.moves) {
      load.add(move.ports, move.bytes);
      job.bytes += move.bytes;
      job.memoryBytes += move.memoryBytes;
      job.timeS = Math.max(job.timeS, Math.max(move.timeS(), load.longestS(move.ports)));
    }
    job.timeS = Math.max(job.timeS, job.bytes / room.bytesPerS());
  }

  /** As in the night, a guest is throttled if that is the only way to keep its window. */
  private void throttleForWindow(PlanningJob job, Member member, RemainingPreCopy copy) {
    PlannedMove move = job.moves.getFirst();
    double leftS = job.window.closesInS(backlog.beginsEpochMs());
    if (move.timeS() > leftS && move.vm.maxThrottle() > 0 && !job.inFlight) {
      double throttle = CostModel.throttleForWindow(move.vm);
      priceAlone(
          move,
          member,
          copy.on(new RemainingPreCopy.Terms(1, copy.terms().windowS(), throttle, false)));
      job.throttled |= move.timeS() <= leftS;
    }
  }

  /** A switchover that is given up costs its whole copy. */
  private void addRetries(PlanningJob job) {
    boolean together = !job.staged && job.moves.size() > 1;
    double tightestS =
        job.moves.stream().mapToDouble(move -> move.vm.maxDowntimeS()).min().orElseThrow();
    job.unluckyS = 0;
    job.idleBytes = 0;
    for (PlannedMove move : job.moves) {
      double tries =
          PauseBudget.expectedTries(
              together ? tightestS : move.vm.maxDowntimeS(),
              costs.roundTripS(),
              together ? job.moves.size() : 1);
      tries = 1 + (tries - 1) * (1 + LUCK_SHARE * Math.signum(rates.doubt() - 1));
      job.unluckyS = Math.max(job.unluckyS, UNLUCKY_TIMES * (tries - 1) * move.timeS());
      double copies = PauseBudget.expectedCopies(tries, together ? job.moves.size() : 1);
      job.idleBytes += move.bytes * (tries - copies);
      move.bytes *= tries;
      move.memoryBytes *= copies;
    }
  }

  /** How the job could cross by what is known of its writes, while there is this much chatter. */
  public Feasibility under(PlanningJob job, double chatterBytesPerS) {
    takeUp(job);
    List<Member> known = known(job);
    if (ofDisks(known) instanceof Obstacle obstacle) {
      return new Feasibility(false, false, obstacle);
    }
    double taken = links.takenBy(job.pair(), chatterBytesPerS);
    Feasibility found =
        Feasibility.of(
            known,
            job.split,
            backlog.site(),
            backlog.controls(),
            costs,
            roomUnder(job, chatterBytesPerS),
            () ->
                links.takenBy(
                        job.pair(), chatterBytesPerS + traffic.mostWithin(job.name, known.size()))
                    - taken);
    return found.obstacle() == null
            && !found.staged()
            && ofDisksTogether(known) instanceof Obstacle obstacle
        ? new Feasibility(false, false, obstacle)
        : found;
  }

  /** Why the disks of members that commit at once would never all catch up. */
  private @Nullable Obstacle ofDisksTogether(List<Member> members) {
    if (members.size() == 1 || backlog.disks().isEmpty()) {
      return null;
    }
    var resources = new Resources();
    var load = new Load();
    double needed = 0;
    boolean overloaded = false;
    for (Member member : members) {
      ResourceCosts ports = resources.between(member.from(), member.to(), costs.limits());
      load.add(ports, diskWireBytesPerS(member.vm()));
      needed += diskWireBytesPerS(member.vm());
      overloaded |= load.longestS(ports) > 1;
    }
    Vm first = members.getFirst().vm();
    return overloaded || needed > room.bytesPerS()
        ? new Obstacle(
            "group %s writes too fast: its disks need %.0f MB/s together, which its way cannot carry; give it a faster path, or leave it out and move it cold"
                .formatted(first.affinityGroup(), needed / Units.MB),
            Shell.command("waves exclude", first.name()))
        : null;
  }

  /** Why a member's disks would never catch up. A throttle slows vCPUs, and is no sure cure. */
  private @Nullable Obstacle ofDisks(List<Member> members) {
    for (Member member : members) {
      double needed = diskWireBytesPerS(member.vm());
      double top = Math.min(member.topBytesPerS(costs.limits()), room.bytesPerS());
      if (needed > top) {
        return new Obstacle(
            "%s writes too fast: its disks need %.0f MB/s, and its way can carry %.0f; give it a faster path, or leave it out and move it cold"
                .formatted(member.vm().name(), needed / Units.MB, top / Units.MB),
            Shell.command("waves exclude", member.vm().name()));
      }
    }
    return null;
  }

  /**
   * The least rate on the wire at which its disks catch up. Memory that has caught up keeps twice
   * its writes of their stream, or half of it if that is less.
   */
  private double diskWireBytesPerS(Vm vm) {
    if (!(backlog.disks().get(vm.name()) instanceof DiskMove move)) {
      return 0;
    }
    double own = move.packed() * diskBytesPerS(vm);
    double memory =
        backlog.compression(vm).packed() * rates.known(vm).throttled(vm.maxThrottle()).bytesPerS();
    return costs.encoding().wire(new MemoryRate(own + Math.min(own, 2 * memory))).bytesPerS()
        / PreCopy.MOST_LOAD;
  }

  /** Whether some member could not converge on the host that it has now, even by itself. */
  public boolean isTooSlowForOne(PlanningJob job) {
    takeUp(job);
    return known(job).stream()
        .anyMatch(member ->
            ofDisks(List.of(member)) != null || !costs.judge(List.of(member), room).converges());
  }

  /** How long its moves would take then. */
  public double timeUnderS(PlanningJob job, double chatterBytesPerS) {
    takeUp(job);
    var crossing = new CrossingTime(costs, roomUnder(job, chatterBytesPerS));
    known(job).forEach(member -> crossing.add(member, rates.filledBytes(member.vm())));
    return crossing.timeS();
  }

  private WireRate roomUnder(PlanningJob job, double chatterBytesPerS) {
    return new WireRate(
        Math.max(1, room.bytesPerS() - links.takenBy(job.pair(), chatterBytesPerS)));
  }

  private List<Member> known(PlanningJob job) {
    return job.moves.stream()
        .map(move ->
            new Member(move.vm, known(move.vm), backlog.compression(move.vm), move.from, move.to))
        .toList();
  }

  private Writes known(Vm vm) {
    return withDisks(vm, rates.known(vm));
  }

  /** The disks count as the memory that would take as much of the wire: they compress otherwise. */
  private Writes withDisks(Vm vm, Writes memory) {
    if (!(backlog.disks().get(vm.name()) instanceof DiskMove disks)) {
      return memory;
    }
    double times = Math.max(1, disks.packed() / backlog.compression(vm).packed());
    return memory.withDisks(times * diskBytesPerS(vm), (long) (times * vm.disks().bytes()));
  }

  private double diskBytesPerS(Vm vm) {
    return backlog.disks().containsKey(vm.name())
        ? Objects.requireNonNullElse(vm.disks().writeBytesPerS(), 0.0)
        : 0;
  }

  private void judge(PlanningJob job) {
    Feasibility feasibility = under(job, 0);
    job.late = false;
    job.roundTripS = costs.roundTripS();
    job.staged = feasibility.staged();
    job.throttled = feasibility.throttled();
    job.obstacle = feasibility.obstacle();
    if (job.obstacle != null
        && job.cause() == Blocked.Cause.WRITES_TOO_FAST
        && job.moves.stream().anyMatch(move -> rates.isGuess(move.vm))) {
      String doubt = "by a guess in vms.csv, which a survey would check, ";
      job.obstacle = new Obstacle(doubt + job.obstacle.reason(), job.obstacle.fix());
    }
    if (job.obstacle != null
        && job.cause() == Blocked.Cause.WRITES_TOO_FAST
        && job.moves.stream().anyMatch(move -> diskBytesPerS(move.vm) > 0)) {
      job.obstacle =
          new Obstacle("counting its disk writes, " + job.obstacle.reason(), job.obstacle.fix());
    }
  }

  /** Settles whether round one is compressed, and what follows from that. */
  private void encode(PlannedMove move, RemainingPreCopy copy, ResourceCosts later) {
    move.ports = costs.first(copy, move.ports, later, room);
    move.topBytesPerS = move.ports.top(room).bytesPerS();
    move.writesBytesPerS = later.packed() * copy.writes().bytesPerS();
    move.writes = copy.writes();
    double windowS = PauseBudget.copyS(move.vm.maxDowntimeS());
    move.leastBytesPerS = costs.on(later).leastRate(known(move.vm), windowS).bytesPerS();
    Writes slowest = rates.known(move.vm).throttled(move.vm.maxThrottle());
    move.neededBytesPerS =
        costs.on(later).leastRate(slowest, windowS).bytesPerS() + diskWireBytesPerS(move.vm);
  }

  /** Sets a move's bytes, from what it resends on the wire. */
  private void total(
      PlannedMove move, RemainingPreCopy copy, ResourceCosts later, double resentBytes) {
    move.bytes = wire(copy.unsent(), move.ports) + resentBytes;
    move.memoryBytes =
        copy.unsent().bytes()
            + costs.on(later).encoding().memory(new WireBytes(resentBytes)).bytes();
    if (move.ports.refers()) {
      move.ports = move.ports.overAllRounds(copy.unsent().bytes() / move.memoryBytes);
      move.topBytesPerS = move.ports.top(room).bytesPerS();
    }
  }

  private void priceAlone(PlannedMove move, Member member, RemainingPreCopy copy) {
    ResourceCosts later =
        move.ports.isCompressed()
            ? costs.judge(List.of(member), room).later(0, move.ports)
            : move.ports;
    encode(move, copy, later);
    Price price = costs.price(copy, move.ports, later, room);
    double load = Math.min(1, price.holdRate().bytesPerS() / later.top(room).bytesPerS());
    double resent = price.wire().bytes() - wire(copy.unsent(), move.ports);
    total(move, copy, later, resent * (1 + remainder(move) * (1 - load)));
    move.finalCopyS = PauseBudget.finalCopyS(PauseBudget.likelyLeftS(price.finalCopyS(), load));
  }

  private double remainder(PlannedMove move) {
    double shared = Math.min(room.bytesPerS(), costs.limits().rackBudgetBytesPerS());
    return backlog.goals().size() > 1
        ? REMAINDER_COST / Math.max(1, shared / move.topBytesPerS)
        : 0;
  }

  /** Each member's share of what the group resends is its share of what they dirty. */
  private void priceTogether(
      List<PlannedMove> moves, List<Member> group, List<RemainingPreCopy> alone) {
    JointConvergence.Verdict verdict = costs.judge(group, room);
    List<ResourceCosts> later = new ArrayList<>(moves.size());
    for (int i = 0; i < moves.size(); i++) {
      later.add(verdict.later(i, moves.get(i).ports));
      encode(moves.get(i), alone.get(i), later.get(i));
    }
    List<RemainingPreCopy> copies = onJointTerms(moves, alone, verdict);
    List<Timetable.Member> members = new ArrayList<>(moves.size());
    List<FinalCopy.Writer> held = new ArrayList<>(moves.size());
    for (int i = 0; i < moves.size(); i++) {
      RemainingPreCopy copy = copies.get(i);
      members.add(new Timetable.Member(copy, moves.get(i).ports, later.get(i)));
      held.add(
          new FinalCopy.Writer(copy.writes().throttled(copy.terms().throttle()), later.get(i)));
    }
    FinalCopy finalCopy = FinalCopy.of(held, copies.getFirst().terms().windowS(), costs, room);
    Timetable.Layout layout = Timetable.lay(members, finalCopy, costs, room);
    double resent = layout.bytes().bytes();
    double[] dirtied = new double[moves.size()];
    double allDirtied = 1;
    for (int i = 0; i < moves.size(); i++) {
      Timetable.Slot slot = layout.slots().get(i);
      dirtied[i] =
          Timetable.behind(copies.get(i), slot.leadS() - slot.catchUpLeadS()).bytes()
              + held.get(i).writes().bytesPerS() * slot.catchUpLeadS();
      dirtied[i] *= later.get(i).packed();
      allDirtied += dirtied[i];
      resent -= wire(copies.get(i).unsent(), moves.get(i).ports);
    }
    for (int i = 0; i < moves.size(); i++) {
      PlannedMove move = moves.get(i);
      double own = Math.max(0, resent) * dirtied[i] / allDirtied;
      total(move, copies.get(i), later.get(i), own * (1 + remainder(move)));
      move.finalCopyS = finalCopyS(move.vm, held.get(i), finalCopy, moves.size());
    }
  }

  private List<RemainingPreCopy> onJointTerms(
      List<PlannedMove> moves, List<RemainingPreCopy> alone, JointConvergence.Verdict verdict) {
    var load = new Load();
    double bytes = 0;
    double portsS = 0;
    for (int i = 0; i < moves.size(); i++) {
      PlannedMove move = moves.get(i);
      double own = wire(alone.get(i).unsent(), move.ports);
      bytes += own;
      load.add(move.ports, own);
      portsS = Math.max(portsS, load.longestS(move.ports));
    }
    double timeS = Math.max(bytes / room.bytesPerS(), portsS);
    double[] throttles = new double[moves.size()];
    double savedBytes = 0;
    for (int i = 0; i < moves.size(); i++) {
      Writes own = alone.get(i).writes();
      throttles[i] = CostModel.throttleFor(verdict.throttles().get(i), moves.get(i).vm);
      savedBytes += EarlyThrottle.saving(own, own.throttled(throttles[i]), 0, timeS);
    }
    boolean early = EarlyThrottle.pays(savedBytes, timeS, hallBytes);
    List<RemainingPreCopy> copies = new ArrayList<>(moves.size());
    for (int i = 0; i < moves.size(); i++) {
      copies.add(
          alone
              .get(i)
              .on(
                  new RemainingPreCopy.Terms(
                      moves.size(), verdict.windowS(), throttles[i], early)));
    }
    return copies;
  }

  /** A group's members wait for the last on little more than what holds them. */
  private double finalCopyS(Vm vm, FinalCopy.Writer held, FinalCopy finalCopy, int members) {
    Encoding encoding = costs.on(held.ports()).encoding();
    WireRate top = held.ports().top(room);
    double hold = finalCopy.holdRate(held.writes(), encoding).bytesPerS();
    double least = PauseBudget.leastMemberRate(vm, top, members, encoding).bytesPerS();
    var rate = new WireRate(Math.min(top.bytesPerS(), Math.max(hold, least)));
    double markS = finalCopy.aimS(vm, held.writes(), encoding.memory(rate), members);
    return PauseBudget.finalCopyS(PauseBudget.likelyLeftS(markS, hold / rate.bytesPerS()));
  }

  private double wire(MemoryBytes amount, ResourceCosts ports) {
    return costs.on(ports).encoding().wire(amount).bytes();
  }
}
