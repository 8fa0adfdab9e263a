package waves.agent.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.control.proto.OfferedFile;

/**
 * A copy that an arriving guest opens.
 *
 * @param from the path of the top image at the source
 * @param file set if it was copied byte for byte. Any other copy has all that the guest can read,
 *     and no backing image
 */
public record MovedDisk(
    String from,
    Path to,
    String format,
    long sizeBytes,
    DiskAddress address,
    @Nullable OfferedFile file) {
  /** A flattened copy that is a file. */
  public MovedDisk(String from, Path to, String format, long sizeBytes) {
    this(from, to, format, sizeBytes, DiskAddress.ofPath(to.toString()), null);
  }

  static MovedDisk of(OfferedFile file, Path to) {
    return new MovedDisk(
        file.getPath(), to, file.getFormat(), 0, DiskAddress.ofPath(to.toString()), file);
  }

  /** Makes the header of this disk's copy name its backing image as it lies on this host. */
  void fitHeader(SparseFile copy, List<MovedDisk> all) throws IOException {
    if (file != null && format.equals("qcow2")) {
      String backing = file.getBacking();
      Qcow2Header.rebase(
          copy,
          to,
          all.stream()
              .filter(lower -> lower.file != null && lower.from.equals(backing))
              .map(lower -> new Qcow2Header.Backing(lower.to.toString(), lower.format))
              .findFirst()
              .orElse(new Qcow2Header.Backing(backing, "")));
    }
  }

  MovedDisk at(DiskAddress found) {
    return new MovedDisk(from, to, format, sizeBytes, found, file);
  }
}
