package waves.audit;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;
import waves.site.Moment;

/**
 * Every switchover, from the stop to the resume, lies within the window of each VM of its group
 * that was alive at the stop. A guest that was stopped in time may resume late only if a fault held
 * it for longer than a failover. Only a member of a split group may cross after the window's end,
 * and not if the group merely set out too late.
 */
final class WindowsCheck {
  private WindowsCheck() {}

  static Findings check(RunEvidence night) {
    var findings = new Findings(night.gaps.in(EvidenceGaps.Kind.GUESTS, EvidenceGaps.Kind.CLIENTS));
    for (GuestHistory guest : night.guests()) {
      for (Pause move : guest.pauses) {
        List<GuestHistory> alive =
            night.unitOf(guest, move.stopS(), move.resumeS()).stream()
                .filter(mate -> mate.vm().rules().hasWindow())
                .filter(mate -> mate.equals(guest) || !hadDied(mate, move.stopS()))
                .toList();
        boolean held =
            move.lengthS() > RunEvidence.FAILOVER_S
                && night.heldUpS(guest, move.from(), move.stopS(), move.resumeS()) > 0;
        if (move.moved()
            && !alive.isEmpty()
            && clocks(night, guest, move).stream()
                .noneMatch(zeroS ->
                    hasOpened(alive, move.stopS(), zeroS.lowerEndpoint())
                        && (!hasClosed(
                                alive, held ? move.stopS() : move.resumeS(), zeroS.upperEndpoint())
                            || joinsItsGroup(night, guest, move)))) {
          findings.breach(
              "%s switched over from %.3f to %.3f s, outside its window",
              guest.vm().name(), night.since(move.stopS()), night.since(move.resumeS()));
        }
      }
    }
    return findings;
  }

  /** One that was only stopped by then, and lost that copy later, had not. */
  private static boolean hadDied(GuestHistory guest, double atS) {
    return guest.wasDead(atS, atS)
        && guest.stays.stream().noneMatch(stay -> stay.lost && stay.fromS <= atS && atS < stay.toS);
  }

  /**
   * Unless something unforeseen came between, the split must be one that no move began, and must
   * end in the hall that the guest goes to.
   */
  private static boolean joinsItsGroup(RunEvidence night, GuestHistory guest, Pause move) {
    String hall = night.hall(move.to());
    return !night.hall(move.from()).equals(hall)
        && SplitPeriods.around(night, guest, move.stopS(), move.stopS())
            .anyMatch(split ->
                wasUpset(night, guest, split)
                    || (split.inherited()
                        && night
                            .hall(guest.hostAt(Math.max(split.toS(), move.resumeS())))
                            .equals(hall)));
  }

  /** By a fault, a command, a link's tenants, or a change in a member. */
  private static boolean wasUpset(RunEvidence night, GuestHistory guest, SplitPeriods.Split split) {
    double fromS = split.fromS() - RunEvidence.FAILOVER_S;
    double toS = split.toS();
    double worldFromS = fromS - night.worldZeroS;
    return night.faults.any(fromS, toS)
        || night.world.defects().mendedAtS().values().stream()
            .anyMatch(untilS -> untilS > worldFromS)
        || night.requests.stream()
            .anyMatch(request ->
                request.outcome() != Outcome.REFUSED
                    && request.atS() > Math.max(fromS, night.startS)
                    && request.sentS() < toS)
        || night.links.stream()
            .anyMatch(link ->
                link.room().lowestRate(split.fromS(), toS)
                    < link.room().highestRate(fromS, split.fromS()))
        || night.unitOf(guest, toS, toS).stream()
            .anyMatch(mate ->
                mate.wasDead(fromS, toS)
                    || Math.min(
                            night.world.guest(mate.vm().name()).nextChange(Math.max(0, worldFromS)),
                            night
                                .world
                                .memory(mate.vm().name())
                                .nextChange(Math.max(0, worldFromS)))
                        < toS - night.worldZeroS);
  }

  /**
   * When the clocks that its windows may count by began: the evacuation's, and that of each drain
   * which may have asked for the move, or for the one that it undoes.
   */
  private static List<Range<Double>> clocks(RunEvidence night, GuestHistory guest, Pause move) {
    List<Range<Double>> clocks = new ArrayList<>();
    clocks.add(Range.closed(earliestZeroS(night), latestZeroS(night, move.resumeS())));
    var drains = new Drains(night);
    List<Pause> moves = new ArrayList<>(List.of(move));
    if (drains.mayUndo(guest, move.to(), move.stopS(), move.resumeS())) {
      guest.pauses.reversed().stream()
          .filter(earlier -> earlier.moved() && earlier.resumeS() < move.stopS())
          .findFirst()
          .ifPresent(moves::add);
    }
    moves.stream()
        .flatMap(one -> drains.mayAsk(guest, one.from(), one.to(), one.stopS(), one.resumeS()))
        .forEach(drain -> clocks.addAll(clocksOfDrain(night, drain.asked)));
    moves.stream()
        .flatMap(one ->
            PossibleTargetedMoves.of(night)
                .mayAsk(guest.vm().name(), one.to(), one.stopS(), one.resumeS()))
        .forEach(asked ->
            clocks.addAll(
                asked.action() == Action.DRAIN
                    ? clocksOfDrain(night, asked)
                    : List.of(Range.closed(asked.sentS(), asked.atS()))));
    // A return from several halls starts the clock afresh, within its evacuation.
    night.requests.stream()
        .filter(back ->
            back.action() == Action.RETURN
                && night.site.evacuation().targets().size() > 1
                && back.outcome() != Outcome.REFUSED
                && back.sentS() < move.resumeS())
        .forEach(back -> clocks.add(Range.closed(back.sentS(), back.atS())));
    return clocks;
  }

  /**
   * A drain keeps the clock of the evacuation that had VMs left when it was asked for, if one had.
   */
  private static List<Range<Double>> clocksOfDrain(RunEvidence night, Request asked) {
    RunEvidence then =
        requireNonNullElse(night.run, night).evacuations.reversed().stream()
            .filter(one -> one.changedS <= asked.atS())
            .findFirst()
            .orElseThrow();
    double sentS = asked.sentS();
    double atS = asked.atS();
    List<Range<Double>> clocks = new ArrayList<>();
    if (then.guests().stream()
        .anyMatch(one ->
            then.behind(one.hostAt(sentS))
                && then.steering.wanted(one.vm()).most(sentS, atS) > 0)) {
      clocks.add(Range.closed(earliestZeroS(then), latestZeroS(then, atS)));
    }
    if (then.due().stream()
        .noneMatch(one ->
            then.behind(one.hostAt(atS + RunEvidence.REACTION_S))
                && !one.wasDead(sentS, atS)
                && one.stopsDuring(sentS, atS).isEmpty()
                && then.steering.wanted(one.vm()).least(sentS, atS) > 0)) {
      clocks.add(Range.closed(sentS, atS));
    }
    return clocks;
  }

  /** Whether all these VMs' windows may have opened by then. */
  static boolean hasOpened(RunEvidence night, List<GuestHistory> unit, double byS) {
    return hasOpened(unit, byS, earliestZeroS(night));
  }

  private static boolean hasOpened(List<GuestHistory> unit, double byS, double zeroS) {
    return unit.stream()
        .noneMatch(guest ->
            guest.vm().rules().notBefore() instanceof Moment opens && byS < atS(opens, zeroS));
  }

  /** Whether the window of one of these VMs had surely closed by then. */
  static boolean hasClosed(RunEvidence night, List<GuestHistory> unit, double byS) {
    return hasClosed(unit, byS, latestZeroS(night, byS));
  }

  private static boolean hasClosed(List<GuestHistory> unit, double byS, double zeroS) {
    return unit.stream()
        .anyMatch(guest ->
            guest.vm().rules().notAfter() instanceof Moment closes && byS > atS(closes, zeroS));
  }

  private static double atS(Moment moment, double zeroS) {
    return (double) moment.epochMs((long) (zeroS * 1000)) / 1000;
  }

  /** The log took the first evacuation at some time between its sending and its answer. */
  private static double earliestZeroS(RunEvidence night) {
    return night.requests.stream()
        .filter(WindowsCheck::evacuates)
        .mapToDouble(Request::sentS)
        .reduce(night.startS, Math::min);
  }

  /** A later one starts the clock afresh if it follows a change of the start, or the deadline. */
  private static double latestZeroS(RunEvidence night, double untilS) {
    double zeroS = night.startS;
    double deadlineS = night.site.evacuation().deadlineEpochMs((long) (zeroS * 1000)) / 1000.0;
    boolean rescheduled = false;
    for (Request request : night.requests) {
      rescheduled |= request.action() == Action.START || request.action() == Action.DEADLINE;
      if (evacuates(request)
          && request.sentS() < untilS
          && (rescheduled || request.atS() > deadlineS)) {
        zeroS = Math.max(zeroS, request.atS());
      }
    }
    return zeroS;
  }

  private static boolean evacuates(Request request) {
    return request.outcome() != Outcome.REFUSED
        && (request.action() == Action.EVACUATE || request.action() == Action.EVACUATE_HOSTS);
  }
}
