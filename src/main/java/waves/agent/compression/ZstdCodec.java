package waves.agent.compression;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Makes each batch one zstd frame, with a checksum. */
public final class ZstdCodec implements Codec {
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setChecksum(true);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();

  @Override
  public void compress(ByteBuffer from, ByteBuffer to, Effort effort) {
    compressor.setLevel(effort.zstdLevel).compress(to, from);
  }

  @Override
  public void decompress(ByteBuffer from, ByteBuffer to) throws IOException {
    try {
      decompressor.decompress(to, from);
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
