package waves.control.leader;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import waves.control.proto.Sampled;
import waves.site.Store;

/** Reads the disk writes in an agent's sample of a guest. */
final class DiskWriteSamples {
  private DiskWriteSamples() {}

  /**
   * How fast the guest writes the disks that a move may have to copy: local ones, and those on a
   * store with a {@code moves_to}. Empty if it has none, or its agent gave no rates.
   */
  static OptionalDouble toCopy(List<Store> stores, Sampled sample) {
    DoubleSummaryStatistics copied =
        sample.getDiskWriteBytesPerSMap().entrySet().stream()
            .filter(store -> store.getKey().isEmpty() || mayLeave(store.getKey(), stores))
            .mapToDouble(Map.Entry::getValue)
            .summaryStatistics();
    return copied.getCount() > 0 && copied.getMin() >= 0 && Double.isFinite(copied.getSum())
        ? OptionalDouble.of(copied.getSum())
        : OptionalDouble.empty();
  }

  private static boolean mayLeave(String name, List<Store> stores) {
    return stores.stream()
        .anyMatch(store -> store.name().equals(name) && !store.movesTo().isEmpty());
  }
}
