package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a guest's volume on a storage network from a disk of the host's own.
 *
 * @param root holds {@code sys}, {@code proc} and {@code dev}
 */
record BlockDevices(Path root) {
  /** In the place of a device in sysfs: iSCSI, Fibre Channel, NVMe over fabrics, Ceph or DRBD. */
  private static final Pattern REMOTE =
      Pattern.compile("/(session\\d+|rport-[^/]+|nvme-fabrics|rbd\\d+|drbd\\d+)(/|$)");

  /** A host can boot from such a volume too, so it must also be one that the host does not use. */
  boolean isShared(Path device) throws IOException {
    Path entry = root.resolve("sys/class/block").resolve(device.getFileName().toString());
    return Files.exists(entry) && isRemote(entry.toRealPath()) && !isUsed(entry, mounted());
  }

  private static boolean isRemote(Path entry) throws IOException {
    List<Path> beneath = children(entry.resolve("slaves"));
    if (beneath.isEmpty()) {
      beneath = children(entry.resolve("multipath"));
    }
    boolean allRemote = !beneath.isEmpty();
    for (Path each : beneath) {
      allRemote &= isRemote(each.toRealPath());
    }
    return allRemote || REMOTE.matcher(entry.toString()).find();
  }

  private static boolean isUsed(Path entry, Set<Path> mounted) throws IOException {
    for (Path child : children(entry)) {
      if (Files.exists(child.resolve("partition")) && isUsed(child, mounted)) {
        return true;
      }
    }
    return mounted.contains(entry.getFileName()) || !children(entry.resolve("holders")).isEmpty();
  }

  /** The kernel's names of the devices that are mounted or swapped to. */
  private Set<Path> mounted() throws IOException {
    Set<Path> names = new HashSet<>();
    for (String table : List.of("proc/self/mounts", "proc/swaps")) {
      for (String line : Files.readAllLines(root.resolve(table))) {
        if (line.startsWith("/dev/")) {
          Path device = root.resolve(line.substring(1).split("\\s", 2)[0]);
          names.add((Files.exists(device) ? device.toRealPath() : device).getFileName());
        }
      }
    }
    return names;
  }

  private static List<Path> children(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.toList();
    }
  }
}
