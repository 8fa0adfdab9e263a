package waves.audit;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import waves.audit.Groups.Grouping;
import waves.audit.evidence.Event;
import waves.audit.evidence.Event.Action;
import waves.audit.evidence.Event.Outcome;
import waves.audit.evidence.Event.Request;
import waves.site.Host;
import waves.site.Link;
import waves.site.Site;
import waves.site.Vm;

/** What the operator asked for, as settings that the checkers hold the system to. Yes is 1. */
final class OperatorSettings {
  /** Of one request's bearings on a group's members: a sure one, and then the earliest. */
  private static final Comparator<Request> STRONGEST =
      Comparator.comparing((Request request) -> request.outcome() != Outcome.ACKNOWLEDGED)
          .thenComparingDouble(Request::atS);

  private final Site site;
  private final Map<String, GuestHistory> guests;
  private final Map<String, GuestHistory> throughTheRun;
  private final Groups groups;
  private final Faults faults;
  private final Set<String> behind;
  private final List<Request> toAll = new ArrayList<>();
  private final List<DrainHistory> intoHall;
  private final List<Request> ofHosts = new ArrayList<>();
  private final ListMultimap<String, Request> byName = ArrayListMultimap.create();

  /** For each VM, those that named it or a mate that it had then. */
  private final ListMultimap<String, Request> byMember = ArrayListMultimap.create();

  /** The {@code guests} are those of one evacuation, and {@code throughTheRun} of them all. */
  OperatorSettings(
      Site site,
      Map<String, GuestHistory> guests,
      Map<String, GuestHistory> throughTheRun,
      Groups groups,
      Faults faults,
      List<Request> requests,
      List<Event.Unwitnessed> unwitnessed) {
    this.site = site;
    this.guests = guests;
    this.throughTheRun = throughTheRun;
    this.groups = groups;
    this.faults = faults;
    behind =
        site.hosts().stream()
            .filter(host -> host.hall().equals(site.evacuation().from()))
            .map(Host::name)
            .collect(toSet());
    intoHall =
        DrainHistory.of(requests, List.of()).stream()
            .filter(drain -> drain.toHalls.contains(site.evacuation().from()))
            .toList();
    for (Event.Unwitnessed command : unwitnessed) {
      for (Action action : command.mayBe()) {
        // It may have raised any limit by any amount.
        toAll.add(
            new Request(
                command.atS(),
                command.atS(),
                action,
                List.of(),
                Double.POSITIVE_INFINITY,
                Outcome.UNANSWERED));
      }
    }
    for (Request request : requests) {
      if (request.outcome() == Outcome.REFUSED) {
        continue;
      }
      if (request.names().isEmpty()) {
        toAll.add(request);
      }
      if (request.action() == Action.EVACUATE_HOSTS) {
        ofHosts.add(request);
      }
      Map<String, Request> touched = new LinkedHashMap<>();
      subjects(request, guests)
          .forEach((name, own) -> {
            byName.put(name, own);
            GuestHistory guest = guests.get(name);
            // The cluster may or may not still know where a dead guest ran, and so take its group.
            boolean dead = guest != null && guest.diedBy(request.atS());
            Set<String> sure = groups.sureUnit(name, own.sentS(), own.atS());
            boolean unknownHost = dead && request.action() == Action.EVACUATE_HOSTS;
            for (String mate : groups.possibleUnit(name, own.sentS(), own.atS())) {
              touched.merge(
                  mate,
                  sure.contains(mate)
                          && !(unknownHost && sure.size() > 1)
                          && (mate.equals(name) || !mayBeForgotten(mate, request))
                      ? own
                      : inDoubt(own),
                  BinaryOperator.minBy(STRONGEST));
            }
          });
      touched.forEach(byMember::put);
    }
    for (int i = 1; i < groups.groupings.size(); i++) {
      byMember.putAll(shared(groups.groupings.get(i - 1), groups.groupings.get(i), guests));
    }
  }

  /**
   * What VMs may take over from new mates, since a group moves as one. Files that would undo a
   * command are to be refused.
   */
  private ListMultimap<String, Request> shared(
      Grouping before, Grouping next, Map<String, GuestHistory> guests) {
    ListMultimap<String, Request> shared = ArrayListMultimap.create();
    double sentS = next.sentS();
    double atS = next.answeredS();
    guests.forEach((name, guest) -> {
      if (before.unitOf(name).containsAll(next.unitOf(name))) {
        return;
      }
      boolean due =
          wanted(guest.vm()).least(sentS, atS) > 0
              && guest.firstOnS(behind, sentS) == sentS
              && guest.firstOnS(behind, atS) == atS
              && !mayCountAsAcross(guest, sentS, atS);
      Set<Action> actions = EnumSet.noneOf(Action.class);
      for (String other : next.unitOf(name)) {
        Vm mate = requireNonNull(guests.get(other)).vm();
        if (wanted(mate).most(sentS, atS) > 0) {
          actions.add(Action.MOVE);
        }
        if (!due && wanted(mate).least(sentS, atS) == 0) {
          actions.add(Action.CANCEL);
        }
        if (!due && wantedBack(mate).most(sentS, atS) > 0) {
          actions.add(Action.MOVE_BACK);
        }
        if (!due && excluded(mate).most(sentS, atS) > 0) {
          actions.add(Action.EXCLUDE);
        }
      }
      actions.forEach(action ->
          shared.put(name, new Request(sentS, atS, action, List.of(name), 0, Outcome.UNANSWERED)));
    });
    return shared;
  }

  /** Whether it died in the other hall, on a host that has been silent since. */
  private boolean mayCountAsAcross(GuestHistory guest, double fromS, double toS) {
    return diedUnheardOn(
        host -> !behind.contains(host) && guest.ranOn(host, toS), guest, fromS, toS);
  }

  /** Whether it is dead, and files have since left out the host on which it died. */
  private boolean mayBeForgotten(String vm, Request request) {
    return throughTheRun.get(vm) instanceof GuestHistory guest
        && guest.wasDead(request.atS(), request.atS())
        && byName.get(guest.hostAt(request.atS())).stream()
            .anyMatch(files ->
                files.action() == Action.LEAVE_OUT && guest.wasDead(files.atS(), files.atS()));
  }

  static Request inDoubt(Request sure) {
    return new Request(
        sure.sentS(), sure.atS(), sure.action(), sure.names(), sure.value(), Outcome.UNANSWERED);
  }

  /**
   * What a request names, with hosts standing for their guests where it is about those. It binds a
   * guest that is booted there later only once that boot can be known.
   */
  private Map<String, Request> subjects(Request request, Map<String, GuestHistory> guests) {
    if (request.action() != Action.EVACUATE_HOSTS && request.action() != Action.HOST_OFF) {
      return Maps.toMap(request.names(), _ -> request);
    }
    Set<String> hosts = new HashSet<>(request.names());
    if (request.action() == Action.EVACUATE_HOSTS) {
      hosts.retainAll(behind);
    }
    Map<String, Request> subjects = new LinkedHashMap<>();
    guests.forEach((name, guest) -> {
      double onS = guest.firstOnS(hosts, request.sentS());
      double knownS =
          onS > request.sentS() && Double.isFinite(onS)
              ? faults.heardByS(guest.hostAt(onS), onS, RunEvidence.REACTION_S)
              : onS;
      double boundS = Math.max(request.atS(), knownS);
      if (Double.isFinite(onS)) {
        subjects.put(
            name,
            new Request(
                request.sentS(),
                boundS,
                request.action(),
                request.names(),
                request.value(),
                request.outcome()));
      } else if (mayBindAnyway(request, hosts, guest)) {
        subjects.put(name, inDoubt(request));
      }
    });
    return subjects;
  }

  /**
   * The cluster may know a guest only by the host of an earlier life. And one that has left the
   * hall from these hosts is followed by a mate that turns up.
   */
  private boolean mayBindAnyway(Request request, Set<String> hosts, GuestHistory guest) {
    return diedUnheardOn(hosts::contains, guest, request.sentS(), request.atS())
        || (guest.wasOn(hosts, request.atS())
            && (mayKnowOnlyAnEarlierLife(guest, request)
                || (request.action() == Action.EVACUATE_HOSTS
                    && guest.firstOnS(behind, request.sentS()) > request.sentS())));
  }

  /** Whether one of these hosts has been silent since the guest died there, in any evacuation. */
  private boolean diedUnheardOn(
      Predicate<String> hosts, GuestHistory guest, double fromS, double toS) {
    return throughTheRun.getOrDefault(guest.vm().name(), guest).stays.stream()
        .filter(stay -> stay.lost && stay.toS <= toS && hosts.test(stay.host))
        .anyMatch(stay -> fromS <= faults.heardByS(stay.host, stay.toS, RunEvidence.REACTION_S));
  }

  /** Until each host that it has been on can have told of a boot, or if it has died since. */
  private boolean mayKnowOnlyAnEarlierLife(GuestHistory guest, Request request) {
    return guest.boots.stream()
        .filter(boot -> boot.atS() <= request.atS())
        .anyMatch(boot ->
            guest.wasDead(request.sentS(), request.atS())
                || guest.stays.stream()
                    .filter(stay -> stay.fromS <= boot.atS())
                    .anyMatch(stay ->
                        request.sentS()
                            <= faults.heardByS(stay.host, boot.atS(), RunEvidence.REACTION_S)));
  }

  /**
   * Whether the VM is to leave the hall. A repeated evacuation is harmless, so it need not undo a
   * cancellation.
   */
  Setting wanted(Vm vm) {
    List<Setting.Change> changes = new ArrayList<>();
    boolean cancelled = false;
    List<Request> requests = bearingOn(vm);
    for (Request request : requests) {
      boolean certain = request.outcome() == Outcome.ACKNOWLEDGED;
      switch (request.action()) {
        case EVACUATE, EVACUATE_HOSTS -> changes.add(change(request, certain && !cancelled, 1));
        case MOVE -> changes.add(change(request, certain, 1));
        case INCLUDE -> changes.add(change(request, false, 1));
        case HOST_OFF -> changes.add(change(request, false, 0));
        case MOVE_TO -> {
          // A move into the hall outranks the request that took the VM out.
          if (request.value() == 0 && request.names().stream().skip(1).anyMatch(behind::contains)) {
            changes.add(change(request, false, 0));
          }
        }
        case END_EVACUATION -> {
          cancelled = true;
          changes.add(change(request, certain && !mayAMoveStand(requests, request), 0));
        }
        case CANCEL, EXCLUDE, MOVE_BACK -> {
          cancelled = true;
          changes.add(change(request, certain, 0));
        }
        default -> {}
      }
      if (request.action() == Action.MOVE_BACK) {
        // Emptying the host that it is bound for calls that off.
        ofHosts.stream()
            .filter(later -> later.atS() >= request.sentS() && mayBeBoundFor(vm, later))
            .forEach(later -> changes.add(change(later, false, 1)));
      }
    }
    for (DrainHistory drain : intoHall) {
      // A drain that brings it into the hall outranks the request that took it out.
      Stream.ofNullable(guests.get(vm.name()))
          .flatMap(guest -> guest.pauses.stream())
          .filter(move -> behind.contains(move.to()) && !behind.contains(move.from()))
          .filter(move ->
              groups.possibleUnit(vm.name(), move.stopS(), move.resumeS()).stream()
                  .anyMatch(mate ->
                      guests.get(mate) instanceof GuestHistory guest
                          && drain.mayHold(
                              guest.hostAt(move.stopS()), move.stopS(), move.resumeS())))
          .forEach(move -> changes.add(new Setting.Change(move.stopS(), move.resumeS(), false, 0)));
    }
    return new Setting(0, changes);
  }

  /** Whether one of a VM's requests is a move that nothing had surely replaced before the end. */
  private static boolean mayAMoveStand(List<Request> requests, Request end) {
    double replacedS =
        requests.stream()
            .filter(one ->
                Set.of(Action.CANCEL, Action.EXCLUDE, Action.MOVE_BACK).contains(one.action()))
            .filter(one -> one.outcome() == Outcome.ACKNOWLEDGED && one.atS() < end.sentS())
            .mapToDouble(Request::sentS)
            .reduce(Double.NEGATIVE_INFINITY, Math::max);
    return requests.stream()
        .anyMatch(move ->
            move.action() == Action.MOVE && move.sentS() <= end.atS() && move.atS() >= replacedS);
  }

  /** Whether it empties the whole hall, or a host that the VM or a mate had left or was sent to. */
  private boolean mayBeBoundFor(Vm vm, Request emptying) {
    return emptying.names().containsAll(behind)
        || groups.possibleUnit(vm.name(), emptying.sentS(), emptying.atS()).stream()
            .map(name -> requireNonNull(guests.get(name)))
            .anyMatch(
                guest -> guest.wasOn(emptying.names(), emptying.atS() + RunEvidence.REACTION_S));
  }

  /** The moves of the VM, or of a mate, that may have been committed. */
  Stream<Request> moves(Vm vm) {
    return byMember.get(vm.name()).stream().filter(move -> move.action() == Action.MOVE);
  }

  /** Whether the VM is to go back into the hall. */
  Setting wantedBack(Vm vm) {
    List<Setting.Change> changes = new ArrayList<>();
    for (Request request : bearingOn(vm)) {
      boolean certain = request.outcome() == Outcome.ACKNOWLEDGED;
      switch (request.action()) {
        case MOVE_BACK -> changes.add(change(request, certain, 1));
        case MOVE, CANCEL, EVACUATE -> changes.add(change(request, certain, 0));
        default -> {}
      }
    }
    return new Setting(0, changes);
  }

  Setting excluded(Vm vm) {
    return new Setting(
        0,
        bearingOn(vm).stream()
            .filter(
                request -> request.action() == Action.EXCLUDE || request.action() == Action.INCLUDE)
            .map(request ->
                change(
                    request,
                    request.outcome() == Outcome.ACKNOWLEDGED,
                    is(Action.EXCLUDE).applyAsDouble(request)))
            .toList());
  }

  private List<Request> bearingOn(Vm vm) {
    List<Request> requests = new ArrayList<>(toAll);
    requests.addAll(byMember.get(vm.name()));
    requests.sort(Comparator.comparingDouble(Request::sentS));
    return requests;
  }

  /** Whether any files may have left the host out. */
  boolean wasLeftOut(String host) {
    return byName.get(host).stream().anyMatch(files -> files.action() == Action.LEAVE_OUT);
  }

  Setting paused() {
    return setting("", 0, Set.of(Action.PAUSE, Action.RESUME), is(Action.PAUSE));
  }

  /** A pause of the evacuation alone. A later evacuation may end it. */
  Setting evacuationPaused() {
    List<Setting.Change> changes = new ArrayList<>();
    for (Request request : byName.get(Summary.EVACUATION)) {
      if (request.action() == Action.PAUSE_DRAIN || request.action() == Action.RESUME_DRAIN) {
        changes.add(
            change(
                request,
                request.outcome() == Outcome.ACKNOWLEDGED,
                is(Action.PAUSE_DRAIN).applyAsDouble(request)));
      }
    }
    toAll.stream()
        .filter(request -> request.action() == Action.EVACUATE)
        .forEach(request -> changes.add(change(request, false, 0)));
    return new Setting(0, changes);
  }

  /** The time before which no move may begin. */
  Setting startS() {
    return setting("", Double.NEGATIVE_INFINITY, Set.of(Action.START), Request::value);
  }

  Setting deadlineS(double initial) {
    return setting("", initial, Set.of(Action.DEADLINE), Request::value);
  }

  Setting cordoned(String host) {
    return setting(host, 0, Set.of(Action.CORDON, Action.UNCORDON), is(Action.CORDON));
  }

  Setting worksOn(String host) {
    return setting(
        host, 0, Set.of(Action.PROGRAM_STARTS, Action.PROGRAM_ENDED), is(Action.PROGRAM_STARTS));
  }

  Setting staging(String group) {
    double initial = site.limits().allowStaging() ? 1 : 0;
    return setting(group, initial, Set.of(Action.ALLOW_STAGING), is(Action.ALLOW_STAGING));
  }

  Setting budgetBytesPerS(Link link) {
    return setting(link.name(), site.budgetBytesPerS(link), Set.of(Action.BUDGET), Request::value);
  }

  Setting maxDowntimeS(Vm vm) {
    return setting(vm.name(), vm.maxDowntimeS(), Set.of(Action.MAX_DOWNTIME), Request::value);
  }

  Setting maxThrottle(Vm vm) {
    return setting(vm.name(), vm.maxThrottle(), Set.of(Action.MAX_THROTTLE), Request::value);
  }

  private Setting setting(
      String name, double initial, Set<Action> actions, ToDoubleFunction<Request> value) {
    List<Setting.Change> changes = new ArrayList<>();
    for (List<Request> requests : List.of(toAll, byName.get(name))) {
      for (Request request : requests) {
        if (actions.contains(request.action())) {
          boolean certain = request.outcome() == Outcome.ACKNOWLEDGED;
          changes.add(change(request, certain, value.applyAsDouble(request)));
        }
      }
    }
    return new Setting(initial, changes);
  }

  private static ToDoubleFunction<Request> is(Action action) {
    return request -> request.action() == action ? 1 : 0;
  }

  private static Setting.Change change(Request request, boolean certain, double value) {
    return new Setting.Change(request.sentS(), request.atS(), certain, value);
  }
}
