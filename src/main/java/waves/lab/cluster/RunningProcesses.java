package waves.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The running processes of a lab, whoever started them. A pid alone may have been used again. */
public final class RunningProcesses {
  private static final Duration KILL_LIMIT = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(20);

  private RunningProcesses() {}

  /** Those that carry the folder's tag, but for this process. */
  public static List<ProcessHandle> of(RunFolder folder) throws IOException {
    String tag = folder.tag();
    return ProcessHandle.allProcesses()
        .filter(process -> !process.equals(ProcessHandle.current()))
        .filter(process -> arguments(process).contains(tag))
        .toList();
  }

  /** None once it has ended. {@link ProcessHandle.Info} drops a long command line's. */
  public static List<String> arguments(ProcessHandle process) {
    try {
      byte[] line = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline"));
      return line.length == 0 ? List.of() : List.of(new String(line, UTF_8).split("\0"));
    } catch (IOException ended) {
      return List.of();
    }
  }

  /** Asks the processes to end, and kills those that have not after so long. */
  public static void end(List<ProcessHandle> processes, Duration grace) {
    if (grace.isPositive()) {
      processes.forEach(ProcessHandle::destroy);
      await(processes, grace);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    await(processes, KILL_LIMIT);
  }

  /** An orphan that nobody reaps stays alive to the JDK, though it has no command line left. */
  private static void await(List<ProcessHandle> processes, Duration most) {
    long endNanos = System.nanoTime() + most.toNanos();
    for (ProcessHandle process : processes) {
      while (process.isAlive() && !arguments(process).isEmpty() && System.nanoTime() < endNanos) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }
}
