package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import waves.agent.qemu.QemuCommands;

/**
 * Tracks the writes of a guest that has a network disk, and estimates their amount from QEMU's
 * counters. The bitmaps' own counts come only with a description of every image, for which QEMU
 * reads the storage under its global lock. That would freeze the guest while the storage stalls.
 */
final class CountedWrites implements WriteTracker {
  private final WriteTracker bitmaps;
  private final QemuCommands qmp;
  private final List<String> devices;

  /** What the counters would have shown when the next round was empty. */
  private long emptyAtBytes;

  CountedWrites(WriteTracker bitmaps, QemuCommands qmp, List<Drive> drives) throws IOException {
    this.bitmaps = bitmaps;
    this.qmp = qmp;
    devices = drives.stream().map(drive -> drive.disk().getName()).toList();
    emptyAtBytes = writtenBytes() - bitmaps.dirtyBytes();
  }

  private long writtenBytes() throws IOException {
    long bytes = 0;
    for (JsonNode device : qmp.call("query-blockstats")) {
      if (devices.contains(Drive.name(device))) {
        bytes += device.at("/stats/wr_bytes").asLong() + device.at("/stats/unmap_bytes").asLong();
      }
    }
    return bytes;
  }

  @Override
  public long dirtyBytes() throws IOException {
    return bitmaps.dirtyBytes();
  }

  /** It counts a block as often as it was written, and leaves out what no device has written. */
  @Override
  public long estimateDirtyBytes() throws IOException {
    return Math.max(0, writtenBytes() - emptyAtBytes);
  }

  @Override
  public long rotate() throws IOException {
    emptyAtBytes = writtenBytes();
    return bitmaps.rotate();
  }

  @Override
  public void putOff(long round, Drive drive) throws IOException {
    bitmaps.putOff(round, drive);
  }

  @Override
  public void add(Checkpoint point) throws IOException {
    bitmaps.add(point);
  }

  @Override
  public void keepOnly(List<Checkpoint> points) throws IOException {
    bitmaps.keepOnly(points);
  }
}
