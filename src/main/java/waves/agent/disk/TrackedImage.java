package waves.agent.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;
import waves.agent.storage.RealPath;

/**
 * The pages that the copy of a running guest's qcow2 file may lack. Only the agent knows them, so
 * this outlives a stream, and after the agent's restart the copy is checked by hashes.
 */
final class TrackedImage implements Closeable {
  private final Path path;
  private final boolean bypassesCache;
  private final Qcow2Changes changes;

  private final PageSet unsent = new PageSet();

  /** What was sent after the latest checkpoint, and what before it while that is unconfirmed. */
  private PageSet sent = new PageSet();

  private PageSet announced = new PageSet();
  private @Nullable Checkpoint awaited;

  /** The file as it was just before its tables were last compared. */
  private FileStamp stamp;

  /** The guest's writes must be recorded already, and the image's tables flushed. */
  TrackedImage(Drive drive) throws IOException {
    path = RealPath.parse(drive.disk().getPath());
    bypassesCache = drive.file().bypassesCache();
    stamp = FileStamp.of(path);
    try (var file = SparseFile.toRead(path)) {
      changes = new Qcow2Changes(sourceOf(file, bypassesCache));
    }
  }

  /** See {@link Qcow2Layout#outline}. */
  static long outlineOf(Drive drive) throws IOException {
    try (var file = SparseFile.toRead(RealPath.parse(drive.disk().getPath()))) {
      return new Qcow2Layout(sourceOf(file, drive.file().bypassesCache())).outline();
    }
  }

  private static Qcow2Layout.Source sourceOf(SparseFile file, boolean bypassesCache) {
    return range -> {
      if (bypassesCache) {
        file.dropCache(range);
      }
      var bytes = ByteBuffer.allocate((int) range.length());
      file.read(List.of(range), (_, piece) -> bytes.put(piece));
      return bytes.flip();
    };
  }

  /** Takes in a round's writes. See {@link Qcow2Changes#addTo}. */
  void follow(Nbd writes, boolean isLastRound) throws IOException {
    FileStamp now = FileStamp.of(path);
    try (var file = SparseFile.toRead(path)) {
      changes.addTo(
          unsent, sourceOf(file, bypassesCache), writes::status, writes.sizeBytes(), isLastRound);
    }
    // What an earlier round found beyond the file's end may have been written since.
    long lengthBytes = FileStamp.of(path).lengthBytes();
    unsent.add(new Extent(stamp.lengthBytes(), lengthBytes - stamp.lengthBytes()));
    unsent.cutAt(lengthBytes);
    stamp = now;
  }

  /** At least a page if the file was written, since its guest is not its only writer in QEMU. */
  long unsentBytes() throws IOException {
    return Math.max(unsent.bytes(), FileStamp.of(path).equals(stamp) ? 0 : Nbd.PAGE_BYTES);
  }

  /** The file for one pass: all of it if {@code isWhole}, or else the pages that are unsent. */
  Original over(Original file, boolean isWhole) {
    return new Original() {
      @Override
      public Nbd.Status status(long from, long to) throws IOException {
        return isWhole ? file.status(from, to) : unsent.status(from, to);
      }

      @Override
      public void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
        file.read(
            extents,
            (offset, piece) -> {
              changes.layTablesOver(offset, piece);
              reader.take(offset, piece);
            });
        for (Extent extent : isWhole ? List.<Extent>of() : extents) {
          unsent.remove(extent);
          sent.add(extent);
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  void announced(Checkpoint point) {
    announced.addAll(sent);
    sent = new PageSet();
    awaited = point;
  }

  /** The destination has flushed all that came before this checkpoint. */
  void flushed(Checkpoint point) {
    if (point.equals(awaited)) {
      announced = new PageSet();
    }
  }

  /** For a new stream, whose destination may have lost whatever it had not confirmed. */
  void resumeFrom(Checkpoint point) {
    flushed(point);
    unsent.addAll(announced);
    unsent.addAll(sent);
    announced = new PageSet();
    sent = new PageSet();
  }

  @Override
  public void close() throws IOException {
    changes.close();
  }
}
