package waves.agent.compression;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import waves.site.Limits;

/**
 * What all the streams to and from a host share for compression. Sizes are in real bytes. See
 * {@code journal/compression-stage.md} for how they were chosen.
 */
public final class CompressionStage {
  private static final int LEAST_BATCH_BYTES = 128 << 10;
  private static final int MOST_BATCH_BYTES = 2 << 20;

  /**
   * A batch has costs of its own, in bytes and in waking threads, that no scale makes smaller. So
   * it may stand for this many times as much memory, and has at least half a kilobyte.
   */
  private static final int MOST_COARSENESS = 4;

  private static final int MOST_DIVISOR = 256;

  private static final int BATCHES_A_SAMPLE = 2;

  /**
   * How some memory compressed.
   *
   * @param packed the share of its bytes that was left
   * @param coreBytesPerS modelled bytes that one core compressed a second
   */
  public record Sample(double packed, double coreBytesPerS) {}

  private final int scale;
  private final int divisor;
  private final CompressionCores cores = new CompressionCores(Limits.USUAL_MIGRATION_CORES);
  private final Demands demands = new Demands();
  private final Buffers buffers;

  /** One real byte stands for {@code scale} modelled ones. */
  public CompressionStage(int scale) {
    this.scale = scale;
    divisor = Math.clamp(scale / MOST_COARSENESS, 1, MOST_DIVISOR);
    buffers = new Buffers(leastBatchBytes());
  }

  /** How many modelled bytes a real one stands for. */
  public int scale() {
    return scale;
  }

  public CompressionCores cores() {
    return cores;
  }

  /** One for each outgoing stream. */
  public EffortChooser newChooser() {
    return new EffortChooser(cores, demands);
  }

  public Buffers buffers() {
    return buffers;
  }

  /** The size of a batch that a stopped guest may have to wait for. */
  public int leastBatchBytes() {
    return LEAST_BATCH_BYTES / divisor;
  }

  /** No batch is larger, before or after it is compressed. */
  public int mostBatchBytes() {
    return MOST_BATCH_BYTES / divisor;
  }

  public int sampleBytes() {
    return BATCHES_A_SAMPLE * mostBatchBytes();
  }

  /** Compresses some pages as a stream would, on one of the cores. */
  public Sample sample(byte[] pages, Supplier<Codec> codecs) throws IOException {
    return CompressionJob.start(() -> measure(pages, codecs), cores.queue(() -> false)).await();
  }

  private Sample measure(byte[] pages, Supplier<Codec> codecs) throws IOException {
    ByteBuffer from = buffers.take(mostBatchBytes());
    ByteBuffer to = buffers.take(mostBatchBytes());
    try (Codec codec = codecs.get()) {
      long leftBytes = 0;
      long nanos = 0;
      for (int at = 0; at < pages.length; at += mostBatchBytes()) {
        int length = Math.min(mostBatchBytes(), pages.length - at);
        from.clear().put(pages, at, length).flip();
        long beganNanos = System.nanoTime();
        codec.compress(from, to.clear(), Effort.USUAL);
        nanos += System.nanoTime() - beganNanos;
        leftBytes += Math.min(length, to.position());
      }
      return new Sample((double) leftBytes / pages.length, 1e9 * scale * pages.length / nanos);
    } finally {
      buffers.giveBack(from);
      buffers.giveBack(to);
    }
  }
}
