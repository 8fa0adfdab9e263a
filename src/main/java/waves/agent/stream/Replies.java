package waves.agent.stream;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Records} that a destination sends back on one connection, and the source's reader of
 * them. A connection may be reset at any time, so what must arrive is said on every connection.
 */
final class Replies {
  /** What a destination says. */
  enum Kind implements Records.Coded {
    /**
     * A short, how many more of this connection's frames have arrived, where the opening counts as
     * one. Then a long, how much of the stream the destination has taken.
     */
    ACK(1, Short.BYTES + Long.BYTES),

    /** The destination holds the full state. */
    CONFIRMED(2, 0),

    /** See {@link IncomingStream#note}. */
    NOTE(3, IncomingStream.NOTE_BYTES),

    /** An {@link #ACK}, and then a long: the destination's clock in nanoseconds. */
    TIMED_ACK(4, Short.BYTES + 2 * Long.BYTES);

    private final int code;
    private final int length;

    Kind(int code, int length) {
      this.code = code;
      this.length = length;
    }

    @Override
    public int code() {
      return code;
    }

    private ByteBuffer begin(ByteBuffer into) {
      return into.putInt(Records.header(this, length));
    }
  }

  /** The source's end of the connection. */
  interface Listener {
    /** {@code atS} is on the destination's clock. */
    void acknowledged(int frames, long takenBytes, OptionalDouble atS) throws IOException;

    void confirmed();

    default void noted(ByteBuffer note) {}
  }

  static final int MOST_FRAMES_AN_ACK = 0xffff;

  /** Room for one reply of each kind. */
  static final int MOST_BYTES = 3 * Records.HEADER_BYTES + Kind.TIMED_ACK.length + Kind.NOTE.length;

  private static final Kind[] KINDS = Kind.values();

  private final Listener listener;
  private final ByteBuffer header = ByteBuffer.allocate(Records.HEADER_BYTES);
  private final ByteBuffer body = ByteBuffer.allocate(MOST_BYTES);

  /** That of the reply whose body is being read. */
  private @Nullable Kind kind;

  Replies(Listener listener) {
    this.listener = listener;
  }

  static void putAck(ByteBuffer into, int frames, long takenBytes) {
    Kind.ACK.begin(into).putShort((short) frames).putLong(takenBytes);
  }

  static void putTimedAck(ByteBuffer into, int frames, long takenBytes, double nowS) {
    Kind.TIMED_ACK
        .begin(into)
        .putShort((short) frames)
        .putLong(takenBytes)
        .putLong(Math.round(1e9 * nowS));
  }

  static void putConfirmed(ByteBuffer into) {
    var _ = Kind.CONFIRMED.begin(into);
  }

  static void putNote(ByteBuffer into, byte[] note) {
    Kind.NOTE.begin(into).put(note, 0, Kind.NOTE.length);
  }

  /** Takes the next bytes of the connection, which may end anywhere in a reply. */
  void read(ByteBuffer plain) throws IOException {
    while (Frames.collect(plain, header)) {
      Kind reading = kind == null ? begin(header.getInt(0)) : kind;
      if (!Frames.collect(plain, body)) {
        kind = reading;
        return;
      }
      kind = null;
      header.clear();
      body.flip();
      switch (reading) {
        case ACK, TIMED_ACK ->
            listener.acknowledged(
                Short.toUnsignedInt(body.getShort()),
                body.getLong(),
                body.hasRemaining()
                    ? OptionalDouble.of(body.getLong() / 1e9)
                    : OptionalDouble.empty());
        case CONFIRMED -> listener.confirmed();
        case NOTE -> listener.noted(body);
      }
    }
  }

  private Kind begin(int fields) throws IOException {
    Kind next = Records.kind(fields, KINDS);
    Records.requireLength(next, fields, next.length);
    body.clear().limit(next.length);
    return next;
  }
}
