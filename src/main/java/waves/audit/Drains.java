package waves.audit;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;

/** Which of a run's drains of hosts ask for which moves. */
record Drains(RunEvidence night) {
  /** Those that may have wanted the guest moved between these hosts, at some time in the span. */
  Stream<DrainHistory> mayAsk(
      GuestHistory guest, String from, String to, double fromS, double toS) {
    String vm = guest.vm().name();
    boolean crosses = !night.hall(from).equals(night.hall(to));
    return night.drains.stream()
        .filter(drain ->
            drain.mayHold(from, fromS, toS) || (crosses && mayHoldAMate(drain, vm, fromS, toS)))
        .filter(drain -> possibleHalls(drain, night.hall(from), toS).contains(night.hall(to)))
        .filter(drain -> drain.paused().least(fromS, toS) == 0)
        .filter(drain -> cancelled(drain, vm, toS).least(fromS, toS) == 0);
  }

  /**
   * Whether a move back, of the guest or a mate, may have asked to undo a drain's move so. Both
   * outlast a change of halls, unless that move back only stands for a return.
   */
  boolean mayUndo(GuestHistory guest, String to, double fromS, double toS) {
    if (mayUndo(guest, to, fromS, toS, _ -> true)) {
      return true;
    } else if (night.run == null) {
      return false;
    }
    var whole = new Drains(night.run);
    GuestHistory throughout = night.run.named(List.of(guest.vm().name())).getFirst();
    return whole.mayUndo(
        throughout, to, fromS, toS, back -> whole.mayStand(back, throughout, fromS));
  }

  /** Whether it was a move back of its own, and no command had surely called it off by then. */
  private boolean mayStand(Request back, GuestHistory guest, double atS) {
    return night.requests.stream()
        .noneMatch(one ->
            (one.action() == Action.RETURN && one.sentS() == back.sentS())
                || (one.outcome() == Outcome.ACKNOWLEDGED
                    && back.atS() < one.sentS()
                    && one.atS() < atS
                    && callsOff(one, guest)));
  }

  private boolean callsOff(Request one, GuestHistory guest) {
    return switch (one.action()) {
      case RETURN -> true;
      case CANCEL -> one.names().isEmpty();
      case MOVE -> one.names().contains(guest.vm().name());
      case EVACUATE, EVACUATE_HOSTS ->
          guest.pauses.reversed().stream()
              .filter(move -> move.moved() && move.resumeS() < one.sentS())
              .limit(1)
              .flatMap(move -> Stream.of(move.from(), guest.hostAt(one.sentS())))
              .filter(host -> one.action() == Action.EVACUATE || one.names().contains(host))
              .anyMatch(host ->
                  night.evacuations.stream()
                      .anyMatch(then -> then.behind(host) && then.requests.contains(one)));
      default -> false;
    };
  }

  private boolean mayUndo(
      GuestHistory guest, String to, double fromS, double toS, Predicate<Request> stands) {
    String vm = guest.vm().name();
    boolean crosses = !night.hall(guest.hostAt(fromS)).equals(night.hall(to));
    return night.requests.stream()
        .filter(back ->
            back.action() == Action.MOVE_BACK
                && back.outcome() != Outcome.REFUSED
                && back.sentS() <= toS
                && stands.test(back))
        .filter(back ->
            guest.pauses.stream()
                .noneMatch(move ->
                    move.moved()
                        && back.atS() < move.stopS()
                        && move.resumeS() < fromS
                        && (night.hall(move.to()).equals(night.hall(to))
                            || !mayBeADrains(guest, move))))
        .filter(back ->
            night.requests.stream()
                .noneMatch(cancel ->
                    cancel.action() == Action.CANCEL
                        && cancel.outcome() == Outcome.ACKNOWLEDGED
                        && cancel.names().contains(vm)
                        && back.atS() < cancel.sentS()
                        && cancel.atS() < fromS))
        .anyMatch(back ->
            night
                .named(
                    crosses ? night.groups.possibleUnit(vm, back.sentS(), back.atS()) : Set.of(vm))
                .stream()
                .filter(named -> back.names().contains(named.vm().name()))
                .anyMatch(named -> mayHaveLeft(named, night.hall(to), back.atS())));
  }

  private boolean mayHaveLeft(GuestHistory guest, String hall, double byS) {
    return guest.pauses.stream()
        .filter(move -> move.moved() && move.stopS() <= byS && night.hall(move.from()).equals(hall))
        .anyMatch(move -> mayBeADrains(guest, move));
  }

  private boolean mayBeADrains(GuestHistory guest, GuestHistory.Pause move) {
    return mayAsk(guest, move.from(), move.to(), move.stopS(), move.resumeS()).findAny().isPresent()
        || mayTarget(guest, move.to(), move.stopS(), move.resumeS());
  }

  boolean mayTarget(GuestHistory guest, String to, double fromS, double toS) {
    return PossibleTargetedMoves.of(night)
        .mayAsk(guest.vm().name(), to, fromS, toS)
        .findAny()
        .isPresent();
  }

  /** Whether any may have had the host of the VM or of a mate. */
  boolean mayHoldAMate(String vm, double fromS, double toS) {
    return night.drains.stream().anyMatch(drain -> mayHoldAMate(drain, vm, fromS, toS));
  }

  private boolean mayHoldAMate(DrainHistory drain, String vm, double fromS, double toS) {
    return night.named(night.groups.possibleUnit(vm, fromS, toS)).stream()
        .anyMatch(mate ->
            drain.mayHold(mate.hostAt(fromS), fromS, toS)
                || drain.mayHold(mate.hostAt(toS), fromS, toS));
  }

  /**
   * Whether a mate runs in that hall, and had last stopped on a host that a drain was emptying into
   * it.
   */
  boolean mayHaveSentAMateCold(String vm, String hall, double fromS, double toS) {
    return night.named(night.groups.possibleUnit(vm, fromS, toS)).stream()
        .filter(mate -> night.hall(mate.hostAt(toS)).equals(hall))
        .flatMap(mate ->
            mate.stays.stream()
                .filter(stay -> stay.lost && stay.toS <= toS && mate.diedAt(stay.toS))
                .filter(stay -> mate.hostAt(stay.toS).equals(stay.host))
                .max(Comparator.comparingDouble(stay -> stay.toS))
                .stream())
        .filter(stay -> !night.hall(stay.host).equals(hall))
        .anyMatch(stay ->
            night.drains.stream()
                .anyMatch(drain ->
                    drain.mayHold(stay.host, stay.toS, stay.toS)
                        && possibleHalls(drain, night.hall(stay.host), stay.toS).contains(hall)));
  }

  /** Those that surely still want the guest off its host, as the records end. */
  List<DrainHistory> stillAsk(GuestHistory guest) {
    double endS = night.endS;
    return night.drains.stream()
        .filter(drain -> !guest.died() && drain.surelyHasOut(guest.host(), endS, endS))
        .filter(drain -> drain.paused().most(endS, endS) == 0)
        .filter(drain -> cancelled(drain, guest.vm().name(), endS).most(endS, endS) == 0)
        .filter(_ -> night.steering.excluded(guest.vm()).most(endS, endS) == 0)
        .toList();
  }

  private Setting cancelled(DrainHistory drain, String vm, double untilS) {
    return drain.cancelled(vm, night.groups.linked(vm, drain.asked.sentS(), untilS));
  }

  /**
   * Where the drain may have sent a guest of that hall by then. One that names no hall keeps it
   * there, or lets it go with the evacuation or with a drain of the whole hall.
   */
  Set<String> possibleHalls(DrainHistory drain, String hall, double byS) {
    if (!drain.toHalls.isEmpty()) {
      return new LinkedHashSet<>(drain.toHalls);
    }
    Set<String> halls = new LinkedHashSet<>(List.of(hall));
    if (hall.equals(night.site.evacuation().from()) && night.firstEvacuatedS <= byS) {
      halls.addAll(night.site.evacuation().targets());
    }
    night.drains.stream()
        .filter(other -> other.asked.sentS() <= byS && !other.toHalls.isEmpty())
        .filter(other ->
            night.site.hosts().stream()
                .allMatch(host -> !host.hall().equals(hall) || other.hosts.contains(host.name())))
        .forEach(other -> halls.addAll(other.toHalls));
    return halls;
  }

  /** Whether some drain may have closed the host to guests, at some time in the span. */
  boolean mayClose(String host, double fromS, double toS) {
    return night.drains.stream().anyMatch(drain -> drain.mayHold(host, fromS, toS));
  }

  boolean surelyCloses(String host, double fromS, double toS) {
    return night.drains.stream().anyMatch(drain -> drain.surelyHasOut(host, fromS, toS));
  }
}
