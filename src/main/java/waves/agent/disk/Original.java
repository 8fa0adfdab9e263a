package waves.agent.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import waves.agent.disk.Nbd.Extent;

/** A disk or a file at the source, opened for one pass of its copy. */
interface Original extends Closeable {
  /** Describes some of a range, from its start on, with the blocks to send marked. */
  Nbd.Status status(long from, long to) throws IOException;

  void read(List<Extent> extents, Nbd.Reader reader) throws IOException;
}
