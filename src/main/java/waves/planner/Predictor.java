package waves.planner;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import waves.planner.GroupCopy.Member;
import waves.planner.Job.Leg;
import waves.planner.graph.Arrangement;
import waves.site.Limits;

/** The predict step: a job's bytes and time, and whether it can cross at all. */
final class Predictor {
  /**
   * Some move always gets less than a whole stream. Where there is room for only one or two, that
   * adds about this share to what guests resend.
   */
  private static final double REMAINDER_COST = 0.2;

  /** Of what a group writes while it catches up, the share that lands on pages already sent. */
  private static final double WRITING_SHARE = 0.5;

  private final Backlog backlog;
  private final Limits limits;
  private final double payloadShare;
  private final Rates rates;
  private final double roomBytesPerS;
  private final double hallBytes;

  Predictor(Backlog backlog, Rates rates, double roomBytesPerS) {
    this.backlog = backlog;
    this.limits = backlog.site().limits();
    this.payloadShare = backlog.site().payloadShare();
    this.rates = rates;
    this.roomBytesPerS = roomBytesPerS;
    hallBytes =
        backlog.site().vms().stream()
            .filter(vm -> backlog.goals().containsKey(vm.name()))
            .mapToDouble(rates::filledBytes)
            .sum();
  }

  void predict(Job job) {
    List<Member> members = new ArrayList<>(job.legs.size());
    for (Leg leg : job.legs) {
      Member member = new Member(leg.vm, rates.known(leg.vm), leg.from, leg.to);
      leg.topBytesPerS = Math.min(payloadShare * member.topBytesPerS(limits), roomBytesPerS);
      leg.leastBytesPerS =
          PreCopy.leastRate(member.writes(), PauseBudget.copyS(leg.vm.maxDowntimeS()));
      members.add(member);
    }
    Passage passage =
        Passage.of(members, job.split, backlog.site(), backlog.controls(), roomBytesPerS);
    job.staged = passage.staged();
    job.throttled = passage.throttled();
    job.tooFast = passage.obstacle();
    if (job.tooFast != null && job.legs.stream().anyMatch(leg -> rates.isGuess(leg.vm))) {
      String doubt = "by a guess in vms.csv, which a survey would check, ";
      job.tooFast = new Obstacle(doubt + job.tooFast.reason(), job.tooFast.fix());
    }
    estimate(job);
  }

  /**
   * Lays the members on as many lanes as the room has streams, backwards from the commit and the
   * busiest first. A member that is ready early sends again what it dirtied while it waited.
   */
  private void estimate(Job job) {
    int count = job.legs.size();
    List<Member> members = new ArrayList<>(count);
    double[] calm = new double[count];
    double tops = 0;
    for (int i = 0; i < count; i++) {
      Leg leg = job.legs.get(i);
      Writes writes = rates.expected(leg.vm, leg.topBytesPerS);
      members.add(new Member(leg.vm, writes, leg.from, leg.to));
      leg.writesBytesPerS = writes.bytesPerS();
      calm[i] = -writes.bytesPerS() / leg.vm.memoryBytes();
      tops += leg.topBytesPerS;
    }
    List<Writes> slowed = slowed(members, job.staged);
    int together = job.staged ? 1 : count;
    double flow = together == 1 ? roomBytesPerS : flowBytesPerS(job, tops);
    double streams = Math.clamp(count * flow / tops, 1, count);
    int lanes = (int) Math.round(streams);
    double memory = job.legs.stream().mapToDouble(leg -> rates.filledBytes(leg.vm)).sum();
    boolean early =
        together > 1
            && EarlyThrottle.pays(
                savedEarly(members, slowed, memory / flow), memory / flow, hallBytes);
    PriorityQueue<Double> laneEnds = new PriorityQueue<>(lanes);
    double behindBytes = 0;
    for (int i : Arrangement.sortedBy(calm)) {
      Leg leg = job.legs.get(i);
      double waitS = laneEnds.size() < lanes ? 0 : laneEnds.remove();
      laneEnds.add(waitS + rates.filledBytes(leg.vm) / leg.topBytesPerS * lanes / streams);
      Writes parked = early ? slowed.get(i) : members.get(i).writes();
      double behind = estimate(leg, parked, slowed.get(i), together, together == 1 ? 0 : waitS);
      behindBytes += waitS > 0 ? behind : 0;
    }
    // Members catch up in turn, and the others go on writing meanwhile.
    double writes = WRITING_SHARE * slowed.stream().mapToDouble(Writes::bytesPerS).sum();
    double catchUpS =
        together == 1 ? 0 : behindBytes / Math.max(flow - writes, (1 - WRITING_SHARE) * flow);
    job.bytes = 0;
    job.timeS = 0;
    for (int i = 0; i < count; i++) {
      Leg leg = job.legs.get(i);
      leg.bytes +=
          WRITING_SHARE
              * Math.min(slowed.get(i).bytesPerS() * catchUpS, 2 * slowed.get(i).hotBytes());
      job.bytes += leg.bytes;
      job.timeS = Math.max(job.timeS, leg.timeS());
    }
    job.timeS = Math.max(job.timeS, job.bytes / roomBytesPerS);
  }

  /** The rate at which a group's memory can cross, through its streams, its racks and the links. */
  private double flowBytesPerS(Job job, double streamsBytesPerS) {
    double flow = Math.min(roomBytesPerS, streamsBytesPerS);
    if (flow <= limits.rackBudgetBytesPerS()) {
      return flow;
    }
    Map<String, Double> racks = new HashMap<>();
    double memory = 0;
    for (Leg leg : job.legs) {
      double bytes = (double) leg.vm.memoryBytes();
      memory += bytes;
      racks.merge(leg.from.rackKey(), bytes, Double::sum);
      if (leg.to != null) {
        racks.merge(leg.to.rackKey(), bytes, Double::sum);
      }
    }
    return Math.min(flow, limits.rackBudgetBytesPerS() * memory / Collections.max(racks.values()));
  }

  private static double savedEarly(List<Member> members, List<Writes> slowed, double timeS) {
    double saved = 0;
    for (int i = 0; i < members.size(); i++) {
      saved += EarlyThrottle.saving(members.get(i).writes(), slowed.get(i), 0, timeS);
    }
    return saved;
  }

  /** Each member's writes under the throttle that it would get. */
  private List<Writes> slowed(List<Member> members, boolean staged) {
    List<Writes> slowed = new ArrayList<>(members.size());
    for (List<Member> together : Lists.partition(members, staged ? 1 : members.size())) {
      List<Double> least = GroupCopy.judge(together, limits, roomBytesPerS).throttles();
      for (int i = 0; i < together.size(); i++) {
        Member member = together.get(i);
        slowed.add(member.writes().throttled(Passage.deepened(least.get(i), member)));
      }
    }
    return slowed;
  }

  /**
   * Sets a leg's bytes and pause, and returns what it has to catch up on.
   *
   * @param own its writes until then
   * @param together how many VMs commit with it, itself included
   */
  private double estimate(Leg leg, Writes own, Writes slowed, int together, double waitS) {
    double rate = leg.topBytesPerS;
    double hold = PreCopy.holdRate(slowed, PauseBudget.SHORT_COPY_S);
    double load = hold / rate;
    double finalS = aimS(leg, slowed, rate, together);
    double filled = rates.filledBytes(leg.vm);
    double behind = own.dirtyAfter(filled / rate + waitS);
    double streams = Math.min(roomBytesPerS, limits.rackBudgetBytesPerS()) / rate;
    boolean throttled = slowed.bytesPerS() < rates.expected(leg.vm, rate).bytesPerS();
    double sweepS = throttled ? 0 : rates.precedent().sweepS();
    if (sweepS > 0 && together == 1) {
      double leftS = slowed.sweptAfter(rate * finalS, rate, PauseBudget.MOST_SWEEP_WAIT_S) / rate;
      finalS = Math.clamp(leftS, Math.min(finalS, PauseBudget.EARLY_COPY_S), finalS);
    }
    double resent = PreCopy.sweptBytes(behind, slowed, rate, rate * finalS, sweepS);
    double remainder = backlog.goals().size() > 1 ? REMAINDER_COST / Math.max(1, streams) : 0;
    leg.bytes = filled + resent * (1 + remainder * (1 - Math.min(1, load)));
    // A group's members wait for the last on little more than what holds them.
    double stopRate =
        together == 1
            ? rate
            : Math.min(
                rate, Math.max(hold, PauseBudget.leastMemberBytesPerS(leg.vm, rate, together)));
    double markS = together == 1 ? finalS : aimS(leg, slowed, stopRate, together);
    leg.finalCopyS = PauseBudget.finalCopyS(PauseBudget.likelyLeftS(markS, hold / stopRate));
    return behind;
  }

  /** The final copy that the dispatcher would aim for at this rate. */
  private double aimS(Leg leg, Writes slowed, double bytesPerS, int together) {
    double windowS = PauseBudget.copyS(leg.vm.maxDowntimeS());
    double path = payloadShare * new Member(leg.vm, slowed, leg.from, leg.to).topBytesPerS(limits);
    double load = PreCopy.holdRate(slowed, PauseBudget.SHORT_COPY_S) / bytesPerS;
    return PauseBudget.needsLongest(slowed, path)
        ? PauseBudget.longestAimS(windowS)
        : PauseBudget.aimS(leg.vm, load, bytesPerS, together, windowS);
  }
}
