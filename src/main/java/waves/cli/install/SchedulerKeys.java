package waves.cli.install;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import waves.net.AgentAuthority;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.net.Keys;
import waves.net.Role;
import waves.site.BadInput;
import waves.site.Json;

/** The content of each file that one scheduler's machine needs. The root key is not among them. */
record SchedulerKeys(String id, String cluster, String authority, String own, String signer) {
  static SchedulerKeys of(ClusterFile cluster, String id) throws IOException {
    Path signer = AgentAuthority.file(cluster.credentials(), id);
    if (!Files.exists(signer)) {
      throw new BadInput(signer + " is missing; `waves certs` makes it");
    }
    return new SchedulerKeys(
        id,
        MachineFolder.clusterText(cluster.schedulers()),
        MachineFolder.authority(cluster),
        Files.readString(Identity.scheduler(id).file(cluster.credentials())),
        Files.readString(signer));
  }

  static SchedulerKeys parse(String json) {
    try {
      return Json.MAPPER
          .readerFor(SchedulerKeys.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(json);
    } catch (JsonProcessingException e) {
      throw new BadInput("This is not a whole file from `waves invite --scheduler`.", e);
    }
  }

  void writeTo(MachineFolder folder) throws IOException {
    folder.writeCluster(cluster, authority);
    Keys.writeSecret(Identity.scheduler(id).file(folder.credentials()), own);
    Keys.writeSecret(AgentAuthority.file(folder.credentials(), id), signer);
    folder.set(Role.SCHEDULER, Map.of("ID", id));
  }
}
