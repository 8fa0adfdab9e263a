package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.ResumeRefusedException;

/**
 * Guards the disks of a guest that QEMU has yet to take over, or back. To do that it opens each
 * qcow2 image again. If the storage fails just then, it drops that disk for good, refuses the
 * {@code cont}, and obeys the next one.
 */
public final class Disks {
  private static final String PROBE = "waves-probe";

  private Disks() {}

  /** Refuses if a {@code cont} would cost the guest a disk, or run it without one. */
  public static void requireUsable(QemuCommands qmp) throws IOException {
    probeAll(
        qmp,
        soundNodes(qmp)
            .valueStream()
            .filter(node -> !node.path("active").asBoolean(false))
            .toList());
  }

  /** Refuses if any image could not be opened again, whether or not QEMU has given it up. */
  static void requireStorage(QemuCommands qmp) throws IOException {
    probeAll(qmp, soundNodes(qmp));
  }

  private static JsonNode soundNodes(QemuCommands qmp) throws IOException {
    try {
      return nodes(qmp);
    } catch (QemuCommands.Refusal refusal) {
      String cause =
          hidesADrop(qmp, refusal)
              ? "QEMU has dropped a disk that it could not open again (%s); mend the storage, end"
                  + " that QEMU and boot the guest, or give `cont` yourself to run it without the"
                  + " disk"
              : "one of its disks cannot be read (%s); it resumes once the storage is back";
      throw new ResumeRefusedException(cause.formatted(refusal.reason()), refusal);
    }
  }

  private static void probeAll(QemuCommands qmp, Iterable<JsonNode> nodes) throws IOException {
    for (JsonNode node : nodes) {
      String name = node.path("node-name").asText();
      if (isAtRisk(node) && !name.equals(PROBE)) {
        Map<String, String> files = new BlockGraph(qmp).filesOf(name);
        String image = node.path("file").asText();
        if (qmp.call("query-iothreads").isEmpty()) {
          probe(qmp, files, image);
        } else {
          probeHeaders(qmp, files.values(), image);
        }
      }
    }
  }

  public static boolean anyIsDropped(QemuCommands qmp) throws IOException {
    try {
      var _ = nodes(qmp);
      return false;
    } catch (QemuCommands.Refusal refusal) {
      return hidesADrop(qmp, refusal);
    }
  }

  /** A refused list names only the first node at fault, so any other may have been dropped. */
  private static boolean hidesADrop(QemuCommands qmp, QemuCommands.Refusal list)
      throws IOException {
    if (list.reason().contains("is ejected")) {
      return true;
    }
    var graph = new BlockGraph(qmp);
    for (String node : graph.nodes) {
      if (graph.child(node, "file") != null && !node.equals(PROBE) && isDropped(qmp, node)) {
        return true;
      }
    }
    return false;
  }

  /** By device. A destination's devices keep the sizes that they found at its start. */
  public static Map<String, Long> sizes(JsonNode drives) {
    Map<String, Long> sizes = new HashMap<>();
    drives.forEach(drive ->
        sizes.put(drive.path("qdev").asText(), DiskLayout.sizeBytesOf(drive.path("inserted"))));
    return sizes;
  }

  /** Whether the guest has a disk that could be dropped so. */
  static boolean anyIsAtRisk(QemuCommands qmp) throws IOException {
    return nodes(qmp).valueStream().anyMatch(Disks::isAtRisk);
  }

  static boolean isAtRisk(JsonNode node) {
    return node.path("drv").asText().equals("qcow2");
  }

  /** Whether QEMU has taken over a disk, as it does to run a guest that it has received. */
  public static boolean anyIsTaken(QemuCommands qmp) throws IOException {
    return nodes(qmp)
        .valueStream()
        .anyMatch(node -> node.path("active").asBoolean(true) && !node.path("ro").asBoolean());
  }

  /** QEMU refuses this while it has a disk without a driver, or cannot read the bitmaps of one. */
  static JsonNode nodes(QemuCommands qmp) throws IOException {
    return qmp.call("query-named-block-nodes", Map.of("flat", true));
  }

  /**
   * Adds a node. QEMU before 10.0 cannot be told whether it is to be active, and always makes it
   * so.
   */
  static void add(QemuCommands qmp, Map<String, ?> options) throws IOException {
    try {
      qmp.call("blockdev-add", options);
    } catch (QemuCommands.Refusal refusal) {
      if (!refusal.reason().contains("'active' is unexpected")) {
        throw refusal;
      }
      qmp.call("blockdev-add", Maps.filterKeys(options, name -> !name.equals("active")));
    }
  }

  /** Opens the image a second time, read-only, which reads the same tables and risks nothing. */
  private static void probe(QemuCommands qmp, Map<String, String> files, String image)
      throws IOException {
    Map<String, @Nullable Object> options = new HashMap<>(files);
    options.putAll(Map.of("driver", "qcow2", "node-name", PROBE));
    options.putAll(Map.of("read-only", true, "active", false));
    options.put("backing", null);
    try {
      openOnce(qmp, options);
    } catch (QemuCommands.Refusal refusal) {
      // An image's key is asked for only after its tables have been read.
      if (!refusal.reason().contains("is required")) {
        throw storageIsAway(image, refusal);
      }
    }
  }

  /**
   * QEMU 10 can hang for good if it opens a qcow2 image on a node that an I/O thread serves. So
   * each file is opened as another format, which reads its header in the main thread and rejects
   * it.
   */
  private static void probeHeaders(QemuCommands qmp, Collection<String> files, String image)
      throws IOException {
    for (String file : files) {
      try {
        openOnce(qmp, asFormat("vpc", file));
      } catch (QemuCommands.Refusal refusal) {
        if (!refusal.reason().contains("invalid VPC image")) {
          throw storageIsAway(image, refusal);
        }
      }
    }
  }

  public static boolean hasInactiveNodes(QemuCommands qmp) throws IOException {
    return qmp.call("query-commands").findValuesAsText("name").contains("blockdev-set-active");
  }

  private static Map<String, ?> asFormat(String driver, String file) {
    return Map.of(
        "driver", driver, "node-name", PROBE, "file", file, "read-only", true, "active", false);
  }

  /** Even the size of such an image cannot be read. */
  static boolean isDropped(QemuCommands qmp, String node) throws IOException {
    try {
      openOnce(qmp, asFormat("raw", node));
      return false;
    } catch (QemuCommands.Refusal refusal) {
      return refusal.reason().contains("Could not get image size");
    }
  }

  private static void openOnce(QemuCommands qmp, Map<String, ?> options) throws IOException {
    var _ = delete(qmp, PROBE); // Only an agent that died in mid-probe leaves one.
    try {
      add(qmp, options);
    } catch (QemuCommands.Refusal refusal) {
      // So QEMU before 10.0 tells that the image is active, and will not be opened again.
      if (!refusal.reason().startsWith("Permission conflict")) {
        throw refusal;
      }
    }
    var _ = delete(qmp, PROBE);
  }

  /** Returns false if the node is in use, or is not there. */
  static boolean delete(QemuCommands qmp, String node) throws IOException {
    try {
      qmp.call("blockdev-del", Map.of("node-name", node));
      return true;
    } catch (QemuCommands.Refusal refusal) {
      return false;
    }
  }

  static ResumeRefusedException storageIsAway(String image, QemuCommands.Refusal refusal) {
    return new ResumeRefusedException(
        "its disk %s cannot be opened (%s); it resumes once the storage is back"
            .formatted(image, refusal.reason()),
        refusal);
  }
}
