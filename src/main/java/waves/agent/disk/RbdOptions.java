package waves.agent.disk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.RbdImage;
import waves.agent.ceph.RbdPool;
import waves.agent.storage.Disk;
import waves.site.Json;

/**
 * QEMU's options for an RBD image. The key is in a file that only the agent's user can read, and
 * that lasts until this is closed.
 */
final class RbdOptions implements Closeable {
  private static final String JSON = "json:";

  private final List<String> secret = new ArrayList<>();
  private final ObjectNode image = Json.MAPPER.createObjectNode().put("driver", "raw");
  private final Path keyFile;

  RbdOptions(RbdPool pool, String name) throws IOException {
    CephLogin login = pool.login();
    String[] poolAndNamespace = pool.settings().pool().split("/", 2);
    ObjectNode file =
        image
            .putObject("file")
            .put("driver", "rbd")
            .put("pool", poolAndNamespace[0])
            .put("image", name)
            // A read would otherwise change the header each minute, which passes for another
            // writer.
            .put("=keyvalue-pairs", "[\"rbd_atime_update_interval\",\"0\"]");
    if (poolAndNamespace.length > 1) {
      file.put("namespace", poolAndNamespace[1]);
    }
    ArrayNode servers = file.putArray("server");
    for (String monitor : login.monitors()) {
      HostAndPort server = HostAndPort.fromString(monitor);
      servers
          .addObject()
          .put("host", server.getHost())
          .put("port", String.valueOf(server.getPortOrDefault(0)));
    }
    if (!login.config().isEmpty()) {
      file.put("conf", login.config());
    }
    if (!login.user().isEmpty()) {
      file.put("user", login.user());
    }
    keyFile = Files.writeString(Files.createTempFile("waves-key", ""), login.key());
    if (!login.key().isEmpty()) {
      file.put("key-secret", "key");
      secret.addAll(List.of("--object", "secret,id=key,format=base64,file=" + keyFile));
    }
  }

  /**
   * The arguments for {@code qemu-nbd}. Without librbd's cache, a flush has nothing left to write.
   */
  List<String> forServer() {
    List<String> arguments = new ArrayList<>(secret);
    arguments.addAll(List.of("--cache=none", "--format=raw", JSON + image));
    return arguments;
  }

  /** The image that a leaf of a running QEMU's block graph has open, if that is an RBD image. */
  static Optional<Disk> diskOf(JsonNode leaf) {
    String file = leaf.path("file").asText();
    if (!leaf.path("drv").asText().equals(RbdImage.PROTOCOL) || !file.startsWith(JSON)) {
      return Optional.empty();
    }
    JsonNode options;
    try {
      options = Json.MAPPER.readTree(file.substring(JSON.length()));
    } catch (JsonProcessingException notAsLibvirtGivesIt) {
      return Optional.empty();
    }
    List<String> servers = new ArrayList<>();
    for (int i = 0; options.has("server.%d.host".formatted(i)); i++) {
      String server = "server.%d.".formatted(i);
      servers.add(
          Disk.server(
              options.path(server + "host").asText(), options.path(server + "port").asText()));
    }
    String namespace = options.path("namespace").asText();
    return Optional.of(
        new Disk(
            RbdImage.PROTOCOL,
            servers,
            options.path("pool").asText()
                + (namespace.isEmpty() ? "/" : "/" + namespace + "/")
                + options.path("image").asText(),
            options.path("conf").asText(),
            false));
  }

  @Override
  public void close() throws IOException {
    Files.delete(keyFile);
  }
}
