package waves.agent.stream;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * The part of a stream that the source's hypervisor has given and the destination has not yet
 * taken, and which of it still needs a lane.
 */
final class Outbox {
  /** A span of the stream. */
  record Piece(long offset, int length) {
    long end() {
      return offset + length;
    }

    private Piece from(long start) {
      return start <= offset ? this : new Piece(start, (int) (end() - start));
    }
  }

  /** A compressed batch, and how much less it is than its memory. */
  private record Batch(long offset, long end, int savedBytes) {}

  private final int leastWindowBytes;
  private final int mostWindowBytes;
  private final BufferLimit limit;
  private final Spool spool;
  private final PriorityQueue<Piece> resends =
      new PriorityQueue<>(Comparator.comparingLong(Piece::offset));

  /** Those that are not wholly delivered, by their ends. */
  private final TreeMap<Long, Batch> batches = new TreeMap<>();

  private long savedBytes;
  private long windowBytes;
  private long delivered;
  private long taken;
  private long filled;

  Outbox(int leastWindowBytes, int mostWindowBytes, BufferLimit limit) {
    this.limit = limit;
    this.leastWindowBytes = leastWindowBytes;
    this.mostWindowBytes = mostWindowBytes;
    windowBytes = leastWindowBytes;
    spool = new Spool(mostWindowBytes, leastWindowBytes, limit);
  }

  /** Makes room for so much more to be on its way. */
  void allowFor(double travellingBytes) {
    windowBytes = Math.min(leastWindowBytes + (long) travellingBytes, mostWindowBytes);
  }

  /** Whether most of the window waits for the destination to take it. */
  boolean isBackedUp() {
    double sentBytes = taken - delivered;
    return sentBytes > windowBytes - leastWindowBytes / 2
        || (savedBytes > 0
            && sentBytes / packed() > mostMemoryBytes(packed()) - leastWindowBytes / 2.0);
  }

  /** How much more fits, if at most this much may wait for its first lane. */
  long room(long readAheadBytes) {
    return Math.min(windowRoom(readAheadBytes), memoryRoom());
  }

  private long windowRoom(long readAheadBytes) {
    return Math.min(windowBytes - undeliveredBytes(), readAheadBytes - (filled - taken));
  }

  /** What the agent's other streams leave. */
  private long memoryRoom() {
    return Math.max(limit.freeBytes(), BufferLimit.LEAST_STREAM_BYTES - undeliveredBytes());
  }

  void close() {
    spool.close();
  }

  /** Where to put some of that: a block at most. */
  ByteBuffer space(long readAheadBytes) {
    return spool.at(filled, windowRoom(readAheadBytes));
  }

  /** Whether the window is open, and batches of so much memory fit even if none compresses. */
  boolean takesBatches(long memoryBytes, double packed) {
    return undeliveredBytes() < windowBytes
        && memoryRoom() > 0
        && undeliveredBytes() + memoryBytes <= mostWindowBytes
        && undeliveredMemoryBytes() < mostMemoryBytes(packed);
  }

  /** A window of memory that compresses very well could otherwise stand for gigabytes. */
  private double mostMemoryBytes(double packed) {
    return 2.0 * leastWindowBytes + (windowBytes - leastWindowBytes) / packed;
  }

  /** Where to put some of a batch that it {@linkplain #takesBatches takes}. */
  ByteBuffer spaceFor(int bytes) {
    return spool.at(filled, bytes);
  }

  /** The next bytes that it is filled with are a compressed batch. */
  void compressedNext(int bytes, int memoryBytes) {
    batches.put(filled + bytes, new Batch(filled, filled + bytes, memoryBytes - bytes));
    savedBytes += memoryBytes - bytes;
  }

  boolean isCompressed(long offset) {
    Map.Entry<Long, Batch> next = batches.higherEntry(offset);
    return next != null && next.getValue().offset() <= offset;
  }

  /** How many of these bytes, from the first on, are all compressed or all not. */
  private int alikeBytes(long offset, int length) {
    long end = offset;
    for (Batch batch : batches.tailMap(offset, false).values()) {
      if (batch.offset() > end || end >= offset + length) {
        return (int) Math.min(length, (end == offset ? batch.offset() : end) - offset);
      }
      end = batch.end();
    }
    return end == offset ? length : (int) Math.min(length, end - offset);
  }

  void filled(int bytes) throws ProtocolException {
    filled += bytes;
    if (filled >= Frames.MAX_STREAM_BYTES) {
      throw new ProtocolException("a stream is limited to " + Frames.MAX_STREAM_BYTES + " bytes");
    }
  }

  long filledBytes() {
    return filled;
  }

  /** The longest piece that {@link #take} could return. */
  int readyBytes() {
    while (!resends.isEmpty() && resends.element().offset() < delivered) {
      giveBack(resends.remove().from(delivered));
    }
    return resends.isEmpty() ? (int) (filled - taken) : resends.element().length();
  }

  /**
   * Adds views of the earliest bytes that need a lane, all compressed or all not. Those that
   * another lane delivers meanwhile may be overwritten; the destination drops them unread.
   */
  Piece take(int maxBytes, List<ByteBuffer> views) {
    int length = Math.min(maxBytes, readyBytes());
    Piece resend = resends.poll();
    long offset = resend == null ? taken : resend.offset();
    Piece piece = new Piece(offset, batches.isEmpty() ? length : alikeBytes(offset, length));
    if (resend == null) {
      taken = piece.end();
    } else {
      giveBack(resend.from(piece.end()));
    }
    for (long at = piece.offset(); at < piece.end(); at += views.getLast().remaining()) {
      views.add(spool.at(at, piece.end() - at));
    }
    return piece;
  }

  /** Offers a piece to the lanes again. */
  void giveBack(Piece piece) {
    if (piece.length() > 0) {
      resends.add(piece);
    }
  }

  void delivered(long upTo) throws ProtocolException {
    if (upTo > taken) {
      throw new ProtocolException("the destination claims " + upTo + " of " + taken + " bytes");
    }
    delivered = Math.max(delivered, upTo);
    spool.release(delivered);
    while (!batches.isEmpty() && batches.firstKey() <= delivered) {
      savedBytes -= batches.pollFirstEntry().getValue().savedBytes();
    }
  }

  long undeliveredBytes() {
    return filled - delivered;
  }

  /** The memory that those stand for. */
  long undeliveredMemoryBytes() {
    return undeliveredBytes() + savedBytes;
  }

  /** Their share of it. */
  double packed() {
    return savedBytes == 0 ? 1 : (undeliveredBytes() + 1.0) / undeliveredMemoryBytes();
  }

  /** What waits for its first lane. */
  long unsentBytes() {
    return filled - taken;
  }
}
