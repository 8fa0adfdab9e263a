package waves.control.ledger;

import org.jspecify.annotations.Nullable;
import waves.control.ledger.VmState.Absentee;
import waves.control.ledger.VmState.Standing;
import waves.control.proto.Assignment;
import waves.control.proto.DeclaredVm;
import waves.control.proto.DeclaredVm.Source;
import waves.control.proto.Drain;
import waves.control.proto.ObservedVm;
import waves.control.proto.ObservedVm.Presence;
import waves.control.proto.RequestedVm;
import waves.planner.Goal;
import waves.site.Host;
import waves.site.Vm;

/**
 * The one place where a VM's state is worked out. None of the result is stored in the log, so no
 * record has to keep it right.
 */
final class VmStates {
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
      SiteIndex files,
      Drains drains,
      GroupState group) {
    Host host = owner(listed, observed, files);
    Assignment assignment = request.getAssignment();
    Drain drain = drains.get(assignment.getDrain());
    String hall = drain.getToHallsCount() == 0 ? "" : drain.getToHalls(0);

    Standing standing;
    if (hall.isEmpty()) {
      standing = Standing.UNASKED;
    } else if (Drains.isMetOn(drain, host) && !observed.getUnlanded()) {
      standing = Standing.MET;
    } else if (assignment.getCancelled() && !group.mustGoOn()) {
      standing = Standing.CANCELLED;
    } else {
      standing = Standing.PENDING;
    }

    boolean askedBack = standing == Standing.PENDING && hall.equals(files.fromHall());
    Vm vm = inForce(listed, host, observed, request, declared.getSource());
    if (askedBack) {
      vm = vm.withRules(vm.rules().withEmptiedHosts(drains.emptiedAfter(drain, files)));
    }
    boolean inEitherHall = files.isEitherHall(host.hall());
    var known =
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
            null);
    if (!known.requested()) {
      return known;
    }
    Absentee heldBy = known.due() ? group.absenteeOutside(hall) : null;
    Goal goal = heldBy == null ? goal(known, drain, group, files) : null;
    return new VmState(
        declared, observed, request, listed, vm, host, inEitherHall, standing, hall, goal, heldBy);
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

  private static @Nullable Goal goal(VmState vm, Drain drain, GroupState group, SiteIndex files) {
    if (group.retreatsTo() instanceof String hall) {
      return hall.equals(vm.host().hall())
          ? null
          : new Goal(hall, vm.cameFrom(), drain.getPriority());
    } else if (!vm.pending()) {
      return null;
    }
    Assignment assignment = vm.assignment();
    boolean outward = vm.askedHall().equals(files.toHall());
    String home =
        outward && assignment.hasOriginalHost() ? assignment.getOriginalHost() : vm.home();
    var goal = new Goal(vm.askedHall(), home, drain.getPriority());
    return outward && assignment.hasPublished()
        ? goal.like(assignment.getPublished().getHost(), assignment.getPublished().getSwitchS())
        : goal;
  }
}
