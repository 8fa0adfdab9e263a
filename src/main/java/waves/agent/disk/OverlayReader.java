package waves.agent.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;

/**
 * Reads a {@code -drive} that has a backing image. With {@code copy-on-read}, QEMU stores all that
 * is read in the top image, and no query shows that option. So one sector is tried, and if it is
 * stored, the rest of the backing image is read at its own node.
 */
final class OverlayReader implements Closeable {
  private static final int SECTOR_BYTES = 512;

  private final Nbd top;
  private final Workers.Call<Nbd> openBacking;
  private boolean tried;
  private @Nullable Nbd backing;

  /** {@code top} marks {@link Nbd#OWN_BLOCKS}. */
  OverlayReader(Nbd top, Workers.Call<Nbd> openBacking) {
    this.top = top;
    this.openBacking = openBacking;
  }

  /** What the guest writes after a look at its blocks is sent again in the next round. */
  void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
    if (tried && backing == null) {
      top.read(extents, reader);
      return;
    }
    for (Extent extent : extents) {
      for (long at = extent.offset(); at < extent.end(); ) {
        Nbd.Status stretch = top.status(at, extent.end());
        for (Extent own : stretch.marked()) {
          readBeneath(at, own.offset(), reader);
          top.read(List.of(own), reader);
          at = own.end();
        }
        readBeneath(at, stretch.end(), reader);
        at = stretch.end();
      }
    }
  }

  private void readBeneath(long from, long to, Nbd.Reader reader) throws IOException {
    if (!tried && from < to) {
      tried = true;
      top.read(from, ByteBuffer.allocate(SECTOR_BYTES));
      if (!top.status(from, from + SECTOR_BYTES).marked().isEmpty()) {
        backing = openBacking.run();
      }
    }
    (backing == null ? top : backing).read(List.of(new Extent(from, to - from)), reader);
  }

  @Override
  public void close() {
    top.disconnect();
    if (backing != null) {
      backing.disconnect();
    }
  }
}
