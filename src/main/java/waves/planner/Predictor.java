package waves.planner;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import waves.planner.GroupCopy.Member;
import waves.planner.Job.Leg;
import waves.planner.graph.Arrangement;
import waves.site.Limits;

/** The predict step: a job's bytes and time, and whether it can cross at all. */
final class Predictor {
  private final Backlog backlog;
  private final Limits limits;
  private final double payloadShare;
  private final Rates rates;
  private final double roomBytesPerS;

  Predictor(Backlog backlog, Rates rates, double roomBytesPerS) {
    this.backlog = backlog;
    this.limits = backlog.site().limits();
    this.payloadShare = backlog.site().payloadShare();
    this.rates = rates;
    this.roomBytesPerS = roomBytesPerS;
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
      calm[i] = -writes.bytesPerS() / leg.vm.memoryBytes();
      tops += leg.topBytesPerS;
    }
    List<Writes> slowed = slowed(members, job.staged);
    int lanes = Math.clamp(Math.round(count * roomBytesPerS / tops), 1, count);
    PriorityQueue<Double> laneEnds = new PriorityQueue<>(lanes);
    job.bytes = 0;
    job.timeS = 0;
    for (int i : Arrangement.sortedBy(calm)) {
      Leg leg = job.legs.get(i);
      double waitS = laneEnds.size() < lanes ? 0 : laneEnds.remove();
      estimate(
          leg,
          members.get(i).writes(),
          slowed.get(i),
          job.staged ? 1 : count,
          job.staged ? 0 : waitS);
      laneEnds.add(waitS + leg.timeS());
      job.bytes += leg.bytes;
      job.timeS = Math.max(job.timeS, leg.timeS());
    }
    job.timeS = Math.max(job.timeS, job.bytes / roomBytesPerS);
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
   * Sets a leg's bytes and pause. A guest that commits alone is throttled only after round one.
   *
   * @param together how many VMs commit with it, itself included
   */
  private void estimate(Leg leg, Writes own, Writes slowed, int together, double waitS) {
    double rate = leg.topBytesPerS;
    double windowS = PauseBudget.copyS(leg.vm.maxDowntimeS());
    double load = PreCopy.holdRate(slowed, PauseBudget.SHORT_COPY_S) / rate;
    double finalS =
        load > PreCopy.MOST_LOAD
            ? PauseBudget.longestAimS(windowS)
            : PauseBudget.aimS(load, rate, together, windowS);
    double filled = rates.filledBytes(leg.vm);
    double second = (together == 1 ? own : slowed).dirtyAfter(filled / rate);
    double parked = PreCopy.predict(slowed.dirtyAfter(waitS), slowed, rate, rate * finalS).bytes();
    leg.bytes =
        filled
            + PreCopy.predict(second, slowed, rate, rate * finalS).bytes()
            + Math.min(parked, slowed.bytesPerS() * waitS);
    leg.extraPauseS = finalS - PauseBudget.aimS(0, rate, 1, windowS);
  }
}
