package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks a QEMU whether it has all that a move needs. Distributions backport, so its number would not
 * tell.
 */
public final class QemuFeatures {
  /**
   * From 11.1, only with this does QEMU wait for an acknowledgement that no device has asked for.
   */
  public static final String HOLD = "migration.switchover-ack-legacy=on";

  /** By QEMU's build. */
  private static final Map<JsonNode, Boolean> ALWAYS_HOLDS = new ConcurrentHashMap<>();

  /** By QEMU's build, machine type and setting. The list of machine types is long. */
  private static final Map<String, Boolean> MACHINES_SET = new ConcurrentHashMap<>();

  private QemuFeatures() {}

  /** Any text that has the options with which a QEMU was started. */
  public interface Options {
    String read() throws IOException;
  }

  /** Why this QEMU may not move its guest, if so, as the end of "it is under". */
  public static Optional<String> objection(QemuCommands qmp, Options options) throws IOException {
    JsonNode build = qmp.call("query-version");
    QemuVersion version = QemuVersion.of(build);
    if (!qmp.call("query-migrate-parameters").has("avail-switchover-bandwidth")) {
      return Optional.of(version.tooOld());
    } else if (emulates(qmp) && version.objectionToEmulation().isPresent()) {
      return version.objectionToEmulation();
    } else if (holdsByItself(qmp, build) || options.read().contains(HOLD)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s, which would stop it unasked: boot it with a machine type up to 11.0, or with `-global %s`"
            .formatted(version, HOLD));
  }

  static boolean emulates(QemuCommands qmp) throws IOException {
    return !qmp.call("query-kvm").path("enabled").asBoolean();
  }

  /** Whether the guest's machine type sets a property, given as {@code -global} takes it. */
  static boolean machineSets(QemuCommands qmp, String setting) throws IOException {
    String machine = qmp.call("qom-get", Map.of("path", "/machine", "property", "type")).asText();
    String key = qmp.call("query-version") + machine + setting;
    Boolean sets = MACHINES_SET.get(key);
    if (sets == null) {
      sets =
          qmp.call("query-machines", Map.of("compat-props", true))
              .valueStream()
              .filter(type -> machine.equals(type.path("name").asText() + "-machine"))
              .flatMap(type -> type.path("compat-props").valueStream())
              .map(set ->
                  "%s.%s=%s"
                      .formatted(
                          set.path("qom-type").asText(),
                          set.path("property").asText(),
                          set.path("value").asText()))
              .anyMatch(setting::equals);
      MACHINES_SET.put(key, sets);
    }
    return sets;
  }

  private static boolean holdsByItself(QemuCommands qmp, JsonNode build) throws IOException {
    Boolean always = ALWAYS_HOLDS.get(build);
    if (always == null) {
      always =
          !qmp.call("qom-list-properties", Map.of("typename", "migration"))
              .findValuesAsText("name")
              .contains("switchover-ack-legacy");
      ALWAYS_HOLDS.put(build, always);
    }
    return always || machineSets(qmp, HOLD);
  }
}
