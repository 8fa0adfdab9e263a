package waves.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** Replaces a file in one step, so that neither a reader nor a full disk meets half of it. */
public final class WholeFile {
  /** Writes the content to the file that it is given. */
  public interface Content {
    void writeTo(Path partial) throws IOException;
  }

  private WholeFile() {}

  public static void write(Path file, Content content) throws IOException {
    Path partial = file.resolveSibling("." + UUID.randomUUID() + ".partial");
    try {
      content.writeTo(partial);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
  }
}
