package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** How an agent's JVM is started, by the launcher and by the lab alike. */
public final class AgentJvm {
  /** For a lab's agents, which are many and carry little. */
  public static final Map<String, String> ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "1");

  private AgentJvm() {}

  /** The program that runs this JVM. */
  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The product's jar, or its folder of classes. */
  public static Path ownJar() {
    return Path.of(
        URI.create(AgentJvm.class.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  /** Those of {@code jvm.options}. */
  public static List<String> options() throws IOException {
    try (InputStream options =
        Objects.requireNonNull(AgentJvm.class.getResourceAsStream("jvm.options"))) {
      return new String(options.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }
}
