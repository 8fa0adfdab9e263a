package waves.agent.stream;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;
import waves.agent.compression.Codec;
import waves.agent.compression.CompressionStage;
import waves.agent.compression.EffortChooser;
import waves.site.Limits;

/**
 * Reads a source's hypervisor, just ahead of what the leases let the lanes send: straight into the
 * outbox, or in batches for the {@link Compressor}. What is read ahead counts in the pause, so near
 * the end it is a frame and a moment's sending. Guarded by the stream's lock.
 *
 * <p>On a fast lane the pump {@linkplain #readForPump reads for itself}, and the channel's own
 * thread sleeps. That thread reads whenever the hypervisor may keep it waiting, or the pump alone
 * cannot keep up with the lease.
 */
final class SourceReader {
  private static final double READ_AHEAD_S = 0.002;

  /** More would have left the processor's cache by the time that it is sent. */
  private static final int MOST_READ_AHEAD_BYTES = 2_500_000;

  /** Far from its end a stream is read further ahead, in bulk: by the least of these three. */
  private static final double BULK_S = 0.5;

  private static final int BULK_BYTES = 192 << 10;
  private static final double BULK_SHARE_OF_REST = 0.25;

  /** A batch is the least of these three, within the stage's limits. */
  private static final double BATCH_S = 0.1;

  private static final double BATCH_SHARE_OF_REST = 1.0 / 16;

  /** The lanes idle until the first batch is done, so the first are small. */
  private static final double BATCH_SHARE_OF_READ = 1.0 / 8;

  /** The lanes are kept supplied for this many times as long as a batch takes. */
  private static final double DELAYS_AHEAD = 1.5;

  /** For how long it says that it was short of cores. */
  private static final double SHORT_FOR_S = 0.5;

  /** What to do with the hypervisor's next bytes. */
  private enum Way {
    WAIT,
    END,
    STRAIGHT,
    COMPRESS,
    /** The cores cannot fill the lease, so a batch goes as it is between compressed ones. */
    BYPASS
  }

  private final OutgoingChannel channel;
  private final OutgoingStream stream;
  private final Outbox outbox;
  private final CompressionStage stage;
  private final EffortChooser chooser;
  private final Compressor compressor;
  private final Condition wanted;
  private @Nullable ReadableByteChannel hypervisor;

  /** Since when a thread has been reading the hypervisor: infinite if none is. */
  private double readingSinceS = Double.POSITIVE_INFINITY;

  private double helpedUntilS = Double.NEGATIVE_INFINITY;
  private boolean fast;
  private boolean failed;
  private double bytesPerS;
  private long aheadBytes;

  /** Reading straight, it sleeps until there is room for more than this. */
  private long worthBytes;

  /** What it has of the batch that it is reading. */
  private int gatheredBytes;

  /** The hypervisor has given its last byte. */
  private boolean drained;

  private double shortOfCoresAtS = Double.NEGATIVE_INFINITY;

  SourceReader(OutgoingChannel channel) {
    this.channel = channel;
    stream = channel.stream;
    outbox = channel.outbox;
    stage = stream.settings.compression();
    chooser = stage.newChooser();
    compressor = new Compressor(channel, chooser);
    wanted = stream.lock.newCondition();
  }

  /** Memory that has left the hypervisor and is not yet in the outbox. */
  long heldBytes() {
    return gatheredBytes + compressor.memoryBytes();
  }

  boolean isShortOfCores(double nowS) {
    return nowS - shortOfCoresAtS < SHORT_FOR_S;
  }

  EffortChooser.Totals compressed() {
    return chooser.totals(stream.settings.scale());
  }

  /** Takes the largest frame and the rate, in real bytes, of the lanes that are sending. */
  void size(int frameBytes, double lanesBytesPerS) {
    bytesPerS = lanesBytesPerS;
    fast = Frames.isLong(frameBytes) && channel.share() > 0;
    long bulkBytes =
        (long)
            Math.min(
                BULK_SHARE_OF_REST * stream.restBytes(), Math.min(BULK_BYTES, bytesPerS * BULK_S));
    long momentBytes = (long) Math.min(bytesPerS * READ_AHEAD_S, MOST_READ_AHEAD_BYTES);
    aheadBytes = frameBytes + momentBytes + bulkBytes;
    long sipBytes = Math.min(aheadBytes - frameBytes, stream.settings.windowBytes() / 4) / 4;
    worthBytes = Math.max(bulkBytes * 3 / 4, sipBytes);
  }

  /** Wakes the reader, if that is worth it. */
  void wantMore() {
    if (stream.isClosed() || way() != Way.WAIT) {
      wanted.signal();
    }
  }

  /**
   * Its lane has fallen behind its lease. At a rate that may be too much for one thread, the
   * channel's own thread then does the reading for a while. That is faster, and takes more CPU.
   */
  void fellBehind(double nowS) {
    if (bytesPerS > Limits.THREAD_BYTES_PER_S) {
      helpedUntilS = nowS + Pumps.WARY_S;
    }
  }

  /** Whether the pump is to read for itself: much is to come, and it comes promptly. */
  boolean isLeftToPump(double nowS) {
    return fast
        && !isBeingRead()
        && hypervisor != null
        && !drained
        && !failed
        && !stream.isCompressing()
        && compressor.isEmpty()
        && gatheredBytes == 0
        && nowS >= helpedUntilS
        && stream.bulk(channel);
  }

  /** Whether a pump that {@linkplain #isLeftToPump reads for itself} needs to, and has room. */
  boolean needsRead() {
    return !Frames.isLong(outbox.readyBytes()) && outbox.room(TlsChannel.LEAST_PART_BYTES) > 0;
  }

  /** A pump's errand: reads once. Called without the lock. */
  void readForPump() {
    stream.lock.lock();
    try {
      if (!stream.isClosed() && isLeftToPump(stream.settings.nowS()) && needsRead()) {
        readStraight(TlsChannel.LEAST_PART_BYTES);
      }
    } catch (IOException | RuntimeException | Error e) {
      failed = true;
      stream.fail(
          e instanceof IOException cause
              ? cause
              : new IOException("reading the hypervisor failed: " + e, e));
    } finally {
      wantMore();
      stream.lock.unlock();
    }
  }

  /** Returns when the last byte is in the outbox. Called without the lock. */
  void readAll(ReadableByteChannel from, Codec codec) throws IOException {
    stream.lock.lock();
    try {
      hypervisor = from;
      stream.wakeLanes();
      for (Way way = awaitWay(); way != Way.END; way = awaitWay()) {
        if (way == Way.STRAIGHT) {
          readStraight(aheadBytes);
        } else {
          readBatch(way, codec);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      failed = true;
      throw e;
    } finally {
      stream.lock.unlock();
    }
  }

  private Way awaitWay() throws IOException {
    while (true) {
      requireOpen();
      channel.sizeReads();
      Way way = way();
      if (way != Way.WAIT) {
        return way;
      }
      channel.wakeIfFed(); // The pump may be waiting for bytes that it must now read itself.
      wanted.awaitUninterruptibly();
    }
  }

  private boolean isBeingRead() {
    return Double.isFinite(readingSinceS);
  }

  private void requireOpen() throws IOException {
    if (stream.isClosed()) {
      throw new IOException("the stream is closed");
    }
  }

  private Way way() {
    if (drained) {
      return compressor.isEmpty() ? Way.END : Way.WAIT;
    } else if (failed || isBeingRead() || isLeftToPump(stream.settings.nowS())) {
      return Way.WAIT;
    } else if (!stream.isCompressing()) {
      return compressor.isEmpty() && outbox.room(aheadBytes) > worthBytes ? Way.STRAIGHT : Way.WAIT;
    }
    long mostComingBytes = compressor.memoryBytes() + stage.mostBatchBytes();
    if (aheadBytes == 0
        || compressor.isFull()
        || !outbox.takesBatches(compressor.count() + 1, mostComingBytes, chooser.packed())) {
      return Way.WAIT;
    }
    double queuedBytes = outbox.unsentBytes() + compressor.wireBytes();
    double delayBytes = bytesPerS * compressor.delayS();
    if (compressor.isCrowded()) {
      return chooser.isShortOfCores() && queuedBytes < delayBytes ? Way.BYPASS : Way.WAIT;
    }
    return queuedBytes < aheadBytes + DELAYS_AHEAD * delayBytes ? Way.COMPRESS : Way.WAIT;
  }

  private void readStraight(long readAheadBytes) throws IOException {
    int length = read(outbox.space(readAheadBytes));
    if (length > 0) {
      outbox.begin(Records.Kind.MEMORY, length);
      channel.filled(length);
    }
  }

  /**
   * Near the end a batch is whatever one read gives, since the next may be long in coming. A read
   * that gives nothing ends it too. With side channels every batch is one read, since the next may
   * wait until the destination has this one.
   */
  private void readBatch(Way way, Codec codec) throws IOException {
    if (way == Way.BYPASS) {
      shortOfCoresAtS = stream.settings.nowS();
    }
    ByteBuffer batch = stage.buffers().take(batchBytes());
    int length;
    try {
      do {
        length = read(batch);
        gatheredBytes = batch.position();
      } while (length > 0
          && batch.hasRemaining()
          && !stream.listener.awaitsNote()
          && stream.sideCount() == 0
          && BATCH_SHARE_OF_REST * stream.restBytes() > batch.remaining());
    } catch (IOException e) {
      stage.buffers().giveBack(batch);
      throw e;
    }
    gatheredBytes = 0;
    chooser.carrying(bytesPerS, stream.settings.nowS());
    if (batch.flip().hasRemaining() && way == Way.COMPRESS) {
      boolean farFromEnd = BATCH_SHARE_OF_REST * stream.restBytes() > stage.leastBatchBytes();
      compressor.add(batch, codec, chooser.next(farFromEnd));
    } else if (batch.hasRemaining()) {
      compressor.addRaw(batch);
    } else {
      stage.buffers().giveBack(batch);
    }
  }

  /** It lets go of the lock meanwhile. */
  private int read(ByteBuffer into) throws IOException {
    ReadableByteChannel from = Objects.requireNonNull(hypervisor);
    int length;
    readingSinceS = stream.settings.nowS();
    stream.lock.unlock();
    try {
      length = from.read(into);
    } finally {
      stream.lock.lock();
      double nowS = stream.settings.nowS();
      helpedUntilS =
          nowS > readingSinceS + Pumps.PROMPT_CALL_S ? nowS + Pumps.WARY_S : helpedUntilS;
      readingSinceS = Double.POSITIVE_INFINITY;
    }
    drained = length < 0;
    stream.gave(Math.max(0, length));
    return length;
  }

  private int batchBytes() {
    double bytes =
        Math.min(
            BATCH_SHARE_OF_REST * stream.restBytes(), BATCH_SHARE_OF_READ * stream.readBytes());
    bytes = Math.min(bytes, BATCH_S * bytesPerS / chooser.packed());
    return (int) Math.clamp(bytes, stage.leastBatchBytes(), stage.mostBatchBytes());
  }
}
