package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import waves.agent.storage.RealPath;

/**
 * The files that a QEMU has open. The kernel shows them only to the same user, to root, and to a
 * process with {@code CAP_SYS_PTRACE}.
 *
 * @param process its folder in {@code /proc}
 */
public record Descriptors(Path process) {
  private static final String DEVICE = "device ";

  public static Descriptors of(QemuCommands qmp) throws IOException {
    return new Descriptors(
        Path.of("/proc", qmp.call("query-cpus-fast").path(0).path("thread-id").asText()));
  }

  /** The {@linkplain #keyOf keys} of the open files, or empty if the agent may not see them. */
  public Optional<Set<String>> keys() throws IOException {
    if (!isQemu()) {
      return Optional.empty();
    }
    Set<String> keys = new HashSet<>();
    try {
      for (Path descriptor : MoreFiles.listFiles(process.resolve("fd"))) {
        findKey(descriptor).ifPresent(keys::add);
      }
    } catch (AccessDeniedException | NoSuchFileException hidden) {
      return Optional.empty();
    }
    return Optional.of(keys).filter(found -> !found.isEmpty());
  }

  /** A relative name counts from QEMU's working directory, if the agent may see that. */
  public String absolute(String name) {
    try {
      return name.startsWith("/") || !isQemu()
          ? name
          : Files.readSymbolicLink(process.resolve("cwd")) + "/" + name;
    } catch (IOException hidden) {
      return name;
    }
  }

  /**
   * QEMU reports its thread's id in its own process namespace. If that is a container's, the id can
   * belong to an unrelated process here, whose files say nothing about the guest.
   */
  private boolean isQemu() {
    try {
      String program = Files.readSymbolicLink(process.resolve("exe")).toString();
      String ownId = "NSpid:.*\\s" + process.getFileName();
      return program.matches(".*(qemu|kvm)[^/]*")
          && Files.readAllLines(process.resolve("status"), ISO_8859_1).stream()
              .anyMatch(line -> line.matches(ownId));
    } catch (IOException goneOrHidden) {
      return false;
    }
  }

  /** The key of the file that a path leads to among QEMU's own mounts. */
  Optional<String> keyInOwnMounts(String path) {
    return findKey(RealPath.parse(process + "/root" + path));
  }

  /**
   * Tells a file from every other on this host. A device goes by its number, since libvirt gives
   * each QEMU device nodes of its own.
   */
  static String keyOf(Path file) throws IOException {
    Map<String, Object> stat = Files.readAttributes(file, "unix:dev,ino,rdev,isOther");
    return Boolean.TRUE.equals(stat.get("isOther"))
        ? DEVICE + stat.get("rdev")
        : stat.get("dev") + ":" + stat.get("ino");
  }

  /** As {@link #keyOf}, and empty for a file that is gone or hidden. */
  public static Optional<String> findKey(Path file) {
    try {
      return Optional.of(keyOf(file));
    } catch (IOException goneOrHidden) {
      return Optional.empty();
    }
  }

  static boolean isDevice(String key) {
    return key.startsWith(DEVICE);
  }
}
