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
public record Flash(String device, String node, String format, String file, boolean hasThreshold) {
  /** QEMU touches all storage to list its drives, so it is asked only if it has a flash. */
  public static List<Flash> all(QemuCommands qmp) throws IOException {
    return RamBlock.all(qmp).stream().anyMatch(RamBlock::isFlash) ? read(qmp) : List.of();
  }

  static List<Flash> read(QemuCommands qmp) throws IOException {
    return qmp.call("query-block")
        .valueStream()
        .filter(drive -> drive.path("qdev").asText().matches(BlockGraph.FLASH))
        .filter(drive -> !drive.at("/inserted/ro").asBoolean(true))
        .map(drive ->
            new Flash(
                drive.path("qdev").asText(),
                drive.at("/inserted/node-name").asText(),
                drive.at("/inserted/drv").asText(),
                drive.at("/inserted/file").asText(),
                drive.at("/inserted/write_threshold").asLong() > 0))
        .toList();
  }

  boolean isRawFile() {
    return format.matches("raw|file") && file.startsWith("/");
  }
}
