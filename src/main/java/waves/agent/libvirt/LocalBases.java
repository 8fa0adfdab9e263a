package waves.agent.libvirt;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.List;
import waves.agent.disk.Folders;
import waves.agent.storage.Disk;

/**
 * Finds the backing images beneath a store's overlays that are in no store themselves. Such an
 * image goes along if its overlay is copied. If the store stays, the destination must have it.
 */
final class LocalBases {
  private LocalBases() {}

  /** By store, what the guest needs of a destination unless its disks are copied from there. */
  static SetMultimap<String, Need> of(Need.Host host, Domain domain) throws IOException {
    Folders folders = host.diskFolders();
    SetMultimap<String, Need> needs = LinkedHashMultimap.create();
    if (folders.byStore().keySet().stream().allMatch(String::isEmpty)
        || Offer.isNeededFor(Xml.parse(host.libvirt().xml(domain, 0)))) {
      return needs; // A control plane provides its guests' backing images itself.
    }
    for (Relocation.Chain chain : Relocation.Chain.all(domain, host.libvirt(), folders)) {
      String store = folders.storeOf(chain.path()).orElse("");
      if (!store.isEmpty() && chain.path().startsWith("/")) {
        for (Disk base : beneath(chain, domain)) {
          if (base.hasPath() && folders.storeOf(base.name()).orElse("").isEmpty()) {
            needs.put(store, SameVolume.of(base, host));
          }
        }
      }
    }
    return needs;
  }

  /** Only a running domain's definition is sure to spell its chains out. */
  private static List<Disk> beneath(Relocation.Chain chain, Domain domain) throws IOException {
    List<Disk> images =
        domain.isActive() ? chain.images() : BackingFiles.chainOf(Disk.file(chain.path(), false));
    return images.subList(1, images.size());
  }
}
