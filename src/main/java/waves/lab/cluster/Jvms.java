package waves.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import waves.site.Site;

/**
 * Which just-in-time compilers a lab's JVMs use. A dozen optimising compilers keep two cores busy
 * for minutes, and the guests that are stopped meanwhile overstay their pauses.
 */
public final class Jvms {
  private static final int CORES_TO_SPARE_FROM = 8;
  private static final int CORES_BESIDE_STREAMS_FROM = 4;
  private static final int STREAMS_OF_A_BUSY_AGENT = 8;
  private static final int SMALL_HALL_VMS = 500;

  /**
   * A JVM sizes its pools as if it had the machine to itself. Here a collection would then wait for
   * the last of two dozen threads to get a core, with the leader standing still.
   */
  private static final int CORES_OF_A_SCHEDULER = 4;

  /**
   * Left alone, the serial collector stops a process for up to 0.3 s each time its classes have
   * grown by two thirds, and copies what the start-up left behind fifteen times over.
   */
  static final List<String> SERIAL_COLLECTOR =
      List.of(
          "-XX:+UseSerialGC", "-Xms128m", "-XX:MetaspaceSize=128m", "-XX:MaxTenuringThreshold=1");

  private static final List<String> QUICK_START =
      Stream.concat(SERIAL_COLLECTOR.stream(), Stream.of("-XX:TieredStopAtLevel=1", "-Xmn32m"))
          .toList();

  /**
   * A dozen JVMs compile their code in the night's first seconds, and a switchover must not wait
   * for that, nor for handshakes or plans. Priorities need the policy, which warns a user who may
   * not raise any; none is raised.
   */
  private static final List<String> BACKGROUND_YIELDS =
      List.of(
          "-XX:-PrintWarnings",
          "-XX:ThreadPriorityPolicy=1",
          "-XX:CompilerThreadPriority=12",
          "-XX:JavaPriority1_To_OSPriority=10",
          "-XX:JavaPriority9_To_OSPriority=0",
          "-XX:JavaPriority10_To_OSPriority=0");

  /** As the launcher gives a scheduler on so few cores. */
  private static final List<String> SMALL_HEAP =
      List.of(
          "-Xms512m",
          "-XX:MaxNewSize=64m",
          "-XX:MaxTenuringThreshold=1",
          "-XX:GCTimeRatio=4",
          "-Djdk.pollerMode=1",
          "-XX:MetaspaceSize=128m",
          "-XX:CompilerThreadPriority=-1",
          "-XX:TieredStopAtLevel=1");

  /** Only the optimising compiler uses the processor's AES instructions. */
  private static final String ONLY_CIPHERS =
      """
      [{match: "com/sun/crypto/provider/*.*", c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  /**
   * With {@link #ONLY_CIPHERS}, a profile of the other code would never be read. Code that keeps
   * none is a third smaller, and faster. The cipher is compiled in parts, which takes 3 MiB and not
   * 14.
   */
  private static final List<String> NO_PROFILES =
      List.of(
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-C1ProfileBranches",
          "-XX:-C1ProfileCalls",
          "-XX:-C1ProfileCheckcasts",
          "-XX:-C1ProfileInlinedCalls",
          "-XX:-C1ProfileVirtualCalls",
          "-XX:TypeProfileLevel=0",
          "-XX:CompileCommand=dontinline,com.sun.crypto.provider.*::*");

  /**
   * The libraries' part of a frame. The agent's own would be compiled again at each turn of a move.
   */
  private static final String ONLY_TLS =
      """
      [{match: ["waves/net/BoringTls.*", "sun/nio/ch/*.*"], c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  /** Only agents with real bytes repay optimising the streams' own code, or optimising early. */
  private static final List<String> LATE_OPTIMISING =
      List.of(
          "-XX:Tier4InvocationThreshold=50000",
          "-XX:Tier4MinInvocationThreshold=6000",
          "-XX:Tier4CompileThreshold=150000",
          "-XX:Tier4BackEdgeThreshold=400000",
          "-XX:CompileCommand=MaxNodeLimit,waves.agent.stream.*::*,200");

  private Jvms() {}

  public static boolean fewCores() {
    return Runtime.getRuntime().availableProcessors() < CORES_TO_SPARE_FROM;
  }

  /** Whether a few streams can leave no core for a switchover. */
  static boolean fewestCores() {
    return Runtime.getRuntime().availableProcessors() < CORES_BESIDE_STREAMS_FROM;
  }

  /** For every process of a lab. */
  static List<String> priorities() {
    return fewCores() ? BACKGROUND_YIELDS : List.of();
  }

  /**
   * For all but the schedulers, which would have machines of their own. A host that is late gives
   * its switchover up in time, but nothing can cut a late commit short. Streams come after a host's
   * commands.
   */
  private static List<String> behindSchedulers() {
    return fewCores()
        ? List.of("-XX:JavaPriority5_To_OSPriority=1", "-XX:JavaPriority4_To_OSPriority=7")
        : List.of();
  }

  /** For the launcher and the stand-ins. Their own options come last, and so prevail. */
  static List<String> forServer(List<String> own) {
    return fewCores()
        ? Stream.of(QUICK_START, behindSchedulers(), own).flatMap(List::stream).toList()
        : own;
  }

  /** A scheduler starts in half the processor time so, and a small hall asks little of it after. */
  static List<String> forScheduler(int vms) {
    int cores = Math.min(Runtime.getRuntime().availableProcessors(), CORES_OF_A_SCHEDULER);
    return Stream.concat(
            (vms < SMALL_HALL_VMS ? QUICK_START : SMALL_HEAP).stream(),
            Stream.of("-XX:ActiveProcessorCount=" + cores, "-XX:+ExitOnOutOfMemoryError"))
        .toList();
  }

  /**
   * For agents. Most carry too little here to repay the optimising compiler. Those with many
   * streams each do repay it for TLS and sockets.
   */
  static List<String> forAgents(Site site, Path folder) throws IOException {
    double budget = site.crossings().stream().mapToDouble(site::budgetBytesPerS).sum();
    double streams = Math.min(site.moving().size(), budget / site.limits().streamBytesPerS());
    boolean busy = !fewCores() && 2 * streams / site.hosts().size() >= STREAMS_OF_A_BUSY_AGENT;
    Path directives = folder.resolve("agent-compilers.json");
    Files.writeString(directives, busy ? ONLY_TLS : ONLY_CIPHERS);
    return Stream.of(
            List.of("-XX:CompilerDirectivesFile=" + directives),
            LATE_OPTIMISING,
            busy ? List.<String>of() : NO_PROFILES,
            behindSchedulers())
        .flatMap(List::stream)
        .toList();
  }
}
