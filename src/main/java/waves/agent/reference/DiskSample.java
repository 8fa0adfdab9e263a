package waves.agent.reference;

import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionJob;
import waves.agent.compression.CompressionStage;
import waves.agent.hypervisor.GuestMonitoring;
import waves.agent.reference.ReferenceFormat.Digest;
import waves.control.proto.DiskMatch;

/** Looks some of a guest's pages up and hashes them, as a stream would, on one of the cores. */
public final class DiskSample {
  private final BlockTable table;
  private final CompressionStage stage;
  private final Supplier<Codec> codecs;
  private double emptyBytes;
  private double allBytes;
  private double otherBytes;
  private double packedBytes;

  /** The best of the draws, since the first runs before its code is compiled. */
  private double hashBytesPerS;

  public DiskSample(BlockTable table, CompressionStage stage, Supplier<Codec> codecs) {
    this.table = table;
    this.stage = stage;
    this.codecs = codecs;
  }

  public void add(GuestMonitoring.Pages drawn) throws IOException {
    byte[] pages = drawn.filled().toByteArray();
    emptyBytes += (double) drawn.emptyBytes();
    var others = new ByteArrayOutputStream(pages.length);
    double tookS =
        CompressionJob.start(() -> sift(pages, others), stage.cores().queue(() -> false)).await();
    hashBytesPerS = Math.max(hashBytesPerS, pages.length / tookS * stage.scale());
    allBytes += pages.length;
    if (others.size() > 0) {
      otherBytes += others.size();
      packedBytes += others.size() * stage.sample(others.toByteArray(), codecs).packed();
    }
  }

  public DiskMatch match() {
    return DiskMatch.newBuilder()
        .setOnDisk(1 - otherBytes / allBytes)
        .setPackedRest(otherBytes == 0 ? 1 : packedBytes / otherBytes)
        .setHashBytesPerS(hashBytesPerS)
        .setEmpty(emptyBytes / (emptyBytes + allBytes))
        .setPreparation(table.preparation())
        .build();
  }

  /** Gathers the pages that the index lacks, and returns the seconds that it took. */
  private double sift(byte[] pages, ByteArrayOutputStream others) {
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
