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
import waves.agent.kinds.Copying;
import waves.agent.kinds.ProvedKinds;
import waves.agent.kinds.Trait;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskLayout;
import waves.agent.qemu.QemuCommands;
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
 * @param traits decide in which ways it may be copied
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
    List<Trait> traits) {
  /**
   * The block node of a file.
   *
   * @param bypassesCache whether QEMU writes it with {@code O_DIRECT}
   */
  record FileNode(
      String name,
      long lengthBytes,
      long dataBytes,
      boolean bypassesCache,
      boolean ignoresFlushes) {}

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
      if (nodes.get(node) instanceof JsonNode lowest
          && DiskLayout.FILTERS.contains(lowest.path("drv").asText())) {
        node = file; // libvirt gives a raw image no node of its own.
      }
      if (nodes.get(node) instanceof JsonNode image
          && nodes.get(file) instanceof JsonNode leaf
          && locate(leaf, folders)
              instanceof Location(String store, ImageStore images, String path)) {
        String format = node.equals(file) ? "raw" : image.path("drv").asText();
        long sizeBytes = sizeBytesOf(device.path("inserted"));
        List<Trait> traits = OpenTraits.of(qmp, device, image, leaf, format);
        GuestDisk.Builder disk =
            GuestDisk.newBuilder()
                .setName(name(device))
                .setFormat(format)
                .setSizeBytes(sizeBytes)
                .setStore(store)
                .setPath(path)
                .setObstacle(ProvedKinds.obstacle(traits, Copying.FLAT_LIVE));
        if (images instanceof ServedImages served) {
          ServedImages.Survey found = served.survey(path, ServedImages.User.ITS_GUEST);
          disk.setDataBytes(Math.min(sizeBytes, inSteps(Math.min(sizeBytes, found.dataBytes()))));
          if (!found.obstacle().isEmpty()) {
            disk.setObstacle(found.obstacle());
          }
        } else {
          disk.setDataBytes(dataBytes(chainOf(device), sizeBytes));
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
                    leaf.at("/image/virtual-size").asLong(),
                    inSteps(leaf.at("/image/actual-size").asLong()),
                    leaf.at("/cache/direct").asBoolean(),
                    leaf.at("/cache/no-flush").asBoolean()),
                traits));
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

  /** The same disk, with what only its guest's definitions tell. */
  Drive with(Map<String, List<Trait>> definedByPath) {
    List<Trait> defined = definedByPath.getOrDefault(disk.getPath(), List.of());
    List<Trait> all = Stream.concat(traits.stream(), defined.stream()).toList();
    String obstacle = ProvedKinds.obstacle(all, Copying.FLAT_LIVE);
    GuestDisk judged = obstacle.isEmpty() ? disk : disk.toBuilder().setObstacle(obstacle).build();
    return new Drive(judged, top, node, hasDataFile, hasBacking, mayCopyOnRead, qcow2, file, all);
  }

  /** Whether it holds more than its guest can read, and so must be copied byte for byte. */
  boolean needsItsFile() {
    return !ProvedKinds.allow(traits, Copying.FLAT_LIVE)
        && ProvedKinds.allow(traits, Copying.BYTES_LIVE);
  }

  /** The same disk, to be copied byte for byte. {@code obstacle} is its file's, or empty. */
  Drive asFile(String obstacle) {
    String own = ProvedKinds.obstacle(traits, Copying.BYTES_LIVE);
    GuestDisk whole =
        disk.toBuilder()
            .setAsFile(true)
            .setDataBytes(file.dataBytes)
            .clearBacking()
            .setObstacle(own.isEmpty() ? obstacle : own)
            .build();
    return new Drive(whole, top, node, hasDataFile, hasBacking, false, null, file, traits);
  }

  /** Whether it is a qcow2 image that is copied byte for byte. See {@link Qcow2Changes}. */
  boolean isTrackedByItsTables() {
    return disk.getAsFile() && disk.getFormat().equals("qcow2");
  }

  /** The node on which the writes are tracked. No write may fall beyond its end. */
  String tracked() {
    return isTrackedAsFile() ? file.name : node;
  }

  long trackedBytes() {
    return isTrackedAsFile() ? file.lengthBytes : sizeBytes();
  }

  private boolean isTrackedAsFile() {
    return disk.getAsFile() && !isTrackedByItsTables();
  }

  /** Whether a device's node and this image's, as QEMU now describes them, are still this disk. */
  boolean isStill(JsonNode device, JsonNode image) {
    return sizeBytesOf(device) == sizeBytes()
        && underFilters(device.path("image")).path("filename").equals(image.at("/image/filename"))
        && (disk.getAsFile() || ProvedKinds.allow(OpenTraits.stored(image), Copying.FLAT_LIVE));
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

  long sizeBytes() {
    return disk.getSizeBytes();
  }

  IOException changed() {
    return new IOException("its disk %s was changed during its copy".formatted(disk.getName()));
  }
}
