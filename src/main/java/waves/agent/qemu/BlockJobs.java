package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The block jobs that others run on a guest's disks, such as a backup or a commit. */
public final class BlockJobs {
  private BlockJobs() {}

  /** A job does not travel, and one that runs while the disks are given up can skip its writes. */
  public static Optional<String> obstacle(QemuCommands qmp) throws IOException {
    return unfinished(qmp).stream()
        .findFirst()
        .map(job ->
            "its block job %s (%s) has yet to end"
                .formatted(job.path("device").asText(), job.path("type").asText()));
  }

  static List<JsonNode> unfinished(QemuCommands qmp) throws IOException {
    return qmp.call("query-block-jobs")
        .valueStream()
        .filter(job -> !job.path("status").asText().equals("concluded"))
        .toList();
  }
}
