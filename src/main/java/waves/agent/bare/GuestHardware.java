package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.agent.qemu.BlockJobs;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.Disks;
import waves.agent.qemu.QemuCommands;

/**
 * A guest's devices, and the images that its disks are on. Its destination gets them when it
 * starts, and QEMU's stream says nothing of a later snapshot, resize, pivot, change of medium or
 * unplugging.
 *
 * @param images by disk, from its top image down
 * @param nodes its block nodes. One that no device uses is given up with the rest, and can be lost
 */
record GuestHardware(
    Map<String, List<String>> images,
    Map<String, Long> sizes,
    Set<String> devices,
    Set<String> nodes) {
  /** Where QEMU keeps the devices that it was given, with an id and without. */
  static final List<String> DEVICES = List.of("/machine/peripheral", "/machine/peripheral-anon");

  static GuestHardware read(QemuCommands qmp) throws IOException {
    Map<String, List<String>> images = new HashMap<>();
    JsonNode drives = qmp.call("query-block");
    for (JsonNode disk : drives) {
      images.put(
          disk.path("device").asText() + disk.path("qdev").asText(),
          disk.path("inserted").findValuesAsText("filename"));
    }
    Set<String> devices = new HashSet<>();
    for (String path : DEVICES) {
      devices.addAll(qmp.call("qom-list", Map.of("path", path)).findValuesAsText("name"));
    }
    return new GuestHardware(images, Disks.sizes(drives), devices, DiskLatches.otherNodes(qmp));
  }

  void requireUnchanged(String vm, QemuCommands qmp) throws IOException {
    if (BlockJobs.obstacle(qmp).orElse(null) instanceof String why) {
      throw new IOException(vm + " cannot move: " + why);
    } else if (!equals(read(qmp))) {
      throw new IOException("the disks or devices of " + vm + " were changed after its move began");
    }
  }
}
