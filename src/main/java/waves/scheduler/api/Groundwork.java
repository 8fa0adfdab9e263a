package waves.scheduler.api;

import static java.util.stream.Collectors.toMap;

import com.google.common.hash.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.AddedHosts;
import waves.control.ledger.Census;
import waves.control.ledger.Inventories;
import waves.site.Site;
import waves.site.Vm;

/**
 * What decides how the log would take new files, beyond what status tells.
 *
 * @param inventoryDigest of the files that it has; empty unless a host is declared off
 * @param hosts those of those files; empty unless one is cordoned
 * @param outgrown the guests that cannot move live only because their rows do not describe them
 * @param emptyingRacks those that an evacuate has named
 * @param emptyingHosts all that evacuates of racks or hosts have covered
 */
public record Groundwork(
    String inventoryDigest,
    List<Place> hosts,
    List<Outgrown> outgrown,
    List<String> emptyingRacks,
    List<String> emptyingHosts) {
  public static final Groundwork NONE =
      new Groundwork("", List.of(), List.of(), List.of(), List.of());

  /** A host, and its hall and rack. */
  public record Place(String host, String rack) {}

  /** A guest, and the memory and any UUID that its hypervisor lists. */
  public record Outgrown(String vm, long memoryBytes, @Nullable String uuid) {
    /** Whether the row is this guest's, and has room for it. */
    public boolean fits(Vm row) {
      return !Census.isLarger(memoryBytes, row) && (uuid == null || !row.isOtherThan(uuid));
    }
  }

  public static String digest(Site files) {
    return Hashing.sha256().hashBytes(Inventories.encode(files).toByteArray()).toString();
  }

  /** The hosts that are cordoned once the log has these files. */
  Set<String> cordonedUnder(Site files, List<String> now) {
    Set<String> cordoned = new HashSet<>(now);
    var rackByHost = hosts.stream().collect(toMap(Place::host, Place::rack));
    cordoned.addAll(AddedHosts.perhapsRenamed(rackByHost, cordoned, files.hosts()).keySet());
    return cordoned;
  }

  /** The hosts that these files add to the racks that are being emptied. */
  Set<String> addedToEmptying(Site files) {
    Set<String> added = new HashSet<>();
    files.hosts().stream()
        .filter(host ->
            host.hall().equals(files.evacuation().from()) && emptyingRacks.contains(host.rack()))
        .forEach(host -> added.add(host.name()));
    emptyingHosts.forEach(added::remove);
    return added;
  }

  /** Whether these files are new, and so end the word on a host that they list a VM on. */
  boolean isOutdatedBy(Site files) {
    return !inventoryDigest.isEmpty() && !inventoryDigest.equals(digest(files));
  }

  /** The outgrown guests whose rows these files have corrected. */
  Set<String> correctedBy(Site files) {
    var guests = outgrown.stream().collect(toMap(Outgrown::vm, guest -> guest));
    Set<String> corrected = new HashSet<>();
    for (Vm row : files.vms()) {
      if (guests.get(row.name()) instanceof Outgrown guest && guest.fits(row)) {
        corrected.add(row.name());
      }
    }
    return corrected;
  }
}
