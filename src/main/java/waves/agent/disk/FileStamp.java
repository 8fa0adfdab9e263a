package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;

/**
 * Equal for as long as a path leads to the same file, and nobody has written it. It leaves out the
 * time of the last change, which libvirt moves whenever it gives a file another owner.
 */
record FileStamp(long device, long inode, long lengthBytes, FileTime written) {
  static FileStamp of(Path file) throws IOException {
    Map<String, Object> found = Files.readAttributes(file, "unix:dev,ino,size,lastModifiedTime");
    return new FileStamp(
        (long) requireNonNull(found.get("dev")),
        (long) requireNonNull(found.get("ino")),
        (long) requireNonNull(found.get("size")),
        (FileTime) requireNonNull(found.get("lastModifiedTime")));
  }

  /** For a file that is being written: equal for as long as it is the same file. */
  FileStamp identity() {
    return new FileStamp(device, inode, 0, FileTime.fromMillis(0));
  }
}
