package waves.agent.hypervisor;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntConsumer;
import waves.control.proto.GuestDisk;

/**
 * What a driver provides so that a page can be sent as a reference to a block of the guest's own
 * disks. The destination checks each block by its hash, so a wrong answer here costs only bytes.
 * Sizes and offsets are in real bytes.
 */
public interface References extends Capability {
  /** The size of a page, and of a block. */
  int PAGE_BYTES = 4096;

  /** Finds the pages of round one in a migration stream. */
  interface PageFinder {
    /**
     * Takes all that remains in the buffer, which is the next part of the stream. It reports each
     * position there at which a page begins, though the page may end in a later part.
     */
    void scan(ByteBuffer part, IntConsumer pageAt);

    /**
     * Whether it will report no more pages. Until then the stream is read far ahead, so this must
     * be true before the hypervisor can run out of bytes to give.
     */
    boolean isOver();
  }

  /** A disk as its guest sees it. Many threads read it at once, and a read may never return. */
  interface Blocks extends Closeable {
    long sizeBytes();

    /**
     * Fills the buffer, with zeros where the disk has no data. It takes no lock and writes nothing.
     *
     * @return how many bytes that took from the storage
     */
    long read(long offset, ByteBuffer into) throws IOException;

    /** The first offset from this one on that may hold data, or else at least the disk's size. */
    default long nextData(long offset) throws IOException {
      return offset;
    }
  }

  /** A disk that has yet to be opened. */
  interface Disk {
    Blocks open() throws IOException;
  }

  /** The folder in which the agent may keep this host's indexes. It need not exist yet. */
  Path indexFolder();

  /**
   * The disks of the VM's copy here, which runs or is being received. A disk has the same name at
   * both ends, and in a transfer.
   */
  Map<String, Disk> disks(String vm) throws IOException;

  /** For each shared store, the folder in which any host may leave indexes for another. */
  default Map<String, Path> storeIndexFolders() {
    return Map.of();
  }

  /** A disk on a shared store, as another host has listed it. */
  default Disk stored(GuestDisk disk) throws IOException {
    throw new IOException("it cannot read the disks of another host's guest");
  }

  /** A new finder, for a stream that is about to begin. It does not block. */
  PageFinder pageFinder(String vm);
}
