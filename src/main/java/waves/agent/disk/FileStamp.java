package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import waves.agent.storage.Machine;

/**
 * Equal for as long as a path leads to the same file, and nobody has written it.
 *
 * @param boot the host's. {@code fdatasync} stores a file's data and not its times, so after a
 *     power cut a file can have new data and its old times
 * @param changed unlike the time of a write, no program can set this back. It also moves when the
 *     file gets another owner or link, which then costs a needless check
 */
record FileStamp(
    String boot, long device, long inode, long lengthBytes, FileTime written, FileTime changed) {
  private static final FileTime UNKNOWN = FileTime.fromMillis(0);

  static FileStamp of(Path file) throws IOException {
    Map<String, Object> found =
        Files.readAttributes(file, "unix:dev,ino,size,lastModifiedTime,ctime");
    return new FileStamp(
        Machine.bootId(),
        (long) requireNonNull(found.get("dev")),
        (long) requireNonNull(found.get("ino")),
        (long) requireNonNull(found.get("size")),
        (FileTime) requireNonNull(found.get("lastModifiedTime")),
        (FileTime) requireNonNull(found.get("ctime")));
  }

  /**
   * For a file that is being written: equal for as long as it is the same file, and has the same
   * {@code outline}, which takes the place of its length.
   */
  FileStamp identity(long outline) {
    return new FileStamp(boot, device, inode, outline, UNKNOWN, UNKNOWN);
  }

  /** For a file that only agents write, and to which they add links. */
  FileStamp ignoringLinks() {
    return new FileStamp(boot, device, inode, lengthBytes, written, UNKNOWN);
  }
}
