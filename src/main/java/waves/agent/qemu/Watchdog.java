package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a copy that can be throttled, once it stands still.
 *
 * <p>With {@code auto-converge}, QEMU's main loop looks for dirty pages itself after 5 s without a
 * look, and waits for a lock that a blocked stream holds. The guest freezes. If the stream then
 * breaks, that timer can outlive the migration and abort QEMU. A frozen agent blocks its stream, so
 * this is a process of its own. It ends with the migration.
 *
 * @param main calls {@link #watch}, and exits with what that returns
 * @param log takes what the process prints
 */
public record Watchdog(Class<?> main, List<String> arguments, Path log) {
  /** A QEMU answers nothing during a final copy, however long that takes. */
  public static final Duration PATIENCE = Duration.ofDays(1);

  static final Duration LONGEST_STALL = Duration.ofMillis(3500);
  static final int CANCELLED = 3;

  private static final Duration POLL = Duration.ofMillis(200);

  /** Reaches the QEMU that is watched. */
  public interface Line {
    /** Null if it has ended. */
    @Nullable QemuCommands open() throws IOException;
  }

  /**
   * QEMU's first look of its own comes 10 s into a migration, which leaves this time to start. It
   * waits a second, since a copy often begins while the one before it is in its pause.
   */
  Process start() throws IOException {
    List<String> command = new ArrayList<>(Starter.APART);
    command.addAll(
        List.of(
            "sh",
            "-c",
            "sleep 1; exec \"$0\" \"$@\"",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Xmx32m",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectInput(Redirect.DISCARD.file())
        .redirectOutput(Redirect.DISCARD)
        .redirectError(log.toFile())
        .start();
  }

  /** It hangs up between polls, since a new agent may need the same monitor. */
  public static int watch(Line line) throws IOException {
    long looks = -1;
    long lookedAtNanos = 0;
    while (true) {
      try (QemuCommands qmp = line.open()) {
        if (qmp == null) {
          return 0;
        }
        JsonNode migration = qmp.call("query-migrate");
        String status = migration.path("status").asText();
        if (!Set.of("setup", "active").contains(status)
            || !Capabilities.isOn(qmp, Outgoing.AUTO_CONVERGE)) {
          return 0;
        } else if (status.equals("setup")
            || migration.at("/ram/dirty-sync-count").asLong() != looks) {
          looks = migration.at("/ram/dirty-sync-count").asLong();
          lookedAtNanos = System.nanoTime();
        } else if (System.nanoTime() - lookedAtNanos > LONGEST_STALL.toNanos()) {
          qmp.call("migrate_cancel");
          return CANCELLED;
        }
      }
      Polling.sleep(POLL);
    }
  }
}
