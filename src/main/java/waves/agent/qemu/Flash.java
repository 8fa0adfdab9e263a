package waves.agent.qemu;

import java.io.IOException;
import java.util.List;

/**
 * A flash that the guest can write, such as the one with its UEFI variables.
 *
 * @param node its top block node
 * @param file as QEMU names it, which is a path only for a plain file
 * @param hasThreshold QEMU will tell of its next write
 */
public record Flash(String node, String file, boolean hasThreshold) {
  /** QEMU touches all storage to list its drives, so it is asked only if it has a flash. */
  public static List<Flash> all(QemuCommands qmp) throws IOException {
    return RamBlock.all(qmp).stream().anyMatch(RamBlock::isFlash) ? read(qmp) : List.of();
  }

  static List<Flash> read(QemuCommands qmp) throws IOException {
    return qmp.call("query-block")
        .valueStream()
        .filter(drive -> drive.path("qdev").asText().matches(BlockGraph.FLASH))
        .map(drive -> drive.path("inserted"))
        .filter(image -> !image.path("ro").asBoolean(true))
        .map(image ->
            new Flash(
                image.path("node-name").asText(),
                image.path("file").asText(),
                image.path("write_threshold").asLong() > 0))
        .toList();
  }
}
