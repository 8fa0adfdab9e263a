package waves.planner.dispatch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.api.AttemptView;
import waves.planner.api.AttemptView.Stage;
import waves.planner.api.ClusterView;
import waves.planner.cost.CostModel;
import waves.planner.cost.Feasibility;
import waves.planner.cost.FinalCopy;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.JointConvergence.Verdict;
import waves.planner.cost.Timetable;
import waves.planner.cost.Timetable.Step;
import waves.planner.dispatch.GroupSchedule.Phase;
import waves.planner.model.Compression;
import waves.planner.model.EarlyThrottle;
import waves.planner.model.MemoryRate;
import waves.planner.model.WireRate;
import waves.planner.work.Obstacle;
import waves.site.Units;
import waves.site.Vm;

/**
 * Decides whether one group goes on, and under which throttles. The model says who needs one. A
 * group that stops converging all the same gets first call on the links and a longer final copy,
 * then a deeper throttle, then a rest.
 *
 * <p>A group that cannot converge now is parked, since a parked copy costs only what its guests
 * write meanwhile. It is given up only if a fresh start would end sooner, if its place is needed,
 * or once it has sent all the bytes that it may.
 */
final class Convergence {
  private static final double JUDGE_EVERY_S = 1;

  private static final double FRESH_S = 3;
  private static final double PARKED_FRESH_S = 12;

  /** How long a group waits for a member whose hosts do not answer. */
  static final double SILENT_S = 45;

  /** And how much longer for a destination that answers, and may be allocating its memory. */
  private static final double PREPARING_S_PER_GIB = 4;

  /** A group that its own writes have parked for this long is blocked. */
  private static final double BLOCKED_AFTER_S = 20;

  /**
   * It gives back its room at the destination, and its lanes, after this many times as long as
   * copying again would take, and no sooner than the next figure.
   */
  private static final double KEPT_FOR_COPIES = 10;

  private static final double LEAST_KEPT_S = 300;

  /** In a shorter dip, a group loses more by giving up its rate than others gain by it. */
  private static final double BRIEF_DIP_S = 60;

  /** No attempt sends more than this many times its memory, and that of its group once. */
  private static final double MOST_COPIES = 10;

  /**
   * Cores that only just keep up with a group's writes pass the model, and never make it ready. So
   * one that has sent its memory this often goes on raw, if that needs no throttle.
   */
  private static final double COMPRESSED_COPIES = 6;

  /** After this many strikes the group rests, for twice as long each time. */
  private static final int MOST_STRIKES = 9;

  /**
   * A copy that has been parked this often, and has sent its memory this often or tried so long,
   * gets nowhere.
   */
  private static final int TELLING_BREAKS = 4;

  private static final double TELLING_COPIES = 4;
  private static final double TELLING_S = 200;

  /** A window is safe while it leaves a group this many times as long as it needs to catch up. */
  private static final double WINDOW_TIMES = 2;

  /** Under a throttle it is given this many times as long, and this long to take effect. */
  private static final double THROTTLED_TIMES = 3;

  private static final double THROTTLE_LEAD_S = 5;

  /** A window slows no guest that writes less than this share of its rate. */
  private static final double CALM_LOAD = 0.1;

  private static final String BREAKS = "dips or busy spells keep undoing its copy";
  private static final String NO_CONVERGENCE = "it did not converge within its limits";

  private static final String UNDONE = "dips in the links' room undo its copy";
  private static final String SPELLS = "busy spells keep interrupting its copy";

  /**
   * Why a group is given up.
   *
   * @param futile it would go the same way again
   */
  record Failure(String reason, boolean futile) {}

  private record Question(List<Member> members, WireRate room, CostModel costs) {}

  /** Why a group is parked. */
  enum Hindrance {
    NONE,
    /** It would converge on the room that the links have lately had. */
    DIP,
    /** It writes too fast even for that. */
    WRITES,
    /** It should converge, and has not. */
    RESTING
  }

  private final CommitGroup group;
  private final ClusterView cluster;
  private final Sampler sampler;
  private final Bandwidth bandwidth;
  private final Headway headway = new Headway();

  /** By attempt, what it had sent when a mate's disks were last being compared. */
  private final Map<Long, Double> excusedBytes = new HashMap<>();

  private double judgedAtS = Double.NEGATIVE_INFINITY;
  private double judgedBytesPerS;

  // The latest verdict, which is costly for a large group that needs a throttle.
  private @Nullable Question asked;
  private @Nullable Verdict answer;

  private double stuckSinceS = Double.POSITIVE_INFINITY;
  private Hindrance hindrance = Hindrance.NONE;
  private double hinderedSinceS;
  private @Nullable Obstacle blocked;

  /** The same, once busy spells have blocked it twice. It still tries between them. */
  private @Nullable Obstacle recurring;

  private double dearSinceS = Double.POSITIVE_INFINITY;
  private boolean wasBlocked;
  private double busyAtS;

  /** Why it cannot converge on what dips leave it. It still tries between them. */
  private @Nullable Obstacle undone;

  private double undoneSinceS;

  private FinalCopy finalCopy = new FinalCopy(Double.POSITIVE_INFINITY, FinalCopy.Length.SHORT);
  private boolean throttlesEarly;
  private boolean prefersRaw;
  private boolean starved = true;
  private int strikes;
  private int rests;
  private int breaks;
  private double firstBreakS;
  private double restsUntilS = Double.NEGATIVE_INFINITY;

  Convergence(CommitGroup group, ClusterView cluster, Sampler sampler, Bandwidth bandwidth) {
    this.group = group;
    this.cluster = cluster;
    this.sampler = sampler;
    this.bandwidth = bandwidth;
  }

  void joined(Vm vm) {
    double windowS =
        Math.min(finalCopy.windowS(), group.paths().costs().windowS(vm.maxDowntimeS()));
    finalCopy = new FinalCopy(windowS, FinalCopy.Length.SHORT);
  }

  /** Something new is known of its writes. */
  void judgeSoon() {
    judgedAtS = Double.NEGATIVE_INFINITY;
  }

  /** Notes whether another group has rate that this one wants. */
  void served(boolean fully) {
    starved = !fully;
  }

  FinalCopy finalCopy() {
    return finalCopy;
  }

  /** How many times it has been found not to converge. */
  int strikes() {
    return strikes;
  }

  /** Its members' throttles start with their copies. */
  boolean throttlesEarly() {
    return throttlesEarly;
  }

  /** And stay on through a dip, which would otherwise undo the copy, unless it lasts too long. */
  boolean throttlesThroughDip(double nowS) {
    return throttlesEarly
        && hindrance == Hindrance.DIP
        && nowS - hinderedSinceS < Math.max(EarlyThrottle.MOST_S, headway.cycleS());
  }

  Hindrance hindrance() {
    return hindrance;
  }

  boolean isParked() {
    return hindrance != Hindrance.NONE;
  }

  /** Whether it has long spent most of what a dip leaves on keeping up with its own writes. */
  boolean yields(double nowS) {
    return nowS - dearSinceS > BRIEF_DIP_S && !group.isUrgent();
  }

  /** Why it cannot move as things stand, once that has lasted. */
  @Nullable Obstacle blocked() {
    return blocked != null ? blocked : undone != null ? undone : recurring;
  }

  /** Why it is not to be counted on, once it has often been parked and has got nowhere. */
  @Nullable Obstacle struggle(double nowS) {
    return breaks >= TELLING_BREAKS
            && (mark(nowS).sentBytes() > TELLING_COPIES * memoryBytes()
                || nowS - firstBreakS > Math.max(TELLING_S, KEPT_FOR_COPIES * copyS(memoryBytes())))
        ? Retries.loosen(BREAKS, group.members().stream().map(Migration::vm).toList())
        : null;
  }

  /** What it has got over dips and calms together, if dips have undone its work. */
  @Nullable WireRate meanRoom() {
    MemoryRate mean = headway.meanRate();
    return mean == null ? null : new WireRate(mean.bytesPerS() * wirePerMemoryByte());
  }

  /** For how long some member's hosts have not answered. */
  double stuckS(double nowS) {
    return Math.max(0, nowS - stuckSinceS);
  }

  /** Returns why the group should be given up, if it should. */
  @Nullable Failure review(WireRate room, double nowS) {
    if (group.isStopping() || group.abandoned() != null) {
      return null;
    }
    if (group.isPaused() || room.bytesPerS() <= 0) {
      stuckSinceS = Double.POSITIVE_INFINITY;
      headway.forgetLow();
      judgedBytesPerS = 0;
      hinder(group.isPaused() ? Hindrance.NONE : Hindrance.DIP, nowS);
      return null;
    }
    boolean moreRoom = hindrance == Hindrance.DIP && room.bytesPerS() > 2 * judgedBytesPerS;
    if (nowS - judgedAtS < JUDGE_EVERY_S && !moreRoom) {
      return null;
    }
    judgedAtS = nowS;
    judgedBytesPerS = room.bytesPerS();
    sample(nowS);
    Failure failure = silent(nowS);
    if (failure == null && isOverdrawn()) {
      failure = new Failure(undone != null ? UNDONE : NO_CONVERGENCE, true);
    }
    if (failure != null) {
      return failure;
    }
    countStrike(nowS);
    double writes = group.members().stream().mapToDouble(Migration::holdBytesPerS).sum();
    boolean dear = group.paths().dipMakesDear(writes, streamsBytesPerS());
    dearSinceS = dear ? Math.min(dearSinceS, nowS) : Double.POSITIVE_INFINITY;
    return judge(room, nowS);
  }

  /** Round one and a wait show nothing of a busy spell that begins in them, until they are over. */
  private void sample(double nowS) {
    for (Migration member : group.members()) {
      if (member.isBegun() && member.isAble() && member.schedule().step() != Step.CATCHING_UP) {
        sampler.refresh(
            member.estimator(), member.bytesPerS() > 0 ? FRESH_S : PARKED_FRESH_S, nowS);
      }
    }
  }

  private void sampleAll(double withinS, double nowS) {
    group.members().forEach(member -> sampler.refresh(member.estimator(), withinS, nowS));
  }

  private @Nullable Failure silent(double nowS) {
    for (Migration member : group.members()) {
      if (member.isStuck() && (member.move() != null || (member.isDue() && !isParked()))) {
        stuckSinceS = Math.min(stuckSinceS, nowS);
        double gib =
            member.move() == null || member.isStalled() || member.isUnanswered()
                ? 0
                : (double) member.vm().memoryBytes() / Units.GIB;
        return stuckS(nowS) < SILENT_S + PREPARING_S_PER_GIB * gib
            ? null
            : new Failure(
                "%s could not go on: one of its hosts, or the path between them, does not answer"
                    .formatted(member.vm().name()),
                false);
      }
    }
    stuckSinceS = Double.POSITIVE_INFINITY;
    return null;
  }

  /**
   * A shut-off VM has next to no memory, and sends nothing twice. What the others send while its
   * disks are compared does not count, or a long comparison would begin again for ever.
   */
  private boolean isOverdrawn() {
    if (awaitsComparison()) {
      for (Migration each : group.members()) {
        if (each.move() instanceof AttemptView move) {
          excusedBytes.put(move.attempt(), each.sent().bytes());
        }
      }
    }
    double memory = memoryBytes();
    return group.members().stream()
        .filter(each -> !each.vm().isShutOff())
        .anyMatch(each -> countedBytes(each) > MOST_COPIES * each.vm().memoryBytes() + memory);
  }

  private double countedBytes(Migration member) {
    return member.move() instanceof AttemptView move
        ? member.sent().bytes() - excusedBytes.getOrDefault(move.attempt(), 0.0)
        : 0;
  }

  private boolean awaitsComparison() {
    return group.members().stream().map(Migration::move).anyMatch(m -> m != null && m.comparing());
  }

  private double memoryBytes() {
    return group.members().stream().mapToDouble(each -> (double) each.vm().memoryBytes()).sum();
  }

  private Headway.Mark mark(double nowS) {
    double left = 0;
    double sent = 0;
    for (Migration member : group.members()) {
      left += member.left().bytes();
      sent += member.sent().bytes();
    }
    return new Headway.Mark(left, sent, nowS);
  }

  private void countStrike(double nowS) {
    Phase phase = group.schedule().phase();
    boolean deferred =
        group.first().awaitsWindow()
            || awaitsComparison()
            || group.members().stream()
                .map(Migration::move)
                .anyMatch(m -> m != null && m.deferred());
    if ((phase != Phase.CATCHING_UP && phase != Phase.CONVERGING) || deferred) {
      headway.forgetLow();
    } else if (headway.hasStalled(mark(nowS)) && group.isSending()) {
      // One that was short of rate has only shown that it needs more.
      strikes += !starved || strikes == 0 ? 1 : 0;
      sampleAll(1, nowS);
    }
    if (strikes > MOST_STRIKES) {
      strikes = 1;
      restsUntilS = nowS + BLOCKED_AFTER_S * Math.pow(2, rests++);
    }
  }

  private @Nullable Failure judge(WireRate room, double nowS) {
    CostModel costs = group.paths().costs();
    List<Member> members = toJudge(costs, room, nowS);
    var question = new Question(members, room, costs);
    Verdict verdict =
        answer != null && question.equals(asked) ? answer : costs.judge(members, room);
    asked = question;
    answer = verdict;
    if (nowS < restsUntilS) {
      hinder(Hindrance.RESTING, nowS);
      blocked = Retries.loosen(NO_CONVERGENCE, members.stream().map(Member::vm).toList());
      return restsUntilS - hinderedSinceS > LEAST_KEPT_S ? new Failure(NO_CONVERGENCE, true) : null;
    } else if (verdict.converges()) {
      if (hindrance == Hindrance.DIP || !group.isBegun()) {
        headway.resumed(mark(nowS));
      }
      hinder(Hindrance.NONE, nowS);
      headway.calmFor(nowS - hinderedSinceS);
      recurring = nowS - busyAtS > LEAST_KEPT_S ? null : recurring;
      return goOn(members, verdict, nowS);
    } else if (isUnheard() || costs.judge(members, usualRoom()).converges()) {
      hinder(Hindrance.DIP, nowS);
      return null;
    }
    hinder(Hindrance.WRITES, nowS);
    busyAtS = nowS;
    headway.forgetDips();
    undone = null;
    sampleAll(2, nowS);
    return outlast(members, nowS);
  }

  private List<Member> toJudge(CostModel costs, WireRate room, double nowS) {
    List<Member> members = group.toJudge();
    prefersRaw |=
        group.schedule().phase() == Phase.CONVERGING
            && mark(nowS).sentBytes() > COMPRESSED_COPIES * memoryBytes()
            && group.members().stream().anyMatch(each -> each.compresses() && !each.isReady());
    if (!prefersRaw) {
      return members;
    }
    List<Member> raw =
        members.stream()
            .map(one -> new Member(one.vm(), one.writes(), Compression.RAW, one.from(), one.to()))
            .toList();
    Verdict verdict = costs.judge(raw, room);
    return verdict.converges() && !verdict.needsThrottle() ? raw : members;
  }

  /** A new leader does not know what an attempt has copied until its hosts have answered. */
  private boolean isUnheard() {
    return !group.isBegun()
        && group.members().stream()
            .anyMatch(member -> member.move() != null && member.stage() == Stage.PREPARING);
  }

  private void hinder(Hindrance now, double nowS) {
    if (now != hindrance) {
      // A dip that ends in a busy spell has cost it a chance too.
      breaks += now != Hindrance.NONE && group.isBegun() ? 1 : 0;
      firstBreakS = breaks == 0 ? nowS : Math.min(firstBreakS, nowS);
      hindrance = now;
      hinderedSinceS = nowS;
      wasBlocked |= blocked != null;
      blocked = null;
    }
  }

  /** Waits for its writes to calm, unless starting again would be better. */
  private @Nullable Failure outlast(List<Member> members, double nowS) {
    double waitedS = nowS - hinderedSinceS;
    String tooFast = "it writes faster than it can be copied now";
    if (!group.isBegun() || (group.isUrgent() && waitedS >= BLOCKED_AFTER_S)) {
      return new Failure(tooFast, false);
    } else if (struggle(nowS) != null && feasibility(members, usualRoom()).staged()) {
      // Writes that hover at its limit never park it for long at a time.
      return new Failure(BREAKS + ", so it is to cross VM by VM", false);
    } else if (waitedS < BLOCKED_AFTER_S) {
      return null;
    }
    double againS = copyAgainS();
    if (waitedS > Math.max(LEAST_KEPT_S, KEPT_FOR_COPIES * againS)) {
      return new Failure(tooFast, true);
    }
    blocked = feasibility(members, usualRoom()).obstacle();
    if (blocked != null && wasBlocked) {
      recurring = new Obstacle(SPELLS + ": in them, " + blocked.reason(), blocked.fix());
    }
    // Staged, or on faster hosts, it could go on now. Not knowing how long the spell is, it first
    // waits for as long as starting again would set it back.
    boolean startAgain =
        waitedS >= againS
            && (blocked == null
                || feasibility(DestinationPicker.onFastestHosts(members, cluster), usualRoom())
                        .obstacle()
                    == null);
    return startAgain ? new Failure(tooFast, false) : null;
  }

  private WireRate usualRoom() {
    return group.paths().usual();
  }

  private double wirePerMemoryByte() {
    return group.members().stream()
            .mapToDouble(each -> each.wireBytesPerS((double) each.vm().memoryBytes()))
            .sum()
        / memoryBytes();
  }

  private double streamsBytesPerS() {
    return group.members().stream().mapToDouble(each -> each.ports().topPerS()).sum();
  }

  /** How long it would take to copy again what it has kept. */
  private double copyAgainS() {
    return copyS(memoryBytes() - mark(0).leftBytes());
  }

  private double copyS(double bytes) {
    var top = new WireRate(Math.min(streamsBytesPerS(), usualRoom().bytesPerS()));
    return wirePerMemoryByte() * bytes / (1 + top.bytesPerS());
  }

  private Feasibility feasibility(List<Member> members, WireRate room) {
    return bandwidth.feasibility(members, group.halls(), false, room);
  }

  /**
   * Where dips have undone its work, it must converge on what it gets over dip and calm together.
   */
  private @Nullable Failure goOn(List<Member> members, Verdict present, double nowS) {
    WireRate mean = meanRoom();
    Verdict overCycle = mean == null ? present : group.paths().costs().judge(members, mean);
    boolean cyclic = mean != null && overCycle.converges() && overCycle.needsThrottle();
    throttle(members, present, cyclic ? overCycle : present);
    throttlesEarly = cyclic || (present.needsThrottle() && (throttlesEarly || savesMuch()));
    undoneSinceS = undone == null ? nowS : undoneSinceS;
    undone = null;
    if (mean != null && !overCycle.converges()) {
      Obstacle obstacle = feasibility(members, mean).obstacle();
      if (obstacle == null) {
        return new Failure(UNDONE + ", so it is to cross VM by VM", false);
      }
      undone = new Obstacle(UNDONE + ": on what they leave, " + obstacle.reason(), obstacle.fix());
      if (nowS - undoneSinceS > Math.max(LEAST_KEPT_S, KEPT_FOR_COPIES * copyAgainS())) {
        return new Failure(UNDONE, true);
      }
    }
    return null;
  }

  private void throttle(List<Member> members, Verdict present, Verdict overCycle) {
    // A throttle does nothing for a group that is ready, and is kept from stopping by other things.
    boolean ready = group.members().stream().allMatch(Migration::isReady);
    boolean late = wouldMissItsWindow();
    double busiest = members.stream().mapToDouble(m -> m.writes().bytesPerS()).max().orElse(0);
    for (int i = 0; i < members.size(); i++) {
      Migration member = group.members().get(i);
      double least = Math.max(present.throttles().get(i), overCycle.throttles().get(i));
      double throttle = CostModel.throttleFor(least, member.vm());
      if (late && member.writesBytesPerS() > CALM_LOAD * member.bytesPerS()) {
        throttle = Math.max(throttle, CostModel.throttleForWindow(member.vm()));
      }
      // The culprits are not ready, or take much of the rate that would make the others so.
      boolean culprit = !member.isReady() || members.get(i).writes().bytesPerS() >= busiest / 2;
      if (strikes > 1 && !ready && culprit) {
        throttle = 1 - (1 - throttle) * Math.pow(0.5, strikes - 1);
      }
      member.setThrottle(throttle);
      member.holdCompressed(overCycle.compressed().get(i));
    }
    List<FinalCopy.Writer> estimators =
        group.members().stream()
            .filter(each -> each.to() != null)
            .map(each -> new FinalCopy.Writer(each.slowed(), each.later()))
            .toList();
    finalCopy =
        strikes > 0
            ? new FinalCopy(present.windowS(), FinalCopy.Length.LONGEST)
            : FinalCopy.of(estimators, present.windowS(), group.paths().costs(), usualRoom());
  }

  /**
   * Whether it gains too slowly on its writes, at the rates that it has, to be ready before its
   * window closes, and a throttle can be put off no longer.
   */
  private boolean wouldMissItsWindow() {
    if (Double.isInfinite(group.closesInS()) || group.schedule().phase() != Phase.CONVERGING) {
      return false;
    }
    double leftBytes = 0;
    double bytesPerS = 0;
    double writtenBytes = 0;
    for (Migration member : group.members()) {
      leftBytes += member.leftBytes();
      bytesPerS += member.bytesPerS();
    }
    double roundS = leftBytes / (1 + bytesPerS);
    for (Migration member : group.members()) {
      writtenBytes +=
          member.wireBytesPerS(member.estimator().writes.dirtyAfter(Math.min(1, roundS)));
    }
    double gainedShare = 1 - writtenBytes / (1 + bytesPerS * Math.min(1, roundS));
    return gainedShare * group.closesInS() < WINDOW_TIMES * roundS
        && group.closesInS() < THROTTLED_TIMES * roundS + THROTTLE_LEAD_S;
  }

  private boolean savesMuch() {
    double toGoS = group.schedule().toGoS();
    double saving = 0;
    for (Migration member : group.members()) {
      double dirty = Timetable.behind(member.copy(), 0).bytes();
      saving += EarlyThrottle.saving(member.estimator().writes, member.slowed(), dirty, toGoS);
    }
    double nightBytes =
        sampler.nightS * group.paths().costs().encoding().memory(usualRoom()).bytesPerS();
    return !group.isLone() && EarlyThrottle.pays(saving, toGoS, nightBytes);
  }
}
