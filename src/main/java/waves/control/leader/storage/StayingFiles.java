package waves.control.leader.storage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.GuestDisk;
import waves.planner.work.Obstacle;
import waves.site.Store;

/**
 * What guests have open on a store, and no move takes along: firmware variables and read-only
 * images.
 */
public final class StayingFiles {
  private static final int MOST_NAMED = 3;

  private StayingFiles() {}

  /** One for each store whose disks the evacuation moves, and that it still cannot empty. */
  public static List<Obstacle> onEmptiedStores(Ledger ledger) {
    Map<String, List<String>> users = new TreeMap<>();
    for (VmState vm : ledger.fleet().all()) {
      if (vm.present() && !vm.excluded()) {
        storesOf(ledger, vm)
            .filter(store -> !store.movesTo().isEmpty())
            .map(Store::name)
            .filter(ledger.diskRules().evacuated()::contains)
            // Until its disks are listed, the files on its row's store may be those.
            .filter(
                store -> vm.observed().getDisksCount() > 0 || !store.equals(vm.listed().store()))
            .forEach(store -> users.computeIfAbsent(store, _ -> new ArrayList<>()).add(vm.name()));
      }
    }
    return users.entrySet().stream().map(each -> obstacle(each.getKey(), each.getValue())).toList();
  }

  private static Obstacle obstacle(String store, List<String> vms) {
    String names =
        String.join(", ", vms.subList(0, Math.min(MOST_NAMED, vms.size())))
            + (vms.size() > MOST_NAMED ? " and %,d more".formatted(vms.size() - MOST_NAMED) : "");
    return new Obstacle(
        "store %s: it keeps files of %s that no move takes along, such as an NVRAM or a read-only image"
            .formatted(store, names),
        "eject those files or move them off store %s".formatted(store));
  }

  /** The stores on which the VM has more files than its disks consist of. */
  static Stream<Store> storesOf(Ledger ledger, VmState vm) {
    Multiset<String> files = HashMultiset.create();
    vm.observed().getStorage().getFilesList().stream()
        .filter(file -> file.getKey() != 0)
        .map(file -> file.toBuilder().clearTrace().build())
        .distinct()
        .forEach(file -> files.add(file.getStore()));
    for (GuestDisk disk : vm.observed().getDisksList()) {
      files.remove(disk.getStore(), filesOf(disk) + disk.getReadOnlyFiles());
    }
    return files.elementSet().stream()
        .map(ledger.diskRules().stores()::get)
        .filter(Objects::nonNull);
  }

  private static int filesOf(GuestDisk image) {
    return (image.getHasDataFile() ? 2 : 1)
        + (image.hasBacking() ? filesOf(image.getBacking()) : 0);
  }
}
