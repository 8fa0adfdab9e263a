package waves.control.leader;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import waves.control.ledger.Fleet;
import waves.control.proto.Sampled;
import waves.site.Store;

/** Reads the disk writes in an agent's sample of a guest. */
final class DiskWriteSamples {
  private DiskWriteSamples() {}

  /**
   * How fast the guest writes the disks that a move may have to copy: local ones, and those on a
   * store with a {@code moves_to}. Empty if it has none, or the sample lacks one of them.
   */
  static OptionalDouble toCopy(Fleet fleet, Sampled sample) {
    Map<String, Double> rates = sample.getDiskWriteBytesPerSMap();
    if (rates.isEmpty()) {
      return OptionalDouble.empty();
    }
    List<Store> stores = fleet.site().stores();
    DoubleSummaryStatistics copied =
        fleet.get(sample.getVm()).observed().getDisksList().stream()
            .filter(disk -> disk.getStore().isEmpty() || mayLeave(disk.getStore(), stores))
            .mapToDouble(disk -> rates.getOrDefault(disk.getName(), Double.NaN))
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
