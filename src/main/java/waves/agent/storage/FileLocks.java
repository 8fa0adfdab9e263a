package waves.agent.storage;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The file locks of this host's processes. QEMU and its tools lock a few bytes of each image that
 * they open, and reading the kernel's table needs no access to the image or the process.
 */
public record FileLocks(Set<Lock> locks) {
  private static final Pattern LINE =
      Pattern.compile(" (\\p{XDigit}+):(\\p{XDigit}+):(\\d+) (\\d+) (\\d+|EOF)");

  /**
   * A locked range of bytes, with both ends included.
   *
   * @param file see {@link #nameOf}
   */
  record Lock(String file, long first, long last) {
    private static Lock parse(MatchResult line) {
      return new Lock(
          Integer.parseInt(line.group(1), 16)
              + ":"
              + Integer.parseInt(line.group(2), 16)
              + ":"
              + line.group(3),
          Long.parseLong(line.group(4)),
          line.group(5).equals("EOF") ? Long.MAX_VALUE : Long.parseLong(line.group(5)));
    }
  }

  /** The kernel can skip a line if another lock ends while it is read, so it is read thrice. */
  public static FileLocks read() throws IOException {
    var lines = new StringBuilder();
    for (int i = 0; i < 3; i++) {
      lines.append(Files.readString(Path.of("/proc/locks")));
    }
    return new FileLocks(LINE.matcher(lines).results().map(Lock::parse).collect(toSet()));
  }

  /**
   * How the table names a file: by its inode and the device of its mount. On btrfs, {@code stat}
   * gives the device of the subvolume instead. Two subvolumes can share an inode number, so there a
   * file may seem locked when it is not, but never the reverse.
   */
  public static String nameOf(Path file) throws IOException {
    long inode = (long) Files.getAttribute(file, "unix:ino");
    return Mounts.OWN.of(RealPath.of(RealPath.text(file))).device()
        + ":"
        + Long.toUnsignedString(inode);
  }

  /** Whether any byte of a regular file is locked. A symbolic link has no locks of its own. */
  public boolean has(Path file) throws IOException {
    return !Files.isSymbolicLink(file)
        && hasInode((long) Files.getAttribute(file, "unix:ino", LinkOption.NOFOLLOW_LINKS))
        && has(nameOf(file));
  }

  /** {@code name} is from {@link #nameOf}. */
  public boolean has(String name) {
    return locks.stream().anyMatch(lock -> lock.file.equals(name));
  }

  /** Spares a long list of unlocked files a reading of the mount table for each. */
  private boolean hasInode(long inode) {
    String end = ":" + Long.toUnsignedString(inode);
    return locks.stream().anyMatch(lock -> lock.file.endsWith(end));
  }

  /** The files in which this byte is locked, each as {@link #nameOf} gives it. */
  public Set<String> filesLockedAt(long position) {
    return locks.stream()
        .filter(lock -> lock.first <= position && position <= lock.last)
        .map(Lock::file)
        .collect(toSet());
  }
}
