package waves.cli.rehearse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.audit.Summary;
import waves.audit.evidence.Event;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.cli.common.ProgressLine;
import waves.cli.plan.Like;
import waves.cli.plan.PrepareOption;
import waves.cli.text.RunReport;
import waves.cli.text.SummaryText;
import waves.control.proto.Evacuate;
import waves.lab.Keeper;
import waves.lab.Lab;
import waves.lab.LabSettings;
import waves.lab.LabSettings.Chaos;
import waves.lab.cluster.Watcher;
import waves.lab.fault.OutsideFault;
import waves.report.ReportFiles;
import waves.simulation.ScriptedCommand;
import waves.site.BadInput;

@Command(
    name = "lab",
    description = "Run a site on real processes, with stand-in hypervisors and links.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = LabHallCommand.class)
final class LabCommand {
  private static final double DEFAULT_FAULT_GAP_S = 8;

  @Spec CommandSpec spec;

  /** A lab that is up: the file for {@code --cluster}, and the site to evacuate. */
  record Up(String cluster, String site) {}

  /** How many processes were stopped. */
  record Down(int stopped) {}

  @Command(description = "Start every process, evacuate, apply the faults, audit, and stop.")
  int run(
      @Mixin LabOptions options,
      @Option(
              names = "--seed",
              paramLabel = "N",
              description =
                  "Draw more faults, and clients that submit, cancel and read throughout.")
          @Nullable Long seed,
      @Option(
              names = "--fault-every",
              paramLabel = "SECONDS",
              description = "The mean gap between drawn faults, or 0 for none. Default: 8.")
          @Nullable Double faultGapS,
      @Mixin Like like,
      @Mixin PrepareOption prepare,
      @Mixin Output output)
      throws IOException {
    if (faultGapS != null && (seed == null || !(faultGapS == 0 || faultGapS >= 0.1))) {
      throw new BadInput("--fault-every needs --seed, and must be 0 or at least 0.1");
    }
    Chaos chaos =
        seed == null ? null : new Chaos(seed, faultGapS == null ? DEFAULT_FAULT_GAP_S : faultGapS);
    LabSettings settings = options.settings();
    Evacuate request = like.request(settings.world().site());
    double prepareS = prepare.seconds(settings.world().site()) / settings.shrink();
    if (options.spanning == null) {
      return runAndReport(settings, request, prepareS, chaos, output);
    }
    try (var progress = new ProgressLine()) {
      Lab.run(settings, request, prepareS, commands(settings), chaos, watcher(progress));
    }
    System.err.printf(
        "The night is over, and its promises are unknown until the records are together. Run"
            + " `waves lab down` on the other machines, copy their evidence/ into %s, and run:"
            + " waves audit %s%n",
        options.out.resolve("evidence"), options.out);
    return Exit.FAILED;
  }

  @Command(description = "Start the same cluster, and leave it running and idle.")
  int up(
      @Mixin LabOptions options,
      @Option(
              names = "--keep-disks",
              description = "Start on the schedulers' disks in DIR, as after a power cut.")
          boolean keepDisks,
      @Option(
              names = "--faults",
              description = "Apply the site's lab/faults.csv once an evacuation is acknowledged.")
          boolean passedToKeeper,
      @Mixin Output output)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
    arguments.set(arguments.indexOf("up"), "keep");
    arguments.removeIf(argument -> argument.matches("--(keep-disks|json)(=.*)?"));
    Path clusterFile;
    try (var progress = new ProgressLine()) {
      clusterFile = Keeper.up(options.settings(), keepDisks, arguments, watcher(progress));
    }
    var lab = new Up(clusterFile.toString(), clusterFile.resolveSibling("site").toString());
    output.print(
        lab,
        out -> {
          out.println("The lab is up. To empty its hall, watch, stop it and judge the night:");
          out.printf("  waves evacuate %s --cluster %s%n", lab.site(), clusterFile);
          out.printf("  waves status --watch --cluster %s%n", clusterFile);
          out.printf("  waves token --cluster %s    # for the web page%n", clusterFile);
          out.printf("  waves lab down %s%n", options.out);
          out.printf("  waves audit %s%n", options.out);
        });
    return Exit.OK;
  }

  @Command(hidden = true)
  int keep(@Mixin LabOptions options, @Option(names = "--faults") boolean faults)
      throws IOException {
    Keeper.keep(options.settings(), faults);
    return Exit.OK;
  }

  @Command(description = "Stop every process of a lab.")
  int down(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Mixin Output output)
      throws IOException {
    var down = new Down(Keeper.down(out));
    output.print(down, words -> words.printf("Stopped %d processes.%n", down.stopped()));
    return Exit.OK;
  }

  @Command(description = "Tell the audit of a fault that was applied from outside the lab.")
  int note(
      @Parameters(paramLabel = "DIR", description = "The lab's folder.") Path out,
      @Parameters(paramLabel = "WHAT", description = "Such as power-loss.") String what,
      @Parameters(paramLabel = "SCOPE", description = "schedulers, agents, hypervisors or network.")
          Event.Scope scope,
      @Parameters(paramLabel = "NAME", description = "The schedulers or hosts that it hit.")
          @Nullable List<String> names,
      @Option(names = "--at", required = true, paramLabel = "SECONDS", description = "Since 1970.")
          double fromS,
      @Option(names = "--for", required = true, paramLabel = "SECONDS", description = "How long.")
          double forS)
      throws IOException {
    new OutsideFault(what, scope, names == null ? List.of() : names, fromS, forS).record(out);
    return Exit.OK;
  }

  static int runAndReport(
      LabSettings settings, Evacuate request, double prepareS, @Nullable Chaos chaos, Output output)
      throws IOException {
    RunEvidence night;
    Summary summary;
    try (var progress = new ProgressLine()) {
      Lab.run(settings, request, prepareS, commands(settings), chaos, watcher(progress));
      progress.update(1, "auditing");
      night = Audit.read(settings.out());
      summary = Audit.judge(night);
    }
    summary.write(settings.out());
    output.print(summary, out -> SummaryText.print(summary, out));
    System.err.println(
        "The report is " + ReportFiles.write(RunReport.of(night, summary), settings.out()));
    return SummaryText.exitStatus(summary);
  }

  private static Watcher watcher(ProgressLine progress) {
    return new Watcher() {
      @Override
      public void update(double fraction, String text) {
        progress.update(fraction, text);
      }

      @Override
      public void note(String text) {
        progress.note(text);
      }
    };
  }

  private static List<ScriptedCommand> commands(LabSettings settings) throws IOException {
    return ScriptedCommands.of(settings.world().shrink(settings.shrink()));
  }
}
