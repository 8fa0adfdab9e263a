package waves.agent.reference;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static waves.agent.hypervisor.References.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import waves.agent.hypervisor.References.Blocks;

/**
 * A file or a block device, read past the host's page cache. The guest still writes it from another
 * host, so a block that was cached here could be stale when the guest arrives and reads it.
 *
 * <p>The JDK's own direct reads must be whole blocks of the file system, which on NFS are 1 MiB.
 */
@SuppressWarnings("restricted")
final class RawImage implements Blocks {
  private static final int O_DIRECT =
      "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;

  private static final int O_CLOEXEC = 0x80000;
  private static final int SEEK_END = 2;
  private static final int SEEK_DATA = 3;
  private static final int ENXIO = 6;
  private static final int EACCES = 13;
  private static final int EINVAL = 22;

  private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle SEEK =
      function("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle READ =
      function("pread", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);

  private interface SystemCall {
    long make(Arena arena, MemorySegment errno) throws Throwable;
  }

  /** Closing waits for the calls under way, since the descriptor may then name another file. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final Path path;
  private final int descriptor;
  private final long sizeBytes;
  private boolean closed;

  RawImage(Path path) throws IOException {
    this(path, O_DIRECT);
  }

  /** For a file that only this host writes. */
  static RawImage cached(Path path) throws IOException {
    return new RawImage(path, 0);
  }

  private RawImage(Path path, int flags) throws IOException {
    this.path = path;
    SystemCall open =
        (arena, errno) ->
            (int) OPEN.invokeExact(errno, arena.allocateFrom(path.toString()), flags | O_CLOEXEC);
    descriptor = (int) succeeded(call(lock.readLock(), open));
    sizeBytes = Math.max(0, seek(0, SEEK_END));
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public long read(long offset, ByteBuffer into) throws IOException {
    long from = offset & -PAGE_BYTES;
    long length = (offset + into.remaining() - from + PAGE_BYTES - 1) & -PAGE_BYTES;
    SystemCall read =
        (arena, errno) -> {
          MemorySegment aligned = arena.allocate(length, PAGE_BYTES);
          long result = (long) READ.invokeExact(errno, descriptor, aligned, length, from);
          into.put(aligned.asSlice(offset - from, into.remaining()).asByteBuffer());
          return result;
        };
    return succeeded(call(lock.readLock(), read));
  }

  @Override
  public long nextData(long offset) throws IOException {
    long found = seek(offset, SEEK_DATA);
    return found == -ENXIO ? sizeBytes : Math.max(offset, found);
  }

  private long seek(long offset, int whence) throws IOException {
    return call(
        lock.readLock(), (_, errno) -> (long) SEEK.invokeExact(errno, descriptor, offset, whence));
  }

  @Override
  public void close() throws IOException {
    var _ =
        call(
            lock.writeLock(),
            (_, errno) -> {
              closed = true;
              return (int) CLOSE.invokeExact(errno, descriptor);
            });
  }

  /** Returns the result, or the error's number below zero. */
  private long call(Lock held, SystemCall call) throws IOException {
    held.lock();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      if (!closed) {
        long result = call.make(arena, errno);
        return result < 0 ? -errno.get(JAVA_INT, 0) : result;
      }
    } catch (Throwable e) {
      throw new IOException(e);
    } finally {
      held.unlock();
    }
    throw new IOException(path + " is closed");
  }

  private long succeeded(long result) throws IOException {
    if (result >= 0) {
      return result;
    }
    throw new IOException(
        switch ((int) -result) {
          case EACCES -> "the agent's user may not read " + path;
          case EINVAL -> path + " cannot be read past the host's page cache";
          default -> "%s gave an I/O error (errno %d)".formatted(path, -result);
        });
  }

  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, arguments),
        Linker.Option.captureCallState("errno"));
  }
}
