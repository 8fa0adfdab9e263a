package waves.agent.stream;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import waves.site.Framing;

/**
 * A lane's format. The source sends one {@link Opening}, then frames: an eight-byte header with a
 * bulk flag, a compressed flag, a stream offset and a length, and that many bytes. An empty frame
 * is a ping. The destination sends replies, each a kind byte and its fields.
 *
 * <p>The stream is the hypervisor's own bytes, but for its compressed spans, whose frames say so.
 * Those hold whole batches: each a {@link BatchHeader} and a zstd frame.
 */
final class Frames {
  static final int HEADER_BYTES = Framing.FRAME_HEADER_BYTES;
  static final int MAX_PAYLOAD_BYTES = Framing.MAX_PAYLOAD_BYTES;

  /**
   * Followed by a byte, how many more frames have arrived (the opening counts as one), and a long,
   * how much of the stream the destination has taken.
   */
  static final int ACK = 1;

  static final int ACK_BYTES = 2 + Long.BYTES;
  static final int MOST_FRAMES_AN_ACK = 255;

  /** The destination holds the full state. Each connection repeats it. */
  static final int CONFIRMED = 2;

  static final int BATCH_HEADER_BYTES = Long.BYTES;

  private static final int VERSION = 2;
  private static final int LENGTH_BITS = 16;

  private static final long COMPRESSED = 1L << (Long.SIZE - 2);

  static final long MAX_STREAM_BYTES = COMPRESSED >> LENGTH_BITS;

  private Frames() {}

  /**
   * A frame's header.
   *
   * @param bulk much more follows, so the destination may keep this until it has a batch
   */
  static long header(long offset, int length, boolean bulk, boolean compressed) {
    return (bulk ? Long.MIN_VALUE : 0)
        | (compressed ? COMPRESSED : 0)
        | offset << LENGTH_BITS
        | length;
  }

  static boolean isBulk(long header) {
    return header < 0;
  }

  static boolean isCompressed(long header) {
    return (header & COMPRESSED) != 0;
  }

  static long offset(long header) {
    return (header & (COMPRESSED - 1)) >>> LENGTH_BITS;
  }

  static int length(long header) {
    return (int) (header & ((1 << LENGTH_BITS) - 1));
  }

  /**
   * What comes before a batch's zstd frame.
   *
   * @param urgent the guest is stopped
   */
  record BatchHeader(int length, int memoryBytes, boolean urgent) {
    long toLong() {
      return (urgent ? Long.MIN_VALUE : 0) | (long) length << Integer.SIZE | memoryBytes;
    }

    static BatchHeader of(long fields, int mostBytes) throws ProtocolException {
      int length = (int) (fields >> Integer.SIZE) & Integer.MAX_VALUE;
      int memoryBytes = (int) fields;
      if (Math.min(length, memoryBytes) < 1 || Math.max(length, memoryBytes) > mostBytes) {
        throw new ProtocolException(
            "a compressed batch has %d bytes for %d of memory, and each must be 1 to %d"
                .formatted(length, memoryBytes, mostBytes));
      }
      return new BatchHeader(length, memoryBytes, fields < 0);
    }
  }

  /** Adds to a field that may span TLS records, and returns whether it is now whole. */
  static boolean collect(ByteBuffer from, ByteBuffer field) {
    int length = Math.min(from.remaining(), field.remaining());
    field.put(from.array(), from.position(), length);
    from.position(from.position() + length);
    return !field.hasRemaining();
  }

  /**
   * Says which stream a connection carries, and which of a link's strands it is. It is one TLS
   * record.
   */
  record Opening(StreamId stream, String link, int strand) {
    ByteBuffer toBytes() throws IOException {
      var bytes = new ByteArrayOutputStream();
      var out = new DataOutputStream(bytes);
      out.writeByte(VERSION);
      out.writeUTF(stream.vm());
      out.writeLong(stream.attempt());
      out.writeUTF(link);
      out.writeByte(strand);
      return ByteBuffer.wrap(bytes.toByteArray());
    }

    static Opening read(ByteBuffer record) throws IOException {
      var in = new DataInputStream(new ByteArrayInputStream(record.array(), 0, record.limit()));
      int version = in.readUnsignedByte();
      if (version != VERSION) {
        throw new ProtocolException("stream format " + version + " is not " + VERSION);
      }
      return new Opening(
          new StreamId(in.readUTF(), in.readLong()), in.readUTF(), in.readUnsignedByte());
    }
  }
}
