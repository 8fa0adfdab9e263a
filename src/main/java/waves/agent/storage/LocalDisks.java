package waves.agent.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * Decides which images below a host's folder of local disks are its own. A share can be mounted
 * there at any time, and its images stay where they are when their guests leave.
 */
public record LocalDisks(Mounts mounts, Path folder) {
  /** Where libvirt keeps images, which {@code waves join} takes for the folder unasked. */
  public static final Path DEFAULT_FOLDER = Path.of("/var/lib/libvirt/images");

  /**
   * Whether a path that begins with the folder is on a local file system, or on that of a folder
   * which the operator has named. The image is not touched, since its share may hang.
   */
  public boolean holds(Path image) {
    Path real = RealPath.followed(RealPath.text(folder));
    try {
      Mounts.Mount mount = mounts.byName(real.resolve(folder.relativize(image)));
      return mount.isLocal() || (real.startsWith(mount.point()) && !folder.equals(DEFAULT_FOLDER));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
