package waves.agent.qemu;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One block of a QEMU's memory: a backend, a device's memory, a ROM or a flash.
 *
 * @param offset its place among the others, which is 0 for the one that was made first
 */
public record RamBlock(String name, long pageKib, long offset, long bytes) {
  private static final Pattern ROW =
      Pattern.compile("(?m)^ *(\\S+) +(\\d+) ([KMG])iB +0x(\\p{XDigit}+) 0x(\\p{XDigit}+) ");

  /** Those that the guest uses, in the order in which a migration first sends them. */
  public static List<RamBlock> all(QemuCommands qmp) throws IOException {
    return ROW.matcher(qmp.human("info ramblock"))
        .results()
        .map(row ->
            new RamBlock(
                row.group(1),
                Long.parseLong(row.group(2)) << (10 * "KMG".indexOf(row.group(3))),
                Long.parseLong(row.group(4), 16),
                Long.parseLong(row.group(5), 16)))
        .toList();
  }

  public boolean isFlash() {
    return name.matches(BlockGraph.FLASH);
  }

  boolean isOf(String backend) {
    return name.equals(backend) || name.endsWith("/" + backend);
  }
}
