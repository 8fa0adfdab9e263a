package waves.cli.status;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import waves.audit.Audit;
import waves.audit.RunEvidence;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.cli.text.RunReport;
import waves.report.Report;
import waves.report.ReportFiles;
import waves.scheduler.api.ApiClient;
import waves.scheduler.view.EvacuationReport;
import waves.site.BadInput;
import waves.site.Json;

@Command(
    name = "report",
    description = "Write a cluster's record of its evacuation as one web page and a CSV file.")
final class ReportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;

  @Parameters(
      paramLabel = "RUN",
      arity = "0..1",
      description = "The folder of a lab run or a simulation, to report on instead.")
  @Nullable Path runDir;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where to write report.html and report.csv. Default: RUN, else this folder.")
  @Nullable Path outDir;

  @Option(
      names = "--evacuation",
      paramLabel = "N",
      description =
          "Which evacuation, from 1; each change of halls begins the next. Default: a cluster's"
              + " latest, or a run's first.")
  @Nullable Integer evacuation;

  @Option(
      names = "--drain",
      paramLabel = "NAME",
      description = "Report on this drain of hosts instead.")
  @Nullable String drain;

  @Option(
      names = "--json",
      description = "Print the report as JSON. It writes files only with --out.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Report report = report();
    if (json) {
      spec.commandLine().getOut().println(Json.pretty(report));
    }
    if (outDir != null || !json) {
      Path folder = outDir != null ? outDir : runDir != null ? runDir : Path.of(".");
      Path page = ReportFiles.write(report, folder);
      if (!json) {
        spec.commandLine().getOut().printf("%s%n%s%n", page, folder.resolve(ReportFiles.CSV));
      }
    }
    return Exit.OK;
  }

  private Report report() throws IOException {
    if (drain != null && (runDir != null || evacuation != null)) {
      throw new BadInput("--drain goes with neither RUN nor --evacuation.");
    } else if (runDir != null) {
      if (spec.commandLine().getParseResult().hasMatchedOption("--cluster")) {
        throw new BadInput(
            "give either RUN, for the audit's record, or --cluster, for the schedulers'");
      }
      RunEvidence night = Audit.read(runDir);
      int number = evacuation == null ? 1 : evacuation;
      return RunReport.of(night.evacuation(number), Audit.judge(night, number));
    }
    try (ApiClient client = cluster.connect()) {
      return drain != null
          ? client.reportOfDrain(drain)
          : EvacuationReport.of(evacuation == null ? client.night() : client.night(evacuation));
    }
  }
}
