package waves.agent.storage;

import static waves.agent.storage.KernelProcesses.read;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The programs and loop devices of this host that have files open for writing. QEMU's programs lock
 * an image, but {@code dd}, {@code rsync --inplace}, libvirt's uploads and loop devices do not.
 *
 * <p>Reading it touches no storage, since any may hang.
 *
 * @param hidden the processes whose files the agent may not see, for want of {@code CAP_SYS_PTRACE}
 */
public record OpenWriters(List<Writer> writers, List<Path> hidden) {
  private static final Path PROC = Path.of("/proc");
  private static final Path BLOCK = Path.of("/sys/block");
  private static final Pattern INODE = Pattern.compile("(?m)^ino:\\s*(\\d+)");

  /**
   * One open file.
   *
   * @param handle leads to that file
   * @param name its path, as its holder sees that
   * @param inode empty if the kernel does not say
   */
  record Writer(String who, Path handle, String name, String inode) {
    /** Only a file that may be the one is looked at. Any node of a device may be it. */
    boolean has(Path file, Map<String, Object> stat) {
      boolean isDevice = Boolean.TRUE.equals(stat.get("isOther"));
      try {
        return isDevice
            ? name.startsWith("/dev/")
                && Files.getAttribute(handle, "unix:rdev").equals(stat.get("rdev"))
            : (inode.equals(String.valueOf(stat.get("ino"))) || name.endsWith("/" + lastOf(file)))
                && Files.isSameFile(handle, file);
      } catch (IOException closedMeanwhile) {
        return false;
      }
    }
  }

  public static OpenWriters find() throws IOException {
    var found = new OpenWriters(new ArrayList<>(), new ArrayList<>());
    for (Path process : new KernelProcesses(PROC).named(".*").toList()) {
      for (Path descriptor : list(process.resolve("fd"))) {
        try {
          found.addIfWritable(process, descriptor);
        } catch (AccessDeniedException denied) {
          found.hidden.add(process);
          break;
        } catch (IOException closedMeanwhile) {
          // It writes nothing any more.
        }
      }
    }
    list(BLOCK).forEach(found::addIfLoop);
    return found;
  }

  /** A descriptor's link has the permissions with which it was opened. */
  private void addIfWritable(Path process, Path descriptor) throws IOException {
    String name = Files.readSymbolicLink(descriptor).toString();
    if (name.startsWith("/")
        && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
            .contains(PosixFilePermission.OWNER_WRITE)) {
      String info = read(process.resolve("fdinfo", lastOf(descriptor)));
      writers.add(
          new Writer(
              "%s (process %s)".formatted(read(process.resolve("comm")).strip(), lastOf(process)),
              descriptor,
              name,
              INODE.matcher(info).results().map(line -> line.group(1)).findFirst().orElse("")));
    }
  }

  private void addIfLoop(Path device) {
    try {
      if (read(device.resolve("ro")).strip().equals("0")) {
        String name = Files.readString(device.resolve("loop/backing_file")).stripTrailing();
        writers.add(
            new Writer("the loop device /dev/" + lastOf(device), RealPath.parse(name), name, ""));
      }
    } catch (IOException noLoop) {
      // It has no file.
    }
  }

  /** Who is seen to have this file or device open for writing, if anybody. */
  public Optional<String> of(Path path) throws IOException {
    if (Files.notExists(path)) {
      return Optional.empty();
    }
    Path file = path.toRealPath();
    Map<String, Object> stat = Files.readAttributes(file, "unix:ino,rdev,isOther");
    return writers.stream().filter(writer -> writer.has(file, stat)).map(Writer::who).findFirst();
  }

  /** How many threads of that name the hidden processes with such a name have. */
  public long hiddenThreads(String program, String thread) {
    return hidden.stream()
        .filter(process -> read(process.resolve("comm")).strip().matches(program))
        .flatMap(process -> list(process.resolve("task")).stream())
        .filter(task -> read(task.resolve("comm")).strip().equals(thread))
        .count();
  }

  private static List<Path> list(Path folder) {
    try {
      return MoreFiles.listFiles(folder);
    } catch (IOException | DirectoryIteratorException goneOrHidden) {
      return List.of();
    }
  }

  private static String lastOf(Path path) {
    return String.valueOf(path.getFileName());
  }
}
