package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** QEMU's migration capabilities, which outlast a migration and so are set afresh for each. */
public final class Capabilities {
  private Capabilities() {}

  public static boolean isOn(QemuCommands qmp, String name) throws IOException {
    return on(qmp).contains(name);
  }

  public static List<String> on(QemuCommands qmp) throws IOException {
    return qmp.call("query-migrate-capabilities")
        .valueStream()
        .filter(each -> each.path("state").asBoolean())
        .map(each -> each.path("capability").asText())
        .toList();
  }

  /** Turns these on, and leaves the others as they are. */
  public static void add(QemuCommands qmp, List<String> wanted) throws IOException {
    only(qmp, Stream.concat(on(qmp).stream(), wanted.stream()).toList());
  }

  /** Turns these on, and every other one off. */
  public static void only(QemuCommands qmp, List<String> wanted) throws IOException {
    List<Map<String, Object>> all = new ArrayList<>();
    for (JsonNode each : qmp.call("query-migrate-capabilities")) {
      String name = each.path("capability").asText();
      all.add(Map.of("capability", name, "state", wanted.contains(name)));
    }
    qmp.call("migrate-set-capabilities", Map.of("capabilities", all));
  }
}
