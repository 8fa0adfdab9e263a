package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.Job;
import waves.agent.reference.ReferenceFormat.Digest;
import waves.control.proto.DiskMatch;

/** Looks some of a guest's pages up and hashes them, as a stream would, on one of the cores. */
public final class DiskSample {
  private DiskSample() {}

  public static DiskMatch measure(
      byte[] pages, BlockTable table, CompressionStage stage, Supplier<Codec> codecs)
      throws IOException {
    var others = new ByteArrayOutputStream(pages.length);
    double tookS =
        Job.start(() -> sift(pages, table, others), stage.cores().queue(() -> false)).await();
    return DiskMatch.newBuilder()
        .setOnDisk(1 - (double) others.size() / pages.length)
        .setPackedRest(others.size() == 0 ? 1 : stage.sample(others.toByteArray(), codecs).packed())
        .setHashBytesPerS(pages.length / tookS * stage.scale())
        .build();
  }

  /** Gathers the pages that the index lacks, and returns the seconds that it took. */
  private static double sift(byte[] pages, BlockTable table, ByteArrayOutputStream others) {
    var hasher = new PageHasher(new Digest(0, 0));
    var bytes = ByteBuffer.wrap(pages);
    int[] starts = IntStream.range(0, pages.length / PAGE_BYTES).map(i -> i * PAGE_BYTES).toArray();
    long beganNanos = System.nanoTime();
    long[] blocks = table.find(bytes, starts);
    for (int i = 0; i < starts.length; i++) {
      if (blocks[i] == BlockTable.NONE) {
        others.write(pages, starts[i], PAGE_BYTES);
      } else {
        var _ = hasher.digest(bytes, starts[i]);
      }
    }
    others.write(pages, starts.length * PAGE_BYTES, pages.length % PAGE_BYTES);
    return (double) Math.max(1, System.nanoTime() - beganNanos) / 1e9;
  }
}
