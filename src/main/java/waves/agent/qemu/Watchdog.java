package waves.agent.qemu;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import waves.control.Timing;

/**
 * Carries a copy that can be throttled, through a {@link QemuRelay}, and cancels it once it stands
 * still.
 *
 * <p>A stall would let the {@link SyncTimer} freeze the guest, and keep a throttle on that nobody
 * wants any more. A frozen agent blocks its stream, so this is a process of its own. It ends with
 * the migration, and disarms that timer if the migration went without a look for too long.
 *
 * <p>A watchdog that is killed breaks the stream, and the agent then disarms the timer. A shell
 * stands by to do that if the agent has died too. It holds no socket, so it need never be killed.
 *
 * @param main calls {@link #watch}, and exits with what that returns
 * @param log takes what the process prints
 */
public record Watchdog(Class<?> main, List<String> arguments, Path log) {
  /** A QEMU answers nothing during a final copy, however long that takes. */
  public static final Duration PATIENCE = Duration.ofDays(1);

  static final Duration LONGEST_STALL = Duration.ofMillis(3500);
  static final Duration POLL = Duration.ofMillis(200);
  static final int CANCELLED = 3;
  static final String STOOD_STILL =
      "a throttled copy stood still for some seconds, and any longer would freeze the guest";

  /** So a throttle ends within 3 s of an agent's freeze. */
  private static final Duration LONGEST_THROTTLED_STALL =
      Duration.ofMillis(Math.round(1000 * Timing.THROTTLED_STALL_S));

  /** The system property that says where QEMU can reach this process. */
  private static final String SOCKET = "waves.watchdog.socket";

  /** The system property that says how many multifd channels QEMU will open. */
  private static final String CHANNELS = "waves.watchdog.channels";

  /** The system property that names the standby's process. The standby itself has none. */
  private static final String STANDBY = "waves.watchdog.standby";

  /**
   * It reads a process id and a command, and runs that once its input and that process have ended.
   */
  private static final String STANDBY_SCRIPT =
      """
      mapfile -d '' words
      while grep -qs . "/proc/${words[0]:?}/cmdline"; do sleep 0.2; done
      exec "${words[@]:1}"
      """;

  private static final Duration START_LIMIT = Duration.ofSeconds(30);

  /** A copy often begins while the one before it is in its pause, so the rest loads later. */
  private static final Duration FIRST_POLL = Duration.ofSeconds(1);

  /** Reaches the QEMU that is watched. */
  public interface Line {
    /** Null if it has ended. */
    @Nullable QemuCommands open() throws IOException;
  }

  /** A watchdog's process, and the stream as it comes through it. */
  record Watched(Process process, Process standby, SourceSocket socket) {}

  /** Launches a migration to a new watchdog that listens at a path. */
  Watched start(Object qemu, Path stream, OutgoingMigration.Launch launch) throws IOException {
    Process standby = startStandby();
    Process process;
    try {
      process = spawn(stream, standby, launch.multifdChannels());
    } catch (IOException e) {
      standby.destroyForcibly();
      throw e;
    }
    try (InputStream says = process.getInputStream()) {
      brief(standby, process, stream);
      Polling.await(
          START_LIMIT,
          "the watchdog of " + qemu,
          "start",
          () -> says.available() > 0 || !process.isAlive());
      if (!process.isAlive()) {
        throw new IOException("the watchdog of %s did not start; see %s".formatted(qemu, log));
      }
      return new Watched(
          process, standby, SourceSocket.accept(qemu, beside(stream, '1'), launch, true));
    } catch (IOException e) {
      process.destroyForcibly();
      standby.destroyForcibly();
      throw e;
    } finally {
      Files.deleteIfExists(stream);
    }
  }

  /** A socket's path can be no longer. */
  private static Path beside(Path stream, char mark) {
    return stream.resolveSibling(
        String.valueOf(stream.getFileName()).replaceFirst("..$", "-" + mark));
  }

  private Process startStandby() throws IOException {
    List<String> command = new ArrayList<>(OwnSession.PREFIX);
    command.addAll(List.of("bash", "-c", STANDBY_SCRIPT));
    return new ProcessBuilder(command)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.appendTo(log.toFile()))
        .start();
  }

  /** The pipe stays open for as long as the agent lives. */
  private void brief(Process standby, Process watchdog, Path stream) throws IOException {
    String words = watchdog.pid() + "\0" + String.join("\0", command(stream, "", 0));
    standby.getOutputStream().write(words.getBytes(UTF_8));
    standby.getOutputStream().flush();
  }

  private Process spawn(Path stream, Process standby, int multifdChannels) throws IOException {
    List<String> command = new ArrayList<>(OwnSession.PREFIX);
    command.addAll(command(stream, Long.toString(standby.pid()), multifdChannels));
    return new ProcessBuilder(command)
        .redirectInput(Redirect.DISCARD.file())
        .redirectError(log.toFile())
        .start();
  }

  private List<String> command(Path stream, String standbyPid, int multifdChannels) {
    return java(
        main,
        arguments,
        "-D%s=%s".formatted(SOCKET, stream),
        "-D%s=%d".formatted(CHANNELS, multifdChannels),
        "-D%s=%s".formatted(STANDBY, standbyPid));
  }

  /** The command line of a small JVM beside the agent. */
  public static List<String> java(Class<?> main, List<String> arguments, String... options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xmx32m",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(arguments);
    return command;
  }

  /** The work of the process, which prints a line once it listens. */
  @SuppressWarnings("SystemOut")
  public static int watch(Line line) throws IOException {
    Path stream = Path.of(System.getProperty(SOCKET));
    String standbyPid = System.getProperty(STANDBY);
    if (standbyPid.isEmpty()) {
      standIn(line, beside(stream, '2'));
      return 0;
    }
    Optional<ProcessHandle> standby = ProcessHandle.of(Long.parseLong(standbyPid));
    QemuRelay relay =
        QemuRelay.start(
            stream, beside(stream, '1'), Integer.getInteger(CHANNELS, 0), System.out::println);
    try {
      Polling.sleep(FIRST_POLL);
      return poll(line, relay, beside(stream, '2'));
    } finally {
      relay.giveUp();
      relay.awaitEnd();
      standby.ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /**
   * The stream has broken, so its migration ends as soon as QEMU runs. A later one is left alone.
   */
  private static void standIn(Line line, Path spareSocket) throws IOException {
    try (QemuCommands qmp = line.open()) {
      if (qmp != null && Polling.holdsWithin(LONGEST_STALL, () -> RunState.isSettled(qmp))) {
        SyncTimer.disarm(qmp, spareSocket);
      }
    }
  }

  /** It hangs up between polls, since a new agent may need the same monitor. */
  private static int poll(Line line, QemuRelay relay, Path spareSocket) throws IOException {
    var looks = new Count();
    var bytes = new Count();
    int status = 0;
    while (true) {
      try (QemuCommands qmp = line.open()) {
        if (qmp == null) {
          return status;
        }
        JsonNode migration = qmp.call("query-migrate");
        String phase = migration.path("status").asText();
        boolean overdue = looks.standsFor(SyncTimer.HARMLESS_GAP) || looks.hasStood;
        if (phase.equals("completed")) {
          return status;
        } else if (RunState.isOver(migration)) {
          if (overdue) {
            SyncTimer.disarm(qmp, spareSocket);
          }
          return status;
        } else if (!Capabilities.isOn(qmp, OutgoingMigration.AUTO_CONVERGE)) {
          return status;
        }
        // QEMU may have been frozen since its first answer.
        looks.hasStood |= looks.standsFor(SyncTimer.HARMLESS_GAP);
        boolean active = phase.equals("active");
        looks.read(
            migration.at("/ram/dirty-sync-count").asLong(),
            active && !Looks.isFirstPass(migration));
        bytes.read(migration.at("/ram/transferred").asLong(), active);
        boolean throttled = migration.path("cpu-throttle-percentage").asInt() > 0;
        if (relay.isDraining()
            || looks.standsFor(LONGEST_STALL)
            || bytes.standsFor(throttled ? LONGEST_THROTTLED_STALL : LONGEST_STALL)) {
          Multifd.cancel(qmp);
          status = CANCELLED;
        }
      }
      Polling.sleep(status == CANCELLED ? POLL.dividedBy(10) : POLL);
    }
  }

  /** One of the migration's counters, and when it was last seen to grow. */
  private static final class Count {
    boolean hasStood;

    private long value = -1;
    private long grewAtNanos = System.nanoTime();

    void read(long latest, boolean shouldGrow) {
      if (latest != value || !shouldGrow) {
        value = latest;
        grewAtNanos = System.nanoTime();
      }
    }

    boolean standsFor(Duration time) {
      return System.nanoTime() - grewAtNanos > time.toNanos();
    }
  }
}
