package waves.agent.disk;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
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

  /** A guest that names an image, by whichever path or monitor. The image need not exist. */
  Optional<String> naming(String image, Folders folders) {
    Predicate<Disk> isIt = disk -> folders.imageOf(disk).equals(Optional.of(image));
    if (image.startsWith("/")) {
      Path real = RealPath.followed(image);
      isIt = disk -> leadsTo(disk, Path.of(image), real);
    }
    Predicate<Disk> wanted = isIt;
    return disks.entrySet().stream()
        .filter(guest -> guest.getValue().stream().anyMatch(wanted))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** As {@link #naming}, but only a guest that writes the file. */
  Optional<String> writing(String image, Folders folders) {
    return new OtherGuests(
            Maps.transformValues(
                disks, all -> all.stream().filter(disk -> !disk.readOnly()).toList()))
        .naming(image, folders);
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
