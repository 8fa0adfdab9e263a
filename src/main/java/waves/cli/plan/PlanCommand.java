package waves.cli.plan;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import waves.cli.common.AcceptUnknown;
import waves.cli.common.Ahead;
import waves.cli.common.ClusterOptions;
import waves.cli.common.When;
import waves.cli.text.PlanText;
import waves.control.proto.Evacuate;
import waves.planner.SeedForecast;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.ClusterGaps;
import waves.planner.cost.Backlog;
import waves.planner.model.PastMoves;
import waves.planner.order.SideWork;
import waves.report.AppWindows;
import waves.report.PlanReport;
import waves.report.ReportFiles;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Status;
import waves.scheduler.api.Verdict;
import waves.scheduler.api.WhatIf;
import waves.site.Json;
import waves.site.Site;
import waves.site.SiteReader;

@Command(
    name = "plan",
    description = {
      "Say whether a hall can be emptied in time, and how. Nothing moves.",
      "With a cluster, it plans from where VMs are now and from what has been measured."
    })
final class PlanCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;
  @Mixin Like like;
  @Mixin PrepareOption prepare;
  @Mixin RoundTripOption roundTrip;
  @Mixin AcceptUnknown acceptUnknown;

  @Parameters(paramLabel = "SITE", description = "The site's folder.")
  Path siteDir;

  @Option(names = "--json", description = "Print the whole plan, with every move, as JSON.")
  boolean json;

  @Option(
      names = "--allow-staging",
      description = "Let a declared group cross in several commits, if it must.")
  boolean allowStaging;

  @Option(
      names = "--start",
      paramLabel = "WHEN",
      description = "When it would begin: " + When.FORMS)
  @Nullable String start;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Also write the plan there, as report.html, report.csv and apps.csv.")
  @Nullable Path outDir;

  @Override
  public Integer call() throws IOException {
    var known = cluster.file == null ? null : new Ahead<>(this::ask);
    Site read = SiteReader.read(siteDir, spec.commandLine().getErr()::println);
    Site site = allowStaging ? read.withStaging() : read;
    long nowEpochMs = System.currentTimeMillis();
    WhatIf whatIf = known == null ? null : known.get().whatIf();
    Evacuate.Builder request = like.request(site, whatIf).toBuilder();
    if (start != null) {
      request.setStartEpochMs(When.epochMs(start));
    }
    Assessment plan =
        whatIf == null
            ? Assessment.of(
                SeedForecast.after(
                    prepare.seconds(site),
                    Like.follow(
                        Backlog.of(
                                site, nowEpochMs, Math.max(nowEpochMs, request.getStartEpochMs()))
                            .apart(roundTrip.seconds()),
                        request.build()),
                    Map.of()),
                Map.of(),
                Map.of(),
                PastMoves.NONE,
                _ -> false,
                List.of(),
                ClusterGaps.NONE,
                new OnOtherCores())
            : whatIf.evacuate(site, request.build()).plan(prepare.seconds(site));
    List<String> doubts =
        known == null
            ? List.of()
            : known.get().status().verdict().caveats().stream()
                .filter(caveat -> caveat.kind().escapesPlans())
                .map(Verdict.Caveat::words)
                .toList();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.pretty(plan));
    } else {
      PlanText.print(site, plan, out);
    }
    out.flush();
    doubts.forEach(
        doubt -> spec.commandLine().getErr().println("Note: " + doubt + ". See: waves status"));
    if (outDir != null) {
      Path page = ReportFiles.write(PlanReport.of(plan, doubts, nowEpochMs), outDir);
      AppWindows.write(plan, ZoneId.systemDefault(), outDir);
      System.err.println("The report is " + page);
    }
    return acceptUnknown.exitStatus(plan);
  }

  private static final class OnOtherCores implements SideWork {
    @Override
    public <T> Supplier<T> start(Supplier<T> work) {
      return CompletableFuture.supplyAsync(work)::join;
    }
  }

  private record Known(Status status, WhatIf whatIf) {}

  private Known ask() throws IOException {
    System.err.println("Planning from what the cluster of " + cluster.file + " knows.");
    try (ApiClient client = cluster.connect()) {
      return new Known(client.status(), WhatIf.fetch(client, roundTrip.seconds()));
    }
  }
}
