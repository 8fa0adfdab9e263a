package waves.agent.bare;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.RbdImage;
import waves.agent.storage.Disk;
import waves.site.Json;

/** Reads the name that QEMU gives the file of a block node: a path, a URL, or options as JSON. */
final class FileNames {
  private static final String JSON = "json:";
  private static final Pattern URL =
      Pattern.compile(
          "[\\w+]+://(?:[^@/]*@)?([^/?]*)/?([^?]*)(?:\\?(?:.*&)?socket=([^&]*).*|\\?.*)?");

  /** The options that choose an image at its server, for all of QEMU's protocols. */
  private static final List<String> NAMING =
      List.of(
          "export", "pool", "namespace", "image", "snapshot", "target", "lun", "volume", "path");

  private FileNames() {}

  /** For a node that rests on no other. */
  static Disk disk(JsonNode node) throws IOException {
    String driver = node.path("drv").asText();
    String file = node.path("file").asText();
    boolean readOnly = node.path("ro").asBoolean();
    if (driver.startsWith("null-")) {
      return new Disk(Disk.NULL, List.of(), "", "", readOnly);
    }
    JsonNode options = options(node);
    if (driver.matches("file|host_device|host_cdrom|io_uring")) {
      return Disk.file(options.path("filename").asText(file), readOnly);
    }
    Matcher url = URL.matcher(options.path("url").asText(file));
    if (url.matches()) {
      List<String> server = List.of(Objects.requireNonNullElse(url.group(3), url.group(1)));
      return new Disk(driver, server.contains("") ? List.of() : server, url.group(2), "", readOnly);
    }
    String name =
        NAMING.stream()
            .filter(options::has)
            .map(key -> options.path(key).asText())
            .collect(Collectors.joining("/"));
    // Without a name of its own, a Ceph image would be taken for any other of its cluster.
    return options.isEmpty()
        ? new Disk(driver + "?", List.of(), file, "", readOnly)
        : new Disk(driver, servers(options), name, options.path("conf").asText(), readOnly);
  }

  /** QEMU does not reveal a key, so Ceph's programs look for the user's in the host's keyrings. */
  static Optional<RbdImage> rbdImage(JsonNode node) throws IOException {
    if (!node.path("drv").asText().equals(RbdImage.PROTOCOL) || !options(node).has("image")) {
      return Optional.empty();
    }
    JsonNode options = options(node);
    var login =
        new CephLogin(
            servers(options), options.path("conf").asText(), options.path("user").asText(), "");
    String name =
        Stream.of("pool", "namespace", "image")
            .map(part -> options.path(part).asText())
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("/"));
    String snapshot = options.path("snapshot").asText();
    return Optional.of(new RbdImage(login, snapshot.isEmpty() ? name : name + "@" + snapshot));
  }

  private static JsonNode options(JsonNode node) throws IOException {
    String file = node.path("file").asText();
    return Json.MAPPER.readTree(file.startsWith(JSON) ? file.substring(JSON.length()) : "{}");
  }

  private static List<String> servers(JsonNode options) {
    List<String> servers = new ArrayList<>();
    JsonNode given = options.path("server");
    for (JsonNode server : given.isArray() ? given : List.of(given)) {
      if (server.has("host")) {
        servers.add(Disk.server(server.path("host").asText(), server.path("port").asText()));
      } else if (server.has("path")) {
        servers.add(server.path("path").asText());
      }
    }
    if (options.has("portal")) {
      servers.add(options.path("portal").asText());
    }
    return servers;
  }
}
