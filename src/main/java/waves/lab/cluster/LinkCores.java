package waves.lab.cluster;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each link a core of its own, on a machine that can spare them. A real link waits for no
 * host's processor, and a stand-in that does stalls all its lanes and blurs its own record.
 */
final class LinkCores {
  private static final int LEAST_CORES = 16;
  private static final int LEAST_CORES_A_LINK = 6;
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** taskset gives up on a process, with some threads done, if one of them ends meanwhile. */
  private static final int TRIES = 10;

  private final String taskset;
  private final List<String> allowed;
  private final boolean exclusive = RealTime.permitted();

  private LinkCores(String taskset, List<String> allowed) {
    this.taskset = taskset;
    this.allowed = allowed;
  }

  /** Null unless all the links are here, and can each be given a core. */
  static @Nullable LinkCores of(LabLayout layout, Watcher watcher) {
    int links = layout.links().size();
    boolean suffice =
        layout.linksHere().size() == links
            && Runtime.getRuntime().availableProcessors()
                >= Math.max(LEAST_CORES, LEAST_CORES_A_LINK * links);
    return suffice ? tryOut("taskset", watcher) : null;
  }

  /** Null, with a note, if the program cannot even hold this process to the cores that it has. */
  static @Nullable LinkCores tryOut(String taskset, Watcher watcher) {
    try {
      var cores = new LinkCores(taskset, allowed(ProcessHandle.current()));
      cores.pin(ProcessHandle.current(), cores.allowed);
      return cores;
    } catch (IOException e) {
      watcher.note(
          "the links get no cores of their own, so a share of each budget is spared: "
              + e.getMessage());
      return null;
    }
  }

  /** Whether the links also come before the machine's other work. */
  boolean exclusive() {
    return exclusive;
  }

  /** The launcher should be among the others, so that its later children follow. */
  void setApart(List<ProcessHandle> links, List<ProcessHandle> others) throws IOException {
    List<String> rest = new ArrayList<>(allowed);
    for (ProcessHandle link : links) {
      pin(link, List.of(rest.removeLast()));
    }
    if (exclusive) {
      for (ProcessHandle link : links) {
        RealTime.grant(link, rest);
      }
    }
    try {
      others.parallelStream().forEach(process -> pinUnchecked(process, rest));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The cores on which the process may run. */
  static List<String> allowed(ProcessHandle process) throws IOException {
    List<String> cores = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : Splitter.on(',').split(line.substring(ALLOWED.length()).strip())) {
          List<String> ends = Splitter.on('-').splitToList(range);
          IntStream.rangeClosed(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()))
              .forEach(core -> cores.add(Integer.toString(core)));
        }
      }
    }
    return cores;
  }

  private void pinUnchecked(ProcessHandle process, List<String> cores) {
    try {
      pin(process, cores);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A process that has ended is no failure. */
  private void pin(ProcessHandle process, List<String> cores) throws IOException {
    String list = String.join(",", cores);
    var command =
        new ProcessBuilder(taskset, "-acp", list, Long.toString(process.pid()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (int tries = 1; ; tries++) {
      Process helper = command.start();
      String said = String.join(" ", helper.errorReader().readAllLines());
      if (helper.onExit().join().exitValue() == 0 || !process.isAlive()) {
        return;
      }
      if (tries == TRIES) {
        throw new IOException(
            "taskset could not hold process %d to cores %s: %s"
                .formatted(process.pid(), list, said));
      }
    }
  }
}
