package waves.control.leader.agents;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import waves.control.leader.leases.Session;
import waves.control.ledger.Attempts;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;

/**
 * Finds VMs that run on two hosts at once, as when somebody boots one by hand. A guest that was
 * migrated by hand looks the same until its old host lists its guests again. So that host is asked
 * to, and the VM counts only if it still runs there after the other copy was seen.
 */
public final class SecondCopies {
  /**
   * A running guest on a host that does not own it, and the listing that its owner was asked for.
   */
  private record Suspect(String owner, long request) {}

  private final Ledger ledger;
  private final AgentRegistry registry;

  /** By the host that runs the second copy, and then by VM. */
  private final Map<String, Map<String, Suspect>> suspects = new HashMap<>();

  SecondCopies(Ledger ledger, AgentRegistry registry) {
    this.ledger = ledger;
    this.registry = registry;
  }

  /** Takes a host's latest listing, unless a move has outdated it. */
  void listed(String host) {
    if (!(registry.currentListing(host) instanceof Listing listing)) {
      return;
    }
    Map<String, Suspect> before = suspects.getOrDefault(host, Map.of());
    Map<String, Suspect> now = new HashMap<>();
    for (Guest guest : listing.getGuestsList()) {
      if (runs(guest)
          && ledger.fleet().find(guest.getVm()) instanceof VmState vm
          && vm.present()
          && !vm.host().name().equals(host)
          && ledger.attempts().ofVm(vm.name()).stream()
              .noneMatch(move -> Attempts.awaits(move, host))) {
        String owner = vm.host().name();
        Suspect known = before.get(vm.name());
        now.put(vm.name(), known != null && known.owner.equals(owner) ? known : ask(owner));
      }
    }
    suspects.compute(host, (_, _) -> now.isEmpty() ? null : now);
  }

  private Suspect ask(String owner) {
    long request = registry.nextRequest();
    registry.askToList(owner, request);
    return new Suspect(owner, request);
  }

  /** By VM that both hosts report as running, the host that does not own it. */
  public Map<String, String> confirmed() {
    Map<String, String> found = new TreeMap<>();
    suspects.forEach((host, vms) ->
        vms.forEach((vm, suspect) -> {
          if (registry.session(suspect.owner).hasListed(suspect.request)
              && runsOn(suspect.owner, vm)
              && runsOn(host, vm)) {
            found.put(vm, host);
          }
        }));
    return found;
  }

  /** A host that runs the VM though it neither owns it nor has a part in a move of it. */
  public Optional<String> otherHostOf(String vm) {
    return suspects.entrySet().stream()
        .filter(one -> one.getValue().containsKey(vm) && runsOn(one.getKey(), vm))
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst();
  }

  /** By the listing as it was sent, in which a guest that its owner has paused does not run. */
  private boolean runsOn(String host, String vm) {
    Session session = registry.session(host);
    return registry.reachable(host)
        && session.sent.getGuestsList().stream()
            .anyMatch(guest -> guest.getVm().equals(vm) && runs(guest));
  }

  private static boolean runs(Guest guest) {
    return guest.getState() == GuestState.RUNNING && !guest.getShutOff();
  }
}
