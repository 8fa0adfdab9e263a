package waves.agent.stream;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.Buffers;

/**
 * A moving span of a stream, in blocks. It uses the one freed last, which is still in the
 * processor's cache. Blocks never pass to another stream, since a late view may still show them.
 */
final class Spool {
  private static final int MOST_BLOCK_BYTES = 256 << 10;
  private static final int LEAST_BLOCKS = 16;
  private static final int LEAST_SPARES = 2;

  private final BufferLimit limit;
  private final int blockBytes;
  private final @Nullable ByteBuffer[] blocks;
  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
  private long firstBlock;
  private int usedBlocks;
  private int countedUsedBlocks;
  private int countedSpares;
  private boolean closed;

  /** It never spans more than the first figure, and seldom more than the second. */
  Spool(int spanBytes, int usualSpanBytes, BufferLimit limit) {
    this.limit = limit;
    blockBytes = Math.clamp(usualSpanBytes / LEAST_BLOCKS, 1, MOST_BLOCK_BYTES);
    blocks = new ByteBuffer[Math.ceilDiv(spanBytes, blockBytes) + 1];
  }

  /** The bytes from an offset on, as many of them as lie in one block. */
  ByteBuffer at(long offset, long mostBytes) {
    int slot = (int) (offset / blockBytes % blocks.length);
    ByteBuffer block = blocks[slot];
    if (block == null) {
      block = spare.isEmpty() ? Buffers.allocate(blockBytes) : spare.pop();
      blocks[slot] = block;
      usedBlocks++;
      count();
    }
    int from = (int) (offset % blockBytes);
    return block.slice(from, Math.clamp(mostBytes, 0, blockBytes - from));
  }

  /** Lets go of everything before an offset. All of it has been used. */
  void release(long offset) {
    for (; firstBlock < offset / blockBytes; firstBlock++) {
      int slot = (int) (firstBlock % blocks.length);
      spare.push(Objects.requireNonNull(blocks[slot]));
      blocks[slot] = null;
      usedBlocks--;
      count();
    }
    while (spare.size() > LEAST_SPARES && limit.hasTooManySpares()) {
      spare.removeLast();
      count();
    }
  }

  /** Uses none of the released blocks again. */
  void dropSpares() {
    spare.clear();
    count();
  }

  /** Its stream has ended, and leaves the limit to others. */
  void close() {
    closed = true;
    dropSpares();
  }

  private void count() {
    int used = closed ? 0 : usedBlocks;
    int spares = closed ? 0 : spare.size();
    limit.add(
        (long) (used - countedUsedBlocks) * blockBytes,
        (long) (spares - countedSpares) * blockBytes);
    countedUsedBlocks = used;
    countedSpares = spares;
  }
}
