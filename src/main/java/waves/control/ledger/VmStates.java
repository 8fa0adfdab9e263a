package waves.control.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.CancelledDrains;
import waves.control.ledger.rows.GroupState;
import waves.control.ledger.rows.NamedRequests;
import waves.control.ledger.rows.NamedRequests.Claim;
import waves.control.ledger.rows.OwnMove;
import waves.control.ledger.rows.RankedRequest;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmState.Absentee;
import waves.control.ledger.rows.VmState.Standing;
import waves.control.proto.DeclaredVm;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Membership;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.Request;
import waves.control.proto.RequestedVm;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Target;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * The one place where a VM's state is worked out. None of the result is stored in the log, so no
 * record has to keep it right.
 */
final class VmStates {
  private static final Comparator<Request> URGENCY =
      Comparator.comparingInt((Request drain) -> -drain.getPriority())
          .thenComparing(drain -> drain.getClock().getWithinS() == 0)
          .thenComparingLong(NamedRequests::deadlineEpochMs);

  private VmStates() {}

  /**
   * Joins a VM's three rows.
   *
   * @param listed the declared row, decoded
   */
  static VmState derive(
      DeclaredVm declared,
      Vm listed,
      ObservedVm observed,
      RequestedVm request,
      Fleet fleet,
      GroupState group) {
    SiteIndex files = fleet.files();

    Host host = owner(listed, observed, files);
    Membership member = request.getEvacuation();
    Request drain = fleet.requests().get(member.getRequest());
    String hall = drain.getToHallsCount() == 0 ? "" : drain.getToHalls(0);

    List<String> halls = group.narrow(drain.getToHallsList());
    Standing standing;
    if (hall.isEmpty()) {
      standing = Standing.UNASKED;
    } else if (halls.contains(host.hall()) && !observed.getUnlanded()) {
      standing = Standing.MET;
    } else if (member.getCancelled() && (!group.mustGoOn() || group.drainedTo() != null)) {
      standing = Standing.CANCELLED;
    } else {
      standing = Standing.PENDING;
    }

    boolean askedBack = standing == Standing.PENDING && hall.equals(files.fromHall());
    Vm vm = inForce(listed, host, observed, request, declared.getSource());
    if (group.mustGoOn()) {
      // Its window had opened when the first member crossed, whatever the clock counts from now.
      vm = vm.withRules(vm.rules().withWindow(null, vm.rules().notAfter()));
    }
    OwnMove move = OwnMove.of(request, host, group, fleet.requests());
    if (!move.hall().isEmpty() && !isToANewHost(move, fleet)) {
      vm = vm.withOwnHosts(observed.getJourney().getHome(), member.getHome(), move.home());
    }
    if (askedBack && !member.getFromHost().isEmpty()) {
      // A ruling has renewed a move back that had been met. Other hosts may have been called safe
      // since.
      List<String> closed =
          files.hostsOf(hall).stream()
              .map(Host::name)
              .filter(other -> !other.equals(member.getFromHost()))
              .sorted()
              .toList();
      vm = vm.withRules(vm.rules().withEmptiedHosts(closed));
    } else if (askedBack) {
      vm =
          vm.withRules(
              vm.rules().withEmptiedHosts(fleet.scopes().emptiedAfter(drain.getId(), files)));
    } else if (!fleet.closedTargets().isEmpty()) {
      vm = vm.withRules(vm.rules().withEmptiedHosts(fleet.closedTargets()));
    }
    boolean present = observed.getPresence() == Presence.PRESENT;
    List<Claim> own =
        present
            ? fleet
                .hostDrains()
                .claims(
                    host,
                    id -> CancelledDrains.has(request, id),
                    listed.affinityGroup().isEmpty() ? "" : request.getFullHall())
            : List.of();
    List<Claim> claims = listed.affinityGroup().isEmpty() || !present ? own : group.claims();
    if (!claims.isEmpty() && isFoundSplit(group)) {
      // A mate that is drained within its hall moves alone, so nothing else looks at its window.
      long aboutMs =
          fleet.hostDrains().get(claims.getFirst().drain()).getClock().getWindowsFromEpochMs();
      vm = vm.withRules(vm.rules().openingWith(group.timed(), aboutMs));
      if (member.getWindowsFromEpochMs() != 0) {
        vm = vm.withRules(vm.rules().onTheClock(member.getWindowsFromEpochMs()));
      } else if (standing == Standing.UNASKED) {
        vm = vm.withRules(vm.rules().onTheClock(aboutMs));
      }
    }
    boolean fetched = member.getFromAnyHall() && standing != Standing.UNASKED;
    boolean inEitherHall = Splits.counts(host.hall(), files, group.split()) || fetched;
    var state =
        new VmState(
            declared,
            observed,
            request,
            listed,
            vm,
            host,
            inEitherHall,
            standing,
            hall,
            move,
            List.of(),
            null,
            null,
            List.of(),
            false);
    boolean onItsWay =
        fetched
            && group.drainedTo() instanceof String to
            && halls.equals(List.of(to))
            && group.retreatsTo() == null;
    if (state.requested() && (group.drainedTo() == null || onItsWay)) {
      Absentee heldBy =
          state.due()
              ? group.absenteeIn(
                  other -> (fetched || files.isEitherHall(other)) && !halls.equals(List.of(other)))
              : null;
      state =
          state.heading(
              vm, heldBy == null ? goal(state, drain, halls, group, fleet) : null, heldBy, false);
    }
    var ranked = new RankedRequests(state, own, claims, group, fleet);
    return follow(state.withRequests(ranked.list(), ranked.drains()), ranked);
  }

  /** The host that such a move names is not one on which the VM has run, so its needs apply. */
  private static boolean isToANewHost(OwnMove move, Fleet fleet) {
    return move.isTargeted() && !fleet.requests().get(move.request()).getPutBack();
  }

  /**
   * Joins the rows, and looks at no request and no other VM. That is enough for the VM's group to
   * be derived, after which {@link #derive} completes it.
   */
  static VmState bare(
      DeclaredVm declared, Vm listed, ObservedVm observed, RequestedVm request, SiteIndex files) {
    Host host = owner(listed, observed, files);
    return new VmState(
        declared,
        observed,
        request,
        listed,
        inForce(listed, host, observed, request, declared.getSource()),
        host,
        false,
        Standing.UNASKED,
        "",
        OwnMove.NONE,
        List.of(),
        null,
        null,
        List.of(),
        false);
  }

  /**
   * Gives the VM the goal of its first request that is active, in place of the evacuation's.
   * Whichever it is, the move is as urgent as the most urgent drain that it serves.
   */
  private static VmState follow(VmState vm, RankedRequests ranked) {
    Fleet fleet = ranked.fleet();
    Request urgent = ranked.claims().isEmpty() ? null : mostUrgent(ranked.claims(), fleet);
    boolean awaitsMates = false;
    for (RankedRequest request : vm.requests()) {
      if (request.state() != RankedRequest.State.ACTIVE
          || (awaitsMates && request.kind() != RankedRequest.Kind.DRAIN_WITHIN)) {
        continue;
      }
      VmState next =
          switch (request.kind()) {
            case REJOIN -> {
              String home = ranked.group().retreatsTo() == null ? vm.move().home() : vm.cameFrom();
              // A host that is out is only the last resort of a group that was told to turn.
              boolean shunned = vm.hasMove() && fleet.hostDrains().out().contains(home);
              yield request.met()
                  ? null
                  : targeted(
                      sent(vm, request.halls(), shunned ? "" : home, urgent, fleet),
                      !shunned && ranked.group().retreatsTo() == null);
            }
            case MOVE_BACK -> movedBack(vm, request.halls(), ranked);
            case DRAIN_ACROSS -> drainedAcross(vm, request, requireNonNull(urgent), ranked);
            case EVACUATION ->
                urgent == null || ranked.awaitsStart()
                    ? vm
                    : vm.heading(
                        vm.vm(),
                        requireNonNull(vm.goal()).forRequest(urgent.getName()),
                        null,
                        false);
            case DRAIN_WITHIN ->
                sent(vm, request.halls(), vm.move().target().host(), urgent, fleet);
          };
      if (next != null && !wouldLeaveAMate(next, request, fleet)) {
        return next;
      }
      // The rest of its group is coming to its hall or cannot leave yet, so it may move only
      // within that hall.
      awaitsMates = true;
    }
    return awaitsMates ? vm.heading(vm.vm(), null, null, false) : vm;
  }

  /** A group changes halls together, so it waits for a member's move back within the hall. */
  private static boolean wouldLeaveAMate(VmState vm, RankedRequest request, Fleet fleet) {
    return (request.kind() == RankedRequest.Kind.DRAIN_ACROSS
            || request.kind() == RankedRequest.Kind.EVACUATION)
        && !vm.staysInHall()
        && fleet.mateMovingBack(vm) != null;
  }

  private static VmState movedBack(VmState vm, List<String> back, RankedRequests ranked) {
    Fleet fleet = ranked.fleet();
    boolean inHall = back.contains(vm.host().hall());
    if (!inHall
        && ranked.group().absenteeIn(other -> !back.contains(other)) instanceof Absentee mate) {
      return vm.heading(vm.vm(), null, mate, false);
    }
    Request served = mostUrgent(inHall ? ranked.own() : ranked.claims(), fleet);
    return targeted(
        sent(vm, back, vm.move().home(), served != null ? served : ranked.named(), fleet), true);
  }

  /** Limits the VM to the target of its own move, if it is on its way to that target's hall. */
  private static VmState targeted(VmState vm, boolean applies) {
    Target target = vm.move().target();
    return applies
            && target.isNarrow()
            && requireNonNull(vm.goal()).halls().equals(List.of(target.hall()))
        ? vm.heading(vm.vm().withRules(vm.vm().rules().withTarget(target)), vm.goal(), null, true)
        : vm;
  }

  /** Null if the VM is where the drain takes its group, and its next request may move it. */
  private static @Nullable VmState drainedAcross(
      VmState vm, RankedRequest drain, Request urgent, RankedRequests ranked) {
    Fleet fleet = ranked.fleet();
    List<String> halls = drain.halls();
    Goal night = vm.goal();
    List<String> shared =
        halls.stream().filter(hall -> night != null && night.halls().contains(hall)).toList();
    if (night != null && !shared.isEmpty()) {
      var goal = new Goal(shared, night.home(), night.priority(), null, urgent.getName());
      return vm.heading(vm.vm(), goal, null, false);
    } else if (!drain.met()) {
      Absentee mate = ranked.group().absenteeIn(other -> !halls.equals(List.of(other)));
      return mate != null
          ? vm.heading(vm.vm(), null, mate, false)
          : sent(vm, halls, vm.move().target().host(), urgent, fleet);
    }
    // Its mates cannot join it in a hall that is all being emptied, so it does not wait there.
    return night != null && !fleet.scopes().waysOutOf(vm.host().hall()).isEmpty() ? vm : null;
  }

  private static boolean isFoundSplit(GroupState group) {
    return group.isSplit() && !group.mustGoOn();
  }

  private static @Nullable Request mostUrgent(List<Claim> claims, Fleet fleet) {
    return claims.stream()
        .filter(Claim::active)
        .map(claim -> fleet.hostDrains().get(claim.drain()))
        .min(URGENCY)
        .orElse(null);
  }

  /** With a goal that is no part of the evacuation. A group that is split may outlast its drain. */
  private static VmState sent(
      VmState vm, List<String> halls, String home, @Nullable Request drain, Fleet fleet) {
    VmRules listed = vm.listed().rules();
    GroupState group = fleet.groups().of(vm.group());
    VmRules rules = vm.vm().rules().withEmptiedHosts(fleet.scopes().closedIn(halls, fleet.files()));
    long fromMs =
        drain != null ? drain.getClock().getWindowsFromEpochMs() : vm.move().windowsFromEpochMs();
    if (fromMs != 0) {
      rules = rules.withWindow(listed.notBefore(), listed.notAfter());
      if (group.mustGoOn() && !halls.contains(vm.host().hall())) {
        rules = rules.withWindow(null, listed.notAfter());
      } else if (listed.hasWindow() && listed.notBefore() == null) {
        // A window's margin is a share of its length, which would count from the evacuation.
        rules = rules.withWindow(Moment.after(0), listed.notAfter());
      }
      rules = rules.onTheClock(fromMs);
      if (halls.contains(vm.host().hall()) || isFoundSplit(group)) {
        // It may move alone, so no mate's window is looked at later.
        for (VmRules mate : group.timed()) {
          rules = rules.within(mate, fromMs);
        }
      }
    }
    var goal = new Goal(halls, home, 0, null, drain == null ? Goal.MOVES : drain.getName());
    return vm.heading(vm.vm().withRules(rules), goal, null, true);
  }

  /** What was observed outranks what was declared. A VM that is gone may outlast its host. */
  private static Host owner(Vm listed, ObservedVm observed, SiteIndex files) {
    String name = observed.getHost().isEmpty() ? listed.host() : observed.getHost();
    return observed.getPresence() != Presence.PRESENT && files.findHost(name) == null
        ? new Host(name, "", "", 0, 0, 0)
        : files.host(name);
  }

  /** What was requested outranks what was declared. */
  private static Vm inForce(
      Vm listed, Host host, ObservedVm observed, RequestedVm request, Source source) {
    Vm vm = host.name().equals(listed.host()) ? listed : listed.on(host.name());
    vm = Powers.inForce(DiskRules.inForce(vm, observed.getDisksList()), observed);
    if (request.hasMaxDowntimeS() || request.hasMaxThrottle()) {
      vm =
          vm.withLimits(
              request.hasMaxDowntimeS() ? request.getMaxDowntimeS() : vm.maxDowntimeS(),
              request.hasMaxThrottle() ? request.getMaxThrottle() : vm.maxThrottle());
    }
    Membership member = request.getEvacuation();
    if (member.getWindowsFromEpochMs() != 0) {
      vm = vm.withRules(vm.rules().onTheClock(member.getWindowsFromEpochMs()));
    }
    if (source != Source.FILES) {
      vm = vm.withCompression(vm.compression().withoutRow());
    }
    return vm.withOwnHosts(observed.getJourney().getHome(), member.getHome());
  }

  private static @Nullable Goal goal(
      VmState vm, Request drain, List<String> halls, GroupState group, Fleet fleet) {
    SiteIndex files = fleet.files();
    boolean paused = !fleet.evacuationPaused().isEmpty();
    if (group.retreatsTo() instanceof String hall) {
      return hall.equals(vm.host().hall())
          ? null
          : new Goal(hall, vm.cameFrom(), drain.getPriority());
    } else if (!vm.pending()) {
      return null;
    }
    Membership member = vm.evacuation();
    boolean outward = vm.askedHall().equals(files.toHall());
    boolean seenSplit = group.isSplit() && group.seenHalls().size() > 1;
    boolean returns = returns(member, vm.askedHall(), files);
    if ((outward || returns) && paused && !group.mustGoOn() && !seenSplit) {
      return null;
    }
    String home = returns ? member.getHome() : vm.home();
    var goal = new Goal(halls, home, drain.getPriority(), null, Goal.EVACUATION);
    return outward && member.hasPublished()
        ? goal.like(member.getPublished().getHost(), member.getPublished().getSwitchS())
        : goal;
  }

  /** A return from several halls leads into the hall that was emptied. */
  private static boolean returns(Membership member, String askedHall, SiteIndex files) {
    return member.hasHome()
        && askedHall.equals(files.toHalls().size() == 1 ? files.toHall() : files.fromHall());
  }
}
