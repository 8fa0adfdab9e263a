package waves.agent.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.qemu.Libc;

/**
 * Finds the files that a program of this host writes under certain names. The kernel reports a
 * write to the folder of the name by which the file was opened, so writes through another hard link
 * do not show. Java's own watch would also report each change of owner, which libvirt makes.
 *
 * <p>It misses other hosts' writes, and any that a full queue has dropped.
 */
final class NameWatch implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NameWatch.class);
  private static final int IN_MODIFY = 2;
  private static final int NONBLOCK_AND_CLOEXEC = 0x800 | 0x80000;
  private static final int NAME_LENGTH_AT = 12;
  private static final int NAME_AT = 16;
  private static final int BUFFER_BYTES = 64 << 10;

  private static final MethodHandle INIT = Libc.function("inotify_init1", JAVA_INT, JAVA_INT);
  private static final MethodHandle ADD =
      Libc.function("inotify_add_watch", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle READ =
      Libc.function("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT, JAVA_INT);

  /** A name in one of the watched folders. */
  private record Entry(int folder, String name) {}

  private final Map<Entry, Path> watched = new HashMap<>();
  private final Set<Path> written = new HashSet<>();
  private final MemorySegment events = Arena.ofAuto().allocate(BUFFER_BYTES, Integer.BYTES);
  private int descriptor;

  NameWatch(Collection<Path> names) throws IOException {
    descriptor = names.isEmpty() ? -1 : (int) Libc.call(INIT, NONBLOCK_AND_CLOEXEC);
    for (Path name : names) {
      try (var arena = Arena.ofConfined()) {
        String folder = requireNonNull(name.getParent()).toUri().getPath();
        int watch = (int) Libc.call(ADD, descriptor, arena.allocateFrom(folder), IN_MODIFY);
        if (watch < 0) {
          LOG.warn("cannot watch for other writers, so only its times will tell file={}", name);
        }
        watched.put(new Entry(watch, String.valueOf(name.getFileName())), name);
      }
    }
  }

  /** The names under which something has been written so far. It does not block. */
  synchronized Set<Path> written() throws IOException {
    for (long bytes = read(); bytes > 0; bytes = bytes > BUFFER_BYTES / 2 ? read() : 0) {
      for (long at = 0; at < bytes; ) {
        int length = events.get(JAVA_INT, at + NAME_LENGTH_AT);
        String name = length == 0 ? "" : events.getString(at + NAME_AT);
        if (watched.get(new Entry(events.get(JAVA_INT, at), name)) instanceof Path file) {
          written.add(file);
        }
        at += NAME_AT + length;
      }
    }
    return Set.copyOf(written);
  }

  private long read() throws IOException {
    return descriptor < 0 ? 0 : (long) Libc.call(READ, descriptor, events, (long) BUFFER_BYTES);
  }

  /** The kernel takes some milliseconds to end a watch, and the guest may be in its pause. */
  @Override
  public synchronized void close() {
    int open = descriptor;
    descriptor = -1;
    if (open >= 0) {
      Workers.start(
          "name-watch",
          () -> {
            var _ = Libc.call(CLOSE, open);
          },
          _ -> {});
    }
  }
}
