package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import waves.agent.qemu.QemuCommands;
import waves.site.Json;

final class DiskQueuesTest implements QemuCommands {
  private static final int STALLED_LOOKS = 5;

  private int pauses;

  @Test
  void itWaitsUntilAStalledQueueFinishesARequestThoughThatNeverEmpties() throws IOException {
    DiskQueues.awaitFlow(this, () -> pauses++);
    assertThat(pauses).isEqualTo(STALLED_LOOKS);
  }

  @Override
  public JsonNode call(String command, Map<String, ?> arguments) {
    return Json.MAPPER.valueToTree(
        switch (command) {
          case "x-query-virtio" -> List.of(Map.of("name", "virtio-blk", "path", "disk"));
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
