package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.List;
import waves.planner.api.ClusterView;
import waves.planner.cost.CostModel;
import waves.planner.cost.JointConvergence;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.ResourceCosts;
import waves.planner.cost.Resources;
import waves.planner.model.Price;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.WireRate;
import waves.planner.model.Writes;
import waves.planner.order.HallTraffic;
import waves.planner.room.Rooms;
import waves.site.Host;
import waves.site.Vm;

/**
 * Puts off guests that are in a busy spell, where the bytes and throttling that this saves are
 * worth more than the chatter that it causes.
 */
final class QuietSpells {
  /** What a byte of chatter is worth in bytes of migration, besides any room that it takes. */
  private static final double CHATTER_WEIGHT = 0.3;

  /** What a second of full throttle is worth, in seconds of that guest's stream. */
  private static final double THROTTLE_WEIGHT = 4;

  /** Savings below this share of the memory are not waited for. */
  private static final double LEAST_SAVING = 0.005;

  /** A busy spell is expected to go on for this share of the night. */
  private static final double SPELL_SHARE = 0.04;

  /** How often in a spell a guest that is waited for is sampled. */
  private static final double LOOKS_A_SPELL = 15;

  private static final double SAMPLING_S = DirtyRateEstimator.SHORT_S + 0.3;

  /**
   * A unit's traffic with a VM outside it.
   *
   * @param leavesS when the plan starts that VM; long ago if it has crossed
   */
  record Tie(double bytesPerS, double leavesS) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final MoveQueue queue;
  private final CriticalPaths criticalPaths;
  private final Rooms rooms;

  QuietSpells(
      ClusterView cluster,
      Sampler sampler,
      MoveQueue queue,
      CriticalPaths criticalPaths,
      Rooms rooms) {
    this.rooms = rooms;
    this.cluster = cluster;
    this.sampler = sampler;
    this.queue = queue;
    this.criticalPaths = criticalPaths;
  }

  /** Brings up to date what will be weighed when the unit's turn comes. */
  void prepare(QueueEntry entry, double nowS) {
    estimators(entry).forEach(estimator -> sampler.refresh(estimator, lookS() / 2, nowS));
  }

  private double spellS() {
    return SPELL_SHARE * sampler.nightS;
  }

  private double lookS() {
    return Math.max(2, spellS() / LOOKS_A_SPELL);
  }

  /** When to look at the unit again, or a time past if it should go now. */
  double waitUntilS(QueueEntry entry, HallTraffic chatter, double roomBytesPerS, double nowS) {
    // One that takes longer than a spell to cross would meet new ones, while its peers ran ahead.
    boolean outlasts = entry.memories.length > 1 && entry.memoryBytes > spellS() * roomBytesPerS;
    if (entry.urgent
        || outlasts
        || criticalPaths.of(entry.unit.halls()).slackS(entry) <= 0
        || !isWorthWaiting(entry, chatter, roomBytesPerS, nowS)) {
      return Double.NEGATIVE_INFINITY;
    }
    entry.noisySinceS = Double.isNaN(entry.noisySinceS) ? nowS : entry.noisySinceS;
    return nowS
        + Math.min(
            Math.max(SAMPLING_S, criticalPaths.of(entry.unit.halls()).slackS(entry)),
            watch(entry, nowS));
  }

  /** Samples the busy guests, and returns how long to wait before looking at them again. */
  private double watch(QueueEntry entry, double nowS) {
    boolean asked = false;
    for (DirtyRateEstimator estimator : estimators(entry)) {
      if (estimator.isNoisy()) {
        asked |= sampler.refresh(estimator, lookS(), nowS);
      }
    }
    return asked ? SAMPLING_S : lookS();
  }

  private boolean isWorthWaiting(QueueEntry entry, HallTraffic chatter, double room, double nowS) {
    double saving = saving(entry, room) - LEAST_SAVING * entry.memoryBytes;
    if (saving <= 0) {
      return false;
    }
    QueueEntry head = queue.lineOf(entry).isEmpty() ? entry : queue.lineOf(entry).first();
    double soonS = Math.max(head.unit.startS(), entry.unit.startS()) + spellS() / 2;
    double apart = 0;
    for (Tie tie : ties(entry, chatter)) {
      apart += tie.leavesS() <= soonS ? tie.bytesPerS() : 0;
    }
    // The longer it has waited in vain, the less is hoped of it.
    double waitedS = Double.isNaN(entry.noisySinceS) ? 0 : nowS - entry.noisySinceS;
    double weight = CHATTER_WEIGHT + (apart > rooms.slackBytesPerS(entry.unit.halls()) ? 1 : 0);
    return saving > weight * apart * Math.max(spellS(), waitedS / 2);
  }

  private List<Tie> ties(QueueEntry entry, HallTraffic chatter) {
    if (entry.ties == null) {
      List<Tie> ties = new ArrayList<>();
      for (Vm vm : entry.unit.vms()) {
        chatter.forEachPeer(
            vm.name(),
            (peer, bytesPerS) -> {
              QueueEntry other = queue.of(peer);
              if (other == null) {
                ties.add(new Tie(bytesPerS, Double.NEGATIVE_INFINITY));
              } else if (!other.equals(entry)) {

                ties.add(new Tie(bytesPerS, other.unit.startS()));
              }
            });
      }
      entry.ties = ties;
    }
    return entry.ties;
  }

  private List<DirtyRateEstimator> estimators(QueueEntry entry) {
    if (entry.estimators == null) {
      entry.estimators = entry.unit.vms().stream().map(sampler::of).toList();
    }
    return entry.estimators;
  }

  /** The bytes that the unit would save by going in a quiet spell, throttling included. */
  private double saving(QueueEntry entry, double room) {
    List<DirtyRateEstimator> estimators = estimators(entry);
    if (estimators.stream().noneMatch(DirtyRateEstimator::isNoisy)) {
      return 0;
    }
    List<Member> now = new ArrayList<>();
    List<Member> then = new ArrayList<>();
    for (int i = 0; i < estimators.size(); i++) {
      Vm vm = cluster.vm(entry.unit.vms().get(i).name());
      if (vm == null) {
        return 0; // The plan is older than the inventory.
      }
      Host host = cluster.host(vm.host());
      DirtyRateEstimator estimator = estimators.get(i);
      Member member = estimator.member(vm, host, null);
      Writes quiet = estimator.isNoisy() ? estimator.quiet() : estimator.writes;
      now.add(member);
      then.add(new Member(vm, quiet, member.compression(), host, null));
    }
    CostModel costs = cluster.costs(entry.unit.halls());
    return cost(now, costs, room) - cost(then, costs, room);
  }

  private double cost(List<Member> members, CostModel costs, double room) {

    JointConvergence.Verdict verdict = costs.judge(members, new WireRate(room));
    double bytes = 0;
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      // One that its limit would block is priced as if it could be throttled.
      Vm vm = member.vm().withLimits(member.vm().maxDowntimeS(), 0.99);
      ResourceCosts ports = new Resources().of(member, costs.limits());
      ResourceCosts later = verdict.later(i, ports);
      double top = Math.min(room, ports.raw().topPerS());
      double throttle = CostModel.throttleFor(verdict.throttles().get(i), vm);
      var terms = new RemainingPreCopy.Terms(1, verdict.windowS(), throttle, false);
      RemainingPreCopy copy = RemainingPreCopy.of(vm, member.writes()).on(terms);
      var all = new WireRate(room);
      Price price = costs.price(copy, costs.first(copy, ports, later, all), later, all);
      bytes += price.wire().bytes() + THROTTLE_WEIGHT * price.throttleS() * top;
    }
    return bytes;
  }
}
