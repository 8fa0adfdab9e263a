package waves.agent.disk;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;
import waves.agent.storage.RealPath;

/**
 * A {@link Belonging} at its source. The agent reads the file itself, because QEMU will not export
 * the file beneath an image that it has open. So an encrypted image is read as ciphertext.
 */
final class OriginalFile implements Original {
  /** Whatever is added to the file after this was read is in the next round. */
  final long lengthBytes;

  private final SparseFile file;
  private final @Nullable Nbd marks;
  private final boolean bypassesCache;

  /**
   * @param marks tells the blocks of a round, or null to send all data. This then owns it
   * @param bypassesCache QEMU writes the file past the page cache, which may then be stale
   */
  OriginalFile(Belonging original, @Nullable Nbd marks, boolean bypassesCache) throws IOException {
    this.marks = marks;
    this.bypassesCache = bypassesCache;
    file = SparseFile.toRead(RealPath.parse(original.path()));
    lengthBytes = file.length();
  }

  @Override
  public Nbd.Status status(long from, long to) throws IOException {
    long end = Math.min(lengthBytes, marks == null ? lengthBytes : marks.sizeBytes());
    if (from >= end) {
      return new Nbd.Status(List.of(), to);
    }
    return marks == null ? file.status(from, end) : marks.status(from, end);
  }

  @Override
  public void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
    for (Extent extent : bypassesCache ? extents : List.<Extent>of()) {
      file.dropCache(extent);
    }
    file.read(extents, reader);
  }

  @Override
  public void close() throws IOException {
    if (marks != null) {
      marks.disconnect();
    }
    file.close();
  }
}
