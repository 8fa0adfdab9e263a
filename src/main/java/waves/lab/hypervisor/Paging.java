package waves.lab.hypervisor;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/**
 * How a guest's memory is cut into pages, and how they look in a stream. Pages are larger than a
 * real machine's, to be cheap, yet small beside a final copy.
 *
 * <p>A page is a head, which is its index and its version under a {@link #mask}, and {@link
 * PageBytes} up to {@code realBytes}. The stream ends with {@link #END}, the guest's run, its
 * checksums at the start and at the stop, and a CRC of the stream.
 *
 * @param scale modelled bytes in a real one
 */
record Paging(int pages, int realBytes, double scale) {
  static final int HEAD_BYTES = 2 * Integer.BYTES;
  static final int END = -1;
  static final int END_BYTES = HEAD_BYTES + Integer.BYTES + 3 * Long.BYTES;
  private static final long PAGES_WANTED = 1 << 14;
  private static final long MIN_PAGE_BYTES = 16 << 10;
  private static final long MAX_PAGE_BYTES = 128 << 10;

  static Paging of(long memoryBytes, double scale) {
    long wanted = Math.clamp(memoryBytes / PAGES_WANTED, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    int realBytes = (int) Math.max(HEAD_BYTES, wanted / scale);
    return new Paging(
        (int) Math.max(1, Math.ceil(memoryBytes / (realBytes * scale))), realBytes, scale);
  }

  double pageBytes() {
    return realBytes * scale;
  }

  /** The head of a stream's nth record. */
  static long head(int page, int version, long record) {
    return ((long) page << Integer.SIZE | version) ^ mask(record);
  }

  /** Makes the head of a stream's nth record look like noise, so that it never compresses. */
  static long mask(long record) {
    return new SplittableRandom(record).nextLong();
  }

  /** What a page adds to the checksum of the memory, beyond what it did when the copy began. */
  static long checksum(int page, int version) {
    return version == 0 ? 0 : HashCommon.murmurHash3((long) page << Integer.SIZE | version);
  }
}
