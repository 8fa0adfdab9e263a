package waves.control.host;

import static waves.planner.model.PauseBudget.NEAR_AIM;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Clocks;
import waves.control.proto.Grant;
import waves.control.proto.GuestState;
import waves.control.proto.Lane;
import waves.control.proto.LaneUse;
import waves.control.proto.Order;
import waves.control.proto.Outcome;
import waves.control.proto.Progress;
import waves.control.proto.Step;

/**
 * The sending side. Until it is {@code READY} it answers any trouble by running the guest on. From
 * then on only an outcome from the log releases the guest, and it sees to it that its copy stays
 * stopped.
 */
final class Source extends Side {
  static final double URGENT_REPORT_S = 0.05;
  static final double URGENT_FOR_S = 2;
  private static final double LEAST_POLL_S = 0.002;

  /** A reckoned figure errs low, since it may later be given as a lower bound. */
  private static final double LOW_SIDE = 0.99;

  private List<Lane> lanes = List.of();
  private double bytesPerS;
  private double nearBytes;
  private double leaseUntilS;
  private boolean streamClosed;

  /** Since the last poll. */
  private boolean lanesChanged;

  private double owedUntilS = HostEffects.NOTHING_OWED;

  private boolean preparesStop;
  private boolean handsOn;
  private @Nullable Remainder remainder;

  private boolean started;

  /** This agent has told the hypervisor to begin the copy, perhaps ahead of its first rate. */
  private boolean primed;

  private boolean released;
  private boolean overran;
  private boolean ownerActed;
  private double stoppedAtS = NEVER;
  private boolean asksFirst;
  private double confirmedAtS = NEVER;
  private double unwatchedS;
  private boolean ready;
  private double timedPauseS = NEVER;
  private double resumedAtS = NEVER;
  private double giveUpAtS = NEVER;
  private double mayStandForS;
  private double watchAtS = Double.NEGATIVE_INFINITY;

  private boolean offered;
  private boolean looksForOffer;
  private boolean takesBack;

  final SlowdownMeter meter;

  private final Throttle throttle = new Throttle();
  private boolean heldBack;

  private final CompressionMeter compression = new CompressionMeter();
  private boolean compressing;
  private double referBytesPerS;
  private double diskBytesPerS;

  /** References have been allowed for all that was sent since the last progress. */
  private boolean referredThroughout;

  private Progress progress = Progress.getDefaultInstance();
  private double progressAtS = Double.NEGATIVE_INFINITY;
  private Grant progressGrant = Grant.getDefaultInstance();
  private Grant polledGrant = Grant.getDefaultInstance();
  private boolean polling;
  private double polledAtS;
  private double leastPollS = LEAST_POLL_S;

  Source(Attempt attempt, boolean adopted, HostEffects effects) {
    super(attempt, adopted, effects);
    started = adopted;
    meter = new SlowdownMeter(attempt.getId());
    if (!adopted) {
      effects.assigned(attempt);
    }
  }

  boolean streaming() {
    return !streamClosed && outcome == Outcome.UNDECIDED;
  }

  /** Returns whether the leader is waiting to hear what came of the order. */
  boolean obey(Order order, Grant grant, double nowS) {
    wake(nowS);
    if (!streaming()) {
      return false;
    }
    noteRate(nowS);
    throttle.hear(order, nowS);
    boolean otherLanes = !Boosted.areAlike(order.getLanesList(), lanes);
    boolean changed = otherLanes || order.getNearBytes() > 2 * nearBytes;
    if (changed) {
      leastPollS = LEAST_POLL_S;
    }
    lanes = order.getLanesList();
    nearBytes = order.getNearBytes();
    if (otherLanes) {
      lanesChanged = true;
      bytesPerS = 0;
      for (int i = 0; i < order.getLanesCount(); i++) {
        bytesPerS += Boosted.topBytesPerS(order.getLanes(i));
      }
    }
    leaseUntilS = grant.getAskedAtS() + grant.getLeaseS();
    applyLeases();
    if (nowS >= leaseUntilS) {
      return changed;
    }
    if (order.getCompress() != compressing && step != Step.STOPPED) {
      compressing = order.getCompress();
      compression.start(nowS);
      effects.compress(attempt, compressing);
    }
    if (order.getReferBytesPerS() != referBytesPerS && step != Step.STOPPED) {
      referBytesPerS = order.getReferBytesPerS();
      referredThroughout = referBytesPerS > 0 && (referredThroughout || !started);
      effects.refer(attempt, referBytesPerS);
    }
    if (order.getDiskBytesPerS() != diskBytesPerS) {
      diskBytesPerS = order.getDiskBytesPerS();
      effects.limitReads(attempt, diskBytesPerS);
    }
    if (step == Step.ASSIGNED && !primed && (order.getCopy() || order.getPrime())) {
      started = true;
      primed = true;
      if (order.getExpectsThrottle()) {
        throttle.expect();
        effects.expectThrottle(attempt);
      }
      effects.startSending(attempt);
    }
    if (step == Step.ASSIGNED && order.getCopy()) {
      step = Step.COPYING;
    }
    if (step == Step.COPYING && order.getPrepareStop() != preparesStop) {
      preparesStop = order.getPrepareStop();
      effects.prepareStop(attempt, preparesStop);
    }
    if (step == Step.COPYING && mayStop(order, grant, nowS)) {
      throttle.end();
      if (progress.getIdle() || attempt.getShutOff()) {
        meter.setThrottle(0, nowS);
      } else {
        meter.orderStop(nowS);
      }
      step = Step.STOPPED;
      stoppedAtS = nowS;
      giveUpAtS = nowS + order.getStopForS();
      mayStandForS = order.getMayStandForS();
      handsOn = order.getHandsOn();
      asksFirst = order.getAsksFirst();
      effects.stop(attempt);
    } else if (step == Step.STOPPED && confirmedAtS < NEVER && order.getMayBeReady()) {
      becomeReady(nowS);
    } else if (step == Step.COPYING) {
      setThrottle(order.getThrottle(), nowS);
    }
    return changed;
  }

  private void applyLeases() {
    owedUntilS =
        effects.lease(attempt, remainder == null ? lanes : remainder.limit(lanes), leaseUntilS);
  }

  /** Returns whether it has given up most of its leases, which the leader should hear at once. */
  boolean sentAll(ToDoubleFunction<String> unansweredBytes) {
    if (!streaming() || !handsOn || remainder != null) {
      return false;
    }
    Remainder kept = Remainder.of(lanes, unansweredBytes);
    remainder = kept;
    applyLeases();
    remainder = kept.covering(unansweredBytes);
    return true;
  }

  private boolean mayStop(Order order, Grant grant, double nowS) {
    Clocks clocks = grant.getClocks();
    double atLeaderS = clocks.getGrantSentAtS() - clocks.getReportArrivedAtS();
    // An order that has used up its time on the way is from a leader that has given it up, or gone.
    double onTheWayS = nowS - grant.getHeardAtS() - atLeaderS;
    return order.getStopForS() > Math.max(0, onTheWayS)
        && nowS - grant.getHeardAtS() <= Timing.JUST_HEARD_S
        && nowS - progressAtS + progress.getPeerSilentS() <= Timing.JUST_HEARD_S;
  }

  private void setThrottle(double wanted, double nowS) {
    if (throttle.ask(wanted)) {
      effects.throttle(attempt, wanted);
    }
    showThrottle(nowS);
  }

  private void showThrottle(double nowS) {
    if (throttle.inForce() != meter.throttle()) {
      meter.setThrottle(throttle.inForce(), nowS);
    }
  }

  private void endThrottle(double nowS) {
    throttle.end();
    meter.setThrottle(0, nowS);
  }

  private void noteRate(double nowS) {
    if (step == Step.COPYING) {
      throttle.leased(nowS < leaseUntilS ? bytesPerS : 0, nowS);
    }
  }

  /** Returns whether an answer is now awaited. */
  boolean poll(Grant inForce, double nowS) {
    boolean active = started || !lanes.isEmpty() || lanesChanged || progress.getLanesCount() > 0;
    // Nobody waits for figures of a final copy that is on time, and they would hold it up.
    boolean justStopped = step == Step.STOPPED && nowS - stoppedAtS < Timing.REPORT_S;
    if (!active && !polling) {
      // A leader holds an allowance until figures that follow its grant show the lane closed, even
      // if no grant with that lane ever arrived. With no lane, the last figures still hold.
      progressGrant = inForce;
    } else if (streaming() && !polling && !justStopped) {
      polling = true;
      polledAtS = nowS;
      lanesChanged = false;
      polledGrant = inForce;
      effects.poll(attempt);
    }
    return awaitsProgress();
  }

  boolean awaitsProgress() {
    return polling && streaming();
  }

  void progressed(Progress news, double nowS) {
    boolean hovering = nowS - progressAtS < URGENT_REPORT_S;
    leastPollS = hovering ? Math.min(1.5 * leastPollS, URGENT_REPORT_S) : LEAST_POLL_S;
    polling = false;
    meter.obeyed(polledAtS, nowS);
    // To the leader, round one begins with the first rate, even if the hypervisor was primed.
    progress = step == Step.ASSIGNED && primed ? news.toBuilder().clearRound().build() : news;
    progressAtS = nowS;
    progressGrant = polledGrant;
    compression.hear(news, referredThroughout, nowS);
    referredThroughout = referBytesPerS > 0;
    if (streaming() && step == Step.COPYING) {
      watchThrottle(nowS);
    }
    if (streaming() && nowS >= leaseUntilS) {
      closeStalledLanes();
    }
  }

  private void watchThrottle(double nowS) {
    throttle.hear(progress, nowS);
    showThrottle(nowS);
    if (throttle.isStuckOverLimit(nowS)) {
      failed("the hypervisor would not lower the throttle to the guest's limit", nowS);
    }
  }

  /**
   * Does for itself what a leader would order. What a cut path holds would otherwise land when it
   * heals, however far the budget has been lowered meanwhile.
   */
  private void closeStalledLanes() {
    if (progress.getLanesList().stream().anyMatch(Source::isStalled)) {
      lanesChanged = true;
      lanes = withoutStalled(lanes, progress);
      applyLeases();
    }
  }

  static List<Lane> withoutStalled(List<Lane> lanes, Progress progress) {
    List<String> stalled =
        progress.getLanesList().stream().filter(Source::isStalled).map(LaneUse::getLink).toList();
    return lanes.stream().filter(lane -> !stalled.contains(lane.getLink())).toList();
  }

  private static boolean isStalled(LaneUse use) {
    return use.getStalledS() > Timing.STALLED_S;
  }

  /** Returns whether it now waits for the leader's word, to be sure that there is one to ask. */
  boolean confirmed(double nowS) {
    wake(nowS);
    if (step != Step.STOPPED || outcome != Outcome.UNDECIDED) {
      return false;
    }
    if (confirmedAtS == NEVER) {
      confirmedAtS = nowS;
      meter.obeyed(nowS, nowS);
      unwatchedS = meter.stoppedInGapsS(nowS);
    }
    if (!asksFirst) {
      becomeReady(nowS);
    }
    return asksFirst;
  }

  private void becomeReady(double nowS) {
    if (!effects.dismissDeputy(attempt)) {
      overran = true;
      failed("its agent stood still, so its deputy resumed the guest", nowS);
    } else {
      step = Step.READY;
      ready = true;
      closeStream();
      watchAtS = nowS + WATCH_S;
      retryAt(watchAtS);
    }
  }

  /** A stream closes without another poll, so its memory since the last is reckoned by the wire. */
  private void countRest() {
    double moreBytes = effects.carriedBytes(attempt) - progress.getCarriedBytes();
    if (moreBytes > 0 && started) {
      double memoryShare =
          compressing
              ? 1 / packed()
              : Math.min(1, progress.getSentBytes() / Math.max(1, progress.getCarriedBytes()));
      progress =
          progress.toBuilder()
              .setCarriedBytes(progress.getCarriedBytes() + moreBytes)
              .setSentBytes(progress.getSentBytes() + moreBytes * memoryShare * LOW_SIDE)
              .build();
    }
  }

  private double packed() {
    return compressing ? compression.packed() : 1;
  }

  @Override
  void failed(String why, double nowS) {
    if (streaming()) {
      noteRate(nowS);
      meter.copyFailed(nowS);
      heldBack = step == Step.COPYING && throttle.explainsFailure(nowS);
      step = Step.FAILED;
      failure = why;
      advance(nowS);
    }
  }

  private void closeStream() {
    if (!streamClosed) {
      streamClosed = true;
      countRest();
      owedUntilS = effects.closeStream(attempt);
    }
  }

  @Override
  void act(double nowS) {
    if (outcome == Outcome.LANDED) {
      closeStream();
      if (hasPaid(nowS)) {
        giveUpCopy();
      }
    } else if (awaitsLog()) {
      watch(nowS);
    } else if (outcome != Outcome.UNDECIDED || step == Step.FAILED) {
      endThrottle(nowS);
      // The guest comes first, since closing a stream waits for its connections.
      if (started && !released) {
        ask(adopted ? Task.INSPECT : Task.RELEASE);
      }
      closeStream();
      if (!busy() && outcome != Outcome.UNDECIDED && hasPaid(nowS)) {
        ask(Task.SETTLE);
      }
    }
  }

  /** Whether the destination may run the guest, or may yet be told to. */
  private boolean awaitsLog() {
    return outcome == Outcome.COMMITTED || holdsStoppedGuest();
  }

  /**
   * An earlier look proves nothing, since this copy's death may be what the other is refused for.
   */
  void offeredBack(double nowS) {
    if (!offered) {
      offered = true;
      watchAtS = nowS;
      advance(nowS);
    }
  }

  @Override
  boolean wantsReturn() {
    return takesBack;
  }

  private void watch(double nowS) {
    if (nowS >= watchAtS) {
      looksForOffer = offered;
      watchAtS = nowS + WATCH_S;
      ask(Task.INSPECT);
    } else {
      retryAt(watchAtS);
    }
  }

  @Override
  boolean mayHaveStopped() {
    return adopted || stoppedAtS < NEVER;
  }

  @Override
  void inspected(Holding holding, double nowS) {
    takesBack = looksForOffer && copy == GuestState.PAUSED;
    if (outcome == Outcome.LANDED) {
      dropCopy(true, nowS);
    } else if (awaitsLog() && copy == GuestState.RUNNING) {
      if (outcome == Outcome.UNDECIDED) {
        step = Step.FAILED;
        failure = "something else resumed the guest at its source after the final copy";
      }
      ask(Task.PAUSE);
    } else if (awaitsLog() || !adopted) {
      advance(nowS);
    } else if (copy == GuestState.UNKNOWN) {
      retryLater(nowS);
    } else if (copy == GuestState.ABSENT) {
      released(nowS);
    } else {
      ask(Task.RELEASE);
    }
  }

  /** Its last report must free its rates, so it is not done while it owes them. */
  private boolean hasPaid(double nowS) {
    if (nowS < owedUntilS) {
      retryAt(owedUntilS);
    }
    return nowS >= owedUntilS;
  }

  @Override
  void turned(double atS) {
    if (awaits(Task.RELEASE)) {
      // Of two answers that follow the order to release, the first was for the stop.
      turnedAtS = Math.min(turnedAtS, resumedAtS);
      resumedAtS = atS;
    } else {
      super.turned(atS);
      // The guest ran on through the checks before its stop, so those took none of its downtime.
      giveUpAtS = mayStandForS > 0 ? Math.max(giveUpAtS, atS + mayStandForS) : giveUpAtS;
    }
    if (turnedAtS < NEVER) {
      meter.ranUntil(turnedAtS);
      meter.obeyed(turnedAtS, turnedAtS);
    }
  }

  @Override
  void carriedOut(Task task, HypervisorAnswer answer, double nowS) {
    if (task == Task.RELEASE) {
      hearRelease(answer, nowS);
    } else if (outcome == Outcome.LANDED) {
      step = gaveUpCopy(task, answer, nowS) ? Step.DONE : step;
    } else if (task != Task.SETTLE) {
      advance(nowS);
    } else if (answer.kind() == HypervisorAnswer.Kind.DONE) {
      step = Step.DONE;
    } else {
      retryLater(nowS);
    }
  }

  private void hearRelease(HypervisorAnswer answer, double nowS) {
    switch (answer.kind()) {
      case DONE -> {
        copy = GuestState.RUNNING;
        released(nowS);
      }
      case FOREIGN -> {
        copy = GuestState.ABSENT;
        released(nowS);
      }
      case REFUSED -> {
        copy = GuestState.PAUSED;
        retryAt(nowS + AFTER_REFUSAL_S);
      }
      case UNSURE -> {
        copy = stoppedAtS < NEVER ? GuestState.PAUSED : copy;
        retryLater(nowS);
      }
    }
  }

  void ownerActed() {
    ownerActed = true;
  }

  void timed(double pauseS) {
    timedPauseS = pauseS;
  }

  private void released(double nowS) {
    released = true;
    meter.obeyed(nowS, nowS);
    var _ = effects.dismissDeputy(attempt);
    meter.resumed(Math.min(resumedAtS, nowS), nowS);
    advance(nowS);
  }

  @Override
  void wake(double nowS) {
    if (streaming() && step == Step.STOPPED && nowS >= Math.min(giveUpAtS, leaseUntilS)) {
      overran = true;
      failed("the final copy did not finish within the pause limit", nowS);
    } else if (streaming() && nowS >= leaseUntilS) {
      setThrottle(0, nowS);
    }
    super.wake(nowS);
  }

  @Override
  double wakeAtS() {
    if (streaming() && (step == Step.STOPPED || throttle.isAsked())) {
      return Math.min(giveUpAtS, leaseUntilS);
    }
    return super.wakeAtS();
  }

  @Override
  boolean holdsStoppedGuest() {
    return ready && outcome == Outcome.UNDECIDED;
  }

  @Override
  double reportWithinS(double nowS) {
    if (nowS < owedUntilS) {
      return owedUntilS - nowS;
    }
    return Math.min(drainedInS(nowS), newsInS(nowS));
  }

  /**
   * A lowered allowance goes to another lane only once the leader hears that its bytes have landed.
   */
  private double drainedInS(double nowS) {
    double withinS = NEVER;
    for (int i = 0; i < progress.getLanesCount() && streaming(); i++) {
      LaneUse use = progress.getLanes(i);
      for (Lane lane : lanes) {
        if (use.getHeldBytes() > lane.getAllowanceBytes() && use.getLink().equals(lane.getLink())) {
          withinS =
              Math.min(
                  withinS,
                  Math.max(use.getRoundTripS() + LEAST_POLL_S, use.getStalledS())
                      - (nowS - progressAtS));
        }
      }
    }
    return Math.max(withinS, LEAST_POLL_S);
  }

  private double newsInS(double nowS) {
    if (step == Step.STOPPED || step == Step.READY) {
      return nowS - stoppedAtS < URGENT_FOR_S ? URGENT_REPORT_S : Timing.REPORT_S;
    }
    if (step == Step.ASSIGNED && bytesPerS > 0 && nowS < leaseUntilS) {
      // Its lanes are opening, on a trickle that the next move is waiting for.
      return URGENT_REPORT_S;
    }
    if (step != Step.COPYING || nearBytes <= 0 || bytesPerS <= 0 || nowS >= leaseUntilS) {
      return Timing.REPORT_S;
    }
    double left =
        progress.getRound() == 0 ? attempt.getMemoryBytes() : progress.getRemainingBytes();
    if (left <= nearBytes || preparesStop) {
      return URGENT_REPORT_S;
    }
    double memoryBytesPerS = bytesPerS / (referBytesPerS > 0 ? compression.sentShare() : packed());
    return Math.clamp((left - NEAR_AIM * nearBytes) / memoryBytesPerS, leastPollS, Timing.REPORT_S);
  }

  @Override
  AttemptReport.Builder report(double nowS) {
    AttemptReport.Builder report =
        super.report(nowS)
            .setStreamClosed(streamClosed)
            .setCanBoost(true)
            .setOverran(overran)
            .setOwnerActed(ownerActed)
            .setHeldBack(heldBack)
            .setCompressing(compressing)
            .setReferring(referBytesPerS > 0)
            .setOwesRate(nowS < owedUntilS)
            .setProgressTerm(progressGrant.getTerm())
            .setProgressGrantSeq(progressGrant.getSeq());
    meter.report(report, outcome != Outcome.LANDED, nowS);
    if (progressAtS > Double.NEGATIVE_INFINITY) {
      report.setProgress(progress).setProgressAgeS(nowS - progressAtS);
    }
    if (compression.hasMeasured()) {
      report
          .setCompressibility(compression.figures())
          .setCompressorBytesPerS(compression.bytesPerS());
    }
    if (!streamClosed && lanes.stream().anyMatch(Lane::hasBoostUntilS)) {
      report.addAllReadings(effects.readLanes(attempt));
    }
    if (remainder != null && !streamClosed) {
      report.addAllRemainder(remainder.lanes());
    }
    if (stoppedAtS < NEVER) {
      report.setStopLagS(turnedAtS < NEVER ? Math.max(0, turnedAtS - stoppedAtS) : 0);
    }
    if (adopted && timedPauseS < NEVER) {
      report.setAdoptedPauseS(timedPauseS);
    }
    if (awaitsLog()) {
      report.setTakesBack(takesBack);
    }
    if (confirmedAtS < NEVER) {
      report.setConfirmed(asksFirst);
    }
    if (ready) {
      report
          .setReadyAfterS(confirmedAtS - stoppedAtS - report.getStopLagS())
          .setUnwatchedS(unwatchedS);
    }
    return report;
  }
}
