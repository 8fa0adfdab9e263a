package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/** What a QEMU says that it is doing. */
public final class RunState {
  private static final Set<String> NOT_MIGRATING = Set.of("", "completed", "failed", "cancelled");

  /** The obstacle of a stopped copy that may be older than its disks. */
  public static final String LEFT_BY_MIGRATION = "it was left paused by a migration";

  private RunState() {}

  public static String of(QemuCommands qmp) throws IOException {
    return qmp.call("query-status").path("status").asText();
  }

  /** Why no copy may begin or go on, if so. QEMU would not hold that of a guest that stands. */
  public static Optional<String> obstacle(QemuCommands qmp) throws IOException {
    return Optional.of(of(qmp))
        .filter(runState -> !runState.equals("running"))
        .map(RunState::words);
  }

  /** Says, for an operator, why a guest in this run state is neither running nor {@link Idle}. */
  public static String words(String runState) {
    return switch (runState) {
      case "paused", "postmigrate", "finish-migrate" -> LEFT_BY_MIGRATION;
      case "io-error" -> "it is paused by a disk error, and its storage must be mended";
      case "guest-panicked" -> "its operating system has crashed";
      case "prelaunch" -> "it is paused, and has not run since its start or reset";
      case "shutdown" -> "its operating system has shut down";
      case "suspended" -> "it is suspended to RAM";
      default -> "it is stopped, and QEMU gives its state as " + runState;
    };
  }

  public static void requireRunning(String vm, QemuCommands qmp) throws IOException {
    String runState = of(qmp);
    if (!runState.equals("running")) {
      throw new IOException("%s is not running: QEMU says %s".formatted(vm, runState));
    }
  }

  /** A guest that has suspended itself may wake at any time. */
  public static boolean isLive(String runState) {
    return runState.equals("running") || runState.equals("suspended");
  }

  public static boolean isOver(JsonNode migration) {
    return NOT_MIGRATING.contains(migration.path("status").asText());
  }

  /** Whether no migration is under way, or still ending. */
  public static boolean isSettled(QemuCommands qmp) throws IOException {
    return isOver(qmp.call("query-migrate")) && !of(qmp).equals("finish-migrate");
  }

  /** Whether it was started to receive a guest, and has not been told where to listen. */
  public static boolean isEmpty(QemuCommands qmp) throws IOException {
    return of(qmp).equals("inmigrate") && qmp.call("query-migrate").isEmpty();
  }
}
