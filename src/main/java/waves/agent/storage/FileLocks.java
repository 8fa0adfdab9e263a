package waves.agent.storage;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The files that some process of this host has locked, as QEMU and its tools do with each image
 * that they open. Asking the kernel's table needs no access to the file.
 *
 * @param files each as its device's numbers and its inode
 */
public record FileLocks(Set<String> files) {
  private static final Pattern FILE = Pattern.compile(" (\\p{XDigit}+):(\\p{XDigit}+):(\\d+) ");

  /** The kernel can skip a line if another lock ends while it is read, so it is read thrice. */
  public static FileLocks read() throws IOException {
    var lines = new StringBuilder();
    for (int i = 0; i < 3; i++) {
      lines.append(Files.readString(Path.of("/proc/locks")));
    }
    return new FileLocks(
        FILE.matcher(lines)
            .results()
            .map(file ->
                Integer.parseInt(file.group(1), 16)
                    + ":"
                    + Integer.parseInt(file.group(2), 16)
                    + ":"
                    + file.group(3))
            .collect(toSet()));
  }

  public boolean has(Path file) throws IOException {
    long device = (long) Files.getAttribute(file, "unix:dev", LinkOption.NOFOLLOW_LINKS);
    long inode = (long) Files.getAttribute(file, "unix:ino", LinkOption.NOFOLLOW_LINKS);
    return files.contains(Mounts.numbers(device) + ":" + Long.toUnsignedString(inode));
  }
}
