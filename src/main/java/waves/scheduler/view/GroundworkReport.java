package waves.scheduler.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.ledger.Fleet;
import waves.control.ledger.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Scope;
import waves.planner.Controls;
import waves.scheduler.api.Groundwork;
import waves.site.Host;
import waves.site.Site;

/** Reads the {@link Groundwork} of a leader that has an inventory. */
final class GroundworkReport {
  private GroundworkReport() {}

  /** Copies what it needs on the decision loop, and leaves the rest to another thread. */
  static Supplier<Groundwork> of(LiveState view, List<HostFacts> facts) {
    Fleet fleet = view.ledger().fleet();
    Controls controls = view.ledger().controls();
    Scope emptying = view.ledger().emptying();
    Site site = fleet.site();
    List<Host> hosts = controls.cordoned().isEmpty() ? List.of() : site.hosts();
    List<Groundwork.Outgrown> outgrown = outgrown(view, facts);
    return () ->
        new Groundwork(
            controls.off().isEmpty() ? "" : Groundwork.digest(site),
            hosts.stream().map(host -> new Groundwork.Place(host.name(), host.rackKey())).toList(),
            outgrown,
            emptying.getRacksList(),
            emptying.getHostsList());
  }

  private static List<Groundwork.Outgrown> outgrown(LiveState view, List<HostFacts> hosts) {
    List<Groundwork.Outgrown> outgrown = new ArrayList<>();
    Set<String> stuck = view.impediments().guests().keySet();
    for (HostFacts host : stuck.isEmpty() ? List.<HostFacts>of() : hosts) {
      for (Guest guest :
          host.listing() == null ? List.<Guest>of() : host.listing().getGuestsList()) {
        if (stuck.contains(guest.getVm())
            && guest.getState() == GuestState.RUNNING
            && guest.getObstacle().isEmpty()
            && view.ledger().fleet().find(guest.getVm()) instanceof VmState vm
            && vm.host().name().equals(host.host().name())) {
          var found = new Groundwork.Outgrown(vm.name(), guest.getMemoryBytes(), guest.getUuid());
          if (!found.fits(vm.listed())) {
            outgrown.add(found);
          }
        }
      }
    }
    return outgrown;
  }
}
