package waves.lab.hypervisor;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Makes the real bytes of pages, which compress to a given share: noise, and then zeros. Only a
 * page's head has a meaning.
 */
final class PageBytes {
  /** What zstd spends on a page's zeros. */
  private static final double ZEROS_COST_BYTES = 1.5;

  private final SplittableRandom random;
  private double owedBytes;

  PageBytes() {
    random = new SplittableRandom();
  }

  /** Makes the same bytes for the same seed. */
  PageBytes(long seed) {
    random = new SplittableRandom(seed);
    owedBytes = random.nextDouble();
  }

  /** Fills a span of a heap buffer, and leaves room for the head at its start. */
  void fill(ByteBuffer page, int from, int length, double packed) {
    double wanted = packed < 1 ? packed * length - ZEROS_COST_BYTES + owedBytes : length;
    owedBytes = wanted - Math.floor(wanted);
    int noiseEnd = from + (int) Math.clamp(wanted, Paging.HEAD_BYTES, length);
    for (int at = from; at < noiseEnd; at += Long.BYTES) {
      page.putLong(Math.min(at, from + length - Long.BYTES), random.nextLong());
    }
    Arrays.fill(page.array(), noiseEnd, from + length, (byte) 0);
  }
}
