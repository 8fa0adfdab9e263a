package waves.agent.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The kinds of record in a stream of disks. Each is a byte for its kind, three for a length, and
 * that many bytes. A position is a long, and counts through the disks laid end to end.
 */
public enum DiskRecord {
  /** The next bytes of the hypervisor's own stream. */
  MEMORY,
  /** A position, and the bytes there. */
  DATA,
  /** A position, and as a long how many bytes from there are zero. */
  ZEROS,
  /** A position, a length as a long, and the SHA-256 of those bytes. */
  HASH,
  /** It ends a batch of hashes, and the source waits to hear which of them differed. */
  BATCH,
  /** What follows may write the same blocks again. */
  ROUND,
  /** The name of a checkpoint, which the destination keeps once it has flushed all before it. */
  CHECKPOINT,
  /** The source has nothing to send just now. This pushes on what a compressor has gathered. */
  IDLE,
  /** The disks are complete. */
  END,
  /** The position at which a file that is copied byte for byte begins, and its length as a long. */
  LENGTH,
  /** As a long, the number of a read-only file that the source is ready to send. */
  FILE_ASK,
  /** An offset in the read-only file that the destination has asked for, and the bytes there. */
  FILE_DATA,
  /** That file is complete. */
  FILE_END;

  static final int HEADER_BYTES = Integer.BYTES;
  static final int MOST_DISK_BYTES = Long.BYTES + Nbd.PIECE_BYTES;

  private static final int LENGTH_BITS = 24;
  private static final DiskRecord[] KINDS = values();

  int header(int length) {
    return ordinal() << LENGTH_BITS | length;
  }

  static int length(int header) {
    return header & ((1 << LENGTH_BITS) - 1);
  }

  static DiskRecord of(int header) throws ProtocolException {
    int code = header >>> LENGTH_BITS;
    if (code >= KINDS.length || (KINDS[code] != MEMORY && length(header) > MOST_DISK_BYTES)) {
      throw new ProtocolException("the other agent sent a disk record that this one does not know");
    }
    return KINDS[code];
  }

  static ByteBuffer number(long value) {
    return ByteBuffer.wrap(Longs.toByteArray(value));
  }

  static byte[] hash(ByteBuffer piece) {
    return Hashing.sha256().hashBytes(piece).asBytes();
  }
}
