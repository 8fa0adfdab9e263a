package waves.agent.disk;

import java.util.List;
import waves.agent.kinds.Trait;
import waves.agent.storage.Disk;

/**
 * A disk that a shut-off guest would write, as its definition and its images' headers give it.
 *
 * @param name what its QEMU would call the device. A transfer goes by that name, so its seed is
 *     still of use once the guest has been started or shut down
 * @param chain from the top image down
 * @param traits all that its guest's definition, its snapshots and its chain say of it
 */
public record StoredDrive(String name, List<Image> chain, List<Trait> traits) {
  /** One image, with the format in which QEMU would open it. */
  public record Image(Disk file, String format) {}

  Disk top() {
    return chain.getFirst().file;
  }
}
