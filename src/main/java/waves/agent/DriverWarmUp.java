package waves.agent;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import waves.agent.hypervisor.DrivenHost;
import waves.site.Json;

/**
 * Loads the code with which a driver begins a migration, and which {@link WarmUp}'s dummy guest
 * never reaches. A host that has no guests yet would otherwise load it while the links wait for its
 * first migration. See journal/where-the-time-goes.md.
 */
final class DriverWarmUp {
  private static final String CLASS = ".class";

  private static final List<Class<?>> COMMON_JSON_TYPES =
      List.of(JsonNode.class, ObjectNode.class, String[].class, Map.class);

  private DriverWarmUp() {}

  /** Touches no guest, and runs no class's initialiser but those of the JSON types. */
  static void run(DrivenHost host) throws IOException {
    for (Class<?> type : Iterables.concat(COMMON_JSON_TYPES, host.jsonTypes())) {
      // Each of these builds its codec at once, and the mapper keeps it.
      var _ = Json.MAPPER.readerFor(type);
      var _ = Json.MAPPER.writerFor(type);
    }
    var packages =
        Set.of(
            host.getClass().getPackageName(),
            "waves.agent.qemu",
            "waves.agent.storage",
            "waves.agent.reference");
    for (String name : ownClasses()) {
      if (packages.contains(name.substring(0, name.lastIndexOf('.')))) {
        link(name);
      }
    }
  }

  /** Empty unless the product runs from a jar. */
  private static List<String> ownClasses() throws IOException {
    Path jar = AgentJvm.ownJar();
    if (!Files.isRegularFile(jar)) {
      return List.of();
    }
    try (var file = new JarFile(jar.toFile())) {
      return file.stream()
          .map(JarEntry::getName)
          .filter(name -> name.startsWith("waves/") && name.endsWith(CLASS))
          .map(name -> name.substring(0, name.length() - CLASS.length()).replace('/', '.'))
          .toList();
    }
  }

  private static void link(String name) throws IOException {
    try {
      // The JVM verifies and links a class before it lists its members.
      var _ =
          Class.forName(name, false, DriverWarmUp.class.getClassLoader()).getDeclaredConstructors();
    } catch (ClassNotFoundException e) {
      throw new IOException("could not load " + name, e);
    }
  }
}
