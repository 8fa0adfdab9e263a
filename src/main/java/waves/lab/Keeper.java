package waves.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import waves.lab.cluster.LabPlan;
import waves.lab.cluster.Nodes;
import waves.lab.cluster.RunFolder;
import waves.lab.cluster.RunningProcesses;
import waves.lab.cluster.Watcher;
import waves.site.BadInput;

/**
 * The launcher of a lab that is left running: a process of its own, which reports its start on
 * standard output, a line at a time, to the command that began it.
 */
public final class Keeper {
  private static final String KEEPER_TAG = "-Dwaves.keeper";
  private static final String READY = "ready";
  private static final String NOTE = "note";
  private static final Duration GRACE = Duration.ofSeconds(60);
  private static final Duration ORPHAN_GRACE = Duration.ofSeconds(5);

  private Keeper() {}

  /**
   * Starts a keeper, and returns the cluster file once the lab is ready.
   *
   * @param arguments those that make the command call {@link #keep} with the same settings
   */
  public static Path up(
      LabSettings settings, boolean keepDisks, List<String> arguments, Watcher watcher)
      throws IOException {
    LabPlan plan = settings.plan(null);
    RunFolder folder = plan.folder();
    folder.claim(keepDisks);
    List<String> command = new ArrayList<>(List.of("setsid"));
    command.addAll(Nodes.java(folder.tag(), List.of(KEEPER_TAG, "-Xmx1g"), Nodes.MAIN));
    command.addAll(arguments);
    Path log = folder.log("launcher");
    Process keeper =
        new ProcessBuilder(command)
            .redirectInput(Redirect.DISCARD.file())
            .redirectError(log.toFile())
            .start();
    var ready = new AtomicBoolean();
    Runnable abandon =
        () -> RunningProcesses.end(ready.get() ? List.of() : List.of(keeper.toHandle()), GRACE);
    Runtime.getRuntime().addShutdownHook(new Thread(abandon));
    try (BufferedReader lines = keeper.inputReader(UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] parts = line.split(" ", 2);
        switch (parts[0]) {
          case READY -> {
            ready.set(true);
            return folder.clusterFile();
          }
          case NOTE -> watcher.note(parts[1]);
          default -> watcher.update(Double.parseDouble(parts[0]), parts[1]);
        }
      }
    }
    throw new IOException("the lab did not start: " + Files.readString(log).strip());
  }

  /** What the keeper's own process does. */
  public static void keep(LabSettings settings, boolean faults) throws IOException {
    var toCommand =
        new Watcher() {
          @Override
          public void update(double fraction, String text) {
            System.out.println(fraction + " " + text);
          }

          @Override
          public void note(String text) {
            System.out.println(NOTE + " " + text);
          }
        };
    Lab.keep(settings, faults, toCommand, () -> System.out.println(READY));
  }

  /** Stops every process of the lab in this folder, and says how many there were. */
  public static int down(Path out) throws IOException {
    var folder = new RunFolder(out);
    if (!folder.isLab()) {
      throw new BadInput(out + " is not the folder of a lab");
    }
    List<ProcessHandle> all = RunningProcesses.of(folder);
    RunningProcesses.end(
        all.stream().filter(each -> RunningProcesses.arguments(each).contains(KEEPER_TAG)).toList(),
        GRACE);
    RunningProcesses.end(RunningProcesses.of(folder), ORPHAN_GRACE);
    return all.size();
  }
}
