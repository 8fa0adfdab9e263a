package waves.scheduler.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Another scheduler's log in this one's {@code --data} folder. If every member's own disk is empty,
 * that log may be all that is left of the cluster, as when a backup is restored on the wrong
 * machine.
 */
record StrayLog(Path folder) {
  static Optional<StrayLog> beside(Path own) throws IOException {
    try (Stream<Path> folders = Files.list(own.toAbsolutePath().resolveSibling("."))) {
      for (Path other : folders.map(Path::getFileName).map(own::resolveSibling).toList()) {
        Path group = other.resolve(RatisSettings.GROUP.getUuid().toString());
        if (!other.equals(own)
            && (has(group.resolve("sm"), "snapshot.") || has(group.resolve("current"), "log_"))) {
          return Optional.of(new StrayLog(other));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean has(Path folder, String prefix) throws IOException {
    if (!Files.isReadable(folder)) {
      return false;
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.anyMatch(file -> file.getFileName().toString().startsWith(prefix));
    }
  }

  /** Why a scheduler beside this log helps to form no new cluster. */
  String refusal() {
    return ("the schedulers would form a new, empty cluster, though %s holds the log of the"
            + " scheduler %s. To go on from that log, stop every scheduler, and follow"
            + " \"Restoring every scheduler\" in the runbook. To begin anew, move that folder"
            + " away")
        .formatted(folder, folder.getFileName());
  }
}
