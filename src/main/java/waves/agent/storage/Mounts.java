package waves.agent.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The kernel's table of mounts. Java's {@code FileStore} takes the first mount at a path, which for
 * an automounted share is its {@code autofs} trigger.
 */
public record Mounts(Path table) {
  public static final Mounts OWN = new Mounts(Path.of("/proc/self/mountinfo"));

  private static final Pattern NETWORK =
      Pattern.compile(
          "nfs4?|cifs|smb3|ceph|gfs2|ocfs2|gpfs|lustre|beegfs|afs|acfs"
              + "|fuse\\.(glusterfs|ceph-fuse|quobyte.*|vstorage)");

  private static final String LOCAL = "tmpfs|ramfs|hugetlbfs|ext[234]|xfs|btrfs|zfs|f2fs|overlay";

  /** The kinds whose data is where the mount says. A CephFS mount names only monitors. */
  private static final Pattern TRACEABLE = Pattern.compile("nfs4?|cifs|smb3|gfs2|ocfs2");

  /**
   * As in {@code //filer/vms}, {@code filer:/vms}, {@code [fd00::1]:/vms} and {@code filer:vms}.
   */
  private static final Pattern SHARE = Pattern.compile("//([^/]+)(/.*)|([^/]+):([^:]*|/.*)");

  private static final Pattern ADDRESSES = Pattern.compile("(?:^|,)(?:mon_)?addr=([^,]+)");
  private static final Pattern OVER_TCP = Pattern.compile("(?:^|,)proto=tcp6?(?:,|$)");
  private static final Pattern PORT = Pattern.compile("(?:^|,)port=([1-9]\\d{0,4})(?:,|$)");
  private static final int NFS_PORT = 2049;
  private static final Pattern FSTAB_POINT = Pattern.compile("(?m)^\\h*[^#\\s]\\S*\\h+(/\\S*)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /**
   * One line of the table.
   *
   * @param device its major and minor numbers
   * @param root the folder of the file system that appears at {@code point}
   */
  public record Mount(
      String device, String root, Path point, String type, String source, String options) {
    /** Whether it is of a kind that several hosts can mount at once. */
    public boolean isShared() {
      return NETWORK.matcher(type).matches();
    }

    /** Whether it is of a kind that one host has alone. */
    boolean isLocal() {
      return type.matches(LOCAL);
    }

    /** Whether it holds a folder only because a mount that this {@code fstab} lists is missing. */
    public boolean standsInFor(Path fstab, Path folder) throws IOException {
      Path real = folder.toRealPath();
      return Files.exists(fstab)
          && FSTAB_POINT
              .matcher(new String(Files.readAllBytes(fstab), UTF_8))
              .results()
              .map(row -> RealPath.parse(unescape(row.group(1))))
              .anyMatch(listed -> real.startsWith(listed) && !point.startsWith(listed));
    }

    /** Whether its data is spread over machines that the mount does not name. */
    boolean hidesItsServers() {
      return isShared() && !TRACEABLE.matcher(type).matches();
    }

    /** The addresses that the kernel dials, where it says. A name can lead elsewhere by now. */
    List<String> servers() {
      Matcher given = ADDRESSES.matcher(options);
      Matcher share = SHARE.matcher(source);
      if (!isShared()) {
        return List.of();
      } else if (given.find()) {
        return Splitter.on('/').splitToList(given.group(1));
      } else if (!share.matches()) {
        return List.of();
      }
      String hosts = share.group(share.group(1) == null ? 3 : 1);
      return Splitter.on(',').splitToList(hosts.replaceAll("@\\w+:?", ",").replaceAll(",+$", ""));
    }

    /** The same, each with the TCP port that an NFS mount dials, since a host may pass that on. */
    List<String> endpoints() {
      if (!type.matches("nfs4?") || !OVER_TCP.matcher(options).find()) {
        return servers();
      }
      Matcher given = PORT.matcher(options);
      int port = given.find() ? Integer.parseInt(given.group(1)) : NFS_PORT;
      return servers().stream()
          .map(server -> HostAndPort.fromString(server).withDefaultPort(port).toString())
          .toList();
    }

    /** Where a file of it is at its servers. */
    String exported(Path file) {
      Matcher share = SHARE.matcher(source);
      String export = share.matches() ? share.group(share.group(1) == null ? 4 : 2) : source;
      return ("/" + export + within(file)).replaceAll("/+", "/");
    }

    /** Where a file of it is in its file system. */
    String within(Path file) {
      return (root + "/" + RealPath.text(file).substring(RealPath.text(point).length()))
          .replaceAll("/+", "/");
    }
  }

  /** A device's major and minor numbers, as the kernel prints them. */
  static String numbers(long device) {
    return ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
  }

  /**
   * Whether a name is the whole path of a file on a kind of file system that one host has alone.
   */
  public boolean isLocal(String file) {
    try {
      return file.matches("/(?!dev/fd/|proc/).+") && of(RealPath.of(file)).isLocal();
    } catch (IOException dangling) {
      return false;
    }
  }

  /** Whether any file system of another machine is mounted. */
  boolean anyIsShared() throws IOException {
    return new String(Files.readAllBytes(table), UTF_8)
        .lines()
        .anyMatch(line -> parse(line).isShared());
  }

  /** The deepest and latest mount above a real path, by the table alone. */
  Mount byName(Path real) throws IOException {
    return above(real).stream()
        .sorted(Comparator.comparingInt(mount -> mount.point().getNameCount()))
        .toList()
        .getLast();
  }

  /** In the table's order. There is at least one. */
  private List<Mount> above(Path real) throws IOException {
    List<Mount> above =
        new String(Files.readAllBytes(table), UTF_8)
            .lines()
            .map(Mounts::parse)
            .filter(mount -> real.startsWith(mount.point()))
            .toList();
    if (above.isEmpty()) {
      throw new IOException("no mount holds " + real);
    }
    return above;
  }

  /** The mount that holds a file, which need not exist or be visible to the agent. */
  public Mount of(RealPath file) throws IOException {
    List<Mount> above = new ArrayList<>(above(file.path()));
    // A later mount can hide a deeper one. The device's number tells them apart, except on btrfs,
    // whose files have other numbers than its mount.
    String device = numbers((Long) Files.getAttribute(file.visible(), "unix:dev"));
    if (above.stream().noneMatch(mount -> mount.device().equals(device))) {
      List<Mount> inOrder = List.copyOf(above);
      above.removeIf(mount ->
          inOrder.stream()
              .skip(inOrder.lastIndexOf(mount) + 1L)
              .anyMatch(later ->
                  later.type().equals("btrfs")
                      && later.point().getNameCount() > 0
                      && mount.point().startsWith(later.point())));
    }
    above.sort(
        Comparator.comparing((Mount mount) ->
                mount.device().equals(device) || !file.visible().startsWith(mount.point()))
            .thenComparingInt(mount -> mount.point().getNameCount()));
    return above.getLast();
  }

  private static Mount parse(String line) {
    List<String> fields = Splitter.on(' ').splitToStream(line).map(Mounts::unescape).toList();
    List<String> last = fields.subList(fields.indexOf("-") + 1, fields.size());
    return new Mount(
        fields.get(2),
        fields.get(3),
        RealPath.parse(fields.get(4)),
        last.get(0),
        last.get(1),
        last.get(2));
  }

  private static String unescape(String field) {
    return ESCAPE
        .matcher(field)
        .replaceAll(code ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }
}
