package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the layouts of one guest's disks in which a storage outage during a live move would cost it
 * a disk. QEMU touches the storage to describe its images, and holds the guest up while that hangs.
 * So a layout that has passed is read again only once its nodes have changed.
 */
public final class DiskRisks {
  private final boolean switchesOverUnasked;
  private volatile List<String> passed = List.of();

  /** {@code switchesOverUnasked} says that any stop of the guest can lead to a final copy. */
  public DiskRisks(boolean switchesOverUnasked) {
    this.switchesOverUnasked = switchesOverUnasked;
  }

  /** Why the guest should not move live, if so. */
  public Optional<String> obstacle(QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    if (graph.nodes.equals(passed) || graph.nodes.stream().anyMatch(DiskLatches::isLatch)) {
      return Optional.empty();
    }
    Optional<String> found;
    try {
      found = find(qmp, graph);
    } catch (QemuCommands.Refusal refusal) {
      found = Optional.of("QEMU cannot read one of its disks: " + refusal.reason());
    }
    passed = found.isEmpty() ? graph.nodes : List.of();
    return found;
  }

  /** The next look reads the images again, which may have gained a bitmap. */
  public void forget() {
    passed = List.of();
  }

  private Optional<String> find(QemuCommands qmp, BlockGraph graph) throws IOException {
    Map<String, JsonNode> images = new HashMap<>();
    Disks.nodes(qmp)
        .valueStream()
        .filter(Disks::isAtRisk)
        .forEach(node -> images.put(node.path("node-name").asText(), node));
    images.keySet().removeIf(node -> node.startsWith(DiskLatches.BITMAP_HOLDER));
    DiskLayout layout = DiskLayout.read(qmp);
    List<String> tops =
        graph.nodes.stream()
            .filter(node -> layout.devices().containsValue(graph.placeOf(node)))
            .toList();
    Set<String> mendable = new HashSet<>();
    tops.forEach(top -> addMendable(top, graph, layout, mendable));
    Set<String> lost = new HashSet<>();
    if (!images.isEmpty() && !Disks.hasInactiveNodes(qmp)) {
      tops.stream()
          .filter(top -> !images.containsKey(top) || !outlivesStandIn(top, graph))
          .flatMap(top -> chain(top, graph))
          .forEach(lost::add);
    }
    Set<String> inThreads = images.isEmpty() ? Set.of() : unsafeToOpen(qmp, graph);
    for (Map.Entry<String, JsonNode> image : images.entrySet()) {
      String file = image.getValue().path("file").asText();
      if (!mendable.contains(image.getKey())) {
        return Optional.of(
            ("its image %s has no device, or lies under a node that the agent cannot make again, so"
                    + " a storage outage in a live move could cost it that disk")
                .formatted(file));
      } else if (lost.contains(image.getKey())) {
        return Optional.of(
            "its image %s has a filter, a data file or a backing image that is no `-blockdev` of its own, so before QEMU 10.0 a storage outage in a live move could cost it that disk"
                .formatted(file));
      } else if (inThreads.contains(image.getKey())) {
        return Optional.of(
            ("its image %s is on a SCSI controller with an I/O thread, where mending it after a"
                 + " storage outage could hang this QEMU; 10.0.10, 10.2.3 and 11.0.1 have the fix")
                .formatted(file));
      } else if (switchesOverUnasked
          && storesABitmap(image.getValue())
          && !chain(image.getKey(), graph).toList().containsAll(images.keySet())) {
        return Optional.of(
            ("its image %s stores a bitmap, as for a checkpoint, so a storage outage in a live move"
                 + " could cost it its other qcow2 disks; it can move once the bitmaps are deleted")
                .formatted(file));
      }
    }
    return Optional.empty();
  }

  /**
   * The nodes that an I/O thread serves even while the guest is stopped, if this QEMU can hang when
   * it opens an image there. A SCSI controller keeps its disks in its thread, and virtio-blk gives
   * them back.
   */
  private static Set<String> unsafeToOpen(QemuCommands qmp, BlockGraph graph) throws IOException {
    Set<String> nodes = new HashSet<>();
    if (qmp.call("query-iothreads").isEmpty()
        || QemuVersion.of(qmp.call("query-version")).opensImagesInThreads()) {
      return nodes;
    }
    for (JsonNode disk : qmp.call("query-block")) {
      if (!disk.has("qdev") || !disk.has("inserted")) {
        continue;
      }
      String controller =
          property(qmp, disk.path("qdev").asText(), "parent_bus")
              .asText()
              .replaceFirst("/[^/]*$", "");
      if (controller.endsWith("/virtio-backend")
          && !(property(qmp, controller, "iothread").asText().isEmpty()
              && property(qmp, controller, "iothread-vq-mapping").isEmpty())) {
        chain(disk.at("/inserted/node-name").asText(), graph).forEach(nodes::add);
      }
    }
    return nodes;
  }

  /** Whether all that an image rests on stays open when a {@link DiskRepair} closes it first. */
  private static boolean outlivesStandIn(String image, BlockGraph graph) {
    return graph.filesOf(image).size() == 1
        && !String.valueOf(graph.child(image, "backing")).startsWith("#");
  }

  private static JsonNode property(QemuCommands qmp, String device, String name)
      throws IOException {
    try {
      return qmp.call("qom-get", Map.of("path", device, "property", name));
    } catch (QemuCommands.Refusal none) {
      return MissingNode.getInstance();
    }
  }

  /** A {@link DiskRepair} works down from a device, through the layers that it knows. */
  private static void addMendable(
      String node, BlockGraph graph, DiskLayout layout, Set<String> found) {
    if (layout.layers().containsKey(graph.placeOf(node))) {
      found.add(node);
      graph.childrenOf(node).forEach(child -> addMendable(child, graph, layout, found));
    }
  }

  /**
   * QEMU writes it as it gives the disks up. If that fails, it at once takes back those that it has
   * already given up, and drops each that is away.
   */
  private static boolean storesABitmap(JsonNode image) {
    return !image.path("ro").asBoolean()
        && image
            .path("dirty-bitmaps")
            .valueStream()
            .anyMatch(bitmap -> bitmap.path("persistent").asBoolean());
  }

  private static Stream<String> chain(String node, BlockGraph graph) {
    return Stream.concat(
        Stream.of(node), graph.childrenOf(node).stream().flatMap(child -> chain(child, graph)));
  }
}
