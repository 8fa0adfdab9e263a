package waves.agent.disk;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import waves.agent.qemu.Polling;
import waves.agent.qemu.QemuCommands;
import waves.agent.qemu.StorageProbe;

/**
 * The queues of a guest's virtio disks. To add or remove an export or a node, QEMU stops its main
 * loop, and so the guest, until no disk has a request under way. Only these queues show beforehand
 * that some request is stalled. {@link UnqueuedDisks} stands in for them on any other controller.
 */
final class DiskQueues {
  /**
   * The devices whose queues QEMU serves itself. A vhost device has the same virtio name, and QEMU
   * stops its queue for good in order to describe it.
   */
  private static final Set<String> TYPES = Set.of("virtio-blk-device", "virtio-scsi-device");

  private static final Duration LOOK_EVERY = Duration.ofMillis(20);
  private static final Duration HURRIED_LOOK_EVERY = Duration.ofMillis(3);

  private DiskQueues() {}

  static void awaitFlow(QemuCommands qmp) throws IOException {
    awaitFlow(qmp, () -> Polling.sleep(LOOK_EVERY));
  }

  /**
   * Returns once every file that QEMU has open has answered, and each queue has been seen empty or
   * to finish a request, or once the guest is stopped anyway.
   */
  static void awaitFlow(QemuCommands qmp, Workers.Task pause) throws IOException {
    while (isRunning(qmp)
        && !StorageProbe.openFiles(qmp).stream().allMatch(StorageProbe::answers)) {
      pause.run();
    }
    awaitQueues(qmp, find(qmp), pause);
  }

  /** The arguments that name each queue to QEMU. */
  static List<Map<String, ?>> find(QemuCommands qmp) throws IOException {
    List<Map<String, ?>> all = new ArrayList<>();
    try {
      for (JsonNode device : qmp.call("x-query-virtio")) {
        String path = device.path("path").asText();
        if (TYPES.contains(
            qmp.call("qom-get", Map.of("path", path, "property", "type")).asText())) {
          int queues =
              qmp.call("x-query-virtio-status", Map.of("path", path)).path("num-vqs").asInt();
          for (int i = 0; i < queues; i++) {
            all.add(Map.of("path", path, "queue", i));
          }
        }
      }
    } catch (QemuCommands.Refusal none) {
      // The guest has no virtio device, or has just lost one.
    }
    return all;
  }

  /** Looks only at queues that were found earlier, which is quick enough for just before a stop. */
  static void awaitQueues(QemuCommands qmp, List<Map<String, ?>> queues) throws IOException {
    awaitQueues(qmp, queues, () -> Polling.sleep(HURRIED_LOOK_EVERY));
  }

  private static void awaitQueues(QemuCommands qmp, List<Map<String, ?>> queues, Workers.Task pause)
      throws IOException {
    for (Map<String, ?> queue : queues) {
      try {
        awaitFlow(qmp, queue, pause);
      } catch (QemuCommands.Refusal unplugged) {
        // A device that is gone has no request.
      }
    }
  }

  private static void awaitFlow(QemuCommands qmp, Map<String, ?> queue, Workers.Task pause)
      throws IOException {
    JsonNode first = qmp.call("x-query-virtio-queue-status", queue);
    for (JsonNode now = first;
        now.path("inuse").asInt() > 0
            && now.path("used-idx").equals(first.path("used-idx"))
            && isRunning(qmp); ) {
      pause.run();
      now = qmp.call("x-query-virtio-queue-status", queue);
    }
  }

  static boolean isRunning(QemuCommands qmp) throws IOException {
    return qmp.call("query-status").path("running").asBoolean();
  }
}
