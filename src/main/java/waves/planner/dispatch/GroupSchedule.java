package waves.planner.dispatch;

import static waves.planner.dispatch.MemberSchedule.SLACK_S;

import java.util.Comparator;
import java.util.List;
import waves.planner.cost.Load;
import waves.planner.cost.Timetable;
import waves.planner.cost.Timetable.Layout;
import waves.planner.cost.Timetable.Step;
import waves.planner.model.PauseBudget;
import waves.planner.model.RemainingPreCopy;
import waves.planner.model.Writes;

/**
 * Times a group's members so that they finish together. A guest's writes cost bytes from the start
 * of its copy until the commit, so each member starts, and later catches up, when the {@link
 * Timetable} says. In between it is parked.
 *
 * <p>A member waits without limit only for one in round one, which ends. Once all are past that,
 * {@link Convergence} watches them. So a group always comes to its end.
 */
final class GroupSchedule {
  /** A member starts this share of the time to the commit early, for the timetable's error. */
  private static final double SLACK_SHARE = 0.03;

  /** Its flow holds a group up if that needs this share of its time, and more than any member. */
  private static final double LINK_BOUND_SHARE = 0.6;

  /** In such a group, no member goes sooner than this many of its longest moves before its time. */
  private static final double MOST_TURNS_EARLY = 3;

  /** Reports come too seldom to pace a member to be ready in less than this, until the very end. */
  private static final double CATCH_UP_S = 2;

  /** Where others wait for its rate, it is paced for this, though it may overshoot. */
  private static final double HURRIED_S = 0.6;

  /** Until a member takes its next step, a timetable is kept for this share of its time. */
  private static final double KEPT_SHARE = 0.02;

  /** But no longer than this, since reports come four times a second. */
  private static final double MOST_KEPT_S = 0.2;

  /** A byte that is sent again takes the busy host's time as well as the links'. */
  private static final double RESEND_WEIGHT = 2;

  /** The links lack work for this long after a move last went uncompressed to fill them. */
  private static final double LACKING_S = 1;

  /** How far the group has come. A member's failure, or a change of room, can take it back. */
  enum Phase {
    /** It cannot converge for now, or may not. What has been copied is kept. */
    PARKED,
    /** Some member has yet to get through round one. */
    FIRST_ROUND,
    /** All are through, and each catches up when its time comes. */
    CATCHING_UP,
    /** All are catching up or held ready, and it stops as soon as all are ready. */
    CONVERGING
  }

  private final CommitGroup group;
  private final List<Migration> members;

  private Phase phase = Phase.FIRST_ROUND;
  private Layout layout = Layout.NONE;
  private double laidAtS = Double.NEGATIVE_INFINITY;
  private int laidSteps;
  private double beganS = Double.POSITIVE_INFINITY;
  private double toGoS;
  private double delayBytesPerS;

  /** It keeps the members in the order in which to serve them. */
  GroupSchedule(CommitGroup group, List<Migration> members) {
    this.group = group;
    this.members = members;
  }

  Phase phase() {
    return phase;
  }

  /** The predicted time to its commit. */
  double toGoS() {
    return group.isLone() ? members.getFirst().toGoS() : toGoS;
  }

  /** What the links carry, or less where most of it passes one rack or host. */
  double flowBytesPerS() {
    return layout.flow().bytesPerS();
  }

  /** The bytes that a second's delay to its commit would add. */
  double delayBytesPerS() {
    return delayBytesPerS;
  }

  /**
   * Stops what would be lost. A round one that has begun may go on, since the pages that are never
   * written again are sent once whenever they go. And members that write less than an even share of
   * the room stay caught up, so that a brief calm is enough for the others.
   */
  void park(boolean mayUseSpareRate) {
    phase = Phase.PARKED;
    layout = Layout.NONE;
    for (Migration member : members) {
      member.schedule().suspend();
      if (!mayUseSpareRate || !member.isBegun()) {
        continue;
      }
      if (!member.isPastRoundOne()) {
        member.schedule().want(Double.POSITIVE_INFINITY);
      } else if (!group.isLone() && member.writesBytesPerS() < evenBytesPerS(member)) {
        member.schedule().want(member.writesBytesPerS() + member.leftBytes() / CATCH_UP_S);
      }
    }
    members.sort(Comparator.comparingDouble(member -> member.schedule().wantedBytesPerS()));
  }

  private double evenBytesPerS(Migration member) {
    return Math.min(member.topBytesPerS() / 2, group.first().room().bytesPerS() / members.size());
  }

  /**
   * Sets the rate that each member wants.
   *
   * @param hallBytesPerS the rate at which the hall empties
   * @param hallLeftS how long it should take to empty
   */
  void advance(double hallBytesPerS, double hallLeftS, double nowS) {
    if (group.isLone()) {
      members.getFirst().schedule().runAlone(nowS);
      phase = members.getFirst().isPastRoundOne() ? Phase.CONVERGING : Phase.FIRST_ROUND;
      return;
    }
    double slowestS = 0;
    delayBytesPerS = 0;
    for (Migration member : members) {
      member.reprice();
      member.expectWait(toGoS - member.toGoS());
      slowestS = Math.max(slowestS, member.toGoS());
      delayBytesPerS += delayBytesPerS(member);
    }
    lay(nowS);
    toGoS = phase == Phase.CONVERGING ? slowestS : layout.timeS();
    pace(Math.min(hallBytesPerS, flowBytesPerS()), slowestS, hallLeftS, nowS);
    if (phase == Phase.CONVERGING
        && !group.convergence().finalCopy().isShort()
        && allHaveHadRate()) {
      shareByWhatIsLeft();
    }
    members.sort(MemberSchedule.IN_TURN);
  }

  /** One that is given rate must be held from then on, and slows all that have yet to catch up. */
  private boolean allHaveHadRate() {
    return members.stream().allMatch(member -> member.schedule().isServed());
  }

  /** What a member would have to send for each second that the commit is put off. */
  private double delayBytesPerS(Migration member) {
    Step step = member.schedule().step();
    if (step == Step.WAITING) {
      return 0;
    }
    double waitS = Math.max(0, layout.timeS() - member.schedule().slot().catchUpLeadS());
    double behind = step == Step.CATCHING_UP ? 0 : Timetable.behind(member.copy(), waitS).bytes();
    return member.wireBytesPerS(member.estimator().writes.growthBytesPerS(behind));
  }

  private void lay(double nowS) {
    int steps = 0;
    for (Migration member : members) {
      steps += 1 + member.schedule().step().ordinal();
    }
    if (steps == laidSteps && nowS - laidAtS < Math.min(MOST_KEPT_S, KEPT_SHARE * layout.timeS())) {
      return;
    }
    laidSteps = steps;
    laidAtS = nowS;
    beganS = group.isBegun() ? Math.min(beganS, nowS) : nowS;
    layout =
        Timetable.lay(
            members.stream().map(member -> member.schedule().forTimetable(nowS)).toList(),
            group.convergence().finalCopy(),
            group.paths().costs(),
            group.first().room(),
            layout.timeS(),
            nowS - beganS);
    for (int i = 0; i < members.size(); i++) {
      members.get(i).schedule().assign(layout.slots().get(i));
    }
  }

  private void pace(double flowBytesPerS, double slowestS, double hallLeftS, double nowS) {
    boolean whole = true;
    boolean through = true;

    double writesBytesPerS = 0;
    for (Migration member : members) {
      boolean untried = !member.isBegun() && !member.isStalled() && member.failures() == 0;
      whole &= member.to() != null && (member.isAble() || untried);
      through &= member.isPastRoundOne();

      writesBytesPerS += member.writesBytesPerS();
    }
    double plannedS = layout.timeS();
    // Rate that such a group left unused would go to a new move, which it would then have to park.
    boolean linkBound =
        layout.bytes().bytes() > flowBytesPerS * Math.max(slowestS, LINK_BOUND_SHARE * plannedS);
    double leftS = Math.max(plannedS, slowestS);
    boolean converging = true;
    for (Migration member : members) {
      MemberSchedule own = member.schedule();
      double inS = (1 - SLACK_SHARE) * plannedS - own.slot().leadS() - SLACK_S;
      inS -= linkBound ? earlyS(member, flowBytesPerS, slowestS) : 0;
      if (!member.isPastRoundOne()) {
        // One that writes less than its share takes any stream that would be left over.
        boolean cheap =
            member.writesBytesPerS() * flowBytesPerS <= writesBytesPerS * member.topBytesPerS();
        // Slow mates are sent uncompressed once the links idle, so it must not wait for them.
        double overS = Math.max(0, plannedS - hallLeftS);
        double dueInS = linkBound && cheap ? 0 : inS - overS;
        own.runFirstRound(
            dueInS, gainsByStartingEarly(member, dueInS, nowS), whole || member.failures() > 0);
      } else if (whole) {
        double horizonS =
            linkBound
                ? Math.min(leftS, HURRIED_S)
                : Math.max(leftS - own.slot().spareS(), Math.min(leftS, CATCH_UP_S));
        boolean due = inS <= SLACK_S || plannedS <= CATCH_UP_S || group.convergence().strikes() > 0;

        own.catchUp(due, horizonS, nowS);
      } else {
        own.suspend();
      }
      own.weigh(toGoS, through, nowS);
      converging &= own.isCatchingUp();
    }
    phase =
        converging ? Phase.CONVERGING : whole && through ? Phase.CATCHING_UP : Phase.FIRST_ROUND;
  }

  /**
   * Whether the member should begin this long before its time, because a host or its cores have no
   * time to lose, or because other moves go uncompressed just to fill the links. What they can
   * carry meanwhile must outweigh what the guest writes while it then waits for its mates.
   */
  private static boolean gainsByStartingEarly(Migration member, double earlyS, double nowS) {
    PairRoom paths = member.paths();
    if (earlyS <= 0
        || member.isBegun()
        || !(paths.backlogs.hasCriticalHost(member.ports())
            || nowS - paths.sentRawAtS < LACKING_S)) {
      return false;
    }
    double ownS = member.toGoS();
    double worth = member.hasScarceCores() ? 1 / member.ports().packed() - 1 : 1;
    Writes writes = member.estimator().writes;
    return worth * member.topBytesPerS() * Math.min(earlyS, ownS)
        > RESEND_WEIGHT * (writes.dirtyAfter(ownS + earlyS) - writes.dirtyAfter(ownS));
  }

  /** How long before its time a member may take spare rate, and save the group what that costs. */
  private double earlyS(Migration member, double flowBytesPerS, double slowestS) {
    RemainingPreCopy copy = member.copy();
    double savedBytes =
        delayBytesPerS * member.encoding().wire(copy.unsent()).bytes() / flowBytesPerS;
    return Math.min(MOST_TURNS_EARLY * slowestS, savedBytes / (1 + member.writesBytesPerS()));
  }

  /**
   * A group that has no rate to spare is copied as if it were one guest: each member's rate follows
   * what it has left, so all their final copies are as long, and as short as they can be. This
   * needs no estimate of the writes, which samples cannot give for a small, busy hot set.
   */
  private void shareByWhatIsLeft() {
    var left = new Load();
    members.forEach(member -> left.add(member.needs(), member.leftBytes()));
    double linksS =
        members.stream().mapToDouble(Migration::leftBytes).sum() / group.first().room().bytesPerS();
    for (Migration member : members) {
      double roundS = Math.max(linksS, left.longestS(member.ports()));
      member.schedule().want((1 + member.leftBytes()) / Math.max(roundS, PauseBudget.SHORT_COPY_S));
    }
  }
}
