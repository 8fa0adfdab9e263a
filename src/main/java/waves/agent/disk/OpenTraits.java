package waves.agent.disk;

import static waves.agent.qemu.DiskLayout.underFilters;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.agent.kinds.Trait;
import waves.agent.kinds.Trait.Aspect;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.QemuVersion;

/** Lists the traits of a disk that a QEMU has open, from that QEMU's own descriptions. */
final class OpenTraits {
  private OpenTraits() {}

  /**
   * @param device as {@code query-block} describes it
   * @param image the block node of its top image
   * @param leaf the block node of that image's storage
   */
  static List<Trait> of(
      QemuCommands qmp, JsonNode device, JsonNode image, JsonNode leaf, String format)
      throws IOException {
    JsonNode top = device.path("inserted");
    List<Trait> traits = new ArrayList<>();
    traits.add(Aspect.DEVICE.is(property(qmp, device, "type").asText()));
    traits.add(Aspect.PROTOCOL.is(leaf.path("drv").asText()));
    traits.add(Aspect.FORMAT.is(format));
    if (top.path("drv").asText().equals("copy-before-write")) {
      traits.add(Trait.BACKUP);
    } else if (!top.path("node-name").equals(image.path("node-name"))
        && !isUnderFilters(top.path("image"), image.path("image"))) {
      traits.add(Trait.NESTED);
    }
    if (mayChangeThreads(qmp)) {
      traits.add(Trait.FRAGILE_THREADS);
    }
    if (isShared(qmp, device)) {
      traits.add(Trait.SHARED);
    }
    // QEMU does not know that librbd decrypts an image. Only the definition tells that.
    if (top.findValues("encrypted").stream().anyMatch(JsonNode::asBoolean)) {
      traits.add(Trait.ENCRYPTED);
    }
    if (image.at("/image/format-specific/data").has("data-file")) {
      traits.add(Trait.DATA_FILE);
    }
    traits.addAll(stored(image));
    return traits;
  }

  /** What a guest's owner may add to an open image at any time. */
  static List<Trait> stored(JsonNode image) {
    List<Trait> traits = new ArrayList<>();
    // An RBD image's snapshots are in its survey, which is more recent than QEMU's description.
    if (image.path("image").has("snapshots") && !image.path("drv").asText().equals("rbd")) {
      traits.add(Trait.SNAPSHOTS);
    }
    if (image.path("dirty-bitmaps").findValues("persistent").stream()
        .anyMatch(JsonNode::asBoolean)) {
      traits.add(Trait.BITMAPS);
    }
    return traits;
  }

  /** Before its commit 9c707525cb, QEMU aborts if an export changes threads as a request begins. */
  private static boolean mayChangeThreads(QemuCommands qmp) throws IOException {
    return !QemuVersion.of(qmp.call("query-version")).isAtLeast(8, 2, 3)
        && !qmp.call("query-iothreads").isEmpty();
  }

  private static boolean isUnderFilters(JsonNode top, JsonNode image) {
    return underFilters(top).path("format").equals(image.path("format"))
        && underFilters(top).path("virtual-size").equals(image.path("virtual-size"));
  }

  private static boolean isShared(QemuCommands qmp, JsonNode device) throws IOException {
    try {
      return property(qmp, device, "share-rw").asBoolean();
    } catch (QemuCommands.Refusal noSuchProperty) {
      return false;
    }
  }

  /** A device that has an id is named by that alone, which another object may have too. */
  private static JsonNode property(QemuCommands qmp, JsonNode device, String name)
      throws IOException {
    String qdev = device.path("qdev").asText();
    String path = qdev.startsWith("/") ? qdev : "/machine/peripheral/" + qdev;
    return qmp.call("qom-get", Map.of("path", path, "property", name));
  }
}
