package waves.agent.disk;

import java.io.IOException;
import java.util.Map;
import waves.agent.qemu.BlockGraph;
import waves.agent.qemu.DiskLatches;
import waves.agent.qemu.QemuCommands;

/**
 * Makes QEMU refuse {@code savevm} and {@code loadvm} while a guest's writes are tracked, whether
 * or not an agent runs. QEMU reverts disks one by one and refuses one that has a dirty bitmap, so a
 * {@code loadvm} would revert only some of them. But it first checks that every writable node can
 * hold snapshots, and this unused node cannot. Its name is all that QEMU's refusal says.
 */
final class SnapshotGuard {
  private static final String NODE = DiskLatches.SNAPSHOT_GUARD;

  private SnapshotGuard() {}

  static void raise(QemuCommands qmp) throws IOException {
    if (!isUp(qmp)) {
      qmp.call("blockdev-add", Map.of("driver", "null-co", "node-name", NODE, "size", 0));
    }
  }

  /** To remove a node, QEMU waits for all requests, so this first waits for them outside QEMU. */
  static void lower(QemuCommands qmp) throws IOException {
    if (isUp(qmp)) {
      DiskQueues.awaitFlow(qmp);
      qmp.call("blockdev-del", Map.of("node-name", NODE));
    }
  }

  private static boolean isUp(QemuCommands qmp) throws IOException {
    return new BlockGraph(qmp).nodes.contains(NODE);
  }
}
