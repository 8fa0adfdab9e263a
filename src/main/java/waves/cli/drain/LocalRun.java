package waves.cli.drain;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run of the operator's program on this machine. It holds a lock that outlives the command,
 * from before the cluster hears of it, so a later command can tell whether it has ended.
 */
record LocalRun(String id, Process process) {
  /**
   * Takes the locks, or gives null if another run has the host's. The program runs only once it is
   * told to {@link #go}.
   */
  static @Nullable LocalRun prepare(Path locks, String program, String cluster, String host)
      throws IOException {
    String id = UUID.randomUUID().toString();
    String script = Resources.toString(Resources.getResource(LocalRun.class, "program.sh"), UTF_8);
    Path lock = lock(Files.createDirectories(locks), id);
    Path ofHost = lockOfHost(locks, cluster, host);
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                script,
                "waves",
                program,
                host,
                lock.toString(),
                ofHost.toString(),
                LeftoverProcesses.mark(lock.getFileName().toString()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    int word = process.getInputStream().read();
    if (word == 'B' || LeftoverProcesses.areNamedBy(ofHost)) {
      process.getOutputStream().close();
      Files.delete(lock(locks, id));
      return null;
    } else if (word < 0) {
      throw new IOException("Cannot lock " + lock);
    }
    return new LocalRun(id, process);
  }

  /** Deleting it frees the host from whatever an earlier run has left behind. */
  static Path lockOfHost(Path locks, String cluster, String host) throws IOException {
    return lock(Files.createDirectories(locks.resolveSibling("hosts")), cluster + host);
  }

  /** Whether that run was this machine's, and nothing of it is left. */
  static boolean hasEnded(Path locks, String id) throws IOException {
    Path lock = lock(locks, id);
    return Files.exists(lock) ? isFree(lock) : Files.exists(lock(ended(locks), id));
  }

  /** Whether a run from before an upgrade holds the lock that its release named for the drain. */
  static boolean isUnloggedOneAtWork(Path locks, long askedEpochMs, String drain, String host)
      throws IOException {
    Path lock = locks.resolveSibling(askedEpochMs + "-" + fileName(drain)).resolve(fileName(host));
    return Files.exists(lock) && !isFree(lock);
  }

  private static boolean isFree(Path lock) throws IOException {
    var probe = new ProcessBuilder("flock", "--shared", "--nonblock", lock.toString(), "true");
    return probe.start().onExit().join().exitValue() == 0 && !LeftoverProcesses.areNamedBy(lock);
  }

  private static Path ended(Path locks) {
    return locks.resolveSibling("ended");
  }

  private static String fileName(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
  }

  /** Call it once the cluster has no such run. A restore may bring it back, so a trace stays. */
  static void forget(Path locks, String id) throws IOException {
    MoreFiles.touch(lock(Files.createDirectories(ended(locks)), id));
    Files.deleteIfExists(lock(locks, id));
  }

  /** A file for any name. */
  static Path lock(Path locks, String name) {
    return locks.resolve(fileName(name) + ".lock");
  }

  void go() throws IOException {
    try (OutputStream word = process.getOutputStream()) {
      word.write('\n');
    }
  }

  /** It does nothing once the program has been told to go. */
  void callOff() throws IOException {
    process.getOutputStream().close();
  }
}
