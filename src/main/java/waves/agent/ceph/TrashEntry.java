package waves.agent.ceph;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.time.Instant;

/**
 * One stay of an image in its pool's trash. The image has the same id in each stay, so the id does
 * not tell whether it has been restored and used in between. Its time of expiry does: each stay
 * that an agent begins gets its own, in the far future, which serves as a <b>mark</b>. It also
 * keeps {@code rbd trash purge} from deleting the image.
 *
 * @param name the one that the image had, and has again once it is restored
 * @param expires {@link Instant#EPOCH} if that has passed
 */
public record TrashEntry(String name, Instant deleted, Instant expires) {
  /** Agents of earlier releases gave every stay this mark. */
  public static final long SHARED_MARK = 0;

  private static final Instant FIRST_EXPIRY = Instant.parse("2100-01-01T00:00:00Z");

  /** Ceph stores an expiry later than it is given, by as long as its command takes. */
  private static final Duration BETWEEN_MARKS = Duration.ofMinutes(4);

  /** Ceph's times end in 2106. */
  private static final int MARKS = 750_000;

  private static final String PROTECTED = "protected until ";

  static TrashEntry of(JsonNode listed) {
    String status = listed.path("status").asText();
    return new TrashEntry(
        listed.path("name").asText(),
        RbdPool.parseTime(listed.path("deleted_at").asText()),
        status.startsWith(PROTECTED)
            ? RbdPool.parseTime(status.substring(PROTECTED.length()))
            : Instant.EPOCH);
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
