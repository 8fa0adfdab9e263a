package waves.agent.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.site.Store;

/**
 * What the kernel says of a block device: which volume it is, who serves it, and whether it is a
 * guest's volume on a storage network or a disk of the host's own.
 *
 * @param root holds {@code sys}, {@code proc} and {@code dev}
 */
public record BlockDevices(Path root) {
  /** In the place of a device in sysfs: iSCSI, Fibre Channel, NVMe over fabrics, Ceph or DRBD. */
  private static final Pattern REMOTE =
      Pattern.compile("/(session\\d+|rport-[^/]+|nvme-fabrics|rbd\\d+|drbd\\d+)(/|$)");

  private static final int FILE_TYPE = 0xf000;
  private static final int BLOCK_DEVICE = 0x6000;
  private static final int SECTOR_BYTES = 512;

  /** The places of these counts in a device's {@code stat}. */
  private static final int WRITTEN_SECTORS = 6;

  private static final int DISCARDED_SECTORS = 13;

  /** Local virtual disks have ids of other kinds, which are the same on every host. */
  private static final Pattern WORLDWIDE = Pattern.compile("(naa|eui|uuid)\\..+");

  private static final Pattern NVME_ADDRESS = Pattern.compile("(?:^|,)traddr=([^,]+)");
  private static final List<String> RBD_IDS =
      List.of("cluster_fsid", "pool_id", "pool_ns", "image_id", "snap_id");

  /** A host can boot from such a volume too, so it must also be one that the host does not use. */
  public boolean isShared(Path device) throws IOException {
    return entry(device) instanceof Path entry && isRemote(entry) && !isUsed(entry, mounted());
  }

  /** Whether any volume of another machine is attached. An NBD device has a pid while it is. */
  boolean anyIsRemote() throws IOException {
    for (Path link : children(root.resolve("sys/class/block"))) {
      if (isRemote(link.toRealPath()) || !read(link, "pid").isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** It throws unless the path is that of a block device. */
  public long sizeBytes(Path device) throws IOException {
    return Long.parseLong(read(requireEntry(device), "size")) * SECTOR_BYTES;
  }

  /**
   * Tells a device from a later one with the same path, as far as the kernel knows. It stays the
   * same through a reboot.
   */
  public String identity(Path device) throws IOException {
    Path entry = requireEntry(device);
    String own = read(entry, "dm/uuid") + read(entry, "md/uuid") + read(entry, "loop/backing_file");
    return own.isEmpty() ? wwidOf(entry) + " " + read(entry, "size") : own;
  }

  /**
   * Stays equal only for as long as this host writes nothing to a device. It has the kernel's
   * counts of written and discarded sectors, and whatever would start those again from zero.
   */
  public String writeStamp(Path device) throws IOException {
    Path entry = requireEntry(device);
    String before = read(entry, "stat");
    try (var channel = FileChannel.open(device)) {
      channel.force(false); // A write that is still in the page cache has not been counted.
    }
    new ProcessBuilder(
            "dd", "if=" + device, "of=/dev/null", "iflag=direct", "bs=4K", "count=1", "status=none")
        .start()
        .onExit()
        .join();
    String after = read(entry, "stat");
    if (after.equals(before)) {
      throw new IOException(
          "the kernel counted no read of %s, so a write would go unnoticed too. Write 1 to %s/queue/iostats, or start the guest"
              .formatted(device, entry));
    }
    List<String> counts = Splitter.on(' ').omitEmptyStrings().splitToList(after);
    return String.join(
        " ",
        read(root, "proc/sys/kernel/random/boot_id"),
        String.valueOf(Files.getAttribute(entry, "unix:ino")),
        read(entry, "diskseq"),
        read(entry, "size"),
        counts.get(WRITTEN_SECTORS),
        Iterables.get(counts, DISCARDED_SECTORS, ""));
  }

  private Path requireEntry(Path device) throws IOException {
    if (!isBlockDevice(device) || !(entry(device) instanceof Path entry)) {
      throw new IOException(device + " is no block device");
    }
    return entry;
  }

  /** The name that the volume has on every host, or empty if the kernel knows of none. */
  String wwid(Path device) throws IOException {
    return entry(device) instanceof Path entry ? wwidOf(entry) : "";
  }

  /**
   * The addresses that its iSCSI sessions and NVMe controllers dial, or its Ceph monitors. Sysfs
   * does not say where DRBD or NBD lead.
   */
  List<String> servers(Path device) throws IOException {
    return entry(device) instanceof Path entry ? serversOf(entry) : List.of();
  }

  /** A node in {@code /dev/mapper}, or one that was made by hand, has a name of its own. */
  private @Nullable Path entry(Path device) throws IOException {
    Path entry = root.resolve("sys/class/block").resolve(String.valueOf(device.getFileName()));
    Path node = root.resolve(device.toString().substring(1));
    if (isBlockDevice(node)) {
      String numbers = numbers(node);
      if (!Files.exists(entry) || !read(entry, "dev").matches("|" + numbers)) {
        entry = root.resolve("sys/dev/block").resolve(numbers);
      }
    }
    return Files.exists(entry) ? entry.toRealPath() : null;
  }

  static boolean isBlockDevice(Path file) throws IOException {
    return Files.exists(file)
        && ((Integer) Files.getAttribute(file, "unix:mode") & FILE_TYPE) == BLOCK_DEVICE;
  }

  static String numbers(Path node) throws IOException {
    return Mounts.numbers((Long) Files.getAttribute(node, "unix:rdev"));
  }

  private static String wwidOf(Path entry) throws IOException {
    if (Files.exists(entry.resolve("partition"))) {
      String whole = wwidOf(entry.resolve("..").normalize());
      return whole.isEmpty() ? "" : whole + " from sector " + read(entry, "start");
    } else if (!read(entry, "device/image_id").isEmpty()) {
      List<String> ids = new ArrayList<>();
      for (String id : RBD_IDS) {
        ids.add(read(entry, "device/" + id));
      }
      return "rbd." + String.join("/", ids);
    }
    String own = read(entry, "wwid") + read(entry, "device/wwid");
    if (!own.isEmpty()) {
      return WORLDWIDE.matcher(own).matches() || isRemote(entry) ? own : "";
    }
    return wwidOfMap(entry);
  }

  /** A copy of a volume has the same LVM ids, so a map is also known by what it rests on. */
  private static String wwidOfMap(Path entry) throws IOException {
    String map = read(entry, "dm/uuid") + read(entry, "md/uuid");
    Set<String> parts = new TreeSet<>();
    for (Path each : beneath(entry)) {
      parts.add(wwidOf(each));
    }
    if (map.isEmpty() || parts.isEmpty() || parts.contains("")) {
      return "";
    }
    return (map.startsWith("mpath-") ? "" : map + " on ") + String.join(" and ", parts);
  }

  private List<String> serversOf(Path entry) throws IOException {
    List<String> servers = new ArrayList<>();
    for (Path each : beneath(entry)) {
      servers.addAll(serversOf(each));
    }
    for (Path folder = entry; folder != null; folder = folder.getParent()) {
      String name = String.valueOf(folder.getFileName());
      if (name.matches("session\\d+")) {
        for (Path connection : children(folder)) {
          Path facts = connection.resolve("iscsi_connection").resolve(connection.getFileName());
          servers.addAll(List.of(read(facts, "address"), read(facts, "persistent_address")));
        }
      } else if (name.matches("nvme\\d+")) {
        servers.addAll(nvmeAddresses(folder));
      } else if (name.matches("nvme-subsys\\d+")) {
        for (Path controller : children(folder)) {
          servers.addAll(nvmeAddresses(controller));
        }
      } else if (name.startsWith("rport-")) {
        String node = read(folder.resolve("fc_remote_ports").resolve(name), "node_name");
        servers.add(node.replace("0x", Store.FIBRE_CHANNEL));
      } else if (name.matches("rbd\\d+")) {
        servers.addAll(new Ceph(root).monitors(""));
        servers.add(Store.ANYWHERE); // The kernel keeps the key with which its OSDs could be read.
      } else if (name.matches("(drbd|nbd|ublkb)\\d+")) {
        servers.add(Store.ANYWHERE);
      }
    }
    return servers.stream().filter(server -> !server.isEmpty()).distinct().toList();
  }

  private static List<String> nvmeAddresses(Path controller) {
    return NVME_ADDRESS
        .matcher(read(controller, "address"))
        .results()
        .map(at -> at.group(1))
        .toList();
  }

  private static boolean isRemote(Path entry) throws IOException {
    List<Path> beneath = beneath(entry);
    boolean allRemote = !beneath.isEmpty();
    for (Path each : beneath) {
      allRemote &= isRemote(each);
    }
    return allRemote || REMOTE.matcher(entry.toString()).find();
  }

  private static List<Path> beneath(Path entry) throws IOException {
    List<Path> beneath = new ArrayList<>();
    for (String kind : List.of("slaves", "multipath")) {
      for (Path each : children(entry.resolve(kind))) {
        beneath.add(each.toRealPath());
      }
    }
    return beneath;
  }

  /** Empty if the kernel has no such attribute, or no value for it now. */
  private static String read(Path entry, String attribute) {
    try {
      return Files.readString(entry.resolve(attribute), ISO_8859_1).strip();
    } catch (IOException none) {
      return "";
    }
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
