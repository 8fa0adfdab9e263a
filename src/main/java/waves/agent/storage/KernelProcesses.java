package waves.agent.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static java.util.stream.Collectors.toSet;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What the kernel shows of other processes. One that has ended, or is hidden, has nothing. */
record KernelProcesses(Path proc) {
  /** The names of programs that serve disks, which the kernel cuts off after 15 characters. */
  private static final String DISK_SERVERS =
      "qemu-nbd|qemu-storage-da|nbdkit|nbd-server|tgtd|spdk_tgt|nvmf_tgt|iscsi_tgt|ganesha\\.nfsd"
          + "|smbd|glusterfsd|ceph-(osd|mon|mds)|crimson-osd";

  /** Files that hold no disk. */
  private static final String NO_DATA =
      "/(proc|sys|var/log)/.*|/dev/(null|zero|u?random|tty.*|pts/.*|ptmx)";

  /**
   * Init holds the sockets of the services that it starts on demand, and all others are its
   * children.
   */
  static Stream<String> withDescendants(String pid) {
    return pid.equals("1")
        ? Stream.of(pid)
        : Stream.concat(
            Stream.of(pid),
            ProcessHandle.of(Long.parseLong(pid)).stream()
                .flatMap(ProcessHandle::descendants)
                .map(child -> String.valueOf(child.pid())));
  }

  /** The paths of what it has open, other than as its standard streams. */
  Stream<String> files(String pid) {
    return descriptors(pid).stream()
        .filter(link -> !link.toString().matches(".*/[012]"))
        .flatMap(KernelProcesses::target)
        .filter(path -> path.startsWith("/"));
  }

  /** Whether it has a file or a device open that could hold a disk. */
  boolean hasData(String pid) {
    return files(pid).anyMatch(path -> !path.matches(NO_DATA));
  }

  /** The names of the pipes that it writes, or of those that it reads. */
  Set<String> pipes(String pid, boolean written) {
    return descriptors(pid).stream()
        .flatMap(link ->
            target(link).filter(name -> name.startsWith("pipe:") && isWritten(link) == written))
        .collect(toSet());
  }

  /** A descriptor's link has the mode in which it was opened. */
  private static boolean isWritten(Path link) {
    try {
      return Files.getPosixFilePermissions(link, NOFOLLOW_LINKS).contains(OWNER_WRITE);
    } catch (IOException closed) {
      return false;
    }
  }

  /** The agent's own {@code qemu-nbd}, which writes arriving disks, does not count. */
  boolean runsDiskServer() throws IOException {
    List<String> own = withDescendants(String.valueOf(ProcessHandle.current().pid())).toList();
    return named(DISK_SERVERS).anyMatch(process -> !own.contains(process.getFileName().toString()));
  }

  /** The folders of the processes whose names match. Anybody may read those. */
  Stream<Path> named(String pattern) throws IOException {
    return MoreFiles.listFiles(proc).stream()
        .filter(process -> process.getFileName().toString().matches("\\d+"))
        .filter(process -> read(process.resolve("comm")).strip().matches(pattern));
  }

  static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException processEnded) {
      return "";
    }
  }

  private List<Path> descriptors(String pid) {
    try (Stream<Path> all = Files.list(proc.resolve(pid, "fd"))) {
      return all.toList();
    } catch (IOException | UncheckedIOException hidden) {
      return List.of();
    }
  }

  private static Stream<String> target(Path link) {
    try {
      return Stream.of(Files.readSymbolicLink(link).toString());
    } catch (IOException closed) {
      return Stream.of();
    }
  }
}
