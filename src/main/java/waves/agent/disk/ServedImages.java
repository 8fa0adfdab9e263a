package waves.agent.disk;

import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.util.Optional;

/**
 * A kind of storage whose images are no files, so that the agent reads them only through QEMU's
 * programs. Each method may wait for as long as the storage hangs.
 */
interface ServedImages extends ImageStore {
  /** Who is expected to have an image open. */
  enum User {
    ITS_GUEST,
    NOBODY
  }

  /**
   * What only the storage knows of an image.
   *
   * @param dataBytes at most this much of it holds data
   * @param obstacle why it cannot be copied, or empty
   */
  record Survey(long dataBytes, String obstacle) {}

  /** It is for listings, so it does not wait for a cluster, and may be old. */
  Survey survey(String image, User user) throws IOException;

  /** Why the image cannot be copied now, or empty. */
  String obstacleNow(String image, User user) throws IOException;

  /**
   * The offsets that may hold data, if the storage knows them and the image has this size. It may
   * leave out writes that have not been flushed.
   */
  default Optional<RangeSet<Long>> dataOf(String image, long sizeBytes) throws IOException {
    return Optional.empty();
  }

  /** For an image that nobody has open: it changes with the writes that the storage notes. */
  String writeStamp(String image) throws IOException;

  /** Whether no write can get past {@link #writeStamp}. See {@link UnprovedDisks}. */
  default boolean stampsEveryWrite(String image) throws IOException {
    return false;
  }

  /** It changes whenever anybody opens the image to write it. Empty if the storage has none. */
  default Optional<String> openingStamp(String image) throws IOException {
    return Optional.empty();
  }

  /** Starts a server that reads the image's bytes, and that keeps no guest from starting on it. */
  ServedBlocks read(String image) throws IOException;
}
