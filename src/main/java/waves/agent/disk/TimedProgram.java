package waves.agent.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import waves.agent.qemu.OwnSession;

/** Runs a program that asks or changes storage, and kills it if that storage hangs. */
final class TimedProgram {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private TimedProgram() {}

  /**
   * Returns its output. That goes to a file, since a child that it leaves could hold a pipe open.
   */
  static String run(List<String> command) throws IOException {
    List<String> words = new ArrayList<>(OwnSession.PREFIX);
    words.addAll(List.of("timeout", "--signal=KILL", Long.toString(LIMIT.toSeconds())));
    words.addAll(command);
    Path output = Files.createTempFile("waves-volumes", "");
    Path errors = Files.createTempFile("waves-volumes", "");
    try {
      Process process =
          new ProcessBuilder(words)
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile())
              .start();
      process.getOutputStream().close();
      int status = process.onExit().join().exitValue();
      if (status != 0) {
        throw new IOException(
            "`%s` ended with status %d: %s"
                .formatted(
                    String.join(" ", command), status, textOf(errors).replaceAll("\\s+", " ")));
      }
      return textOf(output);
    } finally {
      Files.delete(output);
      Files.delete(errors);
    }
  }

  private static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8).strip();
  }
}
