package waves.agent.disk;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import waves.agent.disk.Nbd.Extent;

/**
 * Writes the copy of a {@link Belonging} byte for byte. No QEMU tool opens it: until the last round
 * its tables may be in mid-change, and the agent has no key for an encrypted one.
 */
final class FileCopy implements CopyWriter {
  /** The format that a seed notes for such a copy. */
  static final String FORMAT = "file";

  /** A file may grow as it is copied, so it takes up this many of a stream's positions. */
  static final long SPAN_BYTES = 1L << 50;

  /** Makes a complete copy fit this host. */
  interface Fitter {
    void fit(SparseFile copy) throws IOException;
  }

  private final SparseFile file;
  private final String label;
  private final Fitter fitter;
  private final AtomicReference<@Nullable Stopwatch> flushing = new AtomicReference<>();
  private final AtomicReference<@Nullable Stopwatch> working = new AtomicReference<>();
  private volatile boolean failed;
  private volatile boolean closed;

  /** {@code label} names the copy in errors. */
  FileCopy(Path path, String label, Fitter fitter) throws IOException {
    this.label = label;
    this.fitter = fitter;
    file = SparseFile.toWrite(path);
    try {
      file.keepQemuOut();
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public synchronized void write(long offset, ByteBuffer piece) throws IOException {
    watch(working, () -> file.write(offset, piece));
  }

  @Override
  public void zero(Extent range, Workers.Task beforeWrite) throws IOException {
    beforeWrite.run();
    synchronized (this) {
      watch(working, () -> file.zero(range.offset(), range.end()));
    }
  }

  @Override
  public synchronized void setLength(long bytes) throws IOException {
    watch(working, () -> file.setLength(bytes));
  }

  @Override
  public synchronized void read(List<Extent> extents, Nbd.Reader reader) throws IOException {
    watch(working, () -> file.read(extents, reader));
  }

  @Override
  public void awaitWrites() {}

  @Override
  public void flush() throws IOException {
    watch(flushing, file::flush);
  }

  @Override
  public synchronized void finish() throws IOException {
    fitter.fit(file);
    flush();
    close();
  }

  private void watch(AtomicReference<@Nullable Stopwatch> since, Workers.Task request)
      throws IOException {
    if (closed) {
      throw new IOException(label + " is closed");
    }
    since.set(Stopwatch.createStarted());
    try {
      request.run();
    } catch (IOException e) {
      failed = true;
      throw new IOException("%s gave an error: %s".formatted(label, Workers.words(e)), e);
    } finally {
      since.set(null);
    }
  }

  @Override
  public boolean hasFailed() {
    return failed;
  }

  @Override
  public boolean hasWaited(Duration forFlush, Duration forOther) {
    return exceeds(flushing.get(), forFlush) || exceeds(working.get(), forOther);
  }

  private static boolean exceeds(@Nullable Stopwatch since, Duration time) {
    return since != null && since.elapsed().compareTo(time) >= 0;
  }

  /** It holds no writes back. */
  @Override
  public void kill() {
    close();
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      file.close();
    } catch (IOException lostWrite) { // A network file system may report it only now.
      failed = true;
    }
  }
}
