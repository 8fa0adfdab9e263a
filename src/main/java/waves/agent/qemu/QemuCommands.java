package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;

/** A way to give one QEMU its monitor's commands, directly or through libvirt. */
public interface QemuCommands extends Closeable {
  /** QEMU has answered a command with an error. After any other failure, it may yet obey. */
  class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final String reason;

    Refusal(String who, String command, String reason) {
      super("%s refused %s: %s".formatted(who, command, reason));
      this.reason = reason;
    }

    /** In QEMU's words. */
    public String reason() {
      return reason;
    }
  }

  /** Returns what the command returns, and throws if QEMU refuses it. */
  JsonNode call(String command, Map<String, ?> arguments) throws IOException;

  default JsonNode call(String command) throws IOException {
    return call(command, Map.of());
  }

  /** What a command of the monitor for people prints. */
  default String human(String line) throws IOException {
    return call("human-monitor-command", Map.of("command-line", line)).asText();
  }

  /** The result in a reply. {@code who} names the QEMU in an error. */
  static JsonNode result(JsonNode reply, String who, String command) throws IOException {
    if (reply.has("error")) {
      throw new Refusal(who, command, reply.at("/error/desc").asText());
    }
    return reply.path("return");
  }
}
