package waves.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that a command writes under a fixed name, in a folder that may hold a user's files too.
 *
 * @param mark text near the start of every such file, by which it is told from a namesake
 */
public record OwnFile(String name, String mark) {
  private static final int HEAD_BYTES = 8192;

  /**
   * The file's path in the folder.
   *
   * @throws BadInput if a file is there that waves did not write
   */
  public Path in(Path folder) throws IOException {
    Path file = folder.resolve(name);
    if (Files.exists(file) && !(Files.isRegularFile(file) && isOwn(file))) {
      throw new BadInput(
          file + " is not a file that waves wrote; move it away, or give another --out folder");
    }
    return file;
  }

  /** An empty file is what an interrupted run leaves. */
  private boolean isOwn(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      String head = new String(in.readNBytes(HEAD_BYTES), UTF_8);
      return head.isEmpty() || head.contains(mark);
    }
  }
}
