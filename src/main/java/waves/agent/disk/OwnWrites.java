package waves.agent.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a stream's writes to its copies from anybody else's. Lent copies have their guest's names,
 * and their stream may stand still for hours, in which an operator can copy the disks by hand.
 */
final class OwnWrites implements Closeable {
  private final Seed seed;
  private final Pulse pulse;

  /** When the copies were last written, while nothing of the stream is left to write. */
  private @Nullable List<FileTime> restedAt;

  private boolean overwritten;
  private long claims;

  OwnWrites(Seed seed) {
    this.seed = seed;
    pulse = new Pulse(seed.lentTo() == 0 ? List.of() : seed.pulses());
    pulse.start(this::mayWrite);
  }

  private synchronized boolean mayWrite() throws IOException {
    return restedAt == null && !wereOverwritten();
  }

  private boolean wereOverwritten() throws IOException {
    overwritten |=
        restedAt == null
            ? pulse.hasOverslept() && seed.hasAny(LentCopy::wasWrittenByOthers)
            : !restedAt.equals(seed.writtenAt());
    return overwritten;
  }

  /** It comes before each write or flush, and is false once somebody else has written a copy. */
  synchronized boolean claim() throws IOException {
    if (wereOverwritten()) {
      return false;
    } else if (restedAt != null || pulse.hasOverslept()) {
      pulse.beatNow();
      restedAt = null;
    }
    claims++;
    return true;
  }

  synchronized long claims() {
    return claims;
  }

  /** Whether lent copies have had no claim since that count, and are not yet at rest. */
  synchronized boolean mayRest(long since) {
    return seed.lentTo() != 0 && restedAt == null && claims == since;
  }

  /** All that was claimed up to that count has been flushed. */
  void rest(long flushed) throws IOException {
    List<FileTime> times = seed.writtenAt();
    synchronized (this) {
      if (mayRest(flushed)) {
        restedAt = times;
      }
    }
  }

  @Override
  public void close() {
    pulse.close();
  }
}
