package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import waves.agent.qemu.Capabilities;
import waves.agent.qemu.Multifd;
import waves.agent.qemu.QemuCommands;

/** A QEMU's migration settings that a sending changes, and that would spoil a later one by hand. */
record QemuMigrationSettings(List<String> capabilities, Map<String, JsonNode> parameters) {
  private static final List<String> CHANGED =
      List.of(
          "max-bandwidth",
          "downtime-limit",
          "avail-switchover-bandwidth",
          "cpu-throttle-initial",
          "max-cpu-throttle",
          "cpu-throttle-increment",
          "cpu-throttle-tailslow",
          "throttle-trigger-threshold",
          Multifd.PARAMETER,
          Multifd.EMPTY_PAGES,
          "multifd-compression");

  static QemuMigrationSettings read(QemuCommands qmp) throws IOException {
    JsonNode all = qmp.call("query-migrate-parameters");
    return new QemuMigrationSettings(
        Capabilities.on(qmp),
        CHANGED.stream().filter(all::has).collect(Collectors.toMap(name -> name, all::get)));
  }

  void restore(QemuCommands qmp) throws IOException {
    Capabilities.only(qmp, capabilities);
    qmp.call("migrate-set-parameters", parameters);
  }
}
