package waves.control.leader.moves;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Collections2;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.Notices;
import waves.control.SchedulerEffects;
import waves.control.leader.agents.AgentRegistry;
import waves.control.leader.grants.LogSpeed;
import waves.control.leader.leases.LastCall;
import waves.control.leader.leases.LeaderAttempt;
import waves.control.leader.leases.Leases;
import waves.control.leader.leases.Pause;
import waves.control.leader.leases.Session;
import waves.control.leader.log.SubmittedEntries;
import waves.control.ledger.Attempts;
import waves.control.ledger.Fleet;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Abort;
import waves.control.proto.Attempt;
import waves.control.proto.AttemptReport;
import waves.control.proto.Cost;
import waves.control.proto.DiskCopy;
import waves.control.proto.Entry;
import waves.control.proto.GuestState;
import waves.control.proto.Outcome;
import waves.control.proto.Report;
import waves.control.proto.Revert;
import waves.control.proto.Ruling;
import waves.control.proto.Settle;
import waves.control.proto.Step;
import waves.planner.api.AttemptView.Stage;
import waves.site.Host;

/**
 * Keeps a {@link LeaderAttempt} for each unsettled attempt, current with the log and the reports.
 */
public final class LeaderAttempts {
  private static final double REMIND_EVERY_S = 0.5;
  private static final double REMIND_SILENT_S = 2;

  /** Only its source can tell a new leader when a guest stopped. */
  private static final double SOURCE_AWAITED_S = 1;

  public final HypervisorTimes hypervisorTimes = new HypervisorTimes();

  /** VMs whose latest attempt was ordered a throttle, and aborted. */
  private final Set<String> lastThrottled = new HashSet<>();

  private final long term;
  private final Ledger ledger;
  private final SubmittedEntries outbox;
  private final Leases leases;
  private final AgentRegistry registry;
  private final SchedulerEffects effects;
  private final StopGate gate;
  private final RightOfWay rightOfWay;
  private final Set<Session> toGrant;
  private final Map<Long, LeaderAttempt> all = new LinkedHashMap<>();
  private final List<LeaderAttempt> undecided = new ArrayList<>();
  private final Settle.Builder settling = Settle.newBuilder();
  private double remindAtS = Session.LONG_AGO;

  public LeaderAttempts(
      long term,
      Ledger ledger,
      SubmittedEntries outbox,
      Leases leases,
      AgentRegistry registry,
      LogSpeed speed,
      Set<Session> toGrant,
      SchedulerEffects effects) {
    gate =
        new StopGate(
            Collections2.filter(undecided, flight -> !flight.attempt.getShutOff()), speed, outbox);
    rightOfWay =
        new RightOfWay(
            Collections2.filter(leases.flights(), LeaderAttempt::undecided),
            toGrant,
            gate,
            leases.tuning().sharedCores());
    this.toGrant = toGrant;
    this.term = term;
    this.ledger = ledger;
    this.outbox = outbox;
    this.leases = leases;
    this.registry = registry;
    this.effects = effects;
  }

  public StopGate gate() {
    return gate;
  }

  public RightOfWay rightOfWay() {
    return rightOfWay;
  }

  public Collection<LeaderAttempt> all() {
    return all.values();
  }

  /** Oldest first. */
  public Collection<LeaderAttempt> undecided() {
    return undecided;
  }

  public List<Cost> costsSentBy(String host) {
    return undecided().stream()
        .filter(flight -> flight.sender.host.equals(host))
        .map(LeaderAttempt::cost)
        .toList();
  }

  @Nullable LeaderAttempt find(long attempt) {
    return all.get(attempt);
  }

  /** Follows the log, and returns the outcome that the attempt had until now. */
  public Outcome follow(Attempt attempt, double nowS) {
    LeaderAttempt flight = all.get(attempt.getId());
    if (flight == null) {
      flight = open(attempt, nowS);
    }
    Outcome before = flight.attempt.getOutcome();
    flight.attempt = attempt;
    if (!flight.undecided() && undecided.remove(flight)) {
      leases.changed();
      if (before == Outcome.UNDECIDED) {
        registry.impediments.decided(flight, undecided, nowS);
        logStop(flight);
        if (flight.throttled && attempt.getOutcome() == Outcome.ABORTED) {
          lastThrottled.add(attempt.getVm());
        }
      }
    }
    if (before == Outcome.COMMITTED && attempt.getOutcome() != before) {
      registry.impediments.concluded(flight, nowS);
    }
    if (attempt.getSourceSettled() && attempt.getDestinationSettled()) {
      all.remove(attempt.getId());
      flight.sender.metered.remove(flight);
    }
    if (before != attempt.getOutcome()) {
      registry.check(flight.sender);
      registry.check(flight.receiver);
    }
    return before;
  }

  /** A command's abort cannot say that it found the guest stopped, so another record does. */
  private void logStop(LeaderAttempt flight) {
    if (flight.attempt.getOutcome() == Outcome.ABORTED
        && flight.attempt.getStoppedEpochMs() == 0
        && flight.cost().getStopped()) {
      Abort.Builder again = Abort.newBuilder().addAttempts(flight.cost());
      outbox.submit(Entry.newBuilder().setAbort(again), (_, _) -> {});
    }
  }

  private LeaderAttempt open(Attempt attempt, double nowS) {
    Fleet fleet = ledger.fleet();
    LeaderAttempt flight =
        new LeaderAttempt(
            attempt,
            fleet.get(attempt.getVm()).vm(),
            fleet.host(attempt.getSource()),
            fleet.host(attempt.getDestination()),
            registry.session(attempt.getSource()),
            registry.session(attempt.getDestination()),
            nowS);
    flight.follow(fleet);
    flight.followsThrottled = lastThrottled.remove(attempt.getVm());
    all.put(attempt.getId(), flight);
    undecided.add(flight);
    leases.open(flight, fleet, ledger.attempts().allowances(attempt.getId()));
    return flight;
  }

  /** Takes a fresh report. */
  public Urgency hear(Session session, Report report, double nowS) {
    Urgency urgency = Urgency.NONE;
    if (report.getTerm() == term && report.hasSentAfterS()) {
      session.roundTrip.measured(nowS - report.getSentAfterS(), nowS);
    }
    Settle.Builder settle = settling.clear();
    for (int i = 0; i < report.getAttemptsCount(); i++) {
      AttemptReport part = report.getAttempts(i);
      LeaderAttempt flight = all.get(part.getAttempt());
      if (flight == null || !Attempts.awaits(flight.attempt, session.host)) {
        continue;
      } else if (flight.attempt.getDoubted() || part.getStep() == Step.WITNESS) {
        hearWitness(flight, session, part, nowS);
        continue;
      }
      Stage before = flight.stage();
      if (flight.undecided() && followCall(flight, session, report, part, nowS)) {
        urgency = urgency.or(Urgency.FOLLOW_UP);
      }
      urgency =
          urgency.or(
              flight.sender.host.equals(session.host)
                  ? hearSource(flight, report, part, settle, nowS)
                  : hearDestination(flight, part, settle, nowS));
      if (relayReturn(flight, session, part)) {
        urgency = urgency.or(Urgency.FOLLOW_UP);
      }
      hypervisorTimes.note(flight, before, nowS);
    }
    if (settle.getAttemptsCount() > 0) {
      settle.setHost(session.host).setIncarnation(session.incarnation);
      outbox.submit(
          Entry.newBuilder().setSettle(settle.build()), (_, _) -> registry.check(session));
    }
    return urgency;
  }

  /**
   * Passes a destination's offer to give its guest back on to the source, and the source's answer
   * back. Returns whether a grant is due. A source of an earlier release gives no answer, so its
   * latest look counts.
   */
  private boolean relayReturn(LeaderAttempt flight, Session session, AttemptReport part) {
    if (!flight.reports.destination().getOffersBack()) {
      return false;
    } else if (flight.receiver.host.equals(session.host)) {
      flight.sender.offeredBack.add(flight.attempt());
      toGrant.add(flight.sender);
      return true;
    } else if (part.hasTakesBack() ? part.getTakesBack() : part.getCopy() == GuestState.PAUSED) {
      flight.receiver.takenBack.add(flight.attempt());
      toGrant.add(flight.receiver);
      return true;
    }
    return false;
  }

  private void hearWitness(LeaderAttempt flight, Session session, AttemptReport part, double nowS) {
    if (flight.sender.host.equals(session.host)) {
      flight.reports.hearSource(part, nowS);
    } else {
      flight.reports.hearDestination(part);
    }
    ruleIfKnown(flight);
  }

  private void ruleIfKnown(LeaderAttempt flight) {
    if (flight.attempt.getDoubted() && Doubt.of(flight, ledger).ruling() instanceof Ruling ruling) {
      decide(flight, Entry.newBuilder().setRuling(ruling));
    }
  }

  /** Returns whether the {@link LastCall} has a step due. Each report repeats what may be lost. */
  private boolean followCall(
      LeaderAttempt flight, Session session, Report report, AttemptReport part, double nowS) {
    LastCall call = flight.lastCall;
    if (!flight.sender.host.equals(session.host)) {
      return report.getTerm() == term && call.hearDestination(report.getGrantSeq());
    }
    boolean asks = call.hearSource(part, nowS);
    if (asks) {
      toGrant.add(flight.sender);
    }
    if (call.awaitsDestination() && flight.receiver.connected) {
      flight.receiver.calls.add(call);
      toGrant.add(flight.receiver);
    }
    return asks || call.awaitsDestination();
  }

  private Urgency hearSource(
      LeaderAttempt flight, Report report, AttemptReport part, Settle.Builder settle, double nowS) {
    Stage before = flight.stage();
    boolean wasNear = flight.near();
    boolean handsOn = part.getRemainderCount() > flight.reports.source().getRemainderCount();
    boolean followUp = part.getStep() != flight.reports.sourceStep();
    flight.hearSource(part, nowS);
    boolean dated = report.getTerm() == term && report.hasSentAfterS();
    flight.switchover.heard(part.getStep() == Step.COPYING, dated ? report.getSentAfterS() : nowS);
    flight.pause.hearSource(report, part, report.getTerm() == term);
    if (report.getIncarnation() == flight.attempt.getSourceIncarnation()) {
      flight.pause.hearFirstAgent(part, report.getTerm() == term);
    }
    if (part.getUnsure()) {
      flight.sender.metered.add(flight);
    } else {
      flight.sender.metered.remove(flight);
    }
    if (report.getIncarnation() == flight.attempt.getSourceIncarnation()) {
      long grantSeq = report.getTerm() == term ? report.getGrantSeq() : 0;
      long progressSeq = part.getProgressTerm() == term ? part.getProgressGrantSeq() : 0;
      followUp |= leases.receipts().hear(flight, part, grantSeq, progressSeq, nowS);
      followUp |= leases.hearReadings(flight, part, grantSeq, nowS);
    }
    if (part.getStep() == Step.DONE && !part.getUnsure() && !flight.sourceSettling) {
      flight.sourceSettling = true;
      boolean resumed = part.getOutcome() != Outcome.LANDED && !flight.isIdle();
      double pauseS =
          part.hasAdoptedPauseS()
              ? part.getAdoptedPauseS()
              : Math.max(0, flight.stoppedForS(nowS) - part.getStopLagS());
      boolean adopted = report.getIncarnation() != flight.attempt.getSourceIncarnation();
      // Nobody saw when a stopped copy died, nor whether the guest ran at its destination
      // meanwhile.
      boolean died = part.getCopy() == GuestState.ABSENT;
      boolean untimed = died || (!part.hasAdoptedPauseS() && flight.sourceClockLeapt(nowS));
      settle.addAttempts(
          flight.cost().toBuilder()
              .setCheckFailure(part.getCheckFailure())
              .setCheckPassed(part.getCheckPassed())
              .setUnchecked(part.getUnchecked())
              .setPauseS(resumed && !untimed ? pauseS : 0)
              .setPauseUnknown(
                  resumed
                      && (adopted && !part.hasAdoptedPauseS()
                          ? !flight.pause.neverBegan(flight)
                          : (untimed && pauseS > 0) || part.getPauseMayBeShort()))
              .setCopyUndercounted(
                  part.getThrottleMayBeShort()
                      || (adopted
                          && (part.getOutcome() == Outcome.ABORTED
                              || flight.attempt.getUncharged()))));
    }
    // Newer disks and a shut-off VM's definition outlast the power of a host that is off, so only
    // the operator can give them up.
    boolean outlastsPower = flight.movesStoredData() || flight.attempt.getShutOff();
    if (part.getCopy() == GuestState.ABSENT
        && isLostAtDestination(flight)
        && (!(outlastsPower && isOff(flight.receiver)) || runsFromItsCopies(flight))) {
      revert(flight, revertOf(flight).setReason("both of its copies were lost in the switchover"));
    }
    if (flight.undecided() && (handsOn || isNews(flight, before) || (flight.near() && !wasNear))) {
      return Urgency.STEER;
    }
    return followUp || flight.near() ? Urgency.FOLLOW_UP : Urgency.NONE;
  }

  /** Whether a move has become able to take a rate, or has stopped needing one. */
  private static boolean isNews(LeaderAttempt flight, Stage before) {
    Stage now = flight.stage();
    return now != before
        && (before == Stage.PREPARING || now == Stage.PREPARING || now == Stage.READY);
  }

  private Urgency hearDestination(
      LeaderAttempt flight, AttemptReport part, Settle.Builder settle, double nowS) {
    Stage before = flight.stage();
    flight.reports.hearDestination(part);
    boolean committed = flight.attempt.getOutcome() == Outcome.COMMITTED;
    if (part.getStep() == Step.DONE) {
      settleDestination(flight, part, settle, nowS);
    } else if (part.getStep() == Step.LOST && committed) {
      revert(flight, revertOf(flight).setReason(lossReason(flight)));
    }
    if (flight.undecided() && (isNews(flight, before) || flight.reports.failed())) {
      return Urgency.STEER;
    }
    return rightOfWay.isHeldBy(flight) ? Urgency.FOLLOW_UP : Urgency.NONE;
  }

  /** Why the destination gave its guest back. */
  private static String lossReason(LeaderAttempt flight) {
    String failure = flight.reports.destination().getFailure();
    return failure.isEmpty()
        ? flight.receiver.host + " lost the guest before resuming it"
        : "on %s, %s".formatted(flight.receiver.host, failure);
  }

  /** Whether only the operator can say if a stopped copy is still the guest. */
  public boolean isInDoubt(LeaderAttempt flight) {
    if (flight.attempt.getDoubted()) {
      return Doubt.of(flight, ledger).needsOperator();
    }
    return flight.attempt.getOutcome() == Outcome.COMMITTED
        && !flight.destinationSettling
        && (flight.reports.destinationStep() == Step.IN_DOUBT || isOff(flight.receiver));
  }

  /**
   * Whether a pause or the start time keeps this VM from moving. The log counts a member that was
   * lost after its commit as running across, until the operator says otherwise. A split that rests
   * only on such members is suspended, like one whose member has stopped. So is one that no move
   * made, while it rests on a host that has not listed its guests since the files changed.
   */
  public boolean holds(VmState vm, long epochMs) {
    return ledger.holds(vm, epochMs)
        || (ledger.fleet().isSplit(vm.group())
            && ledger.holdsWhole(vm, epochMs)
            && !runsApart(vm.group()));
  }

  private boolean runsApart(String group) {
    return ledger.fleet().members(group).stream()
            .filter(vm ->
                ledger.attempts().ofVm(vm).stream()
                    .noneMatch(attempt ->
                        find(attempt.getId()) instanceof LeaderAttempt flight
                            && isLostAtDestination(flight)))
            .map(ledger.fleet()::get)
            .filter(VmState::present)
            .filter(vm ->
                ledger.fleet().isCrossing(group) || registry.hasListedAsAsked(vm.host().name()))
            .map(vm -> vm.host().hall())
            .distinct()
            .count()
        > 1;
  }

  private boolean isLostAtDestination(LeaderAttempt flight) {
    return isInDoubt(flight)
        && (isOff(flight.receiver) || flight.reports.destination().getCopy() == GuestState.ABSENT);
  }

  /** Whether a third host runs the guest from a store to which the move has copied a disk. */
  private boolean runsFromItsCopies(LeaderAttempt flight) {
    Map<String, String> stores =
        flight.attempt.getDisks().getDisksList().stream()
            .filter(copy -> !copy.getStore().isEmpty())
            .collect(toMap(DiskCopy::getName, DiskCopy::getStore, (first, _) -> first));
    return !stores.isEmpty()
        && ledger.fleet().site().hosts().stream()
            .map(Host::name)
            .filter(host -> !host.equals(flight.sender.host) && !host.equals(flight.receiver.host))
            .flatMap(host -> Stream.ofNullable(registry.currentListing(host)))
            .flatMap(listing -> listing.getGuestsList().stream())
            .filter(guest ->
                guest.getVm().equals(flight.vm.name()) && guest.getState() == GuestState.RUNNING)
            .flatMap(guest -> guest.getDisksList().stream())
            .anyMatch(disk -> disk.getStore().equals(stores.get(disk.getName())));
  }

  private boolean isOff(Session session) {
    return ledger.agent(session.host).getOff();
  }

  /** It counts only for as long as the destination has the agent that it has now. */
  Revert.Builder revertOf(LeaderAttempt flight) {
    boolean noCopy = isOff(flight.sender) || flight.reports.source().getCopy() == GuestState.ABSENT;
    boolean gone = noCopy && isInDoubt(flight);
    boolean onlySourceIsLeft =
        isOff(flight.receiver) && !isOff(flight.sender) && !runsFromItsCopies(flight);
    return Revert.newBuilder()
        .setGone(gone)
        .setAtDestination(gone && flight.movesStoredData() && !onlySourceIsLeft)
        .setAttempt(flight.attempt())
        .setIncarnation(flight.receiver.incarnation);
  }

  private void revert(LeaderAttempt flight, Revert.Builder revert) {
    decide(flight, Entry.newBuilder().setRevert(revert));
  }

  private void decide(LeaderAttempt flight, Entry.Builder record) {
    if (!flight.switchover.isDeciding()) {
      flight.switchover.submitted();
      outbox.submit(record, (_, _) -> flight.switchover.applied());
    }
  }

  /** The destination may have had the outcome from another replica, before this one applied it. */
  private void settleDestination(
      LeaderAttempt flight, AttemptReport part, Settle.Builder settle, double nowS) {
    boolean resumed = part.getOutcome() == Outcome.COMMITTED;
    boolean stopUnknown =
        (!flight.reports.sourceHeard() || (flight.reports.stopped() && !flight.pause.dated()))
            && nowS - flight.seenAtS < SOURCE_AWAITED_S;
    // A revert that overtakes this report leaves the destination more to do.
    boolean overtaken =
        flight.resolving > 0
            || flight.attempt.getOutcome() == Outcome.REVERTED
            || (flight.attempt.getOutcome() == Outcome.COMMITTED && flight.switchover.isDeciding());
    if (flight.destinationSettling || (resumed && (stopUnknown || overtaken))) {
      return;
    }
    double resumedAtS = nowS - part.getDoneForS();
    if (resumed
        && !flight.attempt.getShutOff()
        && flight.switchover.committingSinceS() < LeaderAttempt.NEVER) {
      gate.landed(flight, flight.switchover.committingSinceS(), resumedAtS, nowS);
    }
    if (rightOfWay.isHeldBy(flight)) {
      return; // A commit would hold up the other members' resumes. Its host will report again.
    }
    flight.destinationSettling = true;
    Cost.Builder cost = Cost.newBuilder().setAttempt(flight.attempt());
    boolean hadDowntime = resumed && !flight.isIdle();
    if (hadDowntime && part.getFoundRunning()) {
      cost.setPauseUnknown(true);
    } else if (hadDowntime) {
      VmState moved = ledger.fleet().find(flight.vm.name());
      double plannedCopyS = moved == null ? 0 : moved.journey().getFinalCopyS();
      Pause.Length pause = flight.pause.length(flight, part, plannedCopyS, registry.gaps, nowS);
      cost.setPauseS(pause.seconds()).setPauseUnknown(!pause.timed());
    }
    settle.addAttempts(cost);
  }

  /** What an earlier incarnation said, and had under way, no longer counts. */
  public void restarted(Session session) {
    for (LeaderAttempt flight : all.values()) {
      if (flight.sender.host.equals(session.host)) {
        flight.sourceSettling = false;
        if (flight.attempt.getDoubted()) {
          flight.reports.hearSource(AttemptReport.getDefaultInstance(), flight.seenAtS);
        }
      } else if (flight.receiver.host.equals(session.host)) {
        flight.destinationSettling = false;
        flight.reports.hearDestination(AttemptReport.getDefaultInstance());
      }
    }
    session.sending.forEach(leases.receipts()::sourceGone);
  }

  /** Repeats its attempts to each host that has not reported them, or has gone quiet. */
  public void remind(double nowS) {
    if (nowS < remindAtS) {
      return;
    }
    remindAtS = nowS + REMIND_EVERY_S;
    for (LeaderAttempt flight : all.values()) {
      ruleIfKnown(flight);
      if (nowS - flight.seenAtS > REMIND_EVERY_S / 2) {
        remind(flight, flight.sender, flight.reports.sourceHeard(), nowS);
        remind(flight, flight.receiver, flight.reports.destinationHeard(), nowS);
      }
    }
  }

  private void remind(LeaderAttempt flight, Session session, boolean heard, double nowS) {
    if (session.connected
        && session.remindedAtS < nowS
        && (!heard || session.silentS(nowS) > REMIND_SILENT_S)
        && Attempts.awaits(flight.attempt, session.host)) {
      session.remindedAtS = nowS;
      Notices.remind(ledger.attempts(), ledger.era().getNumber(), session.host, effects);
    }
  }
}
