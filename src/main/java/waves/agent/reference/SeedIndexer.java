package waves.agent.reference;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import waves.net.SecureSocket;

/**
 * Indexes what a seed reads of a guest's disks, one at a time. Its failure never fails the seed.
 */
public final class SeedIndexer {
  private interface Write {
    void to(IndexFile file) throws IOException;
  }

  private final Indexes indexes;
  private final String vm;
  private final Indexes.Guests guests;
  private @Nullable IndexFile open;
  private boolean claimed;
  private boolean failed;

  public SeedIndexer(Indexes indexes, String vm, Indexes.Guests guests) {
    this.indexes = indexes;
    this.vm = vm;
    this.guests = guests;
  }

  /** The pieces until {@link #end} are of this disk. Any others are ignored. */
  public void begin(String disk, Partitions.Reader reader, long sizeBytes) {
    try {
      if (!claimed) {
        claimed = true;
        indexes.claim(vm, guests.uuidOf(vm));
      }
      open = failed ? null : indexes.open(vm, disk, reader, sizeBytes, 0);
    } catch (IOException e) {
      fail(e);
    }
  }

  public void add(long offset, ByteBuffer piece) {
    write(file -> file.add(offset, piece));
  }

  /** The pass over all data has gone through a range of the disk. */
  public void passed(long from, long to, long dataBytes) {
    write(file -> file.passed(from, to, dataBytes));
  }

  public void end() {
    if (open != null) {
      SecureSocket.closeQuietly(open);
      open = null;
    }
  }

  private void write(Write write) {
    try {
      if (open != null) {
        write.to(open);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private void fail(IOException cause) {
    failed = true;
    end();
    LoggerFactory.getLogger(SeedIndexer.class)
        .warn("seeding without an index vm={} cause=\"{}\"", vm, cause.toString());
  }
}
