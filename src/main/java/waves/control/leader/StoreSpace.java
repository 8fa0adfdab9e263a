package waves.control.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.Ledger;
import waves.control.proto.DiskCopy;
import waves.control.proto.Listing;
import waves.control.proto.Transfer;
import waves.planner.Obstacle;
import waves.site.Host;
import waves.site.Units;

/** The space that shared stores have left beside the seeds that are still filling them. */
final class StoreSpace {
  /** By this long after a seed is whole, the hosts' listings count its data. */
  private static final long LISTED_WITHIN_MS = 30_000;

  private final Map<String, Long> freeBytes = new HashMap<>();

  StoreSpace(Ledger ledger, AgentRegistry registry, long epochMs) {
    for (Host host : ledger.fleet().site().hosts()) {
      if (registry.reachable(host.name())
          && registry.session(host.name()).listing instanceof Listing listing) {
        listing.getDiskFoldersList().stream()
            .filter(folder -> !folder.getStore().isEmpty() && folder.getSizeBytes() > 0)
            .forEach(
                folder -> freeBytes.merge(folder.getStore(), folder.getFreeBytes(), Math::min));
      }
    }
    for (Transfer seed : ledger.transfers().all()) {
      long seededMs = seed.getSeededEpochMs();
      if (!seed.getEnded() && (seededMs == 0 || epochMs - seededMs < LISTED_WITHIN_MS)) {
        take(seed.getDisksList(), seed.getDataBytes() - seed.getLocalBytes());
      }
    }
  }

  /** Reserves so much on the stores of these copies, or else says why it cannot. */
  @Nullable Obstacle reserve(List<DiskCopy> copies, long bytes) {
    for (DiskCopy copy : copies) {
      if (freeBytes.get(copy.getStore()) instanceof Long free && free < bytes) {
        return new Obstacle(
            "its disks need %,.1f GiB on store %s, where other seeds leave %,.1f; free some space there"
                .formatted(bytes / Units.GIB, copy.getStore(), Math.max(0, free) / Units.GIB),
            null);
      }
    }
    take(copies, bytes);
    return null;
  }

  private void take(List<DiskCopy> copies, long bytes) {
    copies.stream()
        .map(DiskCopy::getStore)
        .distinct()
        .forEach(store -> freeBytes.computeIfPresent(store, (_, free) -> free - bytes));
  }
}
