package waves.scheduler.openstack;

import static waves.scheduler.openstack.CloudClient.Service.NOVA;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What matters of one of Nova's servers. An absent text is empty.
 *
 * @param domain its name in libvirt
 * @param node the hypervisor on its host
 * @param macs the hardware addresses of its ports
 * @param hasVolumes whether any of Cinder's is attached
 * @param flavor as it was when the server got it
 */
record Server(
    String id,
    String domain,
    String host,
    String node,
    String status,
    String vmState,
    String task,
    boolean running,
    boolean locked,
    boolean hasVolumes,
    String project,
    String image,
    String pinnedZone,
    List<String> addresses,
    List<String> macs,
    JsonNode flavor) {
  static final String DOMAIN = "OS-EXT-SRV-ATTR:instance_name";
  private static final Set<String> AT_REST =
      Set.of("stopped", "suspended", "shelved", "soft-delete");
  private static final Interner<JsonNode> FLAVORS = Interners.newWeakInterner();

  static Server of(JsonNode json) {
    return new Server(
        json.path("id").asText(),
        json.path(DOMAIN).asText(""),
        json.path("OS-EXT-SRV-ATTR:host").asText(""),
        json.path("OS-EXT-SRV-ATTR:hypervisor_hostname").asText(""),
        json.path("status").asText(""),
        json.path("OS-EXT-STS:vm_state").asText(""),
        json.path("OS-EXT-STS:task_state").asText(""),
        json.path("OS-EXT-STS:power_state").asInt() == 1,
        json.path("locked").asBoolean(),
        !json.path("os-extended-volumes:volumes_attached").isEmpty(),
        json.path("tenant_id").asText(""),
        json.at("/image/id").asText(""),
        json.path("pinned_availability_zone").asText(""),
        json.path("addresses").findValuesAsText("addr"),
        json.path("addresses").findValuesAsText("OS-EXT-IPS-MAC:mac_addr").stream()
            .distinct()
            .toList(),
        FLAVORS.intern(json.path("flavor")));
  }

  /** Null if it has been deleted. */
  static @Nullable Server find(CloudClient cloud, String id) throws IOException {
    JsonNode found = cloud.find(NOVA, path(id));
    Server server = found == null ? null : of(found.path("server"));
    if (server != null && server.isOutline()) {
      throw new IOException(
          "Nova does not say where %s is: its cell is down, or the role admin is lacking"
              .formatted(id));
    }
    return server;
  }

  static String path(String id) {
    return "/servers/" + CloudClient.escape(id);
  }

  /** Whether it is in no cell yet, or in one that is down. */
  boolean isOutline() {
    return domain.isEmpty();
  }

  /** Whether a live migration, a cold one or a resize is under way. */
  boolean isMigrating() {
    return task.equals("migrating") || isMigratingCold();
  }

  boolean isMigratingCold() {
    return task.startsWith("resize_");
  }

  /** It stays so during a cold migration, for which Nova shows another status. */
  boolean isShutOff() {
    return vmState.equals("stopped");
  }

  /** Whether it is in error, or does not run though Nova means it to. */
  boolean hasFailed() {
    return vmState.equals("error") || (vmState.equals("active") && !running && task.isEmpty());
  }

  /** Whether Nova takes it for a guest that runs or is paused, as it still does on a dead host. */
  boolean hadMemory() {
    return !AT_REST.contains(vmState);
  }

  Hypervisors.Size size() {
    return new Hypervisors.Size(flavor.path("ram").asLong(), vcpus());
  }

  long memoryBytes() {
    return flavor.path("ram").asLong() << 20;
  }

  int vcpus() {
    return flavor.path("vcpus").asInt();
  }
}
