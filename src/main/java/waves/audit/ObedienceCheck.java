package waves.audit;

import com.google.common.collect.Range;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event;
import waves.site.Vm;

/**
 * Holds the acknowledged commands against what then moved, in either direction. A commit falls
 * within its pause, and has no grace. A split group with a member that has crossed may go on, or
 * turn back. Any other split group may go either way, even in a pause, but only while it is asked
 * to move and after the start.
 */
final class ObedienceCheck {
  private ObedienceCheck() {}

  static void check(RunEvidence night, GuestHistory guest, Findings findings) {
    Vm vm = guest.vm();
    for (Event.Receiving start : guest.receivings) {
      double sinceS = admittedSinceS(night, start);
      if (start.atS() >= night.changedS
          && !guest.diedAt(start.atS())
          && against(night, guest, start.host(), sinceS, start.atS(), start.atS())
              instanceof String command) {
        findings.lack(
            "%s began to move at %.3f s though %s", vm.name(), night.since(start.atS()), command);
      }
    }
    for (Pause move : guest.pauses) {
      if (move.moved()
          && against(night, guest, move.to(), move.stopS(), move.stopS(), move.resumeS())
              instanceof String command) {
        findings.lack(
            "%s switched over at %.3f s though %s", vm.name(), night.since(move.stopS()), command);
      }
    }
  }

  /**
   * What forbade a move to that host throughout this time, if anything did.
   *
   * @param seenS when its hosts first acted on it
   */
  private static @Nullable String against(
      RunEvidence night, GuestHistory guest, String to, double fromS, double seenS, double toS) {
    return against(night, guest, to, fromS, toS, mateMayBeCommitted(night, guest, fromS, seenS));
  }

  private static @Nullable String against(
      RunEvidence night,
      GuestHistory guest,
      String to,
      double fromS,
      double toS,
      boolean mateCrossed) {
    OperatorSettings steering = night.steering;
    Vm vm = guest.vm();
    if (steering.excluded(vm).least(fromS, toS) > 0) {
      return "it was excluded";
    } else if (steering.cordoned(to).least(fromS, toS) > 0) {
      return "its destination was cordoned";
    } else if (steering.worksOn(to).least(fromS, toS) > 0) {
      return "a program was working on its destination";
    }
    List<SplitPeriods.Split> splits =
        SplitPeriods.perhapsKnown(night, guest, fromS, toS)
            .filter(split -> split.fromS() < toS)
            .toList();
    double out = steering.wanted(vm).most(fromS, toS);
    double back = steering.wantedBack(vm).most(fromS, toS);
    var drains = new Drains(night);
    List<String> sources = possibleSources(guest, fromS, toS);
    boolean drained =
        sources.stream()
                .anyMatch(from -> drains.mayAsk(guest, from, to, fromS, toS).findAny().isPresent())
            || drains.mayUndo(guest, to, fromS, toS)
            || drains.mayTarget(guest, to, fromS, toS)
            || (!splits.isEmpty()
                && (drains.mayHoldAMate(vm.name(), fromS, toS)
                    || drains.mayHaveSentAMateCold(vm.name(), night.hall(to), fromS, toS)));
    boolean asked =
        night.behind(to)
            ? back > 0 && !sources.stream().allMatch(night::behind)
            : out > 0
                && steering.evacuationPaused().least(fromS, toS) == 0
                && sources.stream()
                    .anyMatch(
                        from -> night.behind(from) || mayBeFetched(night, guest, from, fromS, toS))
                && night.site.evacuation().targets().contains(night.hall(to));
    boolean mayTurnRound = !splits.isEmpty();
    if (splits.stream().anyMatch(split -> split.crossingFromS() < toS)
        || mateCrossed
        || (!splits.isEmpty() && SplitPeriods.awaitsACrossedMate(night, guest, fromS, toS))) {
      return null;
    } else if (drains.surelyCloses(to, fromS, toS)) {
      return "a drain had its destination out";
    } else if (!drained && !asked && !(mayTurnRound && out + back > 0)) {
      return "it was cancelled or never asked for";
    } else if ((splits.isEmpty()
            || sources.stream().allMatch(from -> night.hall(from).equals(night.hall(to))))
        && steering.paused().least(fromS, toS) > 0) {
      return "the evacuation was paused";
    } else if (!drained && isBeforeStart(night, fromS, toS)) {
      return "the start time had not come";
    }
    return null;
  }

  /**
   * Whether that host is in a further hall, and a move was taken while the guest was there or after
   * a drain into that hall, or a return asks for it, or it follows a mate that files list.
   */
  private static boolean mayBeFetched(
      RunEvidence night, GuestHistory guest, String from, double fromS, double toS) {
    String hall = night.hall(from);
    if (night.site.evacuation().targets().contains(hall)) {
      return false;
    }
    double drainedS =
        night.drains.stream()
            .filter(drain -> drain.toHalls.contains(hall))
            .mapToDouble(drain -> drain.asked.sentS())
            .reduce(Double.POSITIVE_INFINITY, Math::min);
    return night
            .steering
            .moves(guest.vm())
            .filter(move -> move.sentS() <= toS && !wasMet(night, guest, move, fromS))
            .anyMatch(
                move -> drainedS <= move.atS() || night.hall(guest.hostAt(move.atS())).equals(hall))
        || night.requests.stream()
            // Only the evacuations that stand for a return name VMs.
            .filter(back -> back.action() == Event.Action.EVACUATE && back.sentS() <= toS)
            .filter(back -> back.outcome() != Event.Outcome.REFUSED)
            .anyMatch(back -> back.names().contains(guest.vm().name()))
        || night.named(night.groups.possibleUnit(guest.vm().name(), fromS, toS)).stream()
            .filter(mate -> night.behind(mate.hostAt(fromS)))
            .anyMatch(mate -> mayBeRevived(night, mate, fromS, toS));
  }

  private static boolean wasMet(
      RunEvidence night, GuestHistory guest, Event.Request move, double byS) {
    return guest.pauses.stream()
        .filter(pause -> move.atS() < pause.stopS() && pause.resumeS() < byS)
        .filter(pause -> !night.hall(pause.from()).equals(night.hall(pause.to())))
        .anyMatch(pause -> night.site.evacuation().targets().contains(night.hall(pause.to())));
  }

  /** Files may list a dead guest, and are believed until its host can have said otherwise. */
  private static boolean mayBeRevived(
      RunEvidence night, GuestHistory guest, double fromS, double toS) {
    return guest.wasDead(fromS, toS)
        && night.requests.stream()
            .filter(files -> files.action() == Event.Action.HALLS && files.sentS() <= toS)
            .filter(files -> files.outcome() != Event.Outcome.REFUSED)
            .anyMatch(files ->
                fromS
                    <= night.faults.heardByS(
                        guest.hostAt(fromS), files.atS(), RunEvidence.REACTION_S));
  }

  /** Where it ran in this span. The cluster may know one that was booted by any earlier host. */
  private static List<String> possibleSources(GuestHistory guest, double fromS, double toS) {
    boolean booted =
        guest.boots.stream().anyMatch(boot -> boot.atS() <= toS) || guest.wasDead(fromS, toS);
    Stream<String> others =
        booted
            ? guest.stays.stream().filter(stay -> stay.fromS < toS).map(stay -> stay.host)
            : guest.runs.stream()
                .map(run -> run.start)
                .filter(start -> fromS < start.atS() && start.atS() < toS)
                .map(Event.Running::host);
    return Stream.concat(Stream.of(guest.hostAt(fromS)), others).toList();
  }

  /**
   * Whether a mate had rightly stopped earlier, and still waited for a destination that a fault
   * held up. The log may have it across, and nobody can tell that it does not run there. In a group
   * that is split, that holds though it has been booted again.
   */
  private static boolean mateMayBeCommitted(
      RunEvidence night, GuestHistory guest, double fromS, double toS) {
    boolean split = SplitPeriods.perhapsKnown(night, guest, fromS, toS).findAny().isPresent();
    return night.groups.of(guest.vm().name(), fromS, toS).stream()
        .flatMap(group ->
            night.members(group).stream()
                .filter(mate -> night.groups.of(mate.vm().name(), fromS, toS).contains(group)))
        .filter(mate -> !mate.equals(guest))
        .anyMatch(mate ->
            Stream.concat(
                    mate.stopsDuring(fromS, toS).stream(),
                    split ? mate.fatalStops(toS) : Stream.of())
                .filter(stopS -> isUnheard(night, mate.destinationAt(stopS), stopS, toS))
                .anyMatch(stopS ->
                    against(night, mate, mate.destinationAt(stopS), stopS, stopS, false) == null));
  }

  /** Whether a fault hit just then, and the cluster need not yet know what came of the stop. */
  private static boolean isUnheard(
      RunEvidence night, String destination, double stopS, double atS) {
    double struckByS = Math.min(atS, stopS + RunEvidence.REACTION_S);
    return !night.faults.heldUp(List.of(destination), stopS, struckByS).isEmpty()
        && atS <= night.faults.heardByS(destination, stopS, RunEvidence.REACTION_S);
  }

  /** By the leader's wall clock, unless that has lately been wrong. */
  private static boolean isBeforeStart(RunEvidence night, double fromS, double toS) {
    return night.steering.startS().least(fromS, toS) > toS + RunEvidence.REACTION_S
        && !night.faults.onSchedulersClock(fromS - RunEvidence.FAILOVER_S, toS);
  }

  /** The earliest that it can have been admitted, as faults may hold up the word of that. */
  static double admittedSinceS(RunEvidence night, Event.Receiving start) {
    double sinceS = start.atS() - RunEvidence.REACTION_S;
    for (Range<Double> held :
        night
            .faults
            .heldUp(List.of(start.host()), night.worldZeroS, start.atS())
            .asDescendingSetOfRanges()) {
      if (held.upperEndpoint() >= sinceS) {
        sinceS -= held.upperEndpoint() - held.lowerEndpoint();
      }
    }
    return sinceS;
  }
}
