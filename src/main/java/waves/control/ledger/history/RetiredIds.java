package waves.control.ledger.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids of the commands that have left the history, as hashes of eight bytes. Ids are free text
 * and have no order, so only keeping them all tells a late repeat from a new command.
 */
public final class RetiredIds {
  /** A snapshot shares the blocks, so taking one does not cost a step for each id. */
  private static final int BLOCK_BYTES = 8 << 10;

  private final List<ByteString> blocks = new ArrayList<>();
  private final LongSet hashes = new LongOpenHashSet();

  public boolean contains(String commandId) {
    return hashes.contains(hash(commandId));
  }

  void add(String commandId) {
    long hash = hash(commandId);
    if (hashes.add(hash)) {
      boolean hasRoom = !blocks.isEmpty() && blocks.getLast().size() < BLOCK_BYTES;
      ByteString block = hasRoom ? blocks.removeLast() : ByteString.EMPTY;
      blocks.add(block.concat(ByteString.copyFrom(Longs.toByteArray(hash))));
    }
  }

  public List<ByteString> save() {
    return List.copyOf(blocks);
  }

  public void restore(List<ByteString> saved) {
    for (ByteString block : saved) {
      blocks.add(block);
      for (LongBuffer longs = block.asReadOnlyByteBuffer().asLongBuffer(); longs.hasRemaining(); ) {
        hashes.add(longs.get());
      }
    }
  }

  private static long hash(String commandId) {
    return Hashing.sha256().hashString(commandId, UTF_8).asLong();
  }
}
