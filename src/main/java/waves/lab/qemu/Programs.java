package waves.lab.qemu;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The programs that a lab with real guests carries, and those that it runs. */
final class Programs {
  private Programs() {}

  /** Copies one of this package's resources to a new file. */
  @CanIgnoreReturnValue
  static Path unpack(String resource, Path file) throws IOException {
    try (InputStream in = requireNonNull(Programs.class.getResourceAsStream(resource))) {
      Files.copy(in, file);
    }
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }

  /** Returns what a short program prints. */
  @CanIgnoreReturnValue
  static String run(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = String.join("\n", process.inputReader().readAllLines());
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command.getFirst() + " failed: " + said);
    }
    return said;
  }
}
