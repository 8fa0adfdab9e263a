package waves.agent.compression;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * The codecs of one VM's stream or sample: as many as have run at once. No codec ever sees two VMs'
 * memory.
 */
public final class Codecs implements Codec {
  /** A codec keeps the tables of its largest batch, which above this size take megabytes. */
  private static final int LARGE_BYTES = 512 << 10;

  private static final int SMALL_BYTES = LARGE_BYTES / 2;

  private final Supplier<Codec> maker;
  private final ArrayDeque<Codec> idle = new ArrayDeque<>();
  private boolean large;
  private boolean closed;

  /** Unlike those that it makes, it may be called on many threads, and closed meanwhile. */
  public Codecs(Supplier<Codec> maker) {
    this.maker = maker;
  }

  @Override
  public void compress(ByteBuffer from, ByteBuffer to, Effort effort) throws IOException {
    fit(from.remaining());
    Codec codec = take();
    try {
      codec.compress(from, to, effort);
    } finally {
      giveBack(codec);
    }
  }

  @Override
  public void decompress(ByteBuffer from, ByteBuffer to) throws IOException {
    Codec codec = take();
    try {
      codec.decompress(from, to);
    } finally {
      giveBack(codec);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    dropIdle();
  }

  /** A stream's batches shrink near its end, where it may wait long for the rest of its group. */
  private synchronized void fit(int batchBytes) {
    if (large && batchBytes < SMALL_BYTES) {
      dropIdle();
    }
    large = batchBytes >= (large ? SMALL_BYTES : LARGE_BYTES);
  }

  private void dropIdle() {
    idle.forEach(Codec::close);
    idle.clear();
  }

  private synchronized Codec take() throws IOException {
    if (closed) {
      throw new IOException("the stream is closed");
    }
    return idle.isEmpty() ? maker.get() : idle.pop();
  }

  private synchronized void giveBack(Codec codec) {
    if (closed) {
      codec.close();
    } else {
      idle.push(codec);
    }
  }
}
