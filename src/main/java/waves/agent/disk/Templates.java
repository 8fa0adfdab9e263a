package waves.agent.disk;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import waves.control.guests.ImageUses;
import waves.control.proto.ImageUse;

/**
 * Tells the files on which an arriving guest may rest from those that only have the right bytes for
 * now. A guest's own image is written when its snapshot is deleted, and goes when that guest leaves
 * or its attempt is aborted.
 */
final class Templates {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int MOST_FILES = 10_000;

  private final Folders folders;
  private final ImageUsage usage;

  /** The files that were found to be no guest's own, so that attempts need not poll the hosts. */
  private final Set<FileStamp> shareable =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder().maximumSize(MOST_FILES).<FileStamp, Boolean>build().asMap());

  Templates(Folders folders, ImageUsage usage) {
    this.folders = folders;
    this.usage = usage;
  }

  /**
   * @param isNamedByHash its name is one that agents give only to read-only files. Such a file is
   *     taken unless a writer is known, or each guest would get a copy while some host is silent
   */
  boolean mayBeShared(Path file, String vm, boolean isNamedByHash) throws IOException {
    FileStamp stamp = FileStamp.of(file).ignoringLinks();
    if (shareable.contains(stamp)) {
      return true;
    }
    String path = file.toString();
    ImageUse use =
        usage.useByWriters(
            new ImageUsage.Subject(folders.storeOf(path).orElse(""), path, vm), PATIENCE);
    if (ImageUses.isFree(use) || (isNamedByHash && !ImageUses.isUsed(use))) {
      shareable.add(stamp);
    }
    return shareable.contains(stamp);
  }

  /** This agent has just given a read-only file its name. */
  void published(Path file) throws IOException {
    shareable.add(FileStamp.of(file).ignoringLinks());
  }
}
