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
 * The format of a lane's connection. The source sends one {@link Opening}, and then frames: a
 * header and a piece of the stream. An empty frame is a ping. The destination sends {@link
 * Replies}.
 *
 * <p>Frames know nothing of the {@link Records} in the stream. The header has a bulk flag, 23 bits
 * of length and the low 40 bits of the piece's offset. So the format leaves it to the source how
 * long its frames are, and to the destination how many of them one reply answers.
 */
final class Frames {
  static final int HEADER_BYTES = Framing.FRAME_HEADER_BYTES;

  /** The longest piece that this agent sends. */
  static final int MAX_PAYLOAD_BYTES = 2 << 20;

  private static final int OFFSET_BITS = 40;
  private static final int OTHER_BITS = Long.SIZE - OFFSET_BITS;

  private Frames() {}

  /**
   * A frame's header.
   *
   * @param bulk much more follows, so the destination may keep this until it has a batch
   */
  static long header(long offset, int length, boolean bulk) {
    return (bulk ? Long.MIN_VALUE : 0)
        | (long) length << OFFSET_BITS
        | offset << OTHER_BITS >>> OTHER_BITS;
  }

  /** Whether a frame is longer than any but a fast lane of real bytes sends. */
  static boolean isLong(int length) {
    return length > Framing.USUAL_PAYLOAD_BYTES;
  }

  static boolean isBulk(long header) {
    return header < 0;
  }

  /** Of the offsets with the header's low bits, the closest to one that the stream is now near. */
  static long offset(long header, long nearOffset) {
    return nearOffset + ((header - nearOffset) << OTHER_BITS >> OTHER_BITS);
  }

  static int length(long header) {
    return (int) ((header & Long.MAX_VALUE) >>> OFFSET_BITS);
  }

  /** Adds to a field that may span TLS records, and returns whether it is now whole. */
  static boolean collect(ByteBuffer from, ByteBuffer field) {
    int length = Math.min(from.remaining(), field.remaining());
    field.put(field.position(), from, from.position(), length);
    field.position(field.position() + length);
    from.position(from.position() + length);
    return !field.hasRemaining();
  }

  /**
   * Says which stream a connection carries, and which of a link's strands it is. It is one TLS
   * record.
   *
   * @param timed whether the source asks for {@link Replies.Kind#TIMED_ACK}. An opening that ends
   *     before this field does not.
   * @param channel which of the hypervisor's channels it carries. The main one is 0, as in an
   *     opening that ends before this field.
   */
  record Opening(StreamId stream, String link, int strand, boolean timed, int channel) {
    ByteBuffer toBytes() throws IOException {
      var bytes = new ByteArrayOutputStream();
      var out = new DataOutputStream(bytes);
      out.writeByte(Framing.STREAM_FORMAT);
      out.writeUTF(stream.vm());
      out.writeLong(stream.attempt());
      out.writeUTF(link);
      out.writeByte(strand);
      out.writeBoolean(timed);
      out.writeByte(channel);
      return ByteBuffer.wrap(bytes.toByteArray());
    }

    static Opening read(ByteBuffer record) throws IOException {
      var bytes = new byte[record.remaining()];
      record.get(bytes);
      var in = new DataInputStream(new ByteArrayInputStream(bytes));
      int version = in.readUnsignedByte();
      if (version != Framing.STREAM_FORMAT) {
        throw new ProtocolException(
            "stream format " + version + " is not " + Framing.STREAM_FORMAT);
      }
      return new Opening(
          new StreamId(in.readUTF(), in.readLong()),
          in.readUTF(),
          in.readUnsignedByte(),
          in.read() > 0,
          Math.max(0, in.read()));
    }
  }
}
