package waves.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Which just-in-time compilers a lab's JVMs use. A dozen optimising compilers keep two cores busy
 * for minutes, and the guests that are stopped meanwhile overstay their pauses.
 */
public final class Jvms {
  private static final int CORES_TO_SPARE_FROM = 8;
  private static final int SMALL_HALL_VMS = 500;
  private static final List<String> QUICK_START =
      List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmn32m");

  /** As the launcher gives a scheduler. */
  private static final List<String> SMALL_HEAP =
      List.of(
          "-Xms128m",
          "-XX:MaxNewSize=64m",
          "-XX:MaxTenuringThreshold=1",
          "-XX:GCTimeRatio=4",
          "-Djdk.pollerMode=1");

  /** Only the optimising compiler uses the processor's AES instructions. */
  private static final String ONLY_CIPHERS =
      """
      [{match: "com/sun/crypto/provider/*.*", c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  private Jvms() {}

  public static boolean fewCores() {
    return Runtime.getRuntime().availableProcessors() < CORES_TO_SPARE_FROM;
  }

  /** For the few processes that serve the whole lab. */
  static List<String> forServers() {
    return fewCores() ? QUICK_START : List.of();
  }

  /** A scheduler starts in half the processor time so, and a small hall asks little of it after. */
  static List<String> forScheduler(int vms) {
    return vms < SMALL_HALL_VMS ? QUICK_START : SMALL_HEAP;
  }

  /** For agents, which carry a small part of their real traffic here. */
  static List<String> forAgents(Path folder) throws IOException {
    Path directives = Files.writeString(folder.resolve("agent-compilers.json"), ONLY_CIPHERS);
    return List.of("-XX:CompilerDirectivesFile=" + directives);
  }
}
