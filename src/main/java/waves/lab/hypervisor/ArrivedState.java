package waves.lab.hypervisor;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The state of a guest that has arrived whole: its last run, its memory, and whether it is paused.
 */
record ArrivedState(long run, long checksum, boolean paused) {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MISSING = -1;

  /** Reads a stream to its end, and checks the memory that results against the source's. */
  static ArrivedState read(InputStream stream, Paging paging) throws IOException {
    var crc = new CRC32C();
    var in =
        new DataInputStream(
            new CheckedInputStream(new BufferedInputStream(stream, BUFFER_BYTES), crc));
    int[] versions = new int[paging.pages()];
    Arrays.fill(versions, MISSING);
    int missing = versions.length;
    long changes = 0;
    byte[] rest = new byte[paging.realBytes() - Paging.HEAD_BYTES];
    for (long record = 0; ; record++) {
      long head = in.readLong() ^ Paging.mask(record);
      int page = (int) (head >> Integer.SIZE);
      if (page == Paging.END) {
        break;
      }
      if (page < 0 || page >= versions.length) {
        throw new IOException("the guest has no page " + page);
      }
      in.readFully(rest);
      if (versions[page] == MISSING) {
        missing--;
      } else {
        changes -= Paging.checksum(page, versions[page]);
      }
      versions[page] = (int) head;
      changes += Paging.checksum(page, versions[page]);
    }
    long run = in.readLong();
    var state = new ArrivedState(run < 0 ? ~run : run, in.readLong() + changes, run < 0);
    long expected = in.readLong();
    if ((int) crc.getValue() != in.readInt()) {
      throw new IOException("the stream was damaged");
    }
    if (missing > 0 || state.checksum() != expected) {
      throw new IOException("the memory differs from the source's");
    }
    return state;
  }
}
