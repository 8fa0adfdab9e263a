package waves.agent.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import waves.agent.qemu.Libc;
import waves.agent.qemu.Polling;
import waves.agent.storage.FileLocks;

/**
 * Tells whether an image is open, by this host's table of locks and by asking its store, which
 * knows of other hosts' locks too. It takes no lock itself.
 */
public final class ImageLocks {
  /** A QEMU that has been told to end gives its locks up within this. */
  private static final Duration ENDING = Duration.ofSeconds(2);

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int F_OFD_GETLK = 36;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int FLOCK_BYTES = 32;
  private static final MethodHandle OPEN = Libc.function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FCNTL =
      Libc.variadic("fcntl", 2, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);

  private ImageLocks() {}

  /** Of an image that the agent may not read, only this host's locks show. */
  public static boolean isOpen(Path image) throws IOException {
    return !Files.notExists(image) && isOpen(image.toRealPath(), FileLocks.read());
  }

  /** For many images, which share one reading of the table. A symbolic link is never open. */
  static boolean isOpen(Path image, FileLocks locks) throws IOException {
    return !Files.isSymbolicLink(image) && (locks.has(image) || isLockedInItsStore(image));
  }

  static boolean staysOpen(Path image) throws IOException {
    return !Polling.holdsWithin(ENDING, () -> !isOpen(image));
  }

  static boolean isLockedInItsStore(Path image) throws IOException {
    try (var arena = Arena.ofConfined()) {
      int file =
          (int) Libc.call(OPEN, arena.allocateFrom(image.toUri().getPath()), O_RDONLY_CLOEXEC);
      if (file < 0) {
        return false;
      }
      try {
        MemorySegment whole = arena.allocate(FLOCK_BYTES, Long.BYTES);
        whole.set(JAVA_SHORT, 0, F_WRLCK);
        return Libc.call(FCNTL, file, F_OFD_GETLK, whole).equals(0)
            && whole.get(JAVA_SHORT, 0) != F_UNLCK;
      } finally {
        var _ = Libc.call(CLOSE, file);
      }
    }
  }
}
