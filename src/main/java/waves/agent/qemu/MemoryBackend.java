package waves.agent.qemu;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import waves.agent.storage.RealPath;

/**
 * What holds a part of a guest's memory.
 *
 * @param file the named file that the guest's writes reach, or empty
 */
public record MemoryBackend(String id, String type, String file) {
  private static final String OBJECTS = "/objects/";

  public static List<MemoryBackend> all(QemuCommands qmp) throws IOException {
    List<MemoryBackend> all = new ArrayList<>();
    for (JsonNode backend : qmp.call("query-memdev")) {
      String id = backend.path("id").asText();
      String type = property(qmp, id, "type");
      String path =
          type.equals("memory-backend-file") && backend.path("share").asBoolean()
              ? property(qmp, id, "mem-path")
              : "";
      // In a folder QEMU makes a file with no name.
      boolean isFolder = path.startsWith("/") && Files.isDirectory(RealPath.parse(path));
      all.add(new MemoryBackend(id, type, isFolder ? "" : path));
    }
    return all;
  }

  public static List<MemoryBackend> withFiles(QemuCommands qmp) throws IOException {
    return all(qmp).stream().filter(backend -> !backend.file.isEmpty()).toList();
  }

  /** The files and folders of all memory that is mapped from one, even privately. */
  public static List<String> paths(QemuCommands qmp) throws IOException {
    List<String> paths = new ArrayList<>();
    for (JsonNode object : qmp.call("qom-list", Map.of("path", "/objects"))) {
      if (object.path("type").asText().equals("child<memory-backend-file>")) {
        paths.add(property(qmp, object.path("name").asText(), "mem-path"));
      }
    }
    return paths;
  }

  /** Keeps this QEMU from emptying the file when it ends. */
  public void keepData(QemuCommands qmp) throws IOException {
    qmp.call("qom-set", Map.of("path", object(), "property", "discard-data", "value", false));
  }

  public String object() {
    return OBJECTS + id;
  }

  private static String property(QemuCommands qmp, String id, String name) throws IOException {
    return qmp.call("qom-get", Map.of("path", OBJECTS + id, "property", name)).asText();
  }
}
