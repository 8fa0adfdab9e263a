package waves.released.planner;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.released.site.Store;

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
