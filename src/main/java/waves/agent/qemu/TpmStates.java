package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import waves.agent.storage.Mounts;
import waves.agent.storage.RealPath;

/**
 * Where swtpm keeps a guest's TPMs. Each host needs a place of its own: a destination's swtpm locks
 * a shared one before the commit, which ends that of a source that resumes.
 */
public final class TpmStates {
  private TpmStates() {}

  public static List<String> of(QemuCommands qmp) throws IOException {
    List<String> states = new ArrayList<>();
    for (String channel : qmp.call("query-tpm").findValuesAsText("chardev")) {
      JsonNode socket =
          qmp.call("qom-get", Map.of("path", "/chardevs/" + channel, "property", "addr"));
      states.addAll(QemuProcess.tpmStates(socket.path("path").asText()));
    }
    return states;
  }

  public static Optional<String> obstacle(QemuCommands qmp) throws IOException {
    for (String state : of(qmp)) {
      if (state.startsWith("/") && Mounts.OWN.of(RealPath.of(state)).isShared()) {
        return Optional.of(sharedInWords(state));
      }
    }
    return Optional.empty();
  }

  public static String sharedInWords(String state) {
    return "its TPM's state %s is on shared storage, where a failed move would end its TPM, and its old copy could undo what it stores. It moves live with that state on local storage"
        .formatted(state);
  }
}
