package waves.agent.ceph;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * How a guest's disk reaches its Ceph cluster. The agent logs in the same way, so it needs no key
 * of its own. Ceph's usual configuration supplies each part that is empty.
 *
 * @param monitors each is a host with an optional port
 * @param config the path of a {@code ceph.conf}
 * @param user without the {@code client.} prefix
 * @param key in base64
 */
public record CephLogin(List<String> monitors, String config, String user, String key) {
  private static final String USUAL_CONFIG = "/etc/ceph/ceph.conf";

  /** The exit status after SIGKILL. */
  private static final int KILLED = 137;

  /** One of Ceph's programs has ended with an error, or was ended for taking too long. */
  public static final class Failure extends IOException {
    private static final long serialVersionUID = 1;

    /** The program's last line, which is empty if it said nothing. */
    private final String lastWords;

    private Failure(String message, String lastWords) {
      super(message);
      this.lastWords = lastWords;
    }

    /** Whether it ended with this errno, which follows any name that its last line quotes. */
    boolean isError(int errno) {
      return lastWords.matches(".*: \\(%d\\) [^:]*".formatted(errno));
    }

    boolean beginsWith(String words) {
      return lastWords.startsWith(words);
    }
  }

  /** Runs one of Ceph's programs, as {@link #start} does, and returns its output. */
  @CanIgnoreReturnValue
  byte[] run(String program, List<String> arguments, Duration limit) throws IOException {
    // If the agent dies, its program must not go on waiting for the cluster and act much later.
    List<String> bounded = List.of("timeout", "--signal=KILL", Long.toString(limit.toSeconds()));
    Path errors = Files.createTempFile("waves-ceph", "");
    try {
      Process process = start(bounded, program, arguments, Redirect.to(errors.toFile()));
      byte[] output = process.getInputStream().readAllBytes();
      int status = process.onExit().join().exitValue();
      if (status != 0) {
        List<String> lines = status == KILLED ? List.of() : messages(errors);
        String said =
            status == KILLED
                ? "the cluster did not answer in %d s".formatted(limit.toSeconds())
                : String.join("; ", lines);
        throw new Failure(
            "`%s %s` failed for %s: %s".formatted(program, String.join(" ", arguments), this, said),
            lines.isEmpty() ? "" : lines.getLast());
      }
      return output;
    } finally {
      Files.delete(errors);
    }
  }

  /** A program logs there until it has read its options, in lines that begin with a date. */
  private static List<String> messages(Path errors) throws IOException {
    return new String(Files.readAllBytes(errors), StandardCharsets.UTF_8)
        .lines()
        .filter(line -> !line.isBlank() && !line.matches("\\d{4}-\\d\\d-\\d\\dT.*"))
        .map(String::strip)
        .toList();
  }

  /**
   * Starts one of Ceph's programs against this cluster, and kills it after {@code limit}, since
   * Ceph's clients wait for ever on a cluster that is down. The key is passed in the environment,
   * which other users cannot read.
   */
  Process start(String program, List<String> arguments, Duration limit) throws IOException {
    Process process = start(List.of(), program, arguments, Redirect.DISCARD);
    CompletableFuture.delayedExecutor(limit.toMillis(), TimeUnit.MILLISECONDS)
        .execute(process.toHandle()::destroyForcibly);
    return process;
  }

  private Process start(
      List<String> prefix, String program, List<String> arguments, Redirect errors)
      throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(List.of(program, "--conf=" + configFile(), "--log-file=", "--admin-socket="));
    // Other threads would log into the middle of the program's own messages.
    command.addAll(List.of("--log-to-stderr=false", "--err-to-stderr=false"));
    if (!monitors.isEmpty()) {
      command.add("--mon-host=" + String.join(",", monitors));
    }
    if (!user.isEmpty()) {
      command.add("--id=" + user);
    }
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectError(errors);
    builder.environment().put("TZ", "UTC");
    builder.environment().put("CEPH_ARGS", key.isEmpty() ? "" : "--key=" + key);
    return builder.start();
  }

  /** QEMU needs no configuration file, but {@code ceph} refuses to start without one. */
  private String configFile() {
    if (!config.isEmpty()) {
      return config;
    }
    return Files.isReadable(Path.of(USUAL_CONFIG)) ? USUAL_CONFIG : "/dev/null";
  }

  /** Leaves out the key, so that it never reaches a log. */
  @Override
  public String toString() {
    return "client.%s at %s"
        .formatted(user.isEmpty() ? "admin" : user, monitors.isEmpty() ? configFile() : monitors);
  }
}
