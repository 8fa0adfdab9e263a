package waves.agent;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import waves.agent.hypervisor.Guest;
import waves.agent.hypervisor.HostStorage;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.ShutOffGuests;

/** Lists a host's running and shut-off guests, also while their owners start and stop them. */
final class GuestListing {
  private GuestListing() {}

  /**
   * Returns each guest's description, by name. The definitions are listed first, so that a guest
   * that starts meanwhile is among those that run. A guest that is shut off meanwhile is in neither
   * list, and the leader would take it for one that cannot move, so the definitions are then listed
   * again.
   */
  static <T> Map<String, T> of(Hypervisor host, BiFunction<Hypervisor, Guest, T> describe)
      throws IOException {
    Map<String, T> byName = new LinkedHashMap<>();
    for (Hypervisor each : ShutOffGuests.withMover(host).reversed()) {
      each.guests().forEach(guest -> byName.put(guest.vm(), describe.apply(each, guest)));
    }
    if (ShutOffGuests.moverOf(host).orElse(null) instanceof Hypervisor mover
        && host.capability(HostStorage.class).orElse(null) instanceof HostStorage storage
        && !byName.keySet().containsAll(storage.shutOff())) {
      for (Guest guest : mover.guests()) {
        byName.computeIfAbsent(guest.vm(), _ -> describe.apply(mover, guest));
      }
    }
    return byName;
  }
}
