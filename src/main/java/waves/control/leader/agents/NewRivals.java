package waves.control.leader.agents;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.ledger.UseSinceLogged;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.Listing;

/**
 * Keeps a definition that may have gained data since it was logged from passing for a leftover of a
 * VM that only used to run elsewhere. While no leader was up, that VM may have been shut off, and
 * the definition used in its place. So it is only named until the VM's host lists the VM as
 * running.
 */
record NewRivals(
    Ledger ledger,
    Function<String, @Nullable Session> sessions,
    SetMultimap<String, String> waiting) {
  NewRivals(Ledger ledger, Function<String, @Nullable Session> sessions) {
    this(ledger, sessions, MultimapBuilder.hashKeys().treeSetValues().build());
  }

  /** The listing without its descriptions of such definitions. */
  Listing withheld(String host, Listing listing) {
    if (listing.getShutOffGuestsCount() == 0 || !ledger.hasInventory()) {
      return listing;
    }
    List<Guest> kept = new ArrayList<>();
    for (Guest guest : listing.getShutOffGuestsList()) {
      if (isNewOrChanged(host, guest)
          && ledger.fleet().find(guest.getVm()) instanceof VmState vm
          && !vm.host().name().equals(host)
          && onlyUsedToRun(vm)) {
        waiting.put(vm.host().name(), host);
      } else {
        kept.add(guest);
      }
    }
    return kept.size() == listing.getShutOffGuestsCount()
        ? listing
        : listing.toBuilder().clearShutOffGuests().addAllShutOffGuests(kept).build();
  }

  private boolean isNewOrChanged(String host, Guest guest) {
    return switch (UseSinceLogged.of(ledger.agent(host), guest)) {
      case UNTOLD -> guest.getUseMark().getLastStart() != 0;
      case PERHAPS_USED -> true;
      case IDLE, STARTED -> false;
    };
  }

  /**
   * Whether the log has it running on a watched host, and no listing to this leader bears that out.
   */
  private boolean onlyUsedToRun(VmState vm) {
    String host = vm.host().name();
    return vm.present()
        && !vm.shutOff()
        && !ledger.agent(host).getUnwatched()
        && !(sessions.apply(host) instanceof Session session
            && session.listing != null
            && session.sent.getGuestsList().stream()
                .anyMatch(one -> one.getVm().equals(vm.name())));
  }

  /** The hosts whose definitions wait for this host's listing, or for the log to have it. */
  Set<String> takeWaitingFor(String host) {
    return waiting.removeAll(host);
  }
}
