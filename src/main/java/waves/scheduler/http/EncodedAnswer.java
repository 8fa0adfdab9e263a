package waves.scheduler.http;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * An answer's bytes, from when it is built until its reader has taken it. A large one is compressed
 * as it is written, so its text is never in the heap, and a slow reader holds a small part of it.
 *
 * @param plainBytes its length when it is not compressed
 */
record EncodedAnswer(ByteString bytes, boolean gzipped, long plainBytes) {
  static final String GZIP = "gzip";

  private static final int MOST_PLAIN_BYTES = 256 << 10;
  private static final int BUFFER_BYTES = 32 << 10;

  /** Writes an answer. */
  @FunctionalInterface
  interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  static EncodedAnswer of(Writer writer) throws IOException {
    var packer = new Packer();
    var counted = new CountingOutputStream(packer);
    try (counted) {
      writer.writeTo(counted);
    }
    return new EncodedAnswer(packer.kept.toByteString(), packer.gzip != null, counted.getCount());
  }

  /** The leader's answer to a read that a follower has forwarded. */
  static EncodedAnswer of(HttpResponse<byte[]> response) {
    byte[] body = response.body();
    if (!response.headers().allValues("Content-Encoding").contains(GZIP)) {
      return plain(body);
    }
    // The gzip format ends with the length of the text.
    int length = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).getInt(body.length - 4);
    return new EncodedAnswer(ByteString.copyFrom(body), true, Integer.toUnsignedLong(length));
  }

  static EncodedAnswer plain(byte[] body) {
    return new EncodedAnswer(ByteString.copyFrom(body), false, body.length);
  }

  void writePlainTo(OutputStream out) throws IOException {
    try (InputStream in =
        gzipped ? new GZIPInputStream(bytes.newInput(), BUFFER_BYTES) : bytes.newInput()) {
      in.transferTo(out);
    }
  }

  /** Keeps what it is given, and goes over to compressing it once it is large. */
  private static final class Packer extends OutputStream {
    final ByteString.Output kept = ByteString.newOutput();
    @Nullable OutputStream gzip;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] more, int from, int length) throws IOException {
      if (gzip == null && kept.size() + length > MOST_PLAIN_BYTES) {
        ByteString head = kept.toByteString();
        kept.reset();
        gzip = new QuickGzip(kept);
        head.writeTo(gzip);
      }
      (gzip == null ? kept : gzip).write(more, from, length);
    }

    @Override
    public void close() throws IOException {
      if (gzip != null) {
        gzip.close();
      }
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
