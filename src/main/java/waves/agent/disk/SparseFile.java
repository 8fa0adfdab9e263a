package waves.agent.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import waves.agent.disk.Nbd.Extent;
import waves.agent.qemu.Libc;

/** An open file, with what Java's own channel lacks: holes, and locks that QEMU heeds. */
final class SparseFile implements Closeable {
  private static final int O_RDWR = 2;
  private static final int O_CLOEXEC = 0x80000;
  private static final int SEEK_DATA = 3;
  private static final int SEEK_HOLE = 4;
  private static final int ENXIO = 6;
  private static final int PUNCH_HOLE_KEEP_SIZE = 3;
  private static final int FADV_DONTNEED = 4;
  private static final int F_OFD_GETLK = 36;
  private static final int F_OFD_SETLK = 37;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int FLOCK_BYTES = 32;

  // QEMU locks these bytes of an image, to say what it does with it and what nobody else may do.
  private static final long READS = 100;
  private static final long WRITES = 101;
  private static final long FORBIDS_READS = 200;
  private static final long FORBIDS_WRITES = 201;

  private static final int MOST_EXTENTS = 1024;
  private static final long MOST_DESCRIBED_BYTES = 1 << 30;

  private static final MethodHandle OPEN = Libc.function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = Libc.function("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle SEEK =
      Libc.withErrno("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle FALLOCATE =
      Libc.function("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle ADVISE =
      Libc.function("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle FCNTL =
      Libc.variadic("fcntl", 2, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS);

  final Path path;
  private final FileChannel channel;
  private final byte[] piece = new byte[Nbd.PIECE_BYTES];
  private int descriptor;

  private SparseFile(Path path, boolean writes) throws IOException {
    this.path = path;
    channel = writes ? FileChannel.open(path, READ, WRITE) : FileChannel.open(path, READ);
    try (var arena = Arena.ofConfined()) {
      int flags = O_CLOEXEC | (writes ? O_RDWR : 0);
      descriptor = (int) Libc.call(OPEN, arena.allocateFrom(path.toUri().getPath()), flags);
    }
    if (descriptor < 0) {
      channel.close();
      throw new IOException("the agent cannot open " + path);
    }
  }

  static SparseFile toRead(Path path) throws IOException {
    return new SparseFile(path, false);
  }

  static SparseFile toWrite(Path path) throws IOException {
    return new SparseFile(path, true);
  }

  long length() throws IOException {
    return channel.size();
  }

  void setLength(long bytes) throws IOException {
    if (bytes < length()) {
      channel.truncate(bytes);
    } else if (bytes > length()) {
      write(bytes - 1, ByteBuffer.allocate(1));
    }
  }

  /** Describes some of a range, from its start on. All that lies beyond the file is a hole. */
  Nbd.Status status(long from, long to) throws IOException {
    long last = Math.min(to, length());
    List<Extent> data = new ArrayList<>();
    long at = from;
    for (long bytes = 0;
        at < last && data.size() < MOST_EXTENTS && bytes < MOST_DESCRIBED_BYTES; ) {
      long start = Math.min(last, seek(at, SEEK_DATA, last));
      at = Math.min(seek(start, SEEK_HOLE, last), Math.min(last, start + MOST_DESCRIBED_BYTES));
      if (at > start) {
        data.add(new Extent(start, at - start));
        bytes += at - start;
      }
    }
    return new Nbd.Status(data, at < last ? at : to);
  }

  private long seek(long from, int wanted, long ifNone) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      long found = (long) Libc.call(SEEK, errno, descriptor, from, wanted);
      if (found < 0 && errno.get(JAVA_INT, 0) != ENXIO) {
        throw new IOException(
            "%s gave an I/O error (errno %d)".formatted(path, errno.get(JAVA_INT, 0)));
      }
      return found < 0 ? ifNone : found;
    }
  }

  /** How much of it is no hole. */
  long dataBytes() throws IOException {
    long bytes = 0;
    for (long at = 0, length = length(); at < length; ) {
      Nbd.Status stretch = status(at, length);
      bytes += stretch.marked().stream().mapToLong(Extent::length).sum();
      at = stretch.end();
    }
    return bytes;
  }

  /** Reads extents in pieces and in order. What lies beyond the file reads as zeros. */
  void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
    for (Extent extent : extents) {
      for (long at = extent.offset(); at < extent.end(); at += piece.length) {
        var into = ByteBuffer.wrap(piece, 0, (int) Math.min(piece.length, extent.end() - at));
        while (into.hasRemaining() && channel.read(into, at + into.position()) >= 0) {
          // A read may be short.
        }
        Arrays.fill(piece, into.position(), into.limit(), (byte) 0);
        reader.take(at, into.rewind());
      }
    }
  }

  void write(long offset, ByteBuffer bytes) throws IOException {
    for (long at = offset; bytes.hasRemaining(); ) {
      at += channel.write(bytes, at);
    }
  }

  /** Makes a range read as zeros, without lengthening the file. */
  void zero(long from, long to) throws IOException {
    for (long at = from; at < to; ) {
      Nbd.Status stretch = status(at, to);
      for (Extent data : stretch.marked()) {
        if (!Libc.call(FALLOCATE, descriptor, PUNCH_HOLE_KEEP_SIZE, data.offset(), data.length())
            .equals(0)) {
          read(List.of(data), (offset, old) -> write(offset, ByteBuffer.allocate(old.limit())));
        }
      }
      at = stretch.end();
    }
  }

  /** Has the kernel forget the pages of a range that are flushed. */
  void dropCache(Extent range) throws IOException {
    var _ = Libc.call(ADVISE, descriptor, range.offset(), range.length(), FADV_DONTNEED);
  }

  void flush() throws IOException {
    channel.force(true);
  }

  /** Keeps any QEMU from writing the file until this is closed, as {@code qemu-nbd} would. */
  void keepQemuOut() throws IOException {
    for (long at : List.of(WRITES, FORBIDS_WRITES)) {
      if (!lock(F_RDLCK, at)) {
        throw new IOException("another program has locked " + path);
      }
    }
  }

  /**
   * Until this is closed no QEMU can write the file, nor run on an overlay of it. Guests that
   * already read it, as their template, go on doing so.
   */
  void reserve() throws IOException {
    var _ = lock(F_RDLCK, FORBIDS_WRITES); // It fails only where QEMU could lock nothing either.
    if (isLocked(WRITES)) {
      throw new IOException(
          "another program has %s open for writing. End that program, which `fuser` names"
              .formatted(path));
    } else if (!isLocked(READS)) {
      var _ = lock(F_RDLCK, FORBIDS_READS);
    }
  }

  /** Whether somebody else keeps every QEMU from writing the file, as {@link #reserve} does. */
  boolean isReserved() throws IOException {
    return isLocked(FORBIDS_WRITES) && !isLocked(WRITES);
  }

  /** False if anybody else has claimed the file, even another thread or another host. */
  boolean claim() throws IOException {
    return lock(F_WRLCK, 0);
  }

  private boolean lock(short type, long at) throws IOException {
    try (var arena = Arena.ofConfined()) {
      return Libc.call(FCNTL, descriptor, F_OFD_SETLK, oneByte(arena, type, at)).equals(0);
    }
  }

  private boolean isLocked(long at) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment range = oneByte(arena, F_WRLCK, at);
      return Libc.call(FCNTL, descriptor, F_OFD_GETLK, range).equals(0)
          && range.get(JAVA_SHORT, 0) != F_UNLCK;
    }
  }

  private static MemorySegment oneByte(Arena arena, short type, long at) {
    MemorySegment range = arena.allocate(FLOCK_BYTES, Long.BYTES);
    range.set(JAVA_SHORT, 0, type);
    range.set(JAVA_LONG, Long.BYTES, at);
    range.set(JAVA_LONG, 2 * Long.BYTES, 1);
    return range;
  }

  @Override
  public synchronized void close() throws IOException {
    try (channel) {
      if (descriptor >= 0) {
        var _ = Libc.call(CLOSE, descriptor);
        descriptor = -1;
      }
    }
  }
}
