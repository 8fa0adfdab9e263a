package waves.control.leader.agents;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import waves.control.ledger.Admissions;
import waves.control.ledger.Ledger;
import waves.control.ledger.ListingCheck;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.site.Host;

/**
 * Where members of spread groups are seen to run, though the log has them elsewhere. It keeps a VM
 * on its old host for as long as that is silent, and its mates must stay away from both.
 */
public final class Sightings {
  private final Ledger ledger;
  private final SetMultimap<String, String> hostsByVm = LinkedHashMultimap.create();

  Sightings(Ledger ledger) {
    this.ledger = ledger;
  }

  void listed(String host, Listing listing) {
    if (!ledger.hasInventory() || !ListingCheck.isCurrent(ledger, host, listing)) {
      return;
    }
    hostsByVm.values().removeIf(host::equals);
    for (Guest guest : ListingCheck.unexplained(ledger, host, listing)) {
      if (guest.getState() == GuestState.RUNNING
          && ledger.fleet().find(guest.getVm()) instanceof VmState known
          && !known.vm().spreadGroup().isEmpty()) {
        hostsByVm.put(known.name(), host);
      }
    }
  }

  public boolean isEmpty() {
    return hostsByVm.isEmpty();
  }

  /** Whether a sighting keeps the VM off the host, which the files may have dropped. */
  public boolean bars(String vm, String host) {
    return !isEmpty()
        && ledger.fleet().findHost(host) instanceof Host known
        && Admissions.broken(ledger, ledger.fleet().get(vm), known, this::hosts) != null;
  }

  private List<String> hosts(VmState vm) {
    return hostsByVm.get(vm.name()).stream().filter(host -> !ledger.agent(host).getOff()).toList();
  }
}
