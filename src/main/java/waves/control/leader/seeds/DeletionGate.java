package waves.control.leader.seeds;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import waves.control.guests.AgentRevision;
import waves.control.ledger.Ledger;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.control.proto.SetAside;

/**
 * Says, for one moment, which set-aside images a host may be told to delete. Today's agents check
 * for themselves that an image is free. An older one may have set aside an image on which another
 * guest rests, and would delete it. So it gets the order only where no such guest can be, and the
 * order otherwise stands in the log until that agent is upgraded.
 */
final class DeletionGate {
  private final Ledger ledger;
  private final Map<String, Boolean> unusedStores = new HashMap<>();

  DeletionGate(Ledger ledger) {
    this.ledger = ledger;
  }

  boolean lets(Listing host, SetAside image) {
    if (AgentRevision.provesSafety(host) || image.getIsDefinition()) {
      return true;
    }
    return image.getStore().isEmpty()
        ? host.getAnswered()
            && Stream.concat(host.getGuestsList().stream(), host.getShutOffGuestsList().stream())
                .noneMatch(DeletionGate::mayRestOnOthers)
        : unusedStores.computeIfAbsent(image.getStore(), this::isUnused);
  }

  /**
   * An older agent overlooks the chains of snapshots, and of guests that are in a switchover. It
   * lists a backing image only as one more file.
   */
  private static boolean mayRestOnOthers(Guest guest) {
    return guest.getDisksUnknown()
        || guest.getDiskServersUnknown()
        || guest.getDisksList().stream().anyMatch(GuestDisk::getAsFile)
        || guest.getStorage().getFilesCount() > guest.getDisksCount();
  }

  private boolean isUnused(String store) {
    return ledger.fleet().all().stream()
            .noneMatch(vm -> UnaskedHosts.needsItsDisks(vm) && UnaskedHosts.isOnStore(vm, store))
        && ledger.agents().stream()
            .flatMap(agent ->
                Stream.concat(
                    Stream.of(agent.getStrays()),
                    agent.getStayingList().stream().map(Guest::getStorage)))
            .noneMatch(storage -> UnaskedHosts.hasFileOn(storage, store));
  }
}
