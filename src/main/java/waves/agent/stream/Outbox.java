package waves.agent.stream;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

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
  private record Batch(long end, int savedBytes) {}

  /** The window keeps room for the next record's header, and for the stream's end. */
  private static final int FRAMING_BYTES = 2 * Records.HEADER_BYTES;

  private final int leastWindowBytes;
  private final int mostWindowBytes;
  private final BufferLimit limit;
  private final Spool spool;
  private final PriorityQueue<Piece> resends =
      new PriorityQueue<>(Comparator.comparingLong(Piece::offset));

  /** Those that are not wholly delivered. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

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
    return Math.min(
        windowBytes - undeliveredBytes() - FRAMING_BYTES, readAheadBytes - (filled - taken));
  }

  /** What the agent's other streams leave. */
  private long memoryRoom() {
    return Math.max(limit.freeBytes(), BufferLimit.LEAST_STREAM_BYTES - undeliveredBytes());
  }

  void close() {
    spool.close();
  }

  /** Where to put some of that, as the body of the next record: a block at most. */
  ByteBuffer space(long readAheadBytes) {
    return spool.at(filled + Records.HEADER_BYTES, windowRoom(readAheadBytes));
  }

  /**
   * Whether the window is open, and so many batches fit even if none of their memory compresses.
   */
  boolean takesBatches(int count, long memoryBytes, double packed) {
    long mostBytes = memoryBytes + (long) count * Records.HEADER_BYTES + FRAMING_BYTES;
    return undeliveredBytes() < windowBytes
        && memoryRoom() > 0
        && undeliveredBytes() + mostBytes <= mostWindowBytes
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

  /** The record that was just begun has so many bytes for so much memory. */
  void compressedNext(int bytes, int memoryBytes) {
    batches.add(new Batch(filled + bytes, memoryBytes - bytes));
    savedBytes += memoryBytes - bytes;
  }

  /**
   * Adds a record's header. Its body is what the outbox is {@linkplain #filled filled} with next.
   */
  void begin(Records.Kind kind, int length) {
    ByteBuffer header = ByteBuffer.allocate(Records.HEADER_BYTES);
    header.putInt(0, Records.header(kind, length));
    while (header.hasRemaining()) {
      spool.at(filled++, 1).put(header.get());
    }
  }

  void filled(int bytes) {
    filled += bytes;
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
   * Adds views of the earliest bytes that need a lane. Those that another lane delivers meanwhile
   * may be overwritten; the destination drops them unread.
   */
  Piece take(int maxBytes, List<ByteBuffer> views) {
    int length = Math.min(maxBytes, readyBytes());
    Piece resend = resends.poll();
    long offset = resend == null ? taken : resend.offset();
    Piece piece = new Piece(offset, length);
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
    while (!batches.isEmpty() && batches.element().end() <= delivered) {
      savedBytes -= batches.remove().savedBytes();
    }
  }

  long deliveredBytes() {
    return delivered;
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
