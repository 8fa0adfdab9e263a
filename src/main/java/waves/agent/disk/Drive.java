package waves.agent.disk;

import static waves.agent.qemu.DiskLayout.sizeBytesOf;
import static waves.agent.qemu.DiskLayout.underFilters;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuVersion;
import waves.control.proto.GuestDisk;
import waves.control.proto.Qcow2Options;

/**
 * A disk that a running guest writes, and whose image is in a disk folder. All of this is QEMU's
 * own word, so no image is ever opened to find its format.
 *
 * @param top the block node that the device is on
 * @param node the image's own node, beneath any filters
 * @param hasDataFile whether it is a qcow2 image that keeps its data in another file
 * @param mayCopyOnRead whether it is a {@code -drive} with a backing image
 * @param qcow2 null for any other format
 * @param file the node of the image's own file
 * @param flatteningObstacle why a copy of only what the guest can read would not do, or empty
 */
record Drive(
    GuestDisk disk,
    String top,
    String node,
    boolean hasDataFile,
    boolean hasBacking,
    boolean mayCopyOnRead,
    @Nullable Qcow2Options qcow2,
    FileNode file,
    String flatteningObstacle) {
  /**
   * The block node of a file.
   *
   * @param bypassesCache whether QEMU writes it with {@code O_DIRECT}
   */
  record FileNode(String name, long dataBytes, boolean bypassesCache, boolean ignoresFlushes) {}

  static final Set<String> FORMATS = Set.of("raw", "qcow2");

  /**
   * A figure that grows is listed in this many steps to each doubling, so listings rarely change.
   */
  private static final int STEPS = 64;

  static List<Drive> read(QemuCommands qmp, Folders folders) throws IOException {
    List<JsonNode> devices = writtenDevices(qmp);
    if (devices.isEmpty()) {
      return List.of();
    }
    var graph = new BlockGraph(qmp);
    Map<String, JsonNode> nodes = nodes(qmp);
    List<Drive> drives = new ArrayList<>();
    for (JsonNode device : devices) {
      String top = device.at("/inserted/node-name").asText();
      String file = fileOf(top, graph);
      String node = top;
      while (graph.child(node, "file") instanceof String below && !below.equals(file)) {
        node = below;
      }
      if (nodes.get(node) instanceof JsonNode image
          && nodes.get(file) instanceof JsonNode leaf
          && locate(leaf, folders)
              instanceof Location(String store, ImageStore images, String path)) {
        String format = node.equals(file) ? "raw" : image.path("drv").asText();
        long sizeBytes = sizeBytesOf(device.path("inserted"));
        GuestDisk.Builder disk =
            GuestDisk.newBuilder()
                .setName(name(device))
                .setFormat(format)
                .setSizeBytes(sizeBytes)
                .setStore(store)
                .setPath(path)
                .setObstacle(obstacle(qmp, device, image, format));
        if (images instanceof ServedImages served) {
          ServedImages.Survey found = served.survey(path, ServedImages.User.ITS_GUEST);
          disk.setDataBytes(Math.min(sizeBytes, inSteps(Math.min(sizeBytes, found.dataBytes()))));
          if (!found.obstacle().isEmpty()) {
            disk.setObstacle(found.obstacle());
          }
        } else {
          disk.setDataBytes(dataBytes(chainOf(device), sizeBytes));
        }
        String flattening = disk.getObstacle().isEmpty() ? flatteningObstacle(device, image) : "";
        if (!flattening.isEmpty()) {
          disk.setObstacle(flattening);
        }
        if (!store.isEmpty()) {
          disk.setPathInFolder(images.nameOf(disk.getPath()));
          addBacking(disk, underFilters(device.at("/inserted/image")), folders, store);
        }
        drives.add(
            new Drive(
                disk.build(),
                top,
                node,
                graph.child(node, "data-file") != null,
                graph.child(node, "backing") != null,
                !device.path("device").asText().isEmpty() && graph.child(node, "backing") != null,
                format.equals("qcow2") ? optionsOf(image.path("image")) : null,
                new FileNode(
                    file,
                    inSteps(leaf.at("/image/actual-size").asLong()),
                    leaf.at("/cache/direct").asBoolean(),
                    leaf.at("/cache/no-flush").asBoolean()),
                flattening));
      }
    }
    return drives;
  }

  /** Whether the guest writes a file in one of the folders. */
  static boolean anyIsIn(Folders folders, QemuCommands qmp) throws IOException {
    var graph = new BlockGraph(qmp);
    Map<String, JsonNode> nodes = nodes(qmp);
    for (JsonNode device : writtenDevices(qmp)) {
      if (nodes.get(fileOf(device.at("/inserted/node-name").asText(), graph))
              instanceof JsonNode leaf
          && locate(leaf, folders) != null) {
        return true;
      }
    }
    return false;
  }

  private record Location(String store, ImageStore images, String path) {}

  private static @Nullable Location locate(JsonNode leaf, Folders folders) throws IOException {
    for (String store : folders.stores()) {
      for (ImageStore images : folders.kinds(store)) {
        if (images.imageOf(leaf).orElse(null) instanceof String path) {
          return new Location(store, images, path);
        }
      }
    }
    return null;
  }

  static Qcow2Options optionsOf(JsonNode image) {
    JsonNode header = image.at("/format-specific/data");
    return Qcow2Options.newBuilder()
        .setClusterBytes(image.path("cluster-size").asInt())
        .setRefcountBits(header.path("refcount-bits").asInt())
        .setIsVersion2(header.path("compat").asText().equals("0.10"))
        .setLazyRefcounts(header.path("lazy-refcounts").asBoolean())
        .setExtendedL2(header.path("extended-l2").asBoolean())
        .setZstd(header.path("compression-type").asText().equals("zstd"))
        .build();
  }

  /** The node of a disk's own file. A job's filter has its target beneath it too. */
  private static String fileOf(String node, BlockGraph graph) {
    String below =
        graph.child(node, "file") instanceof String file ? file : graph.child(node, "backing");
    return below == null ? graph.leavesOf(node).getFirst() : fileOf(below, graph);
  }

  /** Another host that mounts the store can then read the whole disk, to index it. */
  private static void addBacking(
      GuestDisk.Builder above, JsonNode own, Folders folders, String store) throws IOException {
    above.setHasDataFile(own.at("/format-specific/data").has("data-file"));
    JsonNode image = own.path("backing-image");
    String file = image.path("filename").asText();
    if (folders.storeOf(file).filter(store::equals).isPresent()) {
      GuestDisk.Builder backing = above.getBackingBuilder();
      backing.setFormat(image.path("format").asText()).setPathInFolder(folders.pathIn(store, file));
      addBacking(backing, image, folders, store);
    }
  }

  /** The same disk, to be copied byte for byte. {@code obstacle} is its file's, or empty. */
  Drive asFile(String obstacle) {
    boolean isBarred = flatteningObstacle.isEmpty() && !disk.getObstacle().isEmpty();
    GuestDisk whole =
        disk.toBuilder()
            .setAsFile(true)
            .setDataBytes(file.dataBytes)
            .clearBacking()
            .setObstacle(isBarred ? disk.getObstacle() : obstacle)
            .build();
    return new Drive(whole, top, node, hasDataFile, hasBacking, false, null, file, "");
  }

  /** The node on which the writes are tracked that the copy needs. */
  String tracked() {
    return disk.getAsFile() ? file.name : node;
  }

  /** Whether a device's node and this image's, as QEMU now describes them, are still this disk. */
  boolean isStill(JsonNode device, JsonNode image) {
    return sizeBytesOf(device) == sizeBytes()
        && underFilters(device.path("image")).path("filename").equals(image.at("/image/filename"))
        && (disk.getAsFile() || leftBehind(image).isEmpty());
  }

  static Map<String, JsonNode> nodes(QemuCommands qmp) throws IOException {
    return Maps.uniqueIndex(
        qmp.call("query-named-block-nodes", Map.of("flat", true)),
        node -> node.path("node-name").asText());
  }

  static List<JsonNode> writtenDevices(QemuCommands qmp) throws IOException {
    return qmp.call("query-block")
        .valueStream()
        .filter(device -> device.has("qdev") && !device.at("/inserted/ro").asBoolean(true))
        .filter(device -> !device.path("qdev").asText().matches(BlockGraph.FLASH))
        .toList();
  }

  static String name(JsonNode device) {
    String backend = device.path("device").asText();
    return backend.isEmpty()
        ? device.path("qdev").asText().replaceAll("^/machine/[^/]+/|/virtio-backend$", "")
        : backend;
  }

  /** An image on a server may not say what it takes, and then counts as full. */
  static long dataBytes(List<JsonNode> chain, long sizeBytes) {
    long bytes = 0;
    for (JsonNode image : chain) {
      long fileBytes = image.path("actual-size").asLong(sizeBytes);
      bytes +=
          fileBytes
              + PackedData.extraBytes(
                  image.path("filename").asText(),
                  image.path("format").asText(),
                  sizeBytes,
                  fileBytes);
    }
    return Math.min(sizeBytes, inSteps(bytes));
  }

  private static List<JsonNode> chainOf(JsonNode device) {
    return Stream.iterate(
            device.at("/inserted/image"), JsonNode::isObject, image -> image.path("backing-image"))
        .toList();
  }

  static long inSteps(long bytes) {
    long step = Math.max(1, Long.highestOneBit(bytes) / STEPS);
    return Math.ceilDiv(bytes, step) * step;
  }

  /**
   * A flattened copy has what the guest can read, so all else that an image holds is in its way.
   */
  private static String flatteningObstacle(JsonNode device, JsonNode image) {
    return device.path("inserted").findValues("encrypted").stream().anyMatch(JsonNode::asBoolean)
        ? "it is encrypted, and its copy would not be"
        : leftBehind(image);
  }

  private static String obstacle(QemuCommands qmp, JsonNode device, JsonNode image, String format)
      throws IOException {
    JsonNode top = device.path("inserted");
    if (!FORMATS.contains(format) && !format.equals("luks")) {
      return "its format is %s, and only raw and qcow2 move".formatted(format);
    } else if (top.path("drv").asText().equals("copy-before-write")) {
      return "it is being backed up; it can move once that has ended";
    } else if (!top.path("node-name").equals(image.path("node-name"))
        && !isUnderFilters(top.path("image"), image.path("image"))) {
      return "its image lies within another";
    } else if (mayChangeThreads(qmp)) {
      return "it may have an I/O thread, with which a copy can crash QEMU before 8.2.3";
    }
    return isShared(qmp, device) ? "other guests may write it too" : "";
  }

  /** Before its commit 9c707525cb, QEMU aborts if an export changes threads as a request begins. */
  private static boolean mayChangeThreads(QemuCommands qmp) throws IOException {
    return !QemuVersion.of(qmp.call("query-version")).isAtLeast(8, 2, 3)
        && !qmp.call("query-iothreads").isEmpty();
  }

  private static String leftBehind(JsonNode image) {
    // An RBD image's snapshots are in its survey, which is more recent than QEMU's description.
    if (image.path("image").has("snapshots") && !image.path("drv").asText().equals("rbd")) {
      return "its internal snapshots would be left behind; it can move once they are deleted";
    }
    return image.path("dirty-bitmaps").findValues("persistent").stream()
            .anyMatch(JsonNode::asBoolean)
        ? "its stored bitmaps, as of checkpoints, would be left behind; it can move once they are"
            + " deleted"
        : "";
  }

  private static boolean isUnderFilters(JsonNode top, JsonNode image) {
    return underFilters(top).path("format").equals(image.path("format"))
        && underFilters(top).path("virtual-size").equals(image.path("virtual-size"));
  }

  private static boolean isShared(QemuCommands qmp, JsonNode device) throws IOException {
    try {
      return qmp.call(
              "qom-get", Map.of("path", device.path("qdev").asText(), "property", "share-rw"))
          .asBoolean();
    } catch (QemuCommands.Refusal noSuchProperty) {
      return false;
    }
  }

  long sizeBytes() {
    return disk.getSizeBytes();
  }

  IOException changed() {
    return new IOException("its disk %s was changed during its copy".formatted(disk.getName()));
  }
}
