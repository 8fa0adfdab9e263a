package waves.cli.drain;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import waves.agent.storage.Machine;

/**
 * Finds the processes that are left of a {@code --when-empty} program which was cut short, even if
 * they have closed its locks. Such a process carries the run's {@linkplain #mark mark}, has the run
 * in its environment, or is an orphan in the run's process group. The last two find the children of
 * {@code sudo} and {@code su}, which may reset the mark.
 */
final class LeftoverProcesses {
  private static final String VARIABLE = "WAVES_RUN=";

  private LeftoverProcesses() {}

  /**
   * A large number that stands for this run, which the program gets as its limit on file locks.
   * Linux no longer enforces that limit, but every descendant inherits it, even a daemon that
   * leaves its session and clears its environment, and any user can read it in {@code /proc}.
   * Unlike a control group, it needs no privilege. See journal/program-runs.md.
   */
  static String mark(String run) {
    return Long.toString(Hashing.sha256().hashString(run, UTF_8).asLong() >>> 2 | 1L << 61);
  }

  /** The kernel's line about a process that has not ended. */
  private record Stat(String parent, String group, String session, long startTicks) {
    static Optional<Stat> parse(String line) {
      List<String> fields = Splitter.on(' ').splitToList(line.substring(line.lastIndexOf(')') + 1));
      return fields.size() <= 20 || fields.get(1).matches("[ZX]")
          ? Optional.empty()
          : Optional.of(
              new Stat(
                  fields.get(2), fields.get(3), fields.get(4), Long.parseLong(fields.get(20))));
    }

    static Optional<Stat> of(String pid) {
      return parse(read(Path.of("/proc", pid, "stat")));
    }

    /** A new container gives out the same numbers again. */
    boolean isOfEarlierContainer() {
      return of("1").filter(first -> first.startTicks > startTicks).isPresent();
    }

    boolean isOrphan() {
      return parent.equals("1")
          || of(parent).filter(above -> above.session.equals(session)).isEmpty();
    }
  }

  /** The lock's file has a line each for the boot, the variable and the program's process. */
  static boolean areNamedBy(Path lock) throws IOException {
    List<String> lines = Splitter.on('\n').limit(3).splitToList(read(lock));
    if (lines.size() < 3
        || !lines.getFirst().equals(Machine.bootId())
        || !(Stat.parse(lines.get(2)).orElse(null) instanceof Stat program)) {
      return false;
    }
    String variable = lines.get(1);
    String mark = mark(variable.replace(VARIABLE, ""));
    return ProcessHandle.allProcesses()
        .filter(one -> !one.equals(ProcessHandle.current()))
        .anyMatch(one -> comesOf(String.valueOf(one.pid()), program, variable, mark));
  }

  private static boolean comesOf(String pid, Stat program, String variable, String mark) {
    return Stat.of(pid).orElse(null) instanceof Stat own
        && own.startTicks >= program.startTicks
        && ((own.group.equals(program.group) && own.isOrphan() && !program.isOfEarlierContainer())
            || read(Path.of("/proc", pid, "limits")).contains(mark)
            || read(Path.of("/proc", pid, "environ")).contains(variable));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException endedOrHidden) {
      return "";
    }
  }
}
