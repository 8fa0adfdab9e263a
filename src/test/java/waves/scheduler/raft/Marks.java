package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Path;

/** High-water marks for data folders that were stored without theirs. */
public final class Marks {
  private Marks() {}

  /** Leaves a mark that the disk passes, as a scheduler that is upgraded in place finds one. */
  public static void leave(String id, Path dataFolder, Path runtimeFolder) throws IOException {
    long generation = new DiskIdentity(id, dataFolder.resolve(id)).generation();
    try (var mark = new MarkFile(runtimeFolder, id)) {
      mark.write(generation, 0, "", Positions.EMPTY);
    }
  }
}
