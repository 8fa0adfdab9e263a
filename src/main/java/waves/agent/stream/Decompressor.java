package waves.agent.stream;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import waves.agent.compression.Buffers;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionJob;
import waves.agent.compression.CompressionStage;
import waves.agent.stream.Records.BatchHeader;

/**
 * Has the host's cores decompress a stream's compressed records side by side, ahead of the one
 * thread that writes them to the hypervisor and calls this.
 */
final class Decompressor implements AutoCloseable {
  private record Batch(int wireBytes, CompressionJob<ByteBuffer> memory) {}

  private final Reassembly reassembly;
  private final CompressionStage stage;
  private final Buffers buffers;
  private final Codec codec;
  private final Executor queue;
  private final ArrayDeque<Batch> begun = new ArrayDeque<>();
  private volatile boolean urgent;

  /** Where the first record begins that it has yet to look at. */
  private long nextAt;

  /** How far the stream must be whole before it can begin another. */
  private long neededUpTo;

  Decompressor(Reassembly reassembly, CompressionStage stage, Codec codec) {
    this.reassembly = reassembly;
    this.stage = stage;
    this.codec = codec;
    buffers = stage.buffers();
    queue = stage.cores().queue(() -> urgent);
  }

  /** Begins the batches that have arrived whole, as many as keep the cores busy. */
  void beginArrived() throws ProtocolException {
    nextAt = Math.max(nextAt, reassembly.rawUpTo());
    while (begun.size() <= stage.cores().count() && arrived(nextAt + Records.HEADER_BYTES)) {
      int header = reassembly.intAt(nextAt);
      long bodyAt = nextAt + Records.HEADER_BYTES;
      if (Records.is(Records.Kind.COMPRESSED_MEMORY, header)
          && !begin(bodyAt, Records.length(header))) {
        return;
      }
      nextAt = bodyAt + Records.length(header);
    }
  }

  /** Returns false if the record has yet to arrive. */
  private boolean begin(long bodyAt, int bodyBytes) throws ProtocolException {
    long frameAt = bodyAt + BatchHeader.BYTES;
    int frameBytes = requireInBatch("zstd", bodyBytes - BatchHeader.BYTES);
    if (!arrived(frameAt)) {
      return false;
    }
    var fields = BatchHeader.of(reassembly.intAt(bodyAt));
    int memoryBytes = requireInBatch("memory", fields.memoryBytes());
    if (fields.urgent()) {
      urgent = true;
    }
    if (!arrived(frameAt + frameBytes)) {
      return false;
    }
    ByteBuffer bytes = buffers.take(frameBytes);
    reassembly.copy(frameAt, bytes);
    begun.add(
        new Batch(
            Records.HEADER_BYTES + bodyBytes,
            CompressionJob.start(() -> decompress(bytes.flip(), memoryBytes), queue)));
    return true;
  }

  private int requireInBatch(String what, int bytes) throws ProtocolException {
    if (bytes < 1 || bytes > stage.mostBatchBytes()) {
      throw new ProtocolException(
          "a compressed record has %d bytes of %s, and must have 1 to %d"
              .formatted(bytes, what, stage.mostBatchBytes()));
    }
    return bytes;
  }

  boolean hasBegun() {
    return !begun.isEmpty();
  }

  /** Writes the earliest batch if it has arrived, and returns how much of the stream that was. */
  int writeNext(WritableByteChannel hypervisor) throws IOException {
    Batch batch = begun.poll();
    if (batch == null) {
      reassembly.need(neededUpTo);
      return 0;
    }
    ByteBuffer memory = batch.memory().await();
    try {
      while (memory.hasRemaining()) {
        hypervisor.write(memory);
      }
    } finally {
      buffers.giveBack(memory);
    }
    return batch.wireBytes();
  }

  /** The buffers of batches that it has begun are left to the collector. */
  @Override
  public void close() {
    codec.close();
  }

  private boolean arrived(long upTo) {
    neededUpTo = upTo;
    return reassembly.isWholeUpTo(upTo);
  }

  private ByteBuffer decompress(ByteBuffer bytes, int memoryBytes) throws IOException {
    ByteBuffer memory = buffers.take(memoryBytes);
    try {
      codec.decompress(bytes, memory);
      return memory.flip();
    } finally {
      buffers.giveBack(bytes);
    }
  }
}
