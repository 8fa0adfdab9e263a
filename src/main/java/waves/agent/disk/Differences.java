package waves.agent.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import waves.agent.disk.Nbd.Extent;

/**
 * Finds the pieces of a disk that differ from their copy, and narrows those down to pages, since a
 * guest's scattered writes would otherwise send 16 times their size. It goes by two steps, because
 * 16 hashes would cost a fifth of the one page that they may find. See {@code
 * journal/ceph-moves.md}.
 */
final class Differences {
  private static final int[] STEP_BYTES = {4 * Nbd.PAGE_BYTES, Nbd.PAGE_BYTES};
  private static final int SAMPLED_PIECES = 16;

  /** If this share of the sampled pages differs, the few others are not worth two more readings. */
  private static final double DENSE_SHARE = 0.95;

  /** Sends the hashes of some extents, and returns those that the destination found to differ. */
  interface Comparison {
    List<Extent> differing(List<Extent> extents) throws IOException;
  }

  /** Whether nearly all of the last batch differed, as where a clone has data of its own. */
  private boolean wasDense;

  /** The parts of a batch that must be sent. While batches are dense, only samples are hashed. */
  List<Extent> within(List<Extent> batch, Comparison comparison) throws IOException {
    if (wasDense && areDense(cut(batch, Nbd.PIECE_BYTES), comparison)) {
      return batch;
    }
    List<Extent> differing = comparison.differing(batch);
    wasDense = areDense(differing, comparison);
    for (int i = 0; !wasDense && !differing.isEmpty() && i < STEP_BYTES.length; i++) {
      differing = comparison.differing(cut(differing, STEP_BYTES[i]));
    }
    return differing;
  }

  private static boolean areDense(List<Extent> pieces, Comparison comparison) throws IOException {
    if (pieces.size() < 2 * SAMPLED_PIECES) {
      return false;
    }
    List<Extent> pages =
        cut(
            IntStream.range(0, SAMPLED_PIECES)
                .mapToObj(i -> pieces.get(i * pieces.size() / SAMPLED_PIECES))
                .toList(),
            Nbd.PAGE_BYTES);
    return comparison.differing(pages).size() >= DENSE_SHARE * pages.size();
  }

  private static List<Extent> cut(List<Extent> extents, int bytes) {
    List<Extent> parts = new ArrayList<>();
    for (Extent extent : extents) {
      for (long at = extent.offset(); at < extent.end(); at += bytes) {
        parts.add(new Extent(at, Math.min(bytes, extent.end() - at)));
      }
    }
    return parts;
  }
}
