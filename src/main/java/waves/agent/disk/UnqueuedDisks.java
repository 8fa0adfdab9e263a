package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.ImageDescriptions;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.StorageProbe;
import waves.agent.storage.RealPath;

/**
 * The images of a guest's disks that are not virtio, such as SATA disks and CDs. No {@linkplain
 * DiskQueues queue} shows that one of their requests is stalled, so before QEMU is made to wait for
 * all requests, the agent reads from each of these images itself.
 *
 * @param leaves the block nodes that have the images open, as QEMU describes them
 */
record UnqueuedDisks(QemuCommands qmp, ImageDescriptions images, List<JsonNode> leaves) {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  static UnqueuedDisks find(QemuCommands qmp, ImageDescriptions images) throws IOException {
    QemuCommands layout = images.layout(qmp);
    var graph = new BlockGraph(qmp);
    Map<String, JsonNode> nodes = Drive.nodes(layout);
    List<JsonNode> leaves = new ArrayList<>();
    for (JsonNode device : layout.call("query-block")) {
      String path = device.path("qdev").asText();
      if (device.has("inserted") && !path.matches(BlockGraph.FLASH) && !isVirtio(qmp, path)) {
        graph.leavesOf(device.at("/inserted/node-name").asText()).stream()
            .filter(nodes::containsKey)
            .forEach(leaf -> leaves.add(nodes.get(leaf)));
      }
    }
    return new UnqueuedDisks(qmp, images, leaves);
  }

  /** A SCSI disk's requests pass through the queues of its controller. */
  private static boolean isVirtio(QemuCommands qmp, String device) throws IOException {
    try {
      return device.endsWith("/virtio-backend")
          || qmp.call("qom-get", Map.of("path", device, "property", "parent_bus"))
              .asText()
              .contains("/virtio-backend/");
    } catch (QemuCommands.Refusal noSuchDevice) {
      return false;
    }
  }

  /** Returns once each image has answered a read, or once the guest is stopped anyway. */
  void awaitReads() throws IOException {
    while (!leaves.isEmpty() && DiskQueues.isRunning(qmp) && !answer()) {
      Polling.sleep(LOOK_EVERY);
    }
  }

  boolean answer() throws IOException {
    for (JsonNode leaf : leaves) {
      // A CD may have been ejected since.
      if (!answers(leaf) && new BlockGraph(qmp).nodes.contains(leaf.path("node-name").asText())) {
        return false;
      }
    }
    return true;
  }

  /** An image that the agent has no way to read counts as answering. */
  private boolean answers(JsonNode leaf) throws IOException {
    String file = leaf.path("file").asText();
    return switch (leaf.path("drv").asText()) {
      case "rbd" -> images.stalledRbdImage().isEmpty();
      case "file", "host_device" ->
          !file.startsWith("/") || StorageProbe.answersRead(RealPath.parse(file));
      default -> true;
    };
  }
}
