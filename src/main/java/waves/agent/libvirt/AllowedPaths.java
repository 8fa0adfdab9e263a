package waves.agent.libvirt;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import waves.agent.storage.BlockDevices;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;

/**
 * Which of a host's paths an arriving guest may use: those on storage that other hosts reach too,
 * and those that the host's administrator has allowed.
 */
final class AllowedPaths {
  private static final Pattern DECLARED =
      Pattern.compile("(?m)^\\s*shared_filesystems\\s*=\\s*\\[([^\\]]*)]");
  private static final Pattern QUOTED = Pattern.compile("[\"']([^\"']+)[\"']");
  private static final Pattern FIXED_OWNERS =
      Pattern.compile("(?m)^\\s*dynamic_ownership\\s*=\\s*0");
  private static final String UNKNOWN_TO_LIBVIRT = "lustre|fuse\\.(ceph-fuse|vstorage)";
  private static final Path DEVICES = Path.of("/dev");

  /** The administrator's list. Each line is a path, or a part of a definition. */
  final Path list;

  private final Mounts mounts;
  private final List<String> allowed;
  private final List<String> declared;
  private final boolean changesOwners;
  private final boolean editedSinceStart;

  /**
   * Reads the settings afresh.
   *
   * @param folder the driver's
   */
  AllowedPaths(Path folder, Mounts mounts) throws IOException {
    this.mounts = mounts;
    Path root = root(folder);
    list = root.resolve("etc/waves/libvirt-allowed");
    allowed =
        Files.exists(list)
            ? Files.readAllLines(list).stream().map(String::strip).toList()
            : List.of();
    Path settings = root.resolve("etc/libvirt/qemu.conf");
    String text = readIfAble(settings).replaceAll("#.*", "");
    changesOwners = !FIXED_OWNERS.matcher(text).find();
    editedSinceStart = isNewerThanDaemon(settings, root);
    Matcher shared = DECLARED.matcher(text);
    declared =
        shared.find()
            ? QUOTED.matcher(shared.group(1)).results().map(one -> one.group(1)).toList()
            : List.of();
  }

  /**
   * The nearest folder above the driver's that has an {@code etc/libvirt}, which is its daemon's.
   */
  static Path root(Path folder) {
    Path root = folder.toAbsolutePath();
    while (!Files.isDirectory(root.resolve("etc/libvirt")) && root.getParent() instanceof Path up) {
      root = up;
    }
    return root;
  }

  /** {@link Files#isReadable} overlooks the capability by which the agent reads root's files. */
  private static String readIfAble(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException | AccessDeniedException closed) {
      return "";
    }
  }

  /** libvirt reads its settings only as it starts. */
  private static boolean isNewerThanDaemon(Path settings, Path root) {
    long startedMs =
        Math.max(
            root.resolve("run/libvirtd.pid").toFile().lastModified(),
            root.resolve("run/virtqemud.pid").toFile().lastModified());
    return startedMs > 0 && settings.toFile().lastModified() > startedMs;
  }

  boolean allowsPart(String part) {
    return allowed.contains(part);
  }

  /**
   * The path is absolute. A link counts as what it leads to, and a file that the agent cannot see
   * as the nearest folder that it can.
   */
  boolean admits(String text) {
    return isSharedOrIn(text, Stream.concat(declared.stream(), allowed.stream()), "");
  }

  /** As {@link #admits}, but only for storage that other hosts reach too. */
  boolean isShared(String text) {
    return isSharedOrIn(text, declared.stream(), "");
  }

  boolean isSharedToLibvirt(String text) {
    return isSharedOrIn(text, declared.stream(), UNKNOWN_TO_LIBVIRT);
  }

  /**
   * Whether libvirt would give the file back to its first owner as it ends even a migrating copy.
   */
  boolean isTakenBack(String text) {
    return changesOwners
        && !isSharedOrIn(
            text, editedSinceStart ? Stream.empty() : declared.stream(), UNKNOWN_TO_LIBVIRT);
  }

  private boolean isSharedOrIn(String text, Stream<String> lines, String butTypes) {
    Path path = RealPath.parse(text);
    List<String> folders = lines.filter(line -> line.startsWith("/")).toList();
    if (path.startsWith(DEVICES)
        && !(text + "/").contains("/../")
        && folders.stream().anyMatch(line -> path.startsWith(RealPath.parse(line)))) {
      return true;
    }
    try {
      RealPath real = RealPath.of(text);
      if (folders.stream().anyMatch(line -> isUnder(real, line))) {
        return true;
      } else if (real.path().startsWith(DEVICES)) {
        return new BlockDevices(Path.of("/")).isShared(real.path());
      }
      Mounts.Mount mount = mounts.of(real);
      return mount.isShared()
          && !mount.type().matches(butTypes)
          && !mount.device().equals(mounts.of(RealPath.of("/")).device());
    } catch (IOException dangling) {
      return false;
    }
  }

  private static boolean isUnder(RealPath real, String line) {
    try {
      return real.path().startsWith(RealPath.of(line).path());
    } catch (IOException dangling) {
      return false;
    }
  }
}
