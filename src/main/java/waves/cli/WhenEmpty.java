package waves.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import waves.control.proto.Command;
import waves.control.proto.SteerDrain;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DrainStatus;
import waves.scheduler.api.DrainStatus.Stage;
import waves.scheduler.api.DrainStatus.State;
import waves.site.BadInput;

/**
 * Runs the operator's program on each empty host of a drain, and gives the host back. The ledger
 * has all the progress, so a later command takes up where one that was killed left off.
 *
 * <p>No host may be given back while a program still works on it. So the ledger lets one machine
 * run programs for a drain, a lock lets one command on it do so, and each program holds a lock of
 * its own, which outlives the command.
 */
final class WhenEmpty implements AutoCloseable {
  private final ApiClient client;
  private final ClusterOptions cluster;
  private final DrainStatus first;
  private final String program;
  private final Path locks;
  private final FileChannel ownLock;

  /** By host. One stays here until the ledger has its result. */
  private final Map<String, Process> started = new TreeMap<>();

  private boolean failed;

  WhenEmpty(ClusterOptions cluster, ApiClient client, DrainStatus drain, String program)
      throws IOException {
    this.cluster = cluster;
    this.client = client;
    this.first = drain;
    this.program = program;
    String id = drain.askedEpochMs() + "-" + fileName(drain.name());
    locks =
        Files.createDirectories(Path.of(System.getProperty("user.home"), ".local/state/waves", id));
    ownLock =
        FileChannel.open(
            locks.resolve("command"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (ownLock.tryLock() == null) {
      ownLock.close();
      throw new BadInput(
          "Another command on this machine runs the program of drain %s.".formatted(drain.name()));
    }
  }

  /** This user on this machine. */
  static String runner() throws IOException {
    return System.getProperty("user.name")
        + "@"
        + Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst();
  }

  static void requireRunnable(String program) throws IOException, InterruptedException {
    if (new ProcessBuilder(
                "sh", "-c", "p=$(command -v \"$0\") && test -f \"$p\" -a -x \"$p\"", program)
            .start()
            .waitFor()
        != 0) {
      throw new BadInput(
          "--when-empty takes one program with no arguments, and cannot run " + program);
    }
  }

  boolean hasFailed() {
    return failed;
  }

  /** Takes the steps that are due. Each may be repeated, if the cluster's answer is lost. */
  Watch.Frame next() throws IOException {
    DrainStatus drain = client.drain(first.name());
    if (drain.askedEpochMs() != first.askedEpochMs()) {
      throw new BadInput("Drain %s was ended, and another has its name.".formatted(first.name()));
    } else if (drain.state() == State.ENDED) {
      boolean over = started.values().stream().noneMatch(Process::isAlive);
      if (over) {
        MoreFiles.deleteRecursively(locks, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      return DrainCommand.frame(drain, over);
    }
    boolean paused = drain.state() == State.PAUSED;
    boolean busy = !started.isEmpty();
    for (String host : drain.hostsAt(Stage.EMPTY)) {
      if (!failed && !started.containsKey(host) && (!paused || failedOn(drain, host))) {
        busy = true;
        start(host);
      }
    }
    for (var run : Map.copyOf(started).entrySet()) {
      if (!run.getValue().isAlive() && report(drain, run.getKey(), run.getValue().exitValue())) {
        started.remove(run.getKey());
      }
    }
    return DrainCommand.frame(drain, paused && !busy);
  }

  /** It does nothing while a program that an earlier command started works on the host. */
  private void start(String host) throws IOException {
    String lock = locks.resolve(fileName(host)).toString();
    if (new ProcessBuilder("flock", "--nonblock", lock, "true").start().onExit().join().exitValue()
        == 0) {
      // Standard output is kept for this command's own words or JSON.
      started.put(
          host,
          new ProcessBuilder(
                  "flock",
                  "--close",
                  lock,
                  "sh",
                  "-c",
                  "exec \"$0\" \"$1\" >&2 </dev/null",
                  program,
                  host)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start());
    }
  }

  /** Tells the ledger how a program ended. Says whether that is done. */
  private boolean report(DrainStatus drain, String host, int status) throws IOException {
    if (status != 0) {
      failed = true;
      steer(
          SteerDrain.newBuilder()
              .setPause(failure(host) + status + "; repeat the command to try again"));
    } else if (drain.hostsAt(Stage.EMPTYING).contains(host)) {
      // A host that the program has rebooted is still out until its agent answers.
      return false;
    } else {
      if (failedOn(drain, host) && !failed) {
        steer(SteerDrain.newBuilder().setResume(true));
      }
      return steer(SteerDrain.newBuilder().setDone(host));
    }
    return true;
  }

  private boolean steer(SteerDrain.Builder change) throws IOException {
    return cluster
        .send(
            client,
            Command.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setSteerDrain(change.setName(first.name())))
        .accepted();
  }

  private static String failure(String host) {
    return "the program failed on " + host + ", with status ";
  }

  private static boolean failedOn(DrainStatus drain, String host) {
    return drain.reason() instanceof String reason && reason.startsWith(failure(host));
  }

  private static String fileName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString();
  }

  @Override
  public void close() throws IOException {
    ownLock.close();
  }
}
