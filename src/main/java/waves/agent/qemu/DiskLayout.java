package waves.agent.qemu;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DiskRepair} needs, and QEMU no longer tells once it has dropped a disk. Nodes are
 * known by their {@linkplain BlockGraph#placeOf places}, which a repair does not change.
 *
 * @param devices by path, the place of the node that each is on
 * @param layers by place, the qcow2 images and the filters that can be made again
 */
public record DiskLayout(Map<String, String> devices, Map<String, Layer> layers) {
  public static final Set<String> FILTERS = Set.of("throttle", "copy-on-read", "compress");
  private static final String GROUP = "throttle-group";

  /** How a throttle filter's file name begins. QEMU cuts it short, so it may not be whole JSON. */
  private static final Pattern GROUP_IN_NAME =
      Pattern.compile("json:\\{\"" + GROUP + "\": \"([^\"]+)\"");

  /**
   * One node.
   *
   * @param backing a place
   * @param bitmaps the granularity of each of its owner's bitmaps that the image does not store
   */
  record Layer(
      String name,
      boolean isImage,
      boolean encrypted,
      Map<String, Object> options,
      @Nullable String backing,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, Long> bitmaps) {}

  public static DiskLayout read(QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    Map<String, Layer> layers = new HashMap<>();
    QemuProcess process =
        QemuProcess.of(qmp.call("query-cpus-fast").path(0).path("thread-id").asLong());
    Set<String> ambiguous = new HashSet<>();
    for (JsonNode node : Disks.nodes(qmp)) {
      String name = node.path("node-name").asText();
      boolean isImage = Disks.isAtRisk(node);
      if (isImage || FILTERS.contains(node.path("drv").asText())) {
        var layer =
            new Layer(
                name,
                isImage,
                node.path("encrypted").asBoolean(),
                options(node, process),
                graph.child(name, "backing") instanceof String backing
                    ? graph.placeOf(backing)
                    : null,
                bitmaps(node));
        if (layers.put(graph.placeOf(name), layer) != null) {
          ambiguous.add(graph.placeOf(name));
        }
      }
    }
    layers.keySet().removeAll(ambiguous);
    Map<String, String> devices = new HashMap<>();
    for (JsonNode disk : qmp.call("query-block")) {
      if (disk.has("qdev") && disk.has("inserted")) {
        devices.put(
            disk.path("qdev").asText(), graph.placeOf(disk.at("/inserted/node-name").asText()));
      }
    }
    return new DiskLayout(devices, layers);
  }

  /** A filter keeps its old size when libvirt resizes the image beneath it. */
  public static long sizeBytesOf(JsonNode top) {
    return underFilters(top.path("image")).path("virtual-size").asLong();
  }

  public static JsonNode underFilters(JsonNode top) {
    return FILTERS.contains(top.path("format").asText())
        ? underFilters(top.path("backing-image"))
        : top;
  }

  private static Map<String, Long> bitmaps(JsonNode node) {
    Map<String, Long> bitmaps = new HashMap<>();
    for (JsonNode bitmap : node.path("dirty-bitmaps")) {
      if (!bitmap.path("persistent").asBoolean()
          && bitmap.path("name").asText().matches("(?s)(?!waves-).+")) {
        bitmaps.put(bitmap.path("name").asText(), bitmap.path("granularity").asLong());
      }
    }
    return bitmaps;
  }

  private static Map<String, Object> options(JsonNode node, QemuProcess process) {
    String driver = node.path("drv").asText();
    String detectZeroes = node.path("detect_zeroes").asText();
    Map<String, Object> options = new HashMap<>();
    options.put("driver", driver);
    options.put("read-only", node.path("ro").asBoolean());
    options.put("detect-zeroes", detectZeroes);
    // QEMU does not tell this one. To ignore discards costs only space.
    options.put(
        "discard",
        detectZeroes.equals("unmap")
                || process.passesDiscards(
                    node.path("node-name").asText(), node.path("file").asText())
            ? "unmap"
            : "ignore");
    Matcher group = GROUP_IN_NAME.matcher(node.path("file").asText());
    if (driver.equals("throttle") && group.lookingAt()) {
      options.put(GROUP, group.group(1));
    }
    return options;
  }
}
