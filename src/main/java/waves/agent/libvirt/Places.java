package waves.agent.libvirt;

import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Which of a host's paths an arriving guest may use: those on storage that other hosts reach too,
 * and those that the host's administrator has allowed.
 */
final class Places {
  private static final Pattern NETWORK_FILE_SYSTEM =
      Pattern.compile(
          "nfs4?|cifs|smb3|ceph|gfs2|ocfs2|gpfs|lustre|beegfs|afs|acfs"
              + "|fuse\\.(glusterfs|ceph-fuse|quobyte.*|vstorage)");
  private static final Pattern DECLARED =
      Pattern.compile("(?m)^\\s*shared_filesystems\\s*=\\s*\\[([^\\]]*)]");
  private static final Pattern QUOTED = Pattern.compile("[\"']([^\"']+)[\"']");
  private static final Path DEVICES = Path.of("/dev");

  /** The administrator's list. Each line is a path, or a part of a definition. */
  final Path list;

  private final List<String> allowed;
  private final List<String> declared;

  /**
   * Reads the settings afresh.
   *
   * @param folder the driver's. The nearest {@code etc/libvirt} above it is its daemon's
   */
  Places(Path folder) throws IOException {
    Path root = folder.toAbsolutePath();
    while (!Files.isDirectory(root.resolve("etc/libvirt")) && root.getParent() instanceof Path up) {
      root = up;
    }
    list = root.resolve("etc/waves/libvirt-allowed");
    allowed =
        Files.exists(list)
            ? Files.readAllLines(list).stream().map(String::strip).toList()
            : List.of();
    Path settings = root.resolve("etc/libvirt/qemu.conf");
    Matcher shared =
        DECLARED.matcher(
            Files.isReadable(settings) ? Files.readString(settings).replaceAll("#.*", "") : "");
    declared =
        shared.find()
            ? QUOTED.matcher(shared.group(1)).results().map(one -> one.group(1)).toList()
            : List.of();
  }

  boolean allowsPart(String part) {
    return allowed.contains(part);
  }

  /** The path is absolute, and never goes up. A link counts as what it leads to. */
  boolean admits(String text) {
    Path path = path(text);
    List<Path> folders =
        Stream.concat(declared.stream(), allowed.stream())
            .filter(line -> line.startsWith("/"))
            .map(Places::path)
            .toList();
    if (path.startsWith(DEVICES) && folders.stream().anyMatch(path::startsWith)) {
      return true;
    }
    try {
      Path real = real(path);
      for (Path folder : folders) {
        if (isUnder(real, folder)) {
          return true;
        }
      }
      return real.startsWith(DEVICES)
          ? new BlockDevices(Path.of("/")).isShared(real)
          : isOnNetwork(real);
    } catch (IOException hiddenFromTheAgent) {
      return !Files.isSymbolicLink(path) && folders.stream().anyMatch(path::startsWith);
    }
  }

  /** By way of a URI, since a name outside the agent's locale is no path to Java otherwise. */
  private static Path path(String text) {
    String escaped = UrlEscapers.urlPathSegmentEscaper().escape(text).replace("%2F", "/");
    return Path.of(URI.create("file://" + escaped.replaceAll("/+", "/"))).normalize();
  }

  private static boolean isOnNetwork(Path real) throws IOException {
    long device = Mounts.device(existing(real));
    return NETWORK_FILE_SYSTEM.matcher(Mounts.OWN.typeOf(device).orElse("")).matches()
        && device != Mounts.device(Path.of("/"));
  }

  private static boolean isUnder(Path real, Path line) {
    try {
      return real.startsWith(real(line));
    } catch (IOException hiddenOrDangling) {
      return false;
    }
  }

  /** libvirt makes some files, such as logs, so the last names need not exist. */
  private static Path real(Path path) throws IOException {
    Path existing = existing(path);
    return existing.toRealPath().resolve(existing.relativize(path));
  }

  private static Path existing(Path path) {
    return Files.notExists(path, LinkOption.NOFOLLOW_LINKS) && path.getParent() instanceof Path up
        ? existing(up)
        : path;
  }
}
