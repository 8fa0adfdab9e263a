package waves.agent.libvirt;

import java.nio.file.Path;
import java.util.Optional;
import waves.agent.disk.Folders;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.storage.RealPath;

/**
 * Nova looks for a disk at the path that it had at its source, so the copy of a Nova guest's disk
 * must go to a disk folder at the same path.
 *
 * @param store the source's name for the folder, which is empty for local disks
 */
record SameDiskFolder(String store, String path) implements Need {
  /** The need of a disk, if that is in a disk folder. */
  static Optional<Need> of(String image, Folders folders) {
    return folders
        .storeOf(image)
        .filter(folders.byStore()::containsKey)
        .map(store -> new SameDiskFolder(store, String.valueOf(folders.byStore().get(store))));
  }

  @Override
  public String words() {
    return "a disk folder at " + path;
  }

  @Override
  public int format() {
    return 1;
  }

  @Override
  public Way way() {
    return Way.OUT;
  }

  @Override
  public Optional<String> objection(Host host) {
    Path wanted = RealPath.followed(path);
    boolean found =
        host.diskFolders().byStore().entrySet().stream()
            .filter(folder -> folder.getKey().isEmpty() == store.isEmpty())
            .anyMatch(folder -> RealPath.followed(folder.getValue().toString()).equals(wanted));
    return found
        ? Optional.empty()
        : Optional.of(
            "Nova would look for the disks in %s, which is not its agent's folder for %s"
                .formatted(path, store.isEmpty() ? "local disks" : "any store"));
  }
}
