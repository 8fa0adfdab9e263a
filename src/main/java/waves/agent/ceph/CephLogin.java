package waves.agent.ceph;

import java.io.IOException;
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

  /**
   * Starts one of Ceph's programs against this cluster, and kills it after {@code limit}, since
   * Ceph's clients wait for ever on a cluster that is down. The key is passed in the environment,
   * which other users cannot read.
   */
  Process start(String program, List<String> arguments, Duration limit) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(program, "--conf=" + configFile(), "--log-file=", "--admin-socket="));
    if (!monitors.isEmpty()) {
      command.add("--mon-host=" + String.join(",", monitors));
    }
    if (!user.isEmpty()) {
      command.add("--id=" + user);
    }
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("CEPH_ARGS", key.isEmpty() ? "" : "--key=" + key);
    Process process = builder.start();
    CompletableFuture.delayedExecutor(limit.toMillis(), TimeUnit.MILLISECONDS)
        .execute(process.toHandle()::destroyForcibly);
    return process;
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
