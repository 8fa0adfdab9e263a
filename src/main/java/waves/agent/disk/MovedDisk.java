package waves.agent.disk;

import java.nio.file.Path;

/**
 * A copy that an arriving guest opens. It has all that the guest can read, and no backing image.
 *
 * @param from the path of the top image at the source
 */
public record MovedDisk(String from, Path to, String format, long sizeBytes, DiskAddress address) {
  /** A copy that is a file. */
  public MovedDisk(String from, Path to, String format, long sizeBytes) {
    this(from, to, format, sizeBytes, DiskAddress.ofPath(to.toString()));
  }
}
