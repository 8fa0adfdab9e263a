package waves.control.ledger;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.HostDrains.Claim;
import waves.control.ledger.VmState.Absentee;
import waves.control.ledger.VmState.Standing;
import waves.control.proto.Assignment;
import waves.control.proto.DeclaredVm;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Drain;
import waves.control.proto.HostDrain;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.RequestedVm;
import waves.control.proto.Undo;
import waves.planner.Goal;
import waves.site.Host;
import waves.site.Moment;
import waves.site.Vm;
import waves.site.VmRules;

/**
 * The one place where a VM's state is worked out. None of the result is stored in the log, so no
 * record has to keep it right.
 */
final class VmStates {
  private static final Comparator<HostDrain> URGENCY =
      Comparator.comparingInt((HostDrain drain) -> -drain.getAsked().getPriority())
          .thenComparing(drain -> drain.getAsked().getWithinS() == 0)
          .thenComparingLong(HostDrains::deadlineEpochMs);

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
    Drains drains = fleet.drains();
    Host host = owner(listed, observed, files);
    Assignment assignment = request.getAssignment();
    Drain drain = drains.get(assignment.getDrain());
    String hall = drain.getToHallsCount() == 0 ? "" : drain.getToHalls(0);

    List<String> halls = group.narrow(drain.getToHallsList());
    Standing standing;
    if (hall.isEmpty()) {
      standing = Standing.UNASKED;
    } else if (halls.contains(host.hall()) && !observed.getUnlanded()) {
      standing = Standing.MET;
    } else if (assignment.getCancelled() && !group.mustGoOn()) {
      standing = Standing.CANCELLED;
    } else {
      standing = Standing.PENDING;
    }

    boolean askedBack = standing == Standing.PENDING && hall.equals(files.fromHall());
    Vm vm = inForce(listed, host, observed, request, declared.getSource());
    if (group.mustGoOn() && !fleet.isFormat4()) {
      // Its window had opened when the first member crossed, whatever the clock counts from now.
      vm = vm.withRules(vm.rules().withWindow(null, vm.rules().notAfter()));
    }
    if (askedBack) {
      vm = vm.withRules(vm.rules().withEmptiedHosts(drains.emptiedAfter(drain.getId(), files)));
    }
    boolean present = observed.getPresence() == Presence.PRESENT;
    List<Claim> own =
        present ? fleet.hostDrains().claims(host, request.getCancelledDrainsList()) : List.of();
    List<Claim> claims = listed.affinityGroup().isEmpty() || !present ? own : group.claims();
    List<Long> wanting =
        claims.isEmpty()
            ? List.of()
            : Stream.concat(
                    own.stream(),
                    claims.stream()
                        .filter(claim ->
                            claim.crosses() && !group.narrow(claim.halls()).contains(host.hall())))
                .map(Claim::drain)
                .distinct()
                .sorted()
                .toList();
    boolean inEitherHall = Splits.counts(host.hall(), files, group.split());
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
            null,
            null,
            wanting,
            false);
    if (state.requested() && group.drainedTo() == null) {
      Absentee heldBy =
          state.due()
              ? group.absenteeIn(
                  other -> files.isEitherHall(other) && !halls.equals(List.of(other)))
              : null;
      state =
          state.heading(
              vm, heldBy == null ? goal(state, drain, halls, group, fleet) : null, heldBy, false);
    }
    Undo undo = request.getUndo();
    if (state.undoing()
        && !group.mustGoOn()
        && (fleet.isFormat4() || !yieldsToADrain(state, claims))) {
      List<String> back = List.of(undo.getToHall());
      Absentee mate =
          group.absenteeIn(other -> !back.contains(other) && !back.contains(host.hall()));
      return mate != null
          ? state.heading(vm, null, mate, false)
          : sent(
              state,
              back,
              undo.getToHost(),
              fleet.isFormat4()
                  ? null
                  : mostUrgent(back.contains(host.hall()) ? own : claims, fleet),
              fleet);
    }
    boolean drained = !claims.isEmpty() || group.drainedTo() != null;
    return drained && present && !state.excluded()
        ? drained(state, own, claims, group, fleet)
        : state;
  }

  /** Whether a drain that came after its move back wants it elsewhere. It moves back afterwards. */
  private static boolean yieldsToADrain(VmState vm, List<Claim> claims) {
    Undo undo = vm.request().getUndo();
    return claims.stream()
        .filter(claim -> claim.active() && vm.drains().contains(claim.drain()))
        .anyMatch(claim ->
            claim.drain() > undo.getAfterHostDrain()
                && !claim.halls().equals(List.of(undo.getToHall())));
  }

  private static @Nullable HostDrain mostUrgent(List<Claim> claims, Fleet fleet) {
    return claims.stream()
        .filter(Claim::active)
        .map(claim -> fleet.hostDrains().get(claim.drain()))
        .min(URGENCY)
        .orElse(null);
  }

  /**
   * Weighs the host drains against the evacuation. A group that is split goes its way first. Then
   * comes the latest drain to another hall or a later move back, then the evacuation once it has
   * started, and last a move within the hall. Whichever it is, the move is as urgent as the most
   * urgent drain that it serves.
   */
  private static VmState drained(
      VmState vm, List<Claim> own, List<Claim> claims, GroupState group, Fleet fleet) {
    String here = vm.host().hall();
    List<Claim> active = claims.stream().filter(Claim::active).toList();
    HostDrain urgent = mostUrgent(claims, fleet);
    if (group.drainedTo() instanceof String hall) {
      String home = group.retreatsTo() == null ? vm.request().getUndo().getToHost() : vm.cameFrom();
      return hall.equals(here) ? vm : sent(vm, List.of(hall), home, urgent, fleet);
    } else if (urgent == null) {
      return vm;
    }
    String name = urgent.getAsked().getName();
    boolean free = !group.mustGoOn() && group.retreatsTo() == null;
    Goal night = vm.goal();
    Claim crossing = Iterables.getLast(Iterables.filter(active, Claim::crosses), null);
    if (free && crossing != null) {
      List<String> halls = group.narrow(crossing.halls());
      List<String> shared =
          halls.stream().filter(hall -> night != null && night.halls().contains(hall)).toList();
      if (night != null && !shared.isEmpty()) {
        var goal = new Goal(shared, night.home(), night.priority(), null, name);
        return vm.heading(vm.vm(), goal, null, false);
      } else if (night != null
          && vm.askedHall().equals(fleet.files().fromHall())
          && crossing.drain()
              <= fleet.drains().get(vm.assignment().getDrain()).getAfterHostDrain()) {
        return vm.heading(vm.vm(), night.forRequest(name), null, false);
      } else if (!halls.contains(here)) {
        Absentee mate = group.absenteeIn(other -> !halls.equals(List.of(other)));
        return mate != null
            ? vm.heading(vm.vm(), null, mate, false)
            : sent(vm, halls, "", urgent, fleet);
      } else if (night != null && !fleet.drains().waysOutOf(here).isEmpty()) {
        // Its mates cannot join it in a hall that is all being emptied, so it does not wait there.
        return vm;
      }
    } else if (night != null && !(free && fleet.hostDrains().beforeStart)) {
      return vm.heading(vm.vm(), night.forRequest(name), null, false);
    }
    Claim within =
        Iterables.getLast(Iterables.filter(own, claim -> claim.active() && !claim.crosses()), null);
    if (!free || within == null) {
      return free && crossing != null ? vm.heading(vm.vm(), null, null, false) : vm;
    }
    return sent(vm, vm.group().isEmpty() ? within.halls() : List.of(here), "", urgent, fleet);
  }

  /** With a goal that is no part of the evacuation. A group that is split may outlast its drain. */
  private static VmState sent(
      VmState vm, List<String> halls, String home, @Nullable HostDrain drain, Fleet fleet) {
    VmRules listed = vm.listed().rules();
    GroupState group = fleet.groups().of(vm.group());
    VmRules rules = vm.vm().rules().withEmptiedHosts(fleet.drains().closedIn(halls, fleet.files()));
    long fromMs =
        drain != null
            ? drain.getWindowsFromEpochMs()
            : vm.request().getUndo().getWindowsFromEpochMs();
    if (fromMs != 0) {
      rules = rules.withWindow(listed.notBefore(), listed.notAfter());
      if (!fleet.isFormat4() && group.mustGoOn()) {
        rules = rules.withWindow(null, listed.notAfter());
      } else if (!fleet.isFormat4() && listed.hasWindow() && listed.notBefore() == null) {
        // A window's margin is a share of its length, which would count from the evacuation.
        rules = rules.withWindow(Moment.after(0), listed.notAfter());
      }
      rules = rules.onTheClock(fromMs);
    }
    var goal =
        new Goal(halls, home, 0, null, drain == null ? Goal.MOVES : drain.getAsked().getName());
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
    vm = DiskRules.inForce(vm, observed.getDisksList());
    if (request.hasMaxDowntimeS() || request.hasMaxThrottle()) {
      vm =
          vm.withLimits(
              request.hasMaxDowntimeS() ? request.getMaxDowntimeS() : vm.maxDowntimeS(),
              request.hasMaxThrottle() ? request.getMaxThrottle() : vm.maxThrottle());
    }
    Assignment assignment = request.getAssignment();
    if (assignment.getWindowsFromEpochMs() != 0) {
      vm = vm.withRules(vm.rules().onTheClock(assignment.getWindowsFromEpochMs()));
    }
    if (source != Source.FILES) {
      vm = vm.withCompression(vm.compression().withoutRow());
    }
    return vm.withOwnHosts(observed.getJourney().getHome(), assignment.getOriginalHost());
  }

  private static @Nullable Goal goal(
      VmState vm, Drain drain, List<String> halls, GroupState group, Fleet fleet) {
    SiteIndex files = fleet.files();
    boolean paused = !fleet.evacuationPaused().isEmpty();
    if (group.retreatsTo() instanceof String hall) {
      return hall.equals(vm.host().hall())
          ? null
          : new Goal(hall, vm.cameFrom(), drain.getPriority());
    } else if (!vm.pending()) {
      return null;
    }
    Assignment assignment = vm.assignment();
    boolean outward = vm.askedHall().equals(files.toHall());
    boolean seenSplit = !fleet.isFormat4() && group.isSplit() && group.seenHalls().size() > 1;
    // A return from several halls leads into the hall that was emptied.
    boolean returns = assignment.hasOriginalHost() && outward == (files.toHalls().size() == 1);
    if ((outward || returns) && paused && !group.mustGoOn() && !seenSplit) {
      return null;
    }
    String home = returns ? assignment.getOriginalHost() : vm.home();
    var goal = new Goal(halls, home, drain.getPriority(), null, Goal.EVACUATION);
    return outward && assignment.hasPublished()
        ? goal.like(assignment.getPublished().getHost(), assignment.getPublished().getSwitchS())
        : goal;
  }
}
