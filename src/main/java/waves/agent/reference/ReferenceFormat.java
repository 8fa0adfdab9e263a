package waves.agent.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import com.google.common.base.Splitter;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import waves.agent.stream.IncomingStream;

/**
 * The records that stand for a hypervisor's stream while references are in use. They follow {@link
 * #MAGIC}, and each is a byte for its kind, three for its length, and its body.
 *
 * <p>The source cuts the stream into chunks. It sends an {@link Offer} for a chunk well ahead of
 * the chunk itself. The destination reads and checks those blocks, keeps them, and gives an {@link
 * Answer}. The chunk then comes without the pages that were found, or whole if no answer has come
 * in time. So the destination never waits for its storage, and nothing is ever sent again.
 */
final class ReferenceFormat {
  /** A stream that begins otherwise is the hypervisor's own. */
  static final long MAGIC = 0xf7_77_61_76_65_52_45_46L;

  static final int HEADER_BYTES = Integer.BYTES;
  static final int MOST_CHUNK_BYTES = 512 << 10;
  static final int PAGE_SET_BYTES = MOST_CHUNK_BYTES / PAGE_BYTES / Byte.SIZE;

  /** What comes before the bytes in a record of the kind {@link Kind#CHUNK}. */
  static final int CHUNK_PREFIX_BYTES = Integer.BYTES + PAGE_SET_BYTES;

  private static final int LENGTH_BITS = 24;

  /** The kinds of record. Each one's code is its place here. */
  enum Kind {
    /** An {@link Opening}, which comes first. */
    OPENING,
    OFFER,
    /** An offer's number, the set of its pages that are left out, and the chunk's other bytes. */
    CHUNK,
    /** A chunk for which nothing was offered. */
    BYTES,
    /** It is empty, and all that follows it is the hypervisor's own stream. */
    REST;

    private static final List<Kind> BY_CODE = List.of(values());

    /** A buffer with the header, and room for so much of the body. */
    ByteBuffer begin(int length, int roomBytes) {
      return ByteBuffer.allocate(HEADER_BYTES + roomBytes)
          .putInt(BY_CODE.indexOf(this) << LENGTH_BITS | length);
    }

    static Kind of(int header) throws ProtocolException {
      int code = header >>> LENGTH_BITS;
      require(code < BY_CODE.size(), "a record of an unknown kind");
      return BY_CODE.get(code);
    }

    static int length(int header) {
      return header & ((1 << LENGTH_BITS) - 1);
    }
  }

  /**
   * What holds for a whole stream.
   *
   * @param salt is hashed with each page. No guest knows it, so none can search for two pages with
   *     one digest, and half of SHA-256 is enough
   */
  record Opening(Digest salt, List<String> disks) {
    static Opening fresh(List<String> disks) {
      var random = new SecureRandom();
      return new Opening(new Digest(random.nextLong(), random.nextLong()), disks);
    }

    ByteBuffer toRecord() {
      byte[] names = String.join("\0", disks).getBytes(UTF_8);
      int length = Digest.BYTES + names.length;
      return salt.write(Kind.OPENING.begin(length, length)).put(names).flip();
    }

    static Opening read(ByteBuffer body) {
      return new Opening(Digest.read(body), Splitter.on('\0').splitToList(UTF_8.decode(body)));
    }
  }

  /** The first half of a SHA-256 hash. */
  record Digest(long high, long low) {
    static final int BYTES = 2 * Long.BYTES;

    private ByteBuffer write(ByteBuffer into) {
      return into.putLong(high).putLong(low);
    }

    static Digest read(ByteBuffer from) {
      return new Digest(from.getLong(), from.getLong());
    }
  }

  /**
   * A page that the index has seen on a disk.
   *
   * @param at where it begins in its chunk
   * @param block its {@link BlockAddress}
   */
  record Reference(int at, long block, Digest digest) {}

  /**
   * The references of one chunk, in the order of their pages.
   *
   * @param readBytesPerS the most that the stream may take from the destination's storage. It comes
   *     last, where earlier releases neither send nor read it
   */
  record Offer(int number, int chunkBytes, List<Reference> references, double readBytesPerS) {
    private static final int PLACE_BYTES = Integer.BYTES + Long.BYTES;

    /** Places are given as differences, and apart from the digests, so that they compress. */
    ByteBuffer toRecord() {
      int length =
          2 * Integer.BYTES + references.size() * (PLACE_BYTES + Digest.BYTES) + Float.BYTES;
      ByteBuffer record = Kind.OFFER.begin(length, length).putInt(number).putInt(chunkBytes);
      int end = 0;
      long block = 0;
      for (Reference reference : references) {
        record.putInt(reference.at - end).putLong(reference.block - block);
        end = reference.at + PAGE_BYTES;
        block = reference.block;
      }
      references.forEach(reference -> reference.digest.write(record));
      return record.putFloat((float) readBytesPerS).flip();
    }

    /** Views of all of the chunk's bytes but for some of the offered pages. */
    List<ByteBuffer> without(BitSet pages, ByteBuffer chunk) {
      List<ByteBuffer> parts = new ArrayList<>();
      int from = 0;
      for (int i = pages.nextSetBit(0); i >= 0; i = pages.nextSetBit(i + 1)) {
        parts.add(chunk.slice(from, references.get(i).at - from));
        from = references.get(i).at + PAGE_BYTES;
      }
      parts.add(chunk.slice(from, chunkBytes - from));
      return parts;
    }

    static Offer read(ByteBuffer body) throws ProtocolException {
      int number = body.getInt();
      int chunkBytes = body.getInt();
      require(chunkBytes > 0 && chunkBytes <= MOST_CHUNK_BYTES, "a chunk of an impossible size");
      int count = body.remaining() / (PLACE_BYTES + Digest.BYTES);
      ByteBuffer digests = body.slice().position(count * PLACE_BYTES);
      List<Reference> references = new ArrayList<>(count);
      int end = 0;
      long block = 0;
      while (references.size() < count) {
        int gap = body.getInt();
        require(gap >= 0 && gap <= chunkBytes - end - PAGE_BYTES, "a page outside its chunk");
        block += body.getLong();
        references.add(new Reference(end + gap, block, Digest.read(digests)));
        end += gap + PAGE_BYTES;
      }
      double readBytesPerS = digests.hasRemaining() ? digests.getFloat() : Double.POSITIVE_INFINITY;
      require(readBytesPerS > 0, "an impossible rate");
      return new Offer(number, chunkBytes, references, readBytesPerS);
    }
  }

  /**
   * Which pages of an offer the destination holds. It goes back as a note, and may be lost.
   *
   * @param excessBytes how much more than the offered pages the stream has read from storage so far
   */
  record Answer(int number, BitSet found, long excessBytes) {
    byte[] toNote() {
      var note = ByteBuffer.allocate(IncomingStream.NOTE_BYTES).putInt(number);
      return putPageSet(note, found).putLong(excessBytes).array();
    }

    static Answer read(ByteBuffer note) {
      return new Answer(note.getInt(), getPageSet(note), note.getLong());
    }
  }

  private ReferenceFormat() {}

  static ByteBuffer putPageSet(ByteBuffer into, BitSet pages) {
    return into.put(Arrays.copyOf(pages.toByteArray(), PAGE_SET_BYTES));
  }

  static BitSet getPageSet(ByteBuffer from) {
    var bytes = new byte[PAGE_SET_BYTES];
    from.get(bytes);
    return BitSet.valueOf(bytes);
  }

  /** Takes at most so many of a buffer's next bytes, as a view. */
  static ByteBuffer next(ByteBuffer from, int mostBytes) {
    int length = Math.min(mostBytes, from.remaining());
    return from.position(from.position() + length).slice(from.position() - length, length);
  }

  static void require(boolean sound, String otherwise) throws ProtocolException {
    if (!sound) {
      throw new ProtocolException("among its references, the source sent " + otherwise);
    }
  }
}
