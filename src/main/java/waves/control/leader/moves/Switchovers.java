package waves.control.leader.moves;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.leader.agents.LossWatch;
import waves.control.leader.agents.WallClockCheck;
import waves.control.leader.leases.LaneLease;
import waves.control.leader.leases.LastCall;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Session;
import waves.control.leader.leases.StopNotice;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Admissions;
import waves.control.ledger.Journeys;
import waves.control.ledger.Ledger;
import waves.control.proto.Abort;
import waves.control.proto.Commit;
import waves.control.proto.Entry;
import waves.control.proto.Step;
import waves.planner.api.AttemptView.Stage;
import waves.planner.model.Encoding;
import waves.planner.model.PauseBudget;
import waves.planner.model.WireRate;
import waves.site.HallPair;
import waves.site.Site;
import waves.site.SwitchWindow;

/**
 * Orders switchovers and decides them, for one VM or a whole declared group. An order is not
 * logged: a new leader needs only the sources' reports, and never waits for its leases to decide.
 */
public final class Switchovers {
  /** An attempt is given up once either host has been silent for this long. */
  private static final double SILENT_S = 30;

  /** Or once the log has been too slow to stop it for this long. */
  private static final double SLOW_LOG_S = 30;

  private static final double TURN_POLL_S = 0.01;
  private static final double WINDOW_POLL_S = 0.1;

  /** A new leader waits this long to hear from the rest of a group that is part stopped. */
  private static final double ROLL_CALL_S = 0.25;

  /**
   * A lane with a sliver of the rate may never pay for its handshake, and must not be waited for.
   */
  private static final double MOST_OPENING_SHARE = 0.02;

  private static final double FRESH_S = 0.75 * Timing.JUST_HEARD_S;

  /** A stop with no checks takes about this long, which every allowance counts on already. */
  private static final double COMMAND_S = 0.001;

  /** Looks at a unit, and returns when it should be looked at again. */
  private interface Review {
    double of(List<LeaderAttempt> unit, boolean whole, double nowS);
  }

  private final Ledger ledger;
  private final LossWatch losses;
  private final SubmittedEntries outbox;
  private final WallClockCheck clocks;
  private final Leases leases;
  private final StopGate gate;
  private final Canaries canaries;
  private final RightOfWay rightOfWay;
  private final Set<Session> toGrant;
  private final LongSupplier epochMs;
  private final double rollCallEndsAtS;
  private final HallDistances distances = new HallDistances();
  private @Nullable Encoding encoding;
  private long encodedRevision;

  public Switchovers(
      Ledger ledger,
      LossWatch losses,
      SubmittedEntries outbox,
      WallClockCheck clocks,
      Leases leases,
      StopGate gate,
      Canaries canaries,
      RightOfWay rightOfWay,
      Set<Session> toGrant,
      LongSupplier epochMs,
      double electedAtS) {
    this.epochMs = epochMs;
    this.ledger = ledger;
    this.losses = losses;
    this.outbox = outbox;
    this.clocks = clocks;
    this.leases = leases;
    this.gate = gate;
    this.canaries = canaries;
    this.rightOfWay = rightOfWay;
    this.toGrant = toGrant;
    rollCallEndsAtS = electedAtS + ROLL_CALL_S;
  }

  /**
   * Commits or aborts what can be. It needs nothing from the dispatcher.
   *
   * @return the next time at which a switchover under way runs out
   */
  public double decide(Collection<LeaderAttempt> undecided, double nowS) {
    HallPair halls = null;
    double roundTripS = 0;
    for (LeaderAttempt flight : undecided) {
      if (!flight.halls().equals(halls)) {
        halls = flight.halls();
        roundTripS = leases.accounts().roundTripS(halls);
      }
      abortIfBroken(flight, roundTripS, nowS);
    }
    return eachUnit(undecided, LeaderAttempt::isSwitching, this::decideUnit, nowS);
  }

  /** Stops the units that are fit and whose turn it is, and returns when to look again. */
  public double order(Collection<LeaderAttempt> undecided, double nowS) {
    for (LeaderAttempt flight : undecided) {
      flight.switchover.reconsider();
    }
    return eachUnit(undecided, LeaderAttempt::near, this::orderUnit, nowS);
  }

  /** Reviews each lone VM that is chosen, and each group of which a member is. */
  private double eachUnit(
      Collection<LeaderAttempt> undecided,
      Predicate<LeaderAttempt> chosen,
      Review review,
      double nowS) {
    double dueAtS = LeaderAttempt.NEVER;
    Map<String, List<LeaderAttempt>> groups = new LinkedHashMap<>();
    for (LeaderAttempt flight : undecided) {
      if (flight.switchover.isDeciding() || !chosen.test(flight)) {
        continue;
      }
      if (flight.commitsAlone()) {
        dueAtS = Math.min(dueAtS, review.of(List.of(flight), true, nowS));
      } else {
        groups.computeIfAbsent(flight.vm.affinityGroup(), _ -> new ArrayList<>());
      }
    }
    if (!groups.isEmpty()) {
      for (LeaderAttempt flight : undecided) {
        List<LeaderAttempt> unit = groups.get(flight.vm.affinityGroup());
        if (unit != null && !flight.switchover.isDeciding() && !flight.commitsAlone()) {
          unit.add(flight);
        }
      }
      for (List<LeaderAttempt> unit : groups.values()) {
        dueAtS = Math.min(dueAtS, review.of(unit, isWhole(unit), nowS));
      }
    }
    return dueAtS;
  }

  private void abortIfBroken(LeaderAttempt flight, double roundTripS, double nowS) {
    if (flight.reports.failed()) {
      String failure = flight.reports.source().getFailure();
      abort(
          List.of(flight), failure.isEmpty() ? flight.reports.destination().getFailure() : failure);
    } else if (!PauseBudget.canKeep(flight.limitS(), roundTripS)
        && PauseBudget.canKeep(flight.limitS())) {
      abort(
          List.of(flight),
          "a round trip of %.0f ms between the halls is too long for its pause limit"
              .formatted(1000 * roundTripS));
    } else if (nowS - flight.seenAtS > SILENT_S) {
      Session silent = flight.sender.silentS(nowS) > SILENT_S ? flight.sender : flight.receiver;
      if (silent.silentS(nowS) > SILENT_S) {
        abort(List.of(flight), "the agent of " + silent.host + " does not answer");
      }
    }
  }

  private boolean isWhole(List<LeaderAttempt> unit) {
    LeaderAttempt first = unit.getFirst();
    return unit.size()
        == ledger.fleet().toCross(first.vm.affinityGroup(), first.destination().hall()).size();
  }

  private static double limitS(List<LeaderAttempt> unit) {
    double limitS = LeaderAttempt.NEVER;
    for (LeaderAttempt flight : unit) {
      limitS = Math.min(limitS, flight.limitS());
    }
    return limitS;
  }

  /** As the gate says, or sooner where the decision has far to go. */
  private double giveUpS(List<LeaderAttempt> unit, double nowS) {
    double limitS = limitS(unit);
    double landingS = 0;
    for (LeaderAttempt flight : unit) {
      landingS = Math.max(landingS, flight.distances().landingS(gate.commitS(nowS)));
    }
    double gateS =
        RightOfWay.isLarge(unit) ? gate.giveUpLargeS(limitS, nowS) : gate.giveUpS(limitS, nowS);
    return Math.min(gateS, PauseBudget.giveUpS(limitS) - landingS);
  }

  private double decideUnit(List<LeaderAttempt> unit, boolean whole, double nowS) {
    double beganAtS = LeaderAttempt.NEVER;
    double orderedS = LeaderAttempt.NEVER;
    // Only for a stop that an earlier leader ordered, whose time may be long over.
    double answerDueAtS = Session.LONG_AGO;
    boolean allHeard = true;
    boolean ready = true;
    boolean arrived = true;
    // Shut-off members are barred ahead of the rest, and the pause begins only with those.
    List<LeaderAttempt> running = running(unit);
    List<LeaderAttempt> timed =
        running.stream().anyMatch(LeaderAttempt::isSwitching) ? running : shutOff(unit);
    double giveUpS = giveUpS(timed, nowS);
    double stoodUntilS = LeaderAttempt.NEVER;
    for (LeaderAttempt flight : timed) {
      double sinceS = unit.size() == 1 ? pausedSinceS(flight) : flight.switchover.sinceS();
      beganAtS = Math.min(beganAtS, sinceS);
      stoodUntilS = Math.min(stoodUntilS, mayStandUntilS(flight, sinceS, giveUpS));
      arrived &=
          flight.reports.sourceStep() == Step.READY || flight.reports.source().getConfirmed();
      orderedS = Math.min(orderedS, flight.switchover.giveUpS());
    }
    for (LeaderAttempt flight : unit) {
      ready &=
          flight.reports.sourceStep() == Step.READY
              && flight.receiver.connected
              && !flight.lastCall.awaitsDestination();
      if (flight.lastCall.awaitsDestination() && !flight.lastCall.isOrdered()) {
        answerDueAtS = Math.max(answerDueAtS, flight.lastCall.beganAtS() + ROLL_CALL_S);
      }
      allHeard &= flight.reports.sourceHeard();
    }
    if (whole && ready) {
      commit(unit, nowS);
      return LeaderAttempt.NEVER;
    }
    // An abort of a large group takes as long as its commit, so its order's time is never cut.
    boolean asOrdered = RightOfWay.isLarge(timed) && orderedS < LeaderAttempt.NEVER;
    if (arrived && !asOrdered) {
      // Only the last call is left, and an abort now would also wait for a commit and a resume.
      orderedS = Math.max(orderedS, StopGate.withSlackS(limitS(unit), 0, true));
    }
    double dueAtS = beganAtS + (asOrdered ? orderedS : Math.min(orderedS, giveUpS));
    dueAtS = Doubles.max(dueAtS, stoodUntilS, answerDueAtS);
    if (!allHeard) {
      dueAtS = Math.max(dueAtS, rollCallEndsAtS);
    }
    if (whole && nowS < dueAtS) {
      return dueAtS;
    }
    callOff(unit, whole);
    return LeaderAttempt.NEVER;
  }

  /**
   * A source that is short of CPU obeys its order late, and its guest runs until then. A lone guest
   * is therefore given its time from its reported stop. Its source keeps that same limit itself, so
   * a report that came late cannot lengthen the final copy. In a group, a member that is ready
   * relies on the leader to give up in time on the others.
   */
  private static double pausedSinceS(LeaderAttempt flight) {
    double sinceS = flight.switchover.sinceS();
    double stoppedAtS = flight.switchover.stoppedAtS();
    return stoppedAtS < LeaderAttempt.NEVER
        ? Math.max(sinceS, stoppedAtS - flight.distances().sourceS())
        : sinceS;
  }

  /** A hypervisor's checks before the stop are no downtime. A leap of its clock passes for them. */
  private static double mayStandUntilS(LeaderAttempt flight, double sinceS, double giveUpS) {
    double checksS = Math.min(flight.reports.source().getStopLagS(), giveUpS);
    return sinceS + checksS + Math.min(flight.switchover.mayStandForS(), giveUpS - COMMAND_S);
  }

  private static List<LeaderAttempt> running(List<LeaderAttempt> unit) {
    return unit.stream().filter(flight -> !flight.attempt.getShutOff()).toList();
  }

  private static List<LeaderAttempt> shutOff(List<LeaderAttempt> unit) {
    return unit.stream().filter(flight -> flight.attempt.getShutOff()).toList();
  }

  /**
   * Barring a shut-off VM can take longer than a running guest may pause. So a unit's shut-off
   * members are barred first, once the others are fit to stop, and those stop when all are ready.
   */
  private double orderUnit(List<LeaderAttempt> unit, boolean whole, double nowS) {
    if (!whole) {
      return LeaderAttempt.NEVER;
    }
    List<LeaderAttempt> running = running(unit);
    List<LeaderAttempt> toBar =
        shutOff(unit).stream().filter(flight -> flight.stage() != Stage.READY).toList();
    if (!isFitToStop(toBar, nowS) || !isFitToStop(running, nowS)) {
      return LeaderAttempt.NEVER;
    } else if (toBar.isEmpty()) {
      return running.isEmpty() ? LeaderAttempt.NEVER : stop(running, nowS);
    } else if (toBar.stream().anyMatch(flight -> flight.reports.progress().getComparing())
        || !isWindowOpen(unit, nowS)
        || !canaries.allow(unit)) {
      defer(toBar, false, nowS);
      defer(running, false, nowS);
      return nowS + WINDOW_POLL_S;
    }
    // Nobody waits for a VM that does not run, so it takes no turn at the gate.
    double allowedS = giveUpS(toBar, nowS);
    order(toBar, allowedS, 0, nowS);
    return nowS + allowedS;
  }

  private static double travelS(List<LeaderAttempt> unit) {
    return unit.stream().mapToDouble(flight -> flight.distances().travelS()).max().orElseThrow();
  }

  private boolean isFitToStop(List<LeaderAttempt> unit, double nowS) {
    if (unit.isEmpty()) {
      return true;
    }
    double leftS = giveUpS(unit, nowS) - travelS(unit);
    double longestS = Math.min(gate.copyS(limitS(unit), nowS), withMarginS(unit, leftS));
    return longestS > 0 && isFitToStop(unit, longestS, nowS);
  }

  /** Stops running guests that are fit for it, if it is their turn. */
  private double stop(List<LeaderAttempt> unit, double nowS) {
    double limitS = limitS(unit);
    double travelS = travelS(unit);
    double giveUpS = giveUpS(unit, nowS);
    double stopAtS = unit.getFirst().stopDueAtS(nowS);
    if (nowS < stopAtS) {
      return stopAtS;
    }
    if (!isWindowOpen(unit, nowS) || !canaries.allow(unit)) {
      defer(unit, false, nowS);
      return nowS + WINDOW_POLL_S;
    }
    if (awaitsSources(unit, nowS) || rightOfWay.clearAhead(unit, limitS, nowS)) {
      return nowS + TURN_POLL_S;
    }
    double copyS = unit.stream().mapToDouble(this::finalCopyS).max().orElseThrow();
    if (!gate.admit(unit, limitS, copyS + travelS, nowS)) {
      defer(unit, gate.isLogSlow(limitS, nowS), nowS);
      return nowS + TURN_POLL_S;
    }
    // Most of a large group is ready early, and an abort then takes as long as a commit.
    double allowedS =
        Math.min(
            Math.min(giveUpS, gate.lastChanceS(limitS, nowS)),
            RightOfWay.isLarge(unit)
                ? limitS
                : StopGate.withSlackS(limitS, copyS + travelS, needsLonger(unit)));
    // The extra time of a retry, or of disks, is itself for slow work before the stop.
    double standS = Math.min(allowedS, StopGate.withSlackS(limitS, copyS + travelS, false));
    order(unit, allowedS, standS - COMMAND_S, nowS);
    rightOfWay.stopping(unit, nowS);
    return nowS + allowedS;
  }

  /** Gives notice to the sources that have work to end first, and returns whether to wait. */
  private boolean awaitsSources(List<LeaderAttempt> unit, double nowS) {
    boolean anyHasWork =
        unit.stream().anyMatch(flight -> flight.reports.progress().getUnprepared());
    boolean waits = false;
    for (LeaderAttempt flight : unit) {
      StopNotice notice = flight.switchover.notice;
      boolean stood = notice.stands(nowS);
      waits |= notice.holdsBack(flight.reports.progress(), anyHasWork, nowS);
      if (!stood && notice.stands(nowS)) {
        toGrant.add(flight.sender);
      }
    }
    return waits;
  }

  private void order(List<LeaderAttempt> unit, double allowedS, double standS, double nowS) {
    double limitS = limitS(unit);
    for (LeaderAttempt flight : unit) {
      flight.switchover.order(finalCopyS(flight), allowedS, standS, nowS);
      double roundTripS = distances.furthestS(flight, nowS);
      // A large group has no time to spare.
      flight.lastCall.order(
          !RightOfWay.isLarge(unit) && LastCall.suits(flight, roundTripS, limitS));
      toGrant.add(flight.sender);
    }
  }

  /**
   * On a long path the last report is old, and its guest may gain less meanwhile than it has so
   * far. So the final copy gets less than all the time left, though never less than plans count on.
   */
  private static double withMarginS(List<LeaderAttempt> unit, double leftS) {
    double pathS = unit.getFirst().distances().pathS();
    return Math.clamp(PauseBudget.copyS(limitS(unit), pathS), leftS - pathS / 2, leftS);
  }

  /** With disks, a round ends before the guest stops, and another follows its memory. */
  private boolean needsLonger(List<LeaderAttempt> unit) {
    return unit.stream()
        .anyMatch(flight ->
            flight.attempt.hasDisks()
                || !Journeys.of(ledger.fleet().get(flight.vm.name()), flight.attempt)
                    .getLastFailure()
                    .isEmpty());
  }

  private double finalCopyS(LeaderAttempt flight) {
    return PauseBudget.finalCopyS(
        (flight.remainingBytes() - flight.leadBytes()) / memoryBytesPerS(flight));
  }

  private double memoryBytesPerS(LeaderAttempt flight) {
    if (encoding == null || encodedRevision != ledger.revision()) {
      encodedRevision = ledger.revision();
      Site site = ledger.fleet().site();
      encoding = Encoding.of(ledger.assumesMtu() ? site.withAssumedMtu() : site);
    }
    return flight.memoryBytesPerS(
        encoding.memory(new WireRate(flight.likelyBytesPerS())).bytesPerS());
  }

  private void defer(List<LeaderAttempt> unit, boolean logIsSlow, double nowS) {
    double waitedS = 0;
    for (LeaderAttempt flight : unit) {
      waitedS = Math.max(waitedS, flight.switchover.defer(logIsSlow, nowS));
    }
    if (waitedS > SLOW_LOG_S) {
      abort(
          unit,
          "the schedulers take %.0f ms to commit, which is too long for its pause limit"
              .formatted(1000 * gate.fearedCommitS(limitS(unit), nowS)));
    }
  }

  private boolean isFitToStop(List<LeaderAttempt> unit, double copyS, double nowS) {
    for (LeaderAttempt flight : unit) {
      double ageS = nowS - flight.measuredAtS();
      double bytesPerS = memoryBytesPerS(flight);
      double leftBytes =
          flight.remainingBytes()
              - flight.leadBytes()
              + Math.max(0, flight.dirtyBytesPerS() - bytesPerS) * ageS;
      if (flight.stage() != Stage.COPYING
          || !flight.able()
          || flight.lease.isYielding()
          || !flight.near()
          || bytesPerS <= 0
          || leftBytes > bytesPerS * copyS
          || ageS + flight.reports.progress().getPeerSilentS() > FRESH_S
          || flight.sender.leaseLeftS(nowS) < Timing.LEASE_S / 2
          || openingBytesPerS(flight) > MOST_OPENING_SHARE * bytesPerS) {
        return false;
      }
    }
    return true;
  }

  /** The rate of the lanes that are still opening, or waiting for their allowance. */
  private static double openingBytesPerS(LeaderAttempt flight) {
    return flight.lease.lanes.stream()
        .filter(lane ->
            lane.carriedBytes == 0 || 2 * lane.grantedAllowanceBytes < lane.wantedAllowanceBytes)
        .mapToDouble(LaneLease::reachBytesPerS)
        .sum();
  }

  /** Members that never stopped copy on. One that stops late is called off in its turn. */
  private void callOff(List<LeaderAttempt> unit, boolean whole) {
    for (LeaderAttempt flight : unit) {
      flight.switchover.callOff();
    }
    leases.changed();
    abort(
        unit.stream().filter(flight -> flight.reports.stopped()).toList(),
        whole
            ? "the switchover was not ready within the pause limit"
            : "another member of its group failed in the switchover");
  }

  private void commit(List<LeaderAttempt> unit, double nowS) {
    unit.forEach(flight -> flight.switchover.committing(nowS));
    Commit.Builder commit = Commit.newBuilder();
    unit.forEach(flight -> commit.addAttempts(flight.cost()));
    double finalCopyS =
        running(unit).stream()
            .mapToDouble(flight -> flight.switchover.finalCopyS())
            .max()
            .orElse(0);
    if (!Double.isNaN(finalCopyS)) {
      commit.setFinalCopyS(finalCopyS);
    }
    decide(unit, Entry.newBuilder().setCommit(commit));
  }

  void abort(List<LeaderAttempt> flights, String reason) {
    List<LeaderAttempt> open =
        flights.stream()
            .filter(flight -> !flight.switchover.isDeciding() && !mayRunElsewhere(flight))
            .toList();
    if (!open.isEmpty()) {
      Abort.Builder abort = Abort.newBuilder().setReason(reason);
      open.forEach(flight -> abort.addAttempts(flight.cost()));
      decide(open, Entry.newBuilder().setAbort(abort));
    }
  }

  private boolean mayRunElsewhere(LeaderAttempt flight) {
    return losses.awaitsWordOn(flight.attempt)
        && (!flight.reports.sourceHeard() || flight.reports.sourceStep() == Step.READY);
  }

  private void decide(List<LeaderAttempt> flights, Entry.Builder record) {
    flights.forEach(flight -> flight.switchover.submitted());
    SubmittedEntries.Then then = (_, _) -> flights.forEach(flight -> flight.switchover.applied());
    if (flights.stream().anyMatch(LeaderAttempt::isSwitching)) {
      outbox.submitFirst(record, then);
    } else {
      outbox.submit(record, then);
    }
  }

  /**
   * A clock can jump, so one of the unit's hosts must agree with this leader's. Where they differ
   * among themselves, other hosts are asked.
   */
  private boolean isWindowOpen(List<LeaderAttempt> unit, double nowS) {
    SwitchWindow window =
        Admissions.window(ledger, unit.getFirst().vm, unit.getFirst().staged())
            .forCommitting(
                unit.stream().map(flight -> flight.vm).toList(),
                ledger.fleet().site().limits(),
                ledger.settings().getAcknowledgedEpochMs());
    long ownMs = epochMs.getAsLong();
    Predicate<Session> agrees = host -> window.allowsStop(host.epochMs.orElse(ownMs));
    List<Session> hosts =
        unit.stream().flatMap(flight -> Stream.of(flight.sender, flight.receiver)).toList();
    return window.allowsStop(ownMs)
        && hosts.stream().anyMatch(agrees)
        && (hosts.stream().allMatch(agrees) || clocks.mostAllow(window::allowsStop, nowS));
  }
}
