package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.agent.hypervisor.ResumeRefusedException;
import waves.agent.qemu.DiskLayout.Layer;

/**
 * Gives a stopped guest back a qcow2 image that QEMU has {@linkplain Disks dropped}. The image's
 * files are still open, and were flushed when the guest stopped. So it is opened anew on them, as
 * is each image or filter that rests on it, and the device is switched over. That frees the old
 * names, by which libvirt knows the nodes, and a second pass takes them again. An agent may die at
 * any step.
 *
 * <p>Before QEMU 10.0 the new image cannot be opened beside the old. So the device first gets a
 * stand-in, on which all I/O fails.
 */
public final class DiskRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DiskRepair.class);
  private static final String PREFIX = "waves-disk-";
  private static final String STAND_IN = PREFIX + "gap";
  private static final int MOST_PASSES = 4;

  private final QemuCommands qmp;
  private final DiskLayout layout;
  private final BlockGraph graph;
  private final Set<String> unfit = new HashSet<>();

  /** Several images may rest on one. */
  private final Map<String, String> reopened = new HashMap<>();

  private DiskRepair(QemuCommands qmp, DiskLayout layout) throws IOException {
    this.qmp = qmp;
    this.layout = layout;
    graph = new BlockGraph(qmp);
    for (Map.Entry<String, String> device : layout.devices().entrySet()) {
      if (nodeOf(device.getKey()) instanceof String top && top.startsWith(STAND_IN)) {
        graph.regardAsAt(top, device.getValue());
      }
    }
  }

  /** What it cannot mend is left for {@link Disks#requireUsable} to refuse. */
  public static void mend(QemuCommands qmp, DiskLayout layout) throws IOException {
    for (int pass = 0; pass < MOST_PASSES && isDue(qmp, layout); pass++) {
      new DiskRepair(qmp, layout).deleteDoubles(); // An earlier try may have left them.
      new DiskRepair(qmp, layout).replace();
      new DiskRepair(qmp, layout).deleteDoubles();
    }
  }

  /** Whether a disk has been dropped, or its repair is half done. */
  public static boolean isDue(QemuCommands qmp, DiskLayout layout) throws IOException {
    List<String> names;
    try {
      names = Disks.nodes(qmp).findValuesAsText("node-name");
    } catch (StorageProbe.Stalled stalled) {
      // Any other way to ask would freeze the running guest. Only a layer can have been dropped.
      if (layout.layers().isEmpty()) {
        return false;
      }
      throw stalled;
    } catch (QemuCommands.Refusal refusal) {
      if (Disks.anyIsDropped(qmp)) {
        return true;
      }
      names = new BlockGraph(qmp).nodes;
    }
    return names.stream()
        .anyMatch(name ->
            name.startsWith(PREFIX)
                && layout.layers().values().stream().noneMatch(l -> l.name().equals(name)));
  }

  private void replace() throws IOException {
    for (String node : graph.nodes) {
      if (layerOf(node) instanceof Layer layer
          && (isFree(layer.name())
              || node.startsWith(STAND_IN)
              || (layer.isImage() && Disks.isDropped(qmp, node)))) {
        unfit.add(node);
      }
    }
    for (String device : layout.devices().keySet()) {
      String top = topOf(device);
      if (top == null || !isDamaged(top)) {
        continue;
      }
      if (!top.startsWith(STAND_IN) && !Disks.hasInactiveNodes(qmp)) {
        switchOver(device, top, standIn(top));
      } else {
        switchOver(device, top, reopen(top));
        LOG.warn("opened a dropped disk again in {} device={} was={}", qmp, device, top);
      }
    }
  }

  /**
   * A device that has run since the drop may write, and so is refused an inactive node. To give up
   * the old one flushes it and takes that right away. The new one reads its tables at the resume.
   */
  private void switchOver(String device, String old, String fresh) throws IOException {
    Map<String, String> drive = Map.of("path", device, "property", "drive", "value", fresh);
    try {
      qmp.call("qom-set", drive);
    } catch (QemuCommands.Refusal mayWrite) {
      try {
        qmp.call("blockdev-set-active", Map.of("node-name", old, "active", false));
      } catch (QemuCommands.Refusal expected) {
        // It gets no further than the dropped image. If the flush failed, the device still refuses.
      }
      qmp.call("qom-set", drive);
    }
  }

  /** A name that QEMU made up cannot be given again. */
  private boolean isFree(String name) {
    return !name.startsWith("#") && !graph.nodes.contains(name);
  }

  /** Null if the device has been unplugged, or is on another image by now. */
  private @Nullable String topOf(String device) throws IOException {
    String top = nodeOf(device);
    return top != null && graph.placeOf(top).equals(layout.devices().get(device)) ? top : null;
  }

  private @Nullable String nodeOf(String device) throws IOException {
    String drive;
    try {
      drive = qmp.call("qom-get", Map.of("path", device, "property", "drive")).asText();
    } catch (QemuCommands.Refusal unplugged) {
      return null;
    }
    return graph.nodes.contains(drive) ? drive : graph.rootOf(drive);
  }

  private @Nullable Layer layerOf(String node) {
    return layout.layers().get(graph.placeOf(node));
  }

  private boolean isDamaged(@Nullable String node) {
    return node != null
        && layerOf(node) != null
        && (unfit.contains(node)
            || isDamaged(graph.child(node, "backing"))
            || isDamaged(graph.child(node, "file")));
  }

  /** It rests on the image's file only if QEMU would otherwise close that. */
  private String standIn(String image) throws IOException {
    String file = Objects.requireNonNull(graph.child(image, "file"));
    String name = unique(STAND_IN);
    Map<String, @Nullable Object> options =
        new HashMap<>(Map.of("driver", "blkdebug", "node-name", name));
    options.put("inject-error", List.of(Map.of("event", "none")));
    options.put("image", file.startsWith("#") ? file : Map.of("driver", "null-co"));
    options.put("read-only", Objects.requireNonNull(layerOf(image)).options().get("read-only"));
    try {
      Disks.add(qmp, options);
    } catch (QemuCommands.Refusal refusal) {
      throw Disks.storageIsAway(image, refusal);
    }
    return name;
  }

  private static String unique(String prefix) {
    return prefix + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  /** A stand-in has no backing image, but the one that it should have is still open. */
  private @Nullable String childOf(String node, String role, Layer layer) throws IOException {
    return node.startsWith(STAND_IN) && role.equals("backing") && layer.backing() != null
        ? graph.nodes.stream()
            .filter(other -> graph.placeOf(other).equals(layer.backing()))
            .findAny()
            .orElseThrow(() ->
                new ResumeRefusedException(
                    "QEMU has closed the backing image of a disk that it dropped; end that QEMU and"
                        + " boot the guest"))
        : graph.child(node, role);
  }

  private String reopen(String node) throws IOException {
    if (reopened.get(node) instanceof String done) {
      return done;
    }
    Layer layer = Objects.requireNonNull(layerOf(node));
    String name = isFree(layer.name()) ? layer.name() : unique(PREFIX);
    Map<String, @Nullable Object> options = new HashMap<>(layer.options());
    options.putAll(graph.filesOf(node));
    options.putAll(Map.of("node-name", name, "active", false));
    for (String role : layer.isImage() ? List.of("file", "backing") : List.of("file")) {
      String child = childOf(node, role, layer);
      options.put(role, child != null && isDamaged(child) ? reopen(child) : child);
    }
    try {
      add(options, layer);
    } catch (QemuCommands.Refusal refusal) {
      throw Disks.storageIsAway(node, refusal);
    }
    if (layer.bitmaps() != null) {
      copyBitmaps(layer.bitmaps(), node, name);
    }
    reopened.put(node, name);
    return name;
  }

  /** One that cannot be filled is left out, since an empty one would spoil the next backup. */
  private void copyBitmaps(Map<String, Long> bitmaps, String from, String to) throws IOException {
    for (Map.Entry<String, Long> bitmap : bitmaps.entrySet()) {
      String name = bitmap.getKey();
      if (obeys(
              "block-dirty-bitmap-add",
              Map.of("node", to, "name", name, "granularity", bitmap.getValue()))
          && !obeys(
              "block-dirty-bitmap-merge",
              Map.of(
                  "node",
                  to,
                  "target",
                  name,
                  "bitmaps",
                  List.of(Map.of("node", from, "name", name))))) {
        qmp.call("block-dirty-bitmap-remove", Map.of("node", to, "name", name));
      }
    }
  }

  private boolean obeys(String command, Map<String, ?> arguments) throws IOException {
    try {
      qmp.call(command, arguments);
      return true;
    } catch (QemuCommands.Refusal refusal) {
      LOG.warn("a mended disk loses a bitmap cause=\"{}\"", refusal.getMessage());
      return false;
    }
  }

  /** QEMU does not tell which secret opened an image, but LUKS refuses a wrong one. */
  private void add(Map<String, @Nullable Object> options, Layer layer) throws IOException {
    for (String secret :
        layer.isImage() && layer.encrypted() ? secrets(layer) : List.<String>of()) {
      options.put("encrypt", Map.of("format", "luks", "key-secret", secret));
      try {
        Disks.add(qmp, options);
        return;
      } catch (QemuCommands.Refusal wrongKeyPerhaps) {
        // If no secret will do, the last refusal is repeated below.
      }
    }
    Disks.add(qmp, options);
  }

  /** Each try takes a second or more, and libvirt names a secret after its node. */
  private List<String> secrets(Layer layer) throws IOException {
    List<String> secrets = new ArrayList<>();
    for (JsonNode object : qmp.call("qom-list", Map.of("path", "/objects"))) {
      String id = object.path("name").asText();
      if (object.path("type").asText().startsWith("child<secret")) {
        secrets.add(id.startsWith(layer.name()) ? 0 : secrets.size(), id);
      }
    }
    return secrets;
  }

  /**
   * Deletes the unused ones among nodes that share a place. QEMU refuses a node that is in use, so
   * those beneath go in a later round.
   */
  private void deleteDoubles() throws IOException {
    List<String> places = graph.nodes.stream().map(graph::placeOf).toList();
    for (boolean again = true; again; ) {
      again = false;
      for (String node : graph.nodes) {
        again |=
            (node.startsWith(STAND_IN)
                    || (layerOf(node) != null
                        && Collections.frequency(places, graph.placeOf(node)) > 1))
                && Disks.delete(qmp, node);
      }
    }
  }
}
