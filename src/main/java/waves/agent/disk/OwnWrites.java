package waves.agent.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a stream's writes to its copies from anybody else's. Lent copies have their guest's names,
 * and their stream may stand still for hours, in which an operator can copy the disks by hand.
 *
 * <p>The stream writes a copy under its hidden name. So a write under the guest's name is surely
 * somebody else's, and a {@link NameWatch} sees it if it is made on this host. The copies' times
 * show the rest, but only once the stream rests.
 */
final class OwnWrites implements Closeable {
  /** A shorter gap in the pulse is a stall of the host or its store, in which nobody steps in. */
  private static final Duration LONG_GAP = Duration.ofSeconds(30);

  private static final FileTime NEVER = FileTime.fromMillis(0);

  /** When a copy last passed for the stream's own, and its pulse's time then. */
  private record Beat(long nanos, FileTime time) {}

  private final List<LentCopy> copies;
  private final Map<Path, LentCopy> byName = new HashMap<>();
  private final NameWatch names;
  private final Ticker clock;
  private final List<Path> pulses = new ArrayList<>();
  private final Pulse pulse = new Pulse();
  private final Map<Path, Beat> beats = new HashMap<>();

  /** When the copies were last written, while nothing of the stream is left to write. */
  private @Nullable List<FileTime> restedAt;

  private boolean disowned;
  private long claims;

  /** {@code copies} are those that are lent, and {@code places} the guest's names for them. */
  OwnWrites(List<LentCopy> copies, List<String> places, Ticker clock) throws IOException {
    for (int i = 0; i < copies.size(); i++) {
      if (copies.get(i).store() instanceof FileImages) {
        byName.put(Path.of(places.get(i)), copies.get(i));
      }
    }
    this.copies = copies;
    this.clock = clock;
    for (LentCopy copy : copies) {
      Path file = copy.pulse();
      pulses.add(file);
      beats.put(file, new Beat(clock.read(), Files.getLastModifiedTime(file)));
    }
    names = new NameWatch(byName.keySet());
    pulse.start(pulses, this::mayTouch);
  }

  private boolean mayTouch(Path file) throws IOException {
    FileTime last = Files.getLastModifiedTime(file);
    synchronized (this) {
      if (!areOwn()) {
        return false;
      }
      beats.put(file, new Beat(clock.read(), last));
      return true;
    }
  }

  /**
   * It leaves its verdict in the pulse, for any later agent. One that never beat says that somebody
   * else has written, and a missing one that the write may be the stream's own, which landed late.
   */
  private boolean areOwn() throws IOException {
    Set<Path> foreign = names.written();
    for (Path name : foreign) {
      disowned = true;
      Files.setLastModifiedTime(requireNonNull(byName.get(name)).pulse(), NEVER);
    }
    if (!foreign.isEmpty()) {
      return false;
    }
    for (int i = 0; i < pulses.size(); i++) {
      Path file = pulses.get(i);
      Beat beat = requireNonNull(beats.get(file));
      if (restedAt == null && clock.read() - beat.nanos < LONG_GAP.toNanos()) {
        continue;
      }
      if (!copies.get(i).store().hasExactTimes()) {
        // A write during a rest shows against the rest's stamp. One in a gap might not show at all.
        disowned |= restedAt == null;
        beats.put(file, new Beat(clock.read(), beat.time));
        continue;
      }
      FileTime written = copies.get(i).writtenAt();
      if (restedAt != null
          && !written.equals(restedAt.get(i))
          && Pulse.hadEndedBy(copies.get(i).changedAt(), restedAt.get(i))) {
        disowned = true;
        Files.setLastModifiedTime(file, NEVER);
      } else if (restedAt == null && Pulse.hadEndedBy(written, beat.time)) {
        disowned = true;
        Files.deleteIfExists(file);
      } else {
        beats.put(file, new Beat(clock.read(), beat.time));
        if (restedAt != null) { // A shared store may correct the time of a write a little later.
          restedAt.set(i, written);
        }
      }
    }
    return !disowned;
  }

  /** It comes before each write or flush, and is false once somebody else may have written. */
  synchronized boolean claim() throws IOException {
    if (!areOwn()) {
      return false;
    }
    restedAt = null;
    claims++;
    return true;
  }

  synchronized long claims() {
    return claims;
  }

  /** Whether lent copies have had no claim since that count, and are not yet at rest. */
  synchronized boolean mayRest(long since) {
    return !pulses.isEmpty() && restedAt == null && claims == since;
  }

  /** The copies' stamps from when they came to rest, or none if they are not at rest. */
  synchronized List<FileTime> restedAt() {
    return restedAt == null ? List.of() : List.copyOf(restedAt);
  }

  synchronized boolean isAtRest() {
    return restedAt != null;
  }

  /** All that was claimed up to that count has been flushed. */
  void rest(long flushed) throws IOException {
    List<FileTime> times = LentCopy.stamps(copies);
    synchronized (this) {
      if (mayRest(flushed) && areOwn()) {
        restedAt = times;
        LentCopy.noteLastOwnWrites(copies, times);
      }
    }
  }

  @Override
  public void close() {
    pulse.close();
    names.close();
  }
}
