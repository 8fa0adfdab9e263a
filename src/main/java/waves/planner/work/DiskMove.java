package waves.planner.work;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;

/**
 * The disks that must go with one VM.
 *
 * @param bytes their data
 * @param fromStore the store that they leave, or empty if all are local
 * @param toStore the store that takes them from that one
 * @param host where a seed reserves the VM's place, or empty while there is none
 * @param seeded the copies lack only what the guest has written lately
 * @param leftBytes what the copies lack
 * @param packed the share that compression has been measured to leave, or 1
 * @param waitS how long the night will keep a seed that is in its way, before this copy begins
 * @param obstacle why they cannot go, if they cannot
 */
public record DiskMove(
    long bytes,
    String fromStore,
    String toStore,
    String host,
    boolean seeded,
    double leftBytes,
    double packed,
    double waitS,
    @Nullable Obstacle obstacle) {
  /** Disks of which nothing has been copied. */
  public DiskMove(long bytes, String fromStore, String toStore, @Nullable Obstacle obstacle) {
    this(bytes, fromStore, toStore, "", false, (double) bytes, 1, 0, obstacle);
  }

  public DiskMove seedingOn(
      String destination, boolean whole, double lackingBytes, double measuredPacked) {
    return new DiskMove(
        bytes,
        fromStore,
        toStore,
        destination,
        whole,
        lackingBytes,
        measuredPacked,
        waitS,
        obstacle);
  }

  public DiskMove after(double seconds) {
    return new DiskMove(
        bytes, fromStore, toStore, host, seeded, leftBytes, packed, seconds, obstacle);
  }

  public double copiedBytes() {
    return Math.max(0, (double) bytes - leftBytes);
  }

  /** By VM, those of a site's whole evacuation, as its files have them. */
  public static Map<String, DiskMove> of(Site site) {
    Map<String, Store> leaving = new HashMap<>();
    site.stores().stream()
        .filter(store -> store.hall().equals(site.evacuation().from()))
        .forEach(store -> leaving.put(store.name(), store));
    Map<String, DiskMove> moves = new LinkedHashMap<>();
    for (Vm vm : site.moving()) {
      long bytes = vm.disks().bytes();
      if (leaving.get(vm.store()) instanceof Store store) {
        moves.put(
            vm.name(),
            new DiskMove(bytes, store.name(), store.movesTo(), stranded(store, leaving.keySet())));
      } else if (vm.disks().localBytes() > 0) {
        moves.put(vm.name(), new DiskMove(bytes, "", "", null));
      }
    }
    return moves;
  }

  /** Why disks cannot leave the store while these stores lose power, or null if they can. */
  public static @Nullable Obstacle stranded(Store store, Set<String> leaving) {
    String where =
        "its disks are on store %s, which stands in what is being emptied".formatted(store.name());
    if (store.movesTo().isEmpty()) {
      return new Obstacle(
          where
              + "; give that store a moves_to in site.yaml, or copy them elsewhere and correct its"
              + " store in vms.csv",
          null);
    }
    return leaving.contains(store.movesTo())
        ? new Obstacle(
            "%s, and so does %s; change its moves_to in site.yaml"
                .formatted(where, store.movesTo()),
            null)
        : null;
  }
}
