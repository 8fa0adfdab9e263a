package waves.agent.libvirt;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.QemuCommands;

/**
 * Closes the images of a disk that was unplugged while the agent read it. QEMU refused libvirt's
 * one try at that, so they would stay locked, and keep the guest from moving.
 *
 * @param definition the live one, which has an index for each image that libvirt still uses
 */
record UnpluggedImages(QemuCommands qmp, BlockGraph graph, String definition) {
  private static final Pattern NODE = Pattern.compile("libvirt-(\\d+)-.*");

  void close(String node) throws IOException {
    Matcher name = NODE.matcher(node);
    if (!name.matches() || definition.contains(" index='%s'".formatted(name.group(1)))) {
      return;
    }
    try {
      qmp.call("blockdev-del", Map.of("node-name", node));
    } catch (QemuCommands.Refusal inUseOrGone) {
      return;
    }
    for (String role : List.of("file", "data-file", "backing")) {
      if (graph.child(node, role) instanceof String beneath) {
        close(beneath);
      }
    }
  }
}
