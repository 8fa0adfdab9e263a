package waves.agent.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import waves.agent.disk.Nbd.Extent;

/**
 * Writes one copy at a destination, and keeps any QEMU from running on it meanwhile. One thread may
 * flush while another does the rest.
 */
interface CopyWriter {
  /** It need not wait for the storage, so a later call may throw its error. */
  void write(long offset, ByteBuffer piece) throws IOException;

  /** Makes a range read as zeros. {@code beforeWrite} comes before each change of the copy. */
  void zero(Extent range, Workers.Task beforeWrite) throws IOException;

  /** Only the copy of a whole file has a length that its source sets. */
  void setLength(long bytes) throws IOException;

  void read(List<Extent> extents, Nbd.Reader reader) throws IOException;

  /** Returns once every write so far would be covered by a flush. */
  void awaitWrites() throws IOException;

  void flush() throws IOException;

  /** Flushes the copy, and returns once it is closed and no longer locked. */
  void finish() throws IOException;

  /** Whether the copy's storage has failed a request. */
  boolean hasFailed();

  /** Whether a flush has been waiting for the one time, or any other request for the other. */
  boolean hasWaited(Duration forFlush, Duration forOther);

  /** Ends it before it can write what it still holds. */
  void kill();

  /**
   * The stream has ended, and {@link #close} follows once the call that is under way has returned.
   * Any thread may say so, and it does not wait.
   */
  default void expectClose() {}

  /** What was not flushed may be lost. It returns once nothing more can be written. */
  void close();
}
