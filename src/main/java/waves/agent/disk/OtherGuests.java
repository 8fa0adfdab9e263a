package waves.agent.disk;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.Disk;
import waves.agent.storage.RealPath;

/**
 * The images that a host's other guests name, whether or not they run.
 *
 * @param disks by VM
 */
record OtherGuests(Map<String, List<Disk>> disks) {
  static final OtherGuests NONE = new OtherGuests(Map.of());

  /** A guest that names a file, by whichever path. The file need not exist. */
  Optional<String> naming(String image) {
    Path file = Path.of(image);
    Path real = RealPath.followed(file.toString());
    return disks.entrySet().stream()
        .filter(guest -> guest.getValue().stream().anyMatch(disk -> leadsTo(disk, file, real)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** The file's own storage answers, so a name whose storage hangs leads elsewhere. */
  private static boolean leadsTo(Disk disk, Path file, Path real) {
    if (!disk.hasPath() || !disk.name().startsWith("/")) {
      return false;
    }
    Path named = RealPath.parse(disk.name());
    return named.equals(file)
        || (StorageProbe.answers(named) && RealPath.followed(disk.name()).equals(real));
  }
}
