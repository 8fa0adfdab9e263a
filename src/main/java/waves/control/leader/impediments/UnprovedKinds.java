package waves.control.leader.impediments;

import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import waves.control.guests.AgentRevision;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.planner.cost.Impediments.Refusal;

/**
 * Withholds from agents of an earlier {@linkplain AgentRevision revision} the kinds of guest that
 * they may harm. Such an agent copies any disk that it knows no objection to, and its listing does
 * not tell the safe ones of a kind from the others. Ordinary running guests still move.
 */
public final class UnprovedKinds {
  private static final String TOO_OLD = "the agent of %s is too old to move %s safely: upgrade it";

  private final Ledger ledger;
  private final Set<String> outdated = new TreeSet<>();

  /** By host, its guests that only a current agent may receive. */
  private final Map<String, Set<String>> demanding = new HashMap<>();

  UnprovedKinds(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The listing, with an obstacle for whatever its agent must not send. */
  public static Listing withheld(String host, Listing listing) {
    if (AgentRevision.provesSafety(listing)) {
      return listing;
    }
    Listing.Builder judged = listing.toBuilder();
    for (Guest.Builder guest : judged.getGuestsBuilderList()) {
      for (GuestDisk.Builder disk : guest.getDisksBuilderList()) {
        if (disk.getObstacle().isEmpty() && !isPlainFile(disk.build())) {
          disk.setObstacle(TOO_OLD.formatted(host, "such a disk"));
        }
      }
    }
    for (Guest.Builder guest : judged.getShutOffGuestsBuilderList()) {
      if (guest.getObstacle().isEmpty()) {
        guest.setObstacle(TOO_OLD.formatted(host, "a shut-off VM"));
      }
    }
    return judged.build();
  }

  /**
   * Tracking a file that is copied byte for byte can crash its guest. An RBD image may be
   * encrypted, and a device may be passed through. The empty disk that ISOs ride with has no path.
   */
  private static boolean isPlainFile(GuestDisk disk) {
    return disk.getPath().isEmpty()
        || (!disk.getAsFile() && disk.getPath().matches("(?s)/(?!dev/).*"));
  }

  /** Takes a host's listing, and returns whether that changes any refusal. */
  boolean listed(String host, Listing listing) {
    boolean isCurrent = AgentRevision.provesSafety(listing);
    boolean hasChanged = isCurrent ? outdated.remove(host) : outdated.add(host);
    Set<String> vms =
        listing.getGuestsList().stream()
            .filter(guest ->
                guest.getDisksList().stream()
                    .filter(this::mayBeCopied)
                    .anyMatch(disk ->
                        disk.getAsFile()
                            || disk.getReadOnlyFiles() > 0
                            || (!isCurrent && mayKeepAChain(guest, disk))))
            .map(Guest::getVm)
            .collect(Collectors.toSet());
    Set<String> before = vms.isEmpty() ? demanding.remove(host) : demanding.put(host, vms);
    return hasChanged || (!outdated.isEmpty() && !vms.equals(before == null ? Set.of() : before));
  }

  private boolean mayBeCopied(GuestDisk disk) {
    return disk.getStore().isEmpty()
        || ledger.fleet().site().stores().stream()
            .anyMatch(store -> store.name().equals(disk.getStore()) && !store.movesTo().isEmpty());
  }

  /** Two older agents would agree to copy it byte for byte. Any other open file may be its base. */
  private static boolean mayKeepAChain(Guest guest, GuestDisk disk) {
    return disk.getFormat().equals("qcow2")
        && disk.getMayBeRenamed()
        && guest.getStorage().getFilesCount() > guest.getDisksCount();
  }

  boolean bars(String vm, String host) {
    return outdated.contains(host)
        && ledger.fleet().find(vm) instanceof VmState tracked
        && demanding.getOrDefault(tracked.host().name(), Set.of()).contains(vm);
  }

  void addTo(Map<String, Refusal> refusals) {
    if (!outdated.isEmpty()) {
      var refusal = new Refusal("an upgraded agent, for its files", ImmutableSet.copyOf(outdated));
      demanding.values().stream()
          .flatMap(Set::stream)
          .filter(vm -> bars(vm, outdated.iterator().next()))
          .forEach(vm -> refusals.merge(vm, refusal, Refusal::and));
    }
  }
}
