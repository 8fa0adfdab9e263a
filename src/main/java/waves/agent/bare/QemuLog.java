package waves.agent.bare;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a destination's QEMU, and the program that starts it, have printed. */
record QemuLog(Path file) {
  /** QEMU gives a failure's cause first, and then a line for each layer that it passed through. */
  private static final int LINES = 3;

  private static final int MOST_BYTES = 600;
  private static final int READ_BYTES = 8192;

  /** Its end on one line, short enough for the log and for a status. */
  String lastWords() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.max(0, Files.size(file) - READ_BYTES));
      List<String> lines =
          new String(in.readNBytes(READ_BYTES), UTF_8)
              .lines()
              .map(line -> line.replaceFirst("^qemu-system-\\w+: ", "").strip())
              .filter(line -> !line.isEmpty() && !line.matches(".*warning: .* is deprecated.*"))
              .toList();
      String words =
          lines.isEmpty()
              ? "it printed nothing to " + file
              : String.join("; ", lines.subList(Math.max(0, lines.size() - LINES), lines.size()));
      return words.substring(Math.max(0, words.length() - MOST_BYTES));
    }
  }
}
