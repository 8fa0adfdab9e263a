package waves.agent.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;

/**
 * The destination's comparison of its copies with one batch of the source's hashes. It gathers some
 * hashes before it reads, because network storage is fast only with many reads under way.
 */
final class HashBatch {
  private static final int MOST_GATHERED = 64;

  /** {@code number} counts through the batch. */
  private record Hash(int number, ByteString value) {}

  private final BitSet differing = new BitSet();
  private final List<Extent> extents = new ArrayList<>();
  private final Map<Long, Hash> byOffset = new HashMap<>();
  private @Nullable CopyWriter copy;
  private int count;

  void add(CopyWriter itsCopy, Extent extent, ByteBuffer hash) throws IOException {
    if (extent.length() > Nbd.PIECE_BYTES) {
      throw new ProtocolException("the source sent one hash for more than a piece of a disk");
    } else if (!itsCopy.equals(copy)
        || extents.size() == MOST_GATHERED
        || (!extents.isEmpty() && extent.offset() < extents.getLast().end())) {
      compareGathered();
    }
    copy = itsCopy;
    extents.add(extent);
    differing.set(count);
    byOffset.put(extent.offset(), new Hash(count++, ByteString.copyFrom(hash)));
  }

  /** Returns a bit for each hash, which is set if it differed, and begins the next batch. */
  ByteString end() throws IOException {
    compareGathered();
    ByteString bits = ByteString.copyFrom(differing.toByteArray());
    differing.clear();
    count = 0;
    return bits;
  }

  private void compareGathered() throws IOException {
    if (copy != null) {
      copy.read(
          extents,
          (offset, piece) -> {
            if (byOffset.get(offset) instanceof Hash hash
                && hash.value.equals(ByteString.copyFrom(DiskRecord.hash(piece)))) {
              differing.clear(hash.number);
            }
          });
    }
    extents.clear();
    byOffset.clear();
  }
}
