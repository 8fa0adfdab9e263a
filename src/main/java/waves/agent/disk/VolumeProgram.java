package waves.agent.disk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import waves.control.proto.DiskFolder;

/**
 * The operator's program that creates and releases a store's volumes. Each of its commands may be
 * repeated. {@code docs/block-devices.md} describes them.
 */
final class VolumeProgram {

  private static final Duration SPACE_KEPT = Duration.ofSeconds(10);

  private final Path program;
  private final String prefix;
  private final Remembered<String, String> answers = new Remembered<>(this::run);

  VolumeProgram(Path program, String prefix) {
    this.program = program;
    this.prefix = prefix;
  }

  /** Returns the path of the volume with this name, which it makes unless that exists. */
  String create(String name, long sizeBytes) throws IOException {
    String path = run("create", name, Long.toString(sizeBytes));
    if (!path.startsWith(prefix) || path.lines().count() != 1) {
      throw new IOException(
          "`%s create` must print only the volume's path, which begins with %s, and printed \"%s\""
              .formatted(program, prefix, path));
    }
    return path;
  }

  /** Lets the agent's user write a volume, which libvirt or a reboot may have given to root. */
  void grant(String path) throws IOException {
    run("grant", path);
  }

  void release(String path) throws IOException {
    run("release", path);
  }

  /** It may be some seconds old. */
  DiskFolder.Builder space() throws IOException {
    String said = Workers.await(answers.get("space", SPACE_KEPT));
    if (!said.matches("\\d{1,18}\\s+\\d{1,18}")) {
      throw new IOException(
          "`%s space` must print the size and the free space in bytes, and printed \"%s\""
              .formatted(program, said));
    }
    String[] figures = said.split("\\s+", 2);
    return DiskFolder.newBuilder()
        .setSizeBytes(Long.parseLong(figures[0]))
        .setFreeBytes(Long.parseLong(figures[1]));
  }

  @CanIgnoreReturnValue
  private String run(String command, String... arguments) throws IOException {
    List<String> words = new ArrayList<>(List.of(program.toString(), command, prefix));
    words.addAll(List.of(arguments));
    return TimedProgram.run(words);
  }
}
