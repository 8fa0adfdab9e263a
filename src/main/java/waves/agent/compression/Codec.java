package waves.agent.compression;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Compresses and decompresses batches, each by itself, on one thread at a time. Each call takes all
 * that remains in one direct buffer and adds the result to another.
 */
public interface Codec extends AutoCloseable {
  void compress(ByteBuffer from, ByteBuffer to, Effort effort) throws IOException;

  /** Throws if the batch is damaged, or its memory does not fit. */
  void decompress(ByteBuffer from, ByteBuffer to) throws IOException;

  @Override
  void close();
}
