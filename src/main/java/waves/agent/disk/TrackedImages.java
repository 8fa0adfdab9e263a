package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@link TrackedImage}s of one guest. Its streams use them one after another. */
final class TrackedImages {
  private final Map<String, TrackedImage> byPath = new HashMap<>();

  /** Whether a stream can go on from one of the checkpoints that QEMU still has. */
  synchronized boolean cover(List<Drive> drives) {
    return drives.stream()
        .filter(Drive::isTrackedByItsTables)
        .allMatch(drive -> byPath.containsKey(drive.disk().getPath()));
  }

  synchronized TrackedImage of(Drive drive) {
    return requireNonNull(byPath.get(drive.disk().getPath()));
  }

  /** Drops all tracking, and begins anew. */
  WriteTracker begin(Exports exports, List<Drive> drives) throws IOException {
    forget();
    Bitmaps bitmaps = Bitmaps.begin(exports, drives);
    for (Drive drive : drives) {
      if (drive.isTrackedByItsTables()) {
        exports.flush(drive);
        put(drive, new TrackedImage(drive));
      }
    }
    return with(bitmaps);
  }

  private synchronized void put(Drive drive, TrackedImage image) {
    byPath.put(drive.disk().getPath(), image);
  }

  synchronized WriteTracker resume(Exports exports, List<Drive> drives, Checkpoint from)
      throws IOException {
    byPath.values().forEach(image -> image.resumeFrom(from));
    return with(Bitmaps.resume(exports.qmp(), drives, from));
  }

  synchronized void forget() throws IOException {
    List<TrackedImage> all = List.copyOf(byPath.values());
    byPath.clear();
    for (TrackedImage image : all) {
      image.close();
    }
  }

  private synchronized WriteTracker with(Bitmaps bitmaps) {
    return new Tracker(bitmaps, List.copyOf(byPath.values()));
  }

  private record Tracker(WriteTracker bitmaps, List<TrackedImage> images) implements WriteTracker {
    @Override
    public long dirtyBytes() throws IOException {
      long bytes = bitmaps.dirtyBytes();
      for (TrackedImage image : images) {
        bytes += image.unsentBytes();
      }
      return bytes;
    }

    @Override
    public long rotate() throws IOException {
      return bitmaps.rotate();
    }

    @Override
    public void putOff(long round, Drive drive) throws IOException {
      bitmaps.putOff(round, drive);
    }

    @Override
    public void add(Checkpoint point) throws IOException {
      bitmaps.add(point);
      images.forEach(image -> image.announced(point));
    }

    @Override
    public void keepOnly(List<Checkpoint> points) throws IOException {
      bitmaps.keepOnly(points);
      images.forEach(image -> image.flushed(points.getFirst()));
    }
  }
}
