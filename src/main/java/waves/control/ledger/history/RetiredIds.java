package waves.control.ledger.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static waves.control.ledger.tables.NotLogged.Reason.INDEX;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.LongBuffer;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.tables.NotLogged;
import waves.control.ledger.tables.RowCodec;
import waves.control.ledger.tables.RowTable;
import waves.control.ledger.tables.Tables;
import waves.control.proto.TableName;

/**
 * The ids of the commands that have left the history, as hashes of eight bytes. Ids are free text
 * and have no order, so only keeping them all tells a late repeat from a new command.
 */
public final class RetiredIds {
  /** Each new id logs its block again, and a snapshot takes a step for each block. */
  private static final int BLOCK_BYTES = 512;

  /** By their places, from 0. */
  private final RowTable<Long, ByteString> blocks;

  @NotLogged(INDEX)
  private final LongSet hashes = new LongOpenHashSet();

  RetiredIds(Tables tables) {
    blocks = tables.logged(TableName.RETIRED_IDS, new TreeMap<>(), RowCodec.LONG, RowCodec.BYTES);
    blocks.indexedBy((old, next) -> {
      forEachHash(old, hashes::remove);
      forEachHash(next, hashes::add);
    });
  }

  public boolean contains(String commandId) {
    return hashes.contains(hash(commandId));
  }

  void add(String commandId) {
    long hash = hash(commandId);
    if (!hashes.contains(hash)) {
      long last = blocks.size() - 1L;
      long place = last >= 0 && blocks.get(last).size() < BLOCK_BYTES ? last : last + 1;
      ByteString block = requireNonNullElse(blocks.find(place), ByteString.EMPTY);
      blocks.put(place, block.concat(ByteString.copyFrom(Longs.toByteArray(hash))));
    }
  }

  public List<ByteString> save() {
    return List.copyOf(blocks.values());
  }

  public void restore(List<ByteString> saved) {
    saved.forEach(block -> blocks.put((long) blocks.size(), block));
  }

  private static void forEachHash(@Nullable ByteString block, LongConsumer action) {
    LongBuffer longs =
        requireNonNullElse(block, ByteString.EMPTY).asReadOnlyByteBuffer().asLongBuffer();
    while (longs.hasRemaining()) {
      action.accept(longs.get());
    }
  }

  private static long hash(String commandId) {
    return Hashing.sha256().hashString(commandId, UTF_8).asLong();
  }
}
