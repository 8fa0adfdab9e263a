package waves.agent.qemu;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a stopped guest back a qcow2 image that QEMU has {@linkplain Disks dropped}. The image's
 * files are still open, and were flushed when the guest stopped. So it is opened anew on them, as
 * is each image that rests on it, and the device is switched over. An agent may die at any step.
 */
final class DiskRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DiskRepair.class);
  private static final String PREFIX = "waves-disk-";

  private final QemuCommands qmp;
  private final DiskLayout layout;
  private final BlockGraph graph;
  private final Set<String> dropped = new HashSet<>();

  /** Several images may rest on one. */
  private final Map<String, String> reopened = new HashMap<>();

  private DiskRepair(QemuCommands qmp, DiskLayout layout) throws IOException {
    this.qmp = qmp;
    this.layout = layout;
    graph = new BlockGraph(qmp);
  }

  /** What it cannot mend is left for {@link Disks#requireUsable} to refuse. */
  static void mend(QemuCommands qmp, DiskLayout layout) throws IOException {
    if (Disks.anyIsDropped(qmp)) {
      new DiskRepair(qmp, layout).run();
    }
  }

  private void run() throws IOException {
    for (String node : graph.nodes) {
      if (imageOf(node) != null && Disks.isDropped(qmp, node)) {
        dropped.add(node);
      }
    }
    deleteUnused(node -> node.startsWith(PREFIX)); // An earlier try may have left them.
    for (String device : layout.devices().keySet()) {
      String top = topOf(device);
      if (top != null && isDamaged(top)) {
        qmp.call("qom-set", Map.of("path", device, "property", "drive", "value", reopen(top)));
        LOG.warn("opened a dropped disk again in {} device={} was={}", qmp, device, top);
      }
    }
    deleteUnused(this::isDamaged);
  }

  /** Null if the device has been unplugged, or is on another image by now. */
  private @Nullable String topOf(String device) throws IOException {
    String drive;
    try {
      drive = qmp.call("qom-get", Map.of("path", device, "property", "drive")).asText();
    } catch (QemuCommands.Refusal unplugged) {
      return null;
    }
    String top = graph.nodes.contains(drive) ? drive : graph.child(drive, "root");
    return top != null && Objects.equals(graph.child(top, "file"), layout.devices().get(device))
        ? top
        : null;
  }

  private DiskLayout.@Nullable Image imageOf(String node) {
    return layout.images().get(graph.child(node, "file"));
  }

  private boolean isDamaged(@Nullable String node) {
    return node != null
        && imageOf(node) != null
        && (dropped.contains(node) || isDamaged(graph.child(node, "backing")));
  }

  private String reopen(String node) throws IOException {
    if (reopened.get(node) instanceof String done) {
      return done;
    }
    DiskLayout.Image image = Objects.requireNonNull(imageOf(node));
    String name = PREFIX + Long.toHexString(ThreadLocalRandom.current().nextLong());
    String backing = graph.child(node, "backing");
    Map<String, @Nullable Object> options = new HashMap<>(graph.filesOf(node));
    options.putAll(Map.of("driver", "qcow2", "node-name", name, "active", false));
    options.putAll(Map.of("read-only", image.readOnly(), "detect-zeroes", image.detectZeroes()));
    // QEMU does not tell this one. To ignore discards costs only space.
    options.put("discard", image.detectZeroes().equals("unmap") ? "unmap" : "ignore");
    options.put("backing", backing != null && isDamaged(backing) ? reopen(backing) : backing);
    try {
      qmp.call("blockdev-add", options);
    } catch (QemuCommands.Refusal refusal) {
      throw Disks.storageIsAway(node, refusal);
    }
    reopened.put(node, name);
    return name;
  }

  /** QEMU refuses a node that is in use, so those beneath go in a later pass. */
  private void deleteUnused(Predicate<String> which) throws IOException {
    for (boolean again = true; again; ) {
      again = false;
      for (String node : graph.nodes) {
        again |= which.test(node) && Disks.delete(qmp, node);
      }
    }
  }
}
