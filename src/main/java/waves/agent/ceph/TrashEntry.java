package waves.agent.ceph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;

/**
 * One stay of an image in its pool's trash. The image has the same id in each stay, so the id does
 * not tell whether it has been restored and used in between. Its time of expiry does: each stay
 * that an agent begins gets its own, in the far future, which serves as a <b>mark</b>. It also
 * keeps {@code rbd trash purge} from deleting the image.
 */
public record TrashEntry(Instant deleted, Instant expires) {
  /** Agents of earlier releases gave every stay this mark. */
  public static final long SHARED_MARK = 0;

  private static final Instant FIRST_EXPIRY = Instant.parse("2100-01-01T00:00:00Z");

  /** Ceph stores an expiry later than it is given, by as long as its command takes. */
  private static final Duration BETWEEN_MARKS = Duration.ofMinutes(4);

  /** Ceph's times end in 2106. */
  private static final int MARKS = 750_000;

  /**
   * The structure's version, the oldest that can read it, its length, and who trashed the image.
   */
  private static final int HEAD_BYTES = 7;

  /** The form of the stored entry that this reads. Later ones only add to its end. */
  private static final int FORM = 1;

  /** Reads Ceph's {@code TrashImageSpec}: its head, the image's name, and the two times. */
  static TrashEntry decode(byte[] stored) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
    try {
      if (bytes.get(1) != FORM) {
        throw new IOException("Ceph keeps its trash in a form that this release cannot read");
      }
      bytes.position(HEAD_BYTES + Integer.BYTES + bytes.getInt(HEAD_BYTES));
      return new TrashEntry(readTime(bytes), readTime(bytes));
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException("an entry of Ceph's trash is cut short", e);
    }
  }

  private static Instant readTime(ByteBuffer bytes) {
    return Instant.ofEpochSecond(Integer.toUnsignedLong(bytes.getInt()), bytes.getInt());
  }

  /** The mark for the stay of this name. A command that is repeated must give the same one. */
  public static long markFor(String stay) {
    return 1L + Hashing.consistentHash(Hashing.sha256().hashString(stay, UTF_8), MARKS);
  }

  static Instant expiryOf(long mark) {
    return FIRST_EXPIRY.plus(BETWEEN_MARKS.multipliedBy(mark));
  }

  /**
   * Whether this is the stay that an agent began with that mark.
   *
   * @param noted when the agent was about to begin it, which tells stays of the shared mark apart
   */
  public boolean isStay(long mark, Instant noted) {
    Duration slack = BETWEEN_MARKS.dividedBy(2);
    return Duration.between(expiryOf(mark), expires).abs().compareTo(slack) < 0
        && (mark != SHARED_MARK || deleted.isBefore(noted.plus(RbdPool.LIMIT)));
  }
}
