package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Set;

/** What a QEMU says that it is doing. */
final class RunState {
  private static final Set<String> NOT_MIGRATING = Set.of("", "completed", "failed", "cancelled");

  private RunState() {}

  static String of(QemuCommands qmp) throws IOException {
    return qmp.call("query-status").path("status").asText();
  }

  /** A guest that has suspended itself may wake at any time. */
  static boolean isLive(String runState) {
    return runState.equals("running") || runState.equals("suspended");
  }

  static boolean isOver(JsonNode migration) {
    return NOT_MIGRATING.contains(migration.path("status").asText());
  }

  /** Whether no migration is under way, or still ending. */
  static boolean isSettled(QemuCommands qmp) throws IOException {
    return isOver(qmp.call("query-migrate")) && !of(qmp).equals("finish-migrate");
  }

  /** Whether it was started to receive a guest, and has not been told where to listen. */
  static boolean isEmpty(QemuCommands qmp) throws IOException {
    return of(qmp).equals("inmigrate") && qmp.call("query-migrate").isEmpty();
  }
}
