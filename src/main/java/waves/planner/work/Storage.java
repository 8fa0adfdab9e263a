package waves.planner.work;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.site.Host;
import waves.site.Site;
import waves.site.Store;
import waves.site.Vm;

/**
 * A shared store, or the local disks of one host.
 *
 * @param name the store's, or the host's
 * @param bytesPerS the most that migration may read there; infinite where the site does not say
 */
public record Storage(boolean shared, String name, double bytesPerS) {
  public static Storage of(Store store) {
    return new Storage(
        true, store.name(), store.bytesPerS() > 0 ? store.bytesPerS() : Double.POSITIVE_INFINITY);
  }

  public static Storage of(Host host) {
    return new Storage(false, host.name(), host.disks().mostBytesPerS());
  }

  /**
   * What a destination reads for the VM's references. It is empty where references would spare no
   * link: within a hall, or if the destination would read some disk from another hall.
   *
   * @param moving the disks that go with the VM, if any do
   */
  public static List<Storage> readBy(
      Host to, Host from, Vm vm, @Nullable DiskMove moving, Site site) {
    if (vm.disks().bytes() == 0 || to.hall().equals(from.hall())) {
      return List.of();
    }
    List<Storage> all = new ArrayList<>();
    String name = moving == null || moving.toStore().isEmpty() ? vm.store() : moving.toStore();
    for (Store store : site.stores()) {
      if (store.name().equals(name) && store.hall().equals(to.hall())) {
        all.add(of(store));
      }
    }
    if (vm.disks().localBytes() > 0 && (name.isEmpty() || !all.isEmpty())) {
      all.add(of(to));
    }
    return all;
  }
}
