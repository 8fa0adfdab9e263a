package waves.audit;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import waves.audit.GuestHistory.Pause;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;

/**
 * Which moves a {@code move --to}, a rebalance or a drain that puts its guests back may have asked
 * for, and which they surely still do. They outlast a change of halls, so this looks at the whole
 * run.
 */
record PossibleTargetedMoves(RunEvidence run) {
  /** Each of these may end a guest's move to a target, if it names the guest or a mate. */
  private static final Set<Action> NAMING =
      Set.of(
          Action.CANCEL,
          Action.EXCLUDE,
          Action.MOVE,
          Action.MOVE_BACK,
          Action.MOVE_TO,
          Action.REGROUP);

  /** Each of these may, whatever it names. */
  private static final Set<Action> SWEEPING =
      Set.of(
          Action.EVACUATE,
          Action.EVACUATE_HOSTS,
          Action.RETURN,
          Action.RETURN_DRAIN,
          Action.REBALANCE);

  static PossibleTargetedMoves of(RunEvidence night) {
    return new PossibleTargetedMoves(requireNonNullElse(night.run, night));
  }

  /**
   * The commands that may have wanted the VM moved to that host, at some time in the span. A drain
   * is its request.
   */
  Stream<Request> mayAsk(String vm, String to, double fromS, double toS) {
    GuestHistory guest = run.named(List.of(vm)).getFirst();
    boolean crosses =
        guest.stays.stream()
            .anyMatch(stay ->
                stay.fromS <= toS
                    && (fromS <= stay.toS || stay.lost)
                    && !run.hall(stay.host).equals(run.hall(to)));
    Stream<Request> moves =
        run.requests.stream()
            .filter(asked -> asked.outcome() != Outcome.REFUSED && asked.sentS() <= toS)
            .filter(asked ->
                switch (asked.action()) {
                  case MOVE_TO ->
                      (vmOf(asked).equals(vm)
                              && hostsOf(asked).contains(to)
                              && !wasMet(guest, asked, fromS)
                              && !wasReplaced(vm, asked, fromS))
                          || (crosses && takesGroupTo(asked, vm, run.hall(to), toS));
                  case REBALANCE ->
                      !crosses
                          && !wasEnded(asked, fromS)
                          && asked.names().stream().allMatch(run.hall(to)::equals);
                  default -> false;
                })
            .filter(asked -> !wasCancelled(vm, asked, fromS));
    Stream<Request> drains =
        run.drains.stream()
            .filter(drain ->
                drain.putsBack
                    && drain.paused().least(fromS, toS) == 0
                    && mayPutBack(drain, guest, to, crosses, toS))
            .map(drain -> drain.asked);
    return Stream.concat(moves, drains);
  }

  private boolean takesGroupTo(Request asked, String vm, String hall, double toS) {
    return !vmOf(asked).equals(vm) || hostsOf(asked).isEmpty()
        ? asked.value() == 0
            && run.groups.linked(vm, asked.sentS(), toS).contains(vmOf(asked))
            && leadsTo(asked, hall)
        // It may follow a mate to that hall again, once its own move has been met.
        : run.groups.linked(vm, asked.sentS(), toS).size() > 1
            && leadsTo(asked, hall)
            && run.named(List.of(vm)).getFirst().stays.stream()
                .anyMatch(stay ->
                    stay.fromS < toS
                        && stay.toS > asked.sentS()
                        && hostsOf(asked).contains(stay.host)
                        && stay.toS < toS);
  }

  boolean leadsTo(Request asked, String hall) {
    return hostsOf(asked).stream().anyMatch(host -> run.hall(host).equals(hall));
  }

  private static boolean wasMet(GuestHistory guest, Request asked, double byS) {
    return asked.outcome() == Outcome.ACKNOWLEDGED
        && asked.value() == 0
        && guest.boots.isEmpty()
        && guest.pauses.stream()
            .anyMatch(move ->
                move.moved()
                    && asked.atS() < move.stopS()
                    && move.resumeS() < byS
                    && hostsOf(asked).contains(move.to()));
  }

  private boolean wasReplaced(String vm, Request asked, double byS) {
    return surelyBetween(asked, byS)
        .anyMatch(later ->
            later.action() == Action.MOVE_TO
                && later.value() == 0
                && asked.value() == 0
                && vmOf(later).equals(vm));
  }

  private boolean wasEnded(Request rebalance, double byS) {
    return surelyBetween(rebalance, byS)
        .anyMatch(
            later -> later.action() == Action.END_DRAIN && later.names().contains("rebalance"));
  }

  private boolean wasCancelled(String vm, Request asked, double byS) {
    return surelyBetween(asked, byS)
        .anyMatch(later -> later.action() == Action.CANCEL && later.names().contains(vm));
  }

  private Stream<Request> surelyBetween(Request asked, double byS) {
    return run.requests.stream()
        .filter(later ->
            asked.outcome() == Outcome.ACKNOWLEDGED
                && later.outcome() == Outcome.ACKNOWLEDGED
                && asked.atS() < later.sentS()
                && later.atS() < byS);
  }

  /**
   * To a host that the guest left and that may be back, or with its group to the hall of such a
   * host.
   */
  private boolean mayPutBack(
      DrainHistory drain, GuestHistory guest, String to, boolean crosses, double toS) {
    List<GuestHistory> unit =
        crosses
            ? run.named(run.groups.linked(guest.vm().name(), drain.asked.sentS(), toS))
            : List.of(guest);
    return (!drain.hosts.contains(to) || drain.perhapsBackS(to) <= toS)
        && unit.stream()
            .flatMap(one -> one.stays.stream())
            .filter(stay ->
                stay.fromS <= toS
                    && drain.asked.sentS() <= stay.toS
                    && drain.perhapsBackS(stay.host) <= toS)
            .anyMatch(stay ->
                unit.size() > 1 ? run.hall(stay.host).equals(run.hall(to)) : stay.host.equals(to));
  }

  /**
   * Whether a {@code move --to} may still hold the guest or a mate to its target as the records
   * end.
   */
  boolean mayStillAsk(GuestHistory guest) {
    Set<String> unit = run.groups.linked(guest.vm().name(), run.startS, run.endS);
    return run.requests.stream()
        .filter(asked ->
            asked.action() == Action.MOVE_TO
                && asked.value() == 0
                && asked.outcome() != Outcome.REFUSED
                && unit.contains(vmOf(asked)))
        .anyMatch(asked ->
            !wasMet(run.named(List.of(vmOf(asked))).getFirst(), asked, run.endS)
                && surelyBetween(asked, run.endS)
                    .noneMatch(later ->
                        (later.action() == Action.MOVE || later.action() == Action.CANCEL)
                            && later.names().contains(vmOf(asked))));
  }

  /**
   * The hosts on one of which the guest surely ought to be as the records end, and is not. Empty if
   * there is no such request.
   */
  List<String> stillAsk(GuestHistory guest) {
    String vm = guest.vm().name();
    Set<String> unit = run.groups.linked(vm, run.startS, run.endS);
    if (run.named(unit).stream()
            .anyMatch(one -> one.wasDead(run.startS, run.endS) || one.runs.isEmpty())
        || run.steering.excluded(guest.vm()).most(run.endS, run.endS) > 0) {
      return List.of();
    }
    for (Request asked : run.requests) {
      if (asked.action() == Action.MOVE_TO
          && asked.value() == 0
          && asked.outcome() == Outcome.ACKNOWLEDGED
          && vmOf(asked).equals(vm)
          && isUndisturbed(asked, unit, "")
          && guest.stays.stream()
              .noneMatch(stay ->
                  hostsOf(asked).contains(stay.host)
                      && guest.ranOn(stay.host, run.endS)
                      && stay.toS >= asked.sentS())) {
        return hostsOf(asked);
      }
    }
    for (DrainHistory drain : run.drains) {
      List<Pause> moves =
          guest.pauses.stream()
              .filter(move -> move.moved() && move.resumeS() > drain.asked.sentS())
              .toList();
      if (drain.putsBack
          && !moves.isEmpty()
          && isUndisturbed(drain.asked, unit, drain.name)
          && isOnlyThisDrains(drain, unit)) {
        Pause first = moves.getFirst();
        if (drain.surelyHasOut(first.from(), first.stopS(), first.resumeS())
            && drain.surelyGaveBack(first.from())
            && drain.paused().most(run.endS, run.endS) == 0
            && moves.stream()
                .allMatch(move ->
                    !move.to().equals(first.from())
                        && (unit.size() == 1
                            || run.hall(move.to()).equals(run.hall(first.from()))))) {
          return List.of(first.from());
        }
      }
    }
    return List.of();
  }

  /**
   * Whether no other command had a say about these VMs, and no other drain can have had this one's
   * name.
   */
  private boolean isOnlyThisDrains(DrainHistory drain, Set<String> unit) {
    return run.drains.stream()
            .allMatch(other ->
                other.equals(drain)
                    || !(other.name.equals(drain.name)
                        || (other.putsBack
                            && run.named(unit).stream()
                                .anyMatch(one -> one.wasOn(other.hosts, run.endS)))))
        && run.requests.stream()
            .filter(other -> other.outcome() != Outcome.REFUSED)
            .noneMatch(other ->
                SWEEPING.contains(other.action())
                    || (NAMING.contains(other.action())
                        && !Collections.disjoint(other.names(), unit)));
  }

  /**
   * Whether nothing can have ended or held the request since. {@code drain} is its name, if the
   * client chose one.
   */
  private boolean isUndisturbed(Request asked, Set<String> unit, String drain) {
    return run.requests.stream()
        .filter(other ->
            other.outcome() != Outcome.REFUSED
                && !other.equals(asked)
                && (other.outcome() == Outcome.UNANSWERED || other.atS() >= asked.sentS()))
        .noneMatch(other ->
            SWEEPING.contains(other.action())
                || (NAMING.contains(other.action())
                    && (other.names().isEmpty() || !Collections.disjoint(other.names(), unit)))
                || (other.action() == Action.END_DRAIN && other.names().contains(drain))
                || (drain.isEmpty()
                    && (other.action() == Action.END_DRAIN || other.action() == Action.PAUSE_DRAIN)
                    && other.names().stream().allMatch(name -> name.startsWith("move-"))));
  }

  private static String vmOf(Request asked) {
    return asked.names().getFirst();
  }

  private static List<String> hostsOf(Request asked) {
    return asked.names().subList(1, asked.names().size());
  }
}
