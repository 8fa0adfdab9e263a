package waves.agent.stream;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import waves.agent.compression.Buffers;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionCores;
import waves.agent.compression.Effort;
import waves.agent.compression.EffortChooser;
import waves.agent.stream.Records.Kind;

/**
 * The batches that a source has read and not yet put in its outbox. The host's cores compress them
 * side by side, and whichever thread finishes the earliest passes on all that are ready, in order.
 * Guarded by the stream's lock, but for the bytes of a batch, which one thread has at a time.
 */
final class Compressor {
  /**
   * A batch that is left any larger than this goes as it is, and spares the destination's cores.
   */
  private static final double MOST_LEFT = 0.98;

  /** Batches go in order, so the delay that counts is the longest of late. It fades by this. */
  private static final double DELAY_KEPT = 0.9;

  private static final class Batch {
    final int memoryBytes;
    final double readAtS;
    ByteBuffer bytes;
    boolean compressed;
    boolean ready;

    Batch(ByteBuffer bytes, double readAtS) {
      this.memoryBytes = bytes.remaining();
      this.readAtS = readAtS;
      this.bytes = bytes;
    }
  }

  private final OutgoingChannel channel;
  private final OutgoingStream stream;
  private final EffortChooser chooser;
  private final CompressionCores cores;
  private final Buffers buffers;
  private final Executor queue;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private int waitingForCores;
  private boolean passing;

  /** Of the batches here: the memory that the outbox does not yet count. */
  private long heldBytes;

  private long unreadyBytes;
  private long readyWireBytes;
  private double delayS;

  Compressor(OutgoingChannel channel, EffortChooser chooser) {
    this.channel = channel;
    stream = channel.stream;
    this.chooser = chooser;
    cores = stream.settings.compression().cores();
    buffers = stream.settings.compression().buffers();
    queue = cores.queue(stream::isHurried);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  int count() {
    return batches.size();
  }

  /**
   * Whether it holds as many buffers as it may. Raw batches wait here behind those that are being
   * compressed, and on one core this leaves room for more raw ones than those.
   */
  boolean isFull() {
    return batches.size() >= 2 * cores.count() + 5;
  }

  /** Whether enough batches wait to keep every core busy. */
  boolean isCrowded() {
    return waitingForCores > Math.max(1, cores.count() / 2);
  }

  long memoryBytes() {
    return heldBytes;
  }

  /** What its batches will probably come to. */
  double wireBytes() {
    return readyWireBytes + chooser.packed() * unreadyBytes;
  }

  /** How long a batch has lately taken to get a core and be compressed. */
  double delayS() {
    return delayS;
  }

  /** Takes the next batch and its buffer, to be compressed. */
  void add(ByteBuffer bytes, Codec codec, Effort effort) {
    Batch batch = enqueue(bytes);
    waitingForCores++;
    queue.execute(() -> run(batch, codec, effort));
  }

  /** Takes one to be sent as it is. It may let go of the lock for a while. */
  void addRaw(ByteBuffer bytes) {
    finish(enqueue(bytes));
  }

  private Batch enqueue(ByteBuffer bytes) {
    var batch = new Batch(bytes, stream.settings.nowS());
    batches.add(batch);
    heldBytes += batch.memoryBytes;
    unreadyBytes += batch.memoryBytes;
    return batch;
  }

  private void run(Batch batch, Codec codec, Effort effort) {
    stream.lock.lock();
    try {
      waitingForCores--;
      channel.intake.wantMore();
    } finally {
      stream.lock.unlock();
    }
    long beganNanos = System.nanoTime();
    try {
      compress(batch, codec, effort);
    } catch (IOException | RuntimeException | Error e) {
      stream.fail(new IOException("compressing failed: " + e, e));
    }
    double tookS = (System.nanoTime() - beganNanos) / 1e9;
    stream.lock.lock();
    try {
      chooser.measured(effort, batch.memoryBytes, batch.bytes.remaining(), tookS);
      delayS = Math.max(DELAY_KEPT * delayS, stream.settings.nowS() - batch.readAtS);
      finish(batch);
    } finally {
      stream.lock.unlock();
    }
  }

  /** If it fails, the batch is left as it was. */
  private void compress(Batch batch, Codec codec, Effort effort) throws IOException {
    ByteBuffer spare = buffers.take(batch.memoryBytes).clear().position(Records.BatchHeader.BYTES);
    try {
      codec.compress(batch.bytes.duplicate(), spare, effort);
      if (spare.position() <= MOST_LEFT * batch.memoryBytes) {
        ByteBuffer memory = batch.bytes;
        var header = new Records.BatchHeader(batch.memoryBytes, stream.isHurried());
        batch.bytes = spare.putInt(0, header.toInt()).flip();
        batch.compressed = true;
        spare = memory;
      }
    } finally {
      buffers.giveBack(spare);
    }
  }

  private void finish(Batch batch) {
    batch.ready = true;
    unreadyBytes -= batch.memoryBytes;
    readyWireBytes += batch.bytes.remaining();
    try {
      if (!passing) {
        passReady();
      }
    } catch (RuntimeException | Error e) {
      stream.fail(new IOException("passing on a batch failed: " + e, e));
    }
  }

  private void passReady() {
    passing = true;
    while (!batches.isEmpty() && batches.element().ready) {
      if (!stream.isClosed()) {
        pass(batches.element());
      }
      buffers.giveBack(batches.remove().bytes);
    }
    passing = false;
    channel.intake.wantMore();
  }

  /** It lets go of the lock while it copies. */
  private void pass(Batch batch) {
    ByteBuffer bytes = batch.bytes;
    channel.outbox.begin(
        batch.compressed ? Kind.COMPRESSED_MEMORY : Kind.MEMORY, bytes.remaining());
    if (batch.compressed) {
      channel.outbox.compressedNext(bytes.remaining(), batch.memoryBytes);
      heldBytes -= batch.memoryBytes - bytes.remaining();
    }
    while (bytes.hasRemaining()) {
      ByteBuffer space = channel.outbox.spaceFor(bytes.remaining());
      int length = space.remaining();
      stream.lock.unlock();
      try {
        space.put(space.position(), bytes, bytes.position(), length);
        bytes.position(bytes.position() + length);
      } finally {
        stream.lock.lock();
      }
      heldBytes -= length;
      readyWireBytes -= length;
      channel.filled(length);
    }
  }
}
