package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/** What a QEMU says that it is doing. */
public final class RunState {
  private static final Set<String> NOT_MIGRATING = Set.of("", "completed", "failed", "cancelled");

  private RunState() {}

  public static String of(QemuCommands qmp) throws IOException {
    return qmp.call("query-status").path("status").asText();
  }

  /** Why no copy may begin or go on, if so. QEMU would not hold that of a guest that stands. */
  public static Optional<String> obstacle(QemuCommands qmp) throws IOException {
    return Optional.of(of(qmp))
        .filter(runState -> !runState.equals("running"))
        .map(runState -> "it is not running, and QEMU gives its state as " + runState);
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
