package waves.scheduler.raft;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * One Ratis entry: a byte for the format, a byte that says whether more follows, and up to 256 KiB
 * of a submitted entry. Small pieces keep a large entry from holding up heartbeats. The pieces of
 * format 1 follow each other. Those of format 2 are set aside, and others may come between them.
 *
 * @param term the only term in which it may be appended
 */
record Piece(long term, ByteString content) implements Message {
  private static final byte IN_LINE = 1;
  private static final byte ASIDE = 2;
  private static final int HEADER_BYTES = 2;
  static final int MAX_BODY_BYTES = 256 << 10;

  static List<Piece> split(long term, byte[] entry) {
    List<Piece> pieces = new ArrayList<>();
    int from = 0;
    do {
      pieces.add(cut(IN_LINE, term, entry, from));
      from += MAX_BODY_BYTES;
    } while (from < entry.length);
    return pieces;
  }

  static Piece aside(long term, byte[] entry, int from) {
    return cut(ASIDE, term, entry, from);
  }

  private static Piece cut(byte format, long term, byte[] entry, int from) {
    int length = Math.min(MAX_BODY_BYTES, entry.length - from);
    byte[] content = new byte[HEADER_BYTES + length];
    System.arraycopy(entry, from, content, HEADER_BYTES, length);
    content[0] = format;
    content[1] = (byte) (from + length < entry.length ? 1 : 0);
    return new Piece(term, UnsafeByteOperations.unsafeWrap(content));
  }

  ByteString body() {
    if (content.byteAt(0) != IN_LINE && !isAside()) {
      throw new IllegalStateException(
          "the log has an entry of format " + content.byteAt(0) + ", written by a newer waves");
    }
    return content.substring(HEADER_BYTES);
  }

  boolean isAside() {
    return content.byteAt(0) == ASIDE;
  }

  boolean isLast() {
    return content.byteAt(1) == 0;
  }

  @Override
  public ByteString getContent() {
    return content;
  }
}
