package waves.agent.libvirt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import waves.agent.qemu.QemuCommands;

/** What a copy changes in its source's QEMU, and would leave for the next migration or save. */
record MigrationSettings(JsonNode parameters, JsonNode capabilities) {
  static MigrationSettings of(QemuCommands qemu) throws IOException {
    return new MigrationSettings(
        qemu.call("query-migrate-parameters"), qemu.call("query-migrate-capabilities"));
  }

  void restore(QemuCommands qemu) throws IOException {
    JsonNode now = qemu.call("query-migrate-parameters");
    Map<String, JsonNode> changed = new HashMap<>();
    for (Map.Entry<String, JsonNode> each : parameters.properties()) {
      if (!each.getValue().equals(now.get(each.getKey()))) {
        changed.put(each.getKey(), each.getValue());
      }
    }
    qemu.call("migrate-set-parameters", changed);
    qemu.call("migrate-set-capabilities", Map.of("capabilities", capabilities));
  }
}
