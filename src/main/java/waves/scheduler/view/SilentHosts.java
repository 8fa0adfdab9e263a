package waves.scheduler.view;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

/** The hosts whose agents the leader does not hear, and the VMs that cannot move until it does. */
final class SilentHosts {
  private final Set<String> hosts;
  private final Map<String, String> destinations;
  private final Supplier<Map<String, String>> byGroup;
  private final Supplier<Map<String, String>> sightings;
  private final Supplier<Map<String, String>> stoppedStrays;

  /**
   * Reads the VMs only when it is first asked about one.
   *
   * @param destinations by VM, the destination that it was found to wait for
   * @param vms all of each group that it will be asked about
   * @param facts of every host
   */
  SilentHosts(
      Set<String> hosts,
      Map<String, String> destinations,
      Supplier<List<VmState>> vms,
      List<HostFacts> facts) {
    sightings = Suppliers.memoize(() -> strays(facts, GuestState.RUNNING));
    stoppedStrays = Suppliers.memoize(() -> strays(facts, GuestState.PAUSED));
    this.hosts = hosts;
    this.destinations = destinations;
    byGroup = Suppliers.memoize(() -> heldGroups(hosts, vms.get()));
  }

  Set<String> names() {
    return hosts;
  }

  boolean isEmpty() {
    return hosts.isEmpty();
  }

  boolean contains(String host) {
    return !hosts.isEmpty() && hosts.contains(host);
  }

  /** The silent host of another member of its declared group. */
  @Nullable String ofMate(VmState vm) {
    return isEmpty() ? null : byGroup.get().get(vm.group());
  }

  /** Its silent destination, where no other has room. */
  @Nullable String ofDestination(VmState vm) {
    String host = destinations.get(vm.name());
    return host != null && hosts.contains(host) ? host : null;
  }

  /** For a VM whose own host is silent, another that runs a guest of its name. */
  @Nullable String sighting(VmState vm) {
    return contains(vm.host().name()) ? sightings.get().get(vm.name()) : null;
  }

  /** A host that has a stopped guest of the VM's name, which the log does not have there. */
  @Nullable String withStoppedStray(VmState vm) {
    return stoppedStrays.get().get(vm.name());
  }

  private static Map<String, String> strays(List<HostFacts> facts, GuestState state) {
    Map<String, String> found = new HashMap<>();
    for (HostFacts host : facts) {
      if (!host.strays().isEmpty() && host.listing() instanceof Listing listing) {
        for (Guest guest : listing.getGuestsList()) {
          if (guest.getState() == state
              && host.strays().stream().anyMatch(stray -> stray.guest().equals(guest.getVm()))) {
            found.put(guest.getVm(), host.host().name());
          }
        }
      }
    }
    return found;
  }

  private static Map<String, String> heldGroups(Set<String> hosts, List<VmState> vms) {
    Map<String, String> held = new HashMap<>();
    for (VmState vm : vms) {
      if (!vm.group().isEmpty() && vm.due() && hosts.contains(vm.host().name())) {
        held.putIfAbsent(vm.group(), vm.host().name());
      }
    }
    return held;
  }
}
