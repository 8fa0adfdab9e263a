package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * What a {@link DiskRepair} needs, and QEMU no longer tells once it has dropped a disk.
 *
 * @param devices by path, the file node of the image that each is on
 * @param images the qcow2 images that need no key, by the node of each one's file
 */
record DiskLayout(Map<String, String> devices, Map<String, Image> images) {
  record Image(boolean readOnly, String detectZeroes) {}

  static DiskLayout read(QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    Map<String, Image> images = new HashMap<>();
    for (JsonNode node : Disks.nodes(qmp)) {
      if (Disks.isAtRisk(node) && !node.path("encrypted").asBoolean()) {
        images.put(
            graph.child(node.path("node-name").asText(), "file"),
            new Image(node.path("ro").asBoolean(), node.path("detect_zeroes").asText()));
      }
    }
    Map<String, String> devices = new HashMap<>();
    for (JsonNode disk : qmp.call("query-block")) {
      if (disk.has("qdev")
          && graph.child(disk.at("/inserted/node-name").asText(), "file") instanceof String file) {
        devices.put(disk.path("qdev").asText(), file);
      }
    }
    return new DiskLayout(devices, images);
  }
}
