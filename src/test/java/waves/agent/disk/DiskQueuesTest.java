package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import waves.agent.qemu.QemuCommands;
import waves.site.Json;

final class DiskQueuesTest implements QemuCommands {
  private static final int STALLED_LOOKS = 5;

  private final List<String> commands = new ArrayList<>();
  private String deviceType = "";
  private int pauses;

  @ParameterizedTest
  @ValueSource(strings = {"virtio-blk-device", "virtio-scsi-device"})
  void itWaitsUntilAStalledQueueFinishesARequestThoughThatNeverEmpties(String type)
      throws IOException {
    deviceType = type;
    DiskQueues.awaitFlow(this, () -> pauses++);
    assertThat(pauses).isEqualTo(STALLED_LOOKS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"vhost-user-blk", "vhost-user-scsi", "vhost-scsi", "vhost-vdpa-device"})
  void itNeverAsksForTheQueuesOfAVhostDevice(String type) throws IOException {
    deviceType = type;
    DiskQueues.awaitFlow(this, () -> pauses++);
    assertThat(commands).contains("x-query-virtio").doesNotContain("x-query-virtio-queue-status");
  }

  @Override
  public JsonNode call(String command, Map<String, ?> arguments) {
    commands.add(command);
    return Json.MAPPER.valueToTree(
        switch (command) {
          case "x-query-virtio" -> List.of(Map.of("name", "virtio-blk", "path", "disk"));
          case "qom-get" -> deviceType;
          case "query-status" -> Map.of("running", true);
          case "x-query-virtio-status" -> Map.of("num-vqs", 2);
          default ->
              Map.of(
                  "inuse", arguments.containsValue(1) ? 1 : 0, "used-idx", pauses / STALLED_LOOKS);
        });
  }

  @Override
  public void close() {}
}
