package waves.agent.disk;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import waves.site.Json;

/**
 * A seed's image that was given its guest's own name. Anybody may since have booted from it, or
 * copied the real disk over it.
 *
 * @param image its hidden name
 */
record LentCopy(ImageStore store, String image) {
  /** The file of its {@link Pulse}. Earlier releases made none. */
  Path pulse() throws IOException {
    return store.pulseOf(image);
  }

  boolean exists() throws IOException {
    return store.exists(image);
  }

  boolean isOpen() throws IOException {
    return store.isOpen(image);
  }

  boolean staysOpen() throws IOException {
    return store.staysOpen(image);
  }

  FileTime writtenAt() throws IOException {
    return store.status(image).written();
  }

  FileTime changedAt() throws IOException {
    return store.status(image).changed();
  }

  /**
   * A time by which a later write can be told. It is that of the last write if the store has exact
   * times, and otherwise the present.
   */
  FileTime stamp() throws IOException {
    return store.hasExactTimes() ? writtenAt() : FileTime.from(Instant.now());
  }

  boolean isWrittenSince(FileTime stamp) throws IOException {
    return store.hasExactTimes()
        ? !writtenAt().equals(stamp)
        : Pulse.hadEndedBy(writtenAt(), stamp);
  }

  static List<FileTime> stamps(List<LentCopy> copies) throws IOException {
    List<FileTime> times = new ArrayList<>();
    for (LentCopy copy : copies) {
      times.add(copy.stamp());
    }
    return times;
  }

  /** See {@link #noteLastOwnWrite}. The times are in the order of the copies. */
  static void noteLastOwnWrites(List<LentCopy> copies, List<FileTime> times) throws IOException {
    for (int i = 0; i < times.size(); i++) {
      copies.get(i).noteLastOwnWrite(times.get(i));
    }
  }

  /**
   * Notes in the pulse that the agent's own writes have all landed, and when the last one did. It
   * needs no sync, since a note that is lost or stale only puts the copy in doubt.
   */
  void noteLastOwnWrite(FileTime time) throws IOException {
    try {
      Files.write(pulse(), noteOf(time), WRITE, TRUNCATE_EXISTING);
    } catch (NoSuchFileException inDoubtAlready) {
      // See OwnWrites.
    }
  }

  /** Whether its time is exactly the noted one, which proves that nobody has written it since. */
  boolean isAsNoted() throws IOException {
    return store.hasExactTimes()
        && exists()
        && Folders.exists(pulse())
        && Arrays.equals(Files.readAllBytes(pulse()), noteOf(writtenAt()));
  }

  private static byte[] noteOf(FileTime time) throws IOException {
    return Json.MAPPER.writeValueAsBytes(Map.of("written_epoch_ns", time.to(TimeUnit.NANOSECONDS)));
  }

  /** Whether that is sure, which takes exact times. */
  boolean wasWrittenByOthers() throws IOException {
    return store.hasExactTimes()
        && exists()
        && Folders.exists(pulse())
        && Pulse.hadEndedBy(writtenAt(), pulse());
  }

  /** Unlike the time of a write, that of a change cannot be set back, as by {@code cp -p}. */
  boolean isUntouched() throws IOException {
    return exists() && Folders.exists(pulse()) && !Pulse.hadEndedBy(changedAt(), pulse());
  }
}
