package waves.cli.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import waves.site.BadInput;

/** Keeps a command that writes a site from overwriting one. */
public final class NewFolder {
  private NewFolder() {}

  public static void require(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return;
    }
    if (!Files.isDirectory(folder)) {
      throw new BadInput(folder + ": is not a folder");
    }
    try (Stream<Path> entries = Files.list(folder)) {
      if (entries.findAny().isPresent()) {
        throw new BadInput(folder + ": is not empty; name a new folder");
      }
    }
  }
}
