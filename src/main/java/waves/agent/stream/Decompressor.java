package waves.agent.stream;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import waves.agent.compression.Buffers;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.Job;

/**
 * Has the host's cores decompress a stream's batches side by side, ahead of the one thread that
 * writes them to the hypervisor and calls this.
 */
final class Decompressor implements AutoCloseable {
  private record Batch(int wireBytes, Job<ByteBuffer> memory) {}

  private final Reassembly reassembly;
  private final CompressionStage stage;
  private final Buffers buffers;
  private final Codec codec;
  private final Executor queue;
  private final ArrayDeque<Batch> begun = new ArrayDeque<>();
  private final ByteBuffer header = ByteBuffer.allocate(Frames.BATCH_HEADER_BYTES);
  private volatile boolean urgent;

  /** Where the last batch that it began ends. */
  private long begunUpTo;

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
    while (begun.size() <= stage.cores().count()) {
      long start = reassembly.nextCompressed(begunUpTo);
      if (start == Reassembly.NOWHERE || !arrived(start + header.capacity())) {
        return;
      }
      reassembly.copy(start, header.clear());
      var fields = Frames.BatchHeader.of(header.getLong(0), stage.mostBatchBytes());
      int length = fields.length();
      if (fields.urgent()) {
        urgent = true;
      }
      if (!arrived(start + header.capacity() + length)) {
        return;
      }
      ByteBuffer bytes = buffers.take(length);
      reassembly.copy(start + header.capacity(), bytes);
      begun.add(
          new Batch(
              header.capacity() + length,
              Job.start(() -> decompress(bytes.flip(), fields.memoryBytes()), queue)));
      begunUpTo = neededUpTo;
    }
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
