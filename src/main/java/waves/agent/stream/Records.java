package waves.agent.stream;

import java.net.ProtocolException;

/**
 * The format of what a stream carries, and of the replies to it. Each is a sequence of records: a
 * byte for the kind, three for a length, and that many bytes.
 *
 * <p>A stream's records are ordered and arrive once, however {@link Frames} cut and repeat them. To
 * carry something new, add its {@link Kind} and its case in {@link RecordDelivery}, or its {@link
 * Replies.Kind}, and raise {@link waves.site.Framing#STREAM_FORMAT}.
 */
final class Records {
  static final int HEADER_BYTES = Integer.BYTES;

  private static final int LENGTH_BITS = 24;

  static final int MOST_BODY_BYTES = (1 << LENGTH_BITS) - 1;

  /** A kind of record, in either direction. */
  interface Coded {
    int code();
  }

  /** What a source sends. */
  enum Kind implements Coded {
    /** The next bytes of the hypervisor's own stream. */
    MEMORY(1),

    /** The same, as a {@link BatchHeader} and a zstd frame. */
    COMPRESSED_MEMORY(2),

    /** It is empty, and comes last. The destination confirms nothing without it. */
    END(3);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    @Override
    public int code() {
      return code;
    }
  }

  private Records() {}

  static int header(Coded kind, int length) {
    if (length < 0 || length > MOST_BODY_BYTES) {
      throw new IllegalArgumentException("no record can hold " + length + " bytes");
    }
    return kind.code() << LENGTH_BITS | length;
  }

  static boolean is(Coded kind, int header) {
    return header >>> LENGTH_BITS == kind.code();
  }

  /** The one of these kinds that a header names. */
  static <K extends Coded> K kind(int header, K[] known) throws ProtocolException {
    for (K kind : known) {
      if (is(kind, header)) {
        return kind;
      }
    }
    throw new ProtocolException(
        "the other agent sent a record of kind %d, which this one does not know"
            .formatted(header >>> LENGTH_BITS));
  }

  static int length(int header) {
    return header & MOST_BODY_BYTES;
  }

  /** For a kind whose length is fixed. */
  static void requireLength(Coded kind, int header, int length) throws ProtocolException {
    if (length(header) != length) {
      throw new ProtocolException(
          "a record of kind %s has %d bytes, and not %d".formatted(kind, length(header), length));
    }
  }

  /**
   * What comes before the zstd frame in a compressed record.
   *
   * @param urgent the guest is stopped
   */
  record BatchHeader(int memoryBytes, boolean urgent) {
    static final int BYTES = Integer.BYTES;

    int toInt() {
      return (urgent ? Integer.MIN_VALUE : 0) | memoryBytes;
    }

    static BatchHeader of(int fields) {
      return new BatchHeader(fields & Integer.MAX_VALUE, fields < 0);
    }
  }
}
