package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which images a guest's disks are on. Its destination opens them when it starts, and QEMU's stream
 * says nothing of a later snapshot, pivot or change of medium.
 *
 * @param images by disk, from its top image down
 */
public record DiskUse(Map<String, List<String>> images) {
  public static DiskUse read(QemuCommands qmp) throws IOException {
    Map<String, List<String>> images = new HashMap<>();
    for (JsonNode disk : qmp.call("query-block")) {
      images.put(
          disk.path("device").asText() + disk.path("qdev").asText(),
          disk.path("inserted").findValuesAsText("filename"));
    }
    return new DiskUse(images);
  }

  /** A job does not travel, and one that runs while the disks are given up can skip its writes. */
  public static Optional<String> obstacle(QemuCommands qmp) throws IOException {
    return qmp.call("query-block-jobs")
        .valueStream()
        .filter(job -> !job.path("status").asText().equals("concluded"))
        .findFirst()
        .map(job ->
            "its block job %s (%s) has yet to end"
                .formatted(job.path("device").asText(), job.path("type").asText()));
  }

  public void requireUnchanged(String vm, QemuCommands qmp) throws IOException {
    if (obstacle(qmp).orElse(null) instanceof String why) {
      throw new IOException(vm + " cannot move: " + why);
    } else if (!equals(read(qmp))) {
      throw new IOException("the disks of " + vm + " were changed after its move began");
    }
  }
}
