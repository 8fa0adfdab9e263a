package waves.agent.disk;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import waves.site.Json;

/**
 * A seed's image that was given its guest's own name. Anybody may since have booted from it, or
 * copied the real disk over it.
 *
 * @param image its hidden name
 */
record LentCopy(Path image) {
  /** The file of its {@link Pulse}. Earlier releases made none. */
  Path pulse() {
    return Path.of(image + ".pulse");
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
    return Folders.exists(image)
        && Folders.exists(pulse())
        && Arrays.equals(Files.readAllBytes(pulse()), noteOf(Files.getLastModifiedTime(image)));
  }

  private static byte[] noteOf(FileTime time) throws IOException {
    return Json.MAPPER.writeValueAsBytes(Map.of("written_epoch_ns", time.to(TimeUnit.NANOSECONDS)));
  }

  boolean wasWrittenByOthers() throws IOException {
    return Folders.exists(image)
        && Folders.exists(pulse())
        && Pulse.hadEndedBy(Files.getLastModifiedTime(image), pulse());
  }

  /** Unlike the time of a write, that of a change cannot be set back, as by {@code cp -p}. */
  boolean isUntouched() throws IOException {
    return Folders.exists(image)
        && Folders.exists(pulse())
        && !Pulse.hadEndedBy((FileTime) Files.getAttribute(image, "unix:ctime"), pulse());
  }

  boolean hasOtherName() throws IOException {
    return Folders.exists(image) && (int) Files.getAttribute(image, "unix:nlink") > 1;
  }

  /**
   * Frees a name that another host of the store has left on its copy, as one that died in an
   * attempt does. That copy keeps its hidden name. The VM must be at its source.
   */
  static void freeName(String vm, String store, Path place, Folders folders) throws IOException {
    if (store.isEmpty()
        || !Folders.exists(place)
        || !(ofAnotherHost(vm, store, place, folders).orElse(null) instanceof LentCopy copy)) {
      return;
    }
    if (copy.wasWrittenByOthers() || !copy.isUntouched() || ImageLocks.isOpen(place)) {
      throw new IOException(
          "%s is the copy that an earlier move left, but it is open or has been changed since. If no guest needs it, remove that name: its data stays at %s"
              .formatted(place, copy.image));
    }
    Files.delete(place);
    Folders.syncParent(place);
  }

  private static Optional<LentCopy> ofAnotherHost(
      String vm, String store, Path place, Folders folders) throws IOException {
    Path own = folders.makeHidden(store);
    for (Path host : MoreFiles.listFiles(folders.of(store).resolve(Folders.HIDDEN))) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(host, Seed.prefix(vm) + "*")) {
        for (Path file : files) {
          if (!host.equals(own) && Files.isSameFile(file, place)) {
            return Optional.of(new LentCopy(file));
          }
        }
      } catch (AccessDeniedException | NoSuchFileException | NotDirectoryException e) {
        LoggerFactory.getLogger(LentCopy.class).debug("cannot look into {}", host, e);
      }
    }
    return Optional.empty();
  }
}
