package waves.agent.libvirt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The kernel's table of mounts, by device number. Java's {@code FileStore} takes the first mount at
 * a path, which for an automounted share is its {@code autofs} trigger.
 */
record Mounts(Path table) {
  static final Mounts OWN = new Mounts(Path.of("/proc/self/mountinfo"));

  static long device(Path file) throws IOException {
    return (Long) Files.getAttribute(file, "unix:dev");
  }

  Optional<String> typeOf(long device) throws IOException {
    String number = ((device >> 8) & 0xfff) + ":" + ((device & 0xff) | ((device >> 12) & 0xfff00));
    for (String line : Files.readAllLines(table, ISO_8859_1)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      if (fields.get(2).equals(number)) {
        return Optional.of(fields.get(fields.indexOf("-") + 1));
      }
    }
    return Optional.empty();
  }
}
