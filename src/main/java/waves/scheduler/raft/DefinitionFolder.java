package waves.scheduler.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a scheduler keeps the guests' definitions, beside its log. Each host has one file, which is
 * only ever replaced whole. A dead host never reports again, so no scheduler can rebuild its file.
 */
public record DefinitionFolder(Path path) {
  private static final String SUFFIX = ".definitions";
  private static final Pattern NAME = Pattern.compile("\\p{XDigit}+" + Pattern.quote(SUFFIX));

  /** The folder of the scheduler that has this {@code --data} folder and this id. */
  public static DefinitionFolder of(Path data, String id) {
    return new DefinitionFolder(data.resolve(id + "-definitions"));
  }

  public Path fileOf(String host) {
    return path.resolve(Hashing.sha256().hashString(host, UTF_8) + SUFFIX);
  }

  /** The file of every host. */
  public List<Path> files() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(path)) {
      return all.filter(file -> isFileOfAHost(file.getFileName().toString())).toList();
    }
  }

  static boolean isFileOfAHost(String name) {
    return NAME.matcher(name).matches();
  }

  /** Only the scheduler may read it, since owners put secrets in metadata and command lines. */
  public Path create() throws IOException {
    return Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
