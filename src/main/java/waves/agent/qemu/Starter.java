package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the operator's program that starts a destination's QEMU. */
final class Starter {
  private static final Duration START_LIMIT = Duration.ofSeconds(30);
  private static final String LOG = "log";

  private Starter() {}

  static Process start(Path program, QemuFolder folder, String vm, long memoryBytes)
      throws IOException {
    Files.deleteIfExists(folder.file(vm, QemuFolder.MONITOR));
    Files.deleteIfExists(folder.file(vm, QemuFolder.FENCE));
    List<String> command = new ArrayList<>();
    // In a session of its own, the guest is spared the signals that the agent's terminal sends.
    command.addAll(List.of("setsid", program.toString(), vm, Long.toString(memoryBytes)));
    command.addAll(List.of("-S", "-incoming", "defer"));
    command.addAll(folder.monitorOptions(vm));
    return new ProcessBuilder(command)
        .redirectInput(Redirect.DISCARD.file())
        .redirectOutput(folder.file(vm, LOG).toFile())
        .redirectErrorStream(true)
        .start();
  }

  /** The program may become QEMU, or end with status 0 once it has handed QEMU to another. */
  static void awaitListening(Process starter, QemuFolder folder, String vm, Monitor monitor)
      throws IOException {
    monitor.await(
        START_LIMIT,
        "start",
        () -> {
          if (!starter.isAlive() && starter.exitValue() != 0) {
            String said = new String(Files.readAllBytes(folder.file(vm, LOG)), UTF_8).strip();
            throw new IOException(
                "starting %s ended with status %d: %s"
                    .formatted(
                        monitor, starter.exitValue(), said.substring(said.lastIndexOf('\n') + 1)));
          }
          // A socket's file is there a moment before QEMU listens at it.
          return monitor.listensAt(QemuFolder.FENCE) && monitor.find() != null;
        });
  }
}
