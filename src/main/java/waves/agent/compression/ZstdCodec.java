package waves.agent.compression;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Makes each batch one zstd frame, with a checksum. */
public final class ZstdCodec implements Codec {
  private static final int USUAL_WINDOW_LOG = 21;

  private boolean begun;

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setChecksum(true);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

  @Override
  public void compress(ByteBuffer from, ByteBuffer to, Effort effort) {
    int level = effort.zstdLevel;
    compressor.setLevel(Trial.LEVEL == 0 ? level : Trial.LEVEL);
    if (Trial.WINDOW_LOG == 0) {
      compressor.compress(to, from);
      return;
    }
    if (!begun && Trial.WINDOW_LOG > USUAL_WINDOW_LOG) {
      compressor.setLong(Trial.WINDOW_LOG);
    }
    begun = true;
    boolean flushed = false;
    while (!flushed) {
      flushed = compressor.compressDirectByteBufferStream(to, from, EndDirective.FLUSH);
    }
  }

  @Override
  public void decompress(ByteBuffer from, ByteBuffer to) throws IOException {
    try {
      if (Trial.WINDOW_LOG == 0) {
        decompressor.decompress(to, from);
      }
      while (from.hasRemaining()) {
        decompressor.decompressDirectByteBufferStream(to, from);
      }
    } catch (ZstdException e) {
      throw new IOException("a compressed batch is damaged or too large: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    compressor.close();
    decompressor.close();
  }
}
