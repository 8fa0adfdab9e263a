package waves.lab.cluster;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each link a core of its own, on a machine that can spare them. A real link waits for no
 * host's processor, and a stand-in that does stalls all its lanes and blurs its own record.
 */
final class Cores {
  private static final int LEAST_CORES = 16;
  private static final int LEAST_CORES_A_LINK = 6;
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** A process that has just ended, or a thread of one, is no failure. */
  private static final String PIN =
      "for pid; do taskset -acp \"$0\" \"$pid\" >/dev/null 2>&1; done; true";

  private Cores() {}

  /** Whether all the links are here, and can each be given a core. */
  static boolean sufficeFor(Layout layout) {
    int links = layout.links().size();
    return layout.linksHere().size() == links
        && Runtime.getRuntime().availableProcessors()
            >= Math.max(LEAST_CORES, LEAST_CORES_A_LINK * links);
  }

  /** The commands that do so. The launcher is among the others, and its later children follow. */
  static List<List<String>> setApart(List<String> links, List<String> others) throws IOException {
    List<String> cores = allowed();
    List<List<String>> commands = new ArrayList<>();
    links.forEach(link -> commands.add(pin(cores.removeLast(), List.of(link))));
    commands.add(pin(String.join(",", cores), others));
    return commands;
  }

  private static List<String> pin(String cores, List<String> pids) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", PIN, cores));
    command.addAll(pids);
    return command;
  }

  private static List<String> allowed() throws IOException {
    List<String> cores = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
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
}
