package waves.agent.disk;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import waves.agent.hypervisor.References.Blocks;

/**
 * Reads a disk through a read-only {@code qemu-nbd}, which takes no lock. It is for disks that are
 * no files: the agent's own readers of files are several times as fast.
 */
final class ServedBlocks implements Blocks {
  /** Each has one read under way, and a network disk is fast only with many. */
  private static final int CONNECTIONS = 16;

  /** A stream has a dozen reads under way on each. */
  private static final int STREAM_CONNECTIONS = 3;

  private final ImageServer server;
  private final long sizeBytes;
  private final Closeable afterwards;
  private final BlockingQueue<Nbd> idle = new LinkedBlockingQueue<>();

  /** A stretch that was last found to hold data, in which an indexer need not ask again. */
  private volatile Nbd.Extent data = new Nbd.Extent(0, 0);

  /**
   * @param image the arguments that tell {@code qemu-nbd} what to open
   * @param afterwards is closed once the server has ended
   */
  ServedBlocks(List<String> image, String label, Closeable afterwards) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--read-only"));
    arguments.addAll(image);
    server = new ImageServer(arguments, label, CONNECTIONS).killedIfStuck();
    idle.addAll(server.connections);
    sizeBytes = server.connections.getFirst().sizeBytes();
    this.afterwards = afterwards;
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public long read(long offset, ByteBuffer into) throws IOException {
    int length = Math.clamp(sizeBytes - offset, 0, into.remaining());
    Nbd connection = Uninterruptibles.takeUninterruptibly(idle);
    try {
      connection.read(offset, into.slice(into.position(), length));
    } finally {
      idle.add(connection);
    }
    into.position(into.position() + length).put(new byte[into.remaining()]);
    return length;
  }

  /** For the stream of a shut-off guest's disk, while no other thread reads. */
  void read(List<Nbd.Extent> extents, Nbd.Reader reader) throws IOException {
    Nbd.read(server.connections.subList(0, STREAM_CONNECTIONS), extents, reader);
  }

  @Override
  public long nextData(long offset) throws IOException {
    Nbd.Extent known = data;
    if (offset >= known.offset() && offset < known.end()) {
      return offset;
    }
    Nbd connection = Uninterruptibles.takeUninterruptibly(idle);
    try {
      for (long at = offset; at < sizeBytes; ) {
        Nbd.Status stretch = connection.status(at, sizeBytes);
        if (!stretch.marked().isEmpty()) {
          data = stretch.marked().getFirst();
          return stretch.marked().getFirst().offset();
        }
        at = stretch.end();
      }
      return sizeBytes;
    } finally {
      idle.add(connection);
    }
  }

  @Override
  public void close() throws IOException {
    try (afterwards) {
      server.close();
    }
  }
}
