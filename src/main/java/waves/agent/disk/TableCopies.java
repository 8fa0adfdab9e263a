package waves.agent.disk;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import waves.agent.disk.Nbd.Extent;

/**
 * The clusters that hold a qcow2 image's tables, as the agent last saw them. They take about 160
 * MiB for each TiB of data, so they are kept in a temporary file that has no name.
 */
final class TableCopies implements Closeable {
  private final int clusterBytes;
  private final FileChannel store;

  /** By each cluster's offset in the image, its place in the store. */
  private Map<Long, Integer> slots = Map.of();

  TableCopies(int clusterBytes) throws IOException {
    this.clusterBytes = clusterBytes;
    store =
        FileChannel.open(Files.createTempFile("waves-tables", ""), READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Zeros if no table lay there. */
  ByteBuffer cluster(long offset) throws IOException {
    return slots.get(offset) instanceof Integer slot
        ? read(slot)
        : ByteBuffer.allocate(clusterBytes);
  }

  /** Overwrites what a piece of the image has of the tables with their copies. */
  void layOver(long offset, ByteBuffer piece) throws IOException {
    long end = offset + piece.remaining();
    for (long at = offset / clusterBytes * clusterBytes; at < end; at += clusterBytes) {
      if (slots.get(at) instanceof Integer slot) {
        long from = Math.max(at, offset);
        int length = (int) (Math.min(end, at + clusterBytes) - from);
        fill(
            piece.slice(piece.position() + (int) (from - offset), length),
            (long) slot * clusterBytes + from - at);
      }
    }
  }

  private ByteBuffer read(int slot) throws IOException {
    var bytes = ByteBuffer.allocate(clusterBytes);
    fill(bytes, (long) slot * clusterBytes);
    return bytes.flip();
  }

  private void fill(ByteBuffer bytes, long position) throws IOException {
    while (bytes.hasRemaining()) {
      if (store.read(bytes, position + bytes.position()) < 0) {
        throw new EOFException("the agent's copy of an image's tables is cut short");
      }
    }
  }

  /** The next set of copies. Until it is {@linkplain #commit committed}, the last one stands. */
  final class Update implements Qcow2Layout.Source {
    /** The pages that differ from the last copies, and the clusters that came or went. */
    final PageSet differing = new PageSet();

    final PageSet cameOrWent = new PageSet();

    private final Qcow2Layout.Source image;
    private final Map<Long, Integer> next = new HashMap<>();
    private final BitSet taken = new BitSet();

    Update(Qcow2Layout.Source image) {
      this.image = image;
      slots.values().forEach(taken::set);
    }

    /** Reads a range of the image, and takes its clusters for tables. */
    @Override
    public ByteBuffer read(Extent range) throws IOException {
      var bytes = ByteBuffer.allocate((int) range.length());
      for (long at = range.offset(); at < range.end(); at = range.offset() + bytes.position()) {
        int within = (int) (at % clusterBytes);
        bytes.put(
            take(at - within).slice(within, Math.min(clusterBytes - within, bytes.remaining())));
      }
      return bytes.flip();
    }

    ByteBuffer take(long offset) throws IOException {
      if (next.get(offset) instanceof Integer slot) {
        return TableCopies.this.read(slot);
      }
      ByteBuffer now = image.read(new Extent(offset, clusterBytes));
      ByteBuffer before = cluster(offset);
      if (!slots.containsKey(offset)) {
        cameOrWent.add(new Extent(offset, clusterBytes));
      } else if (now.equals(before)) {
        keep(offset);
        return now;
      }
      int pageBytes = Math.min(clusterBytes, Nbd.PAGE_BYTES);
      for (int at = 0; at < clusterBytes; at += pageBytes) {
        if (!now.slice(at, pageBytes).equals(before.slice(at, pageBytes))) {
          differing.add(new Extent(offset + at, pageBytes));
        }
      }
      int slot = taken.nextClearBit(0);
      taken.set(slot);
      next.put(offset, slot);
      for (ByteBuffer left = now.duplicate(); left.hasRemaining(); ) {
        store.write(left, (long) slot * clusterBytes + left.position());
      }
      return now;
    }

    /** Takes a table to be as it was. */
    void keep(long offset) {
      if (slots.get(offset) instanceof Integer slot) {
        next.putIfAbsent(offset, slot);
      }
    }

    void commit() {
      Set<Long> kept = next.keySet();
      slots.keySet().stream()
          .filter(offset -> !kept.contains(offset))
          .forEach(offset -> cameOrWent.add(new Extent(offset, clusterBytes)));
      differing.addAll(cameOrWent);
      slots = next;
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
