package waves.agent.libvirt;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import waves.agent.hypervisor.Compatibility.Way;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.RealPath;

/**
 * A path that a snapshot or the next boot would write, and at which the source has no file. A file
 * of that name at the destination is not the guest's, and may be another guest's disk.
 */
record NoSuchFile(String path) implements Need {
  /** False if its storage does not answer. */
  static boolean isAbsent(String path) {
    Path file = RealPath.parse(path);
    return StorageProbe.answers(file) && Files.notExists(file);
  }

  @Override
  public String words() {
    return "no file at " + path;
  }

  @Override
  public int format() {
    return 3;
  }

  @Override
  public Way way() {
    return Way.OUT;
  }

  @Override
  public Optional<String> objection(Host host) {
    return isAbsent(path)
        ? Optional.empty()
        : Optional.of(
            "it has a file %s, which the guest's stored definition or one of its snapshots names, but which is gone at its source. Take it out of the definition, or delete that snapshot"
                .formatted(path));
  }
}
