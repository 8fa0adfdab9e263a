package waves.cli.steer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.AcceptUnknown;
import waves.cli.common.Ahead;
import waves.cli.common.Overwrite;
import waves.cli.common.Watch;
import waves.cli.common.When;
import waves.cli.plan.Like;
import waves.cli.status.StatusCommand;
import waves.cli.status.SteeringCommand;
import waves.cli.text.PlanText;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command.Builder;
import waves.control.proto.Evacuate;
import waves.planner.assessment.Assessment;
import waves.planner.assessment.Unknown;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.WhatIf;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.SiteReader;

@Command(
    name = "evacuate",
    description = "Empty the hall, or some of its racks or hosts. A repeat is harmless.")
final class EvacuateCommand extends SteeringCommand {
  @Parameters(paramLabel = "SITE", description = "The site's folder.")
  Path siteDir;

  @Option(names = "--rack", paramLabel = "RACK", description = "Only this rack. May be repeated.")
  List<String> racks = List.of();

  @Option(names = "--host", paramLabel = "HOST", description = "Only this host. May be repeated.")
  List<String> hosts = List.of();

  @Option(names = "--start", paramLabel = "WHEN", description = "When to begin: " + When.FORMS)
  @Nullable String start;

  @Option(names = "--anyway", description = "Begin even if not all can move, or not in time.")
  boolean anyway;

  @Option(
      names = "--allow-staging",
      description = "Let a declared group cross in several commits, if it must.")
  boolean allowStaging;

  @Option(
      names = "--leave-shut-off",
      description = "Call its racks safe though they hold shut-off VMs, which stay there.")
  boolean leaveShutOff;

  @Mixin Like like;
  @Mixin Overwrite overwrite;
  @Mixin AcceptUnknown acceptUnknown;

  @Option(names = "--watch", description = "Then show the progress, as `status --watch` does.")
  boolean watch;

  /**
   * What came of it.
   *
   * @param ack null if the hall does not fit or that is not known, so that nothing was asked for
   * @param plan null if it was not needed, or the cluster answered otherwise
   */
  record Outcome(@Nullable Ack ack, @Nullable Assessment plan) {}

  private final Evacuate.Builder request = Evacuate.newBuilder();
  private boolean refused;

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    output.oneLine = watch;
    var known = anyway && like.file == null ? null : new Ahead<>(() -> WhatIf.fetch(client, 0));
    Site site = SiteReader.read(siteDir, spec.commandLine().getErr()::println);
    var inventory = new Ahead<>(() -> Inventories.encode(site));
    WhatIf whatIf = known == null ? null : known.get();
    request
        .mergeFrom(like.request(site, whatIf))
        .setInventory(inventory.get())
        .addAllRacks(racks)
        .addAllHosts(hosts)
        .setAllowStaging(allowStaging)
        .setLeaveShutOff(leaveShutOff);
    if (start != null) {
      request.setStartEpochMs(When.epochMs(start));
    }
    Assessment plan = anyway || whatIf == null ? null : planNewWork(whatIf);
    boolean inDoubt =
        plan != null
            && !acceptUnknown.isGiven()
            && plan.unknowns().stream().anyMatch(Unknown::stopsEvacuate);
    boolean fits = plan == null || (plan.fits() && !inDoubt);
    // An id that was given may have an answer already, or be repeated: the log must decide.
    if (plan != null && !fits && givenId == null) {
      print(
          new Outcome(null, plan),
          out -> {
            PlanText.printVerdict(site, plan, out);
            out.println(
                plan.fits()
                    ? "\nNothing was started. To start all the same, add --accept-unknown."
                    : "\nNothing was started. To move all that can move, add --anyway.");
          });
      return acceptUnknown.exitStatus(plan);
    }
    request.setAnyway(fits && !refused);
    Ack ack = send(client);
    Assessment borneOut = fits == ack.accepted() ? plan : null;
    print(
        new Outcome(ack, borneOut),
        out -> {
          if (borneOut != null) {
            PlanText.printVerdict(site, borneOut, out);
          }
          describe(ack, out);
          if (ack.accepted() && !watch) {
            out.println("Follow it with: waves status --watch");
          }
        });
    if (ack.accepted() && watch) {
      return new Watch(spec.commandLine().getOut(), output.json)
          .follow(() -> StatusCommand.frame(client.status(), acceptUnknown));
    }
    return exitStatus(ack);
  }

  /** Null if it adds no VM. A refusal is left for the cluster to give, and to keep on record. */
  private @Nullable Assessment planNewWork(WhatIf whatIf) {
    try {
      WhatIf.Result night = whatIf.evacuate(request.build());
      return night.addsVms() ? night.plan() : null;
    } catch (BadInput _) {
      refused = true;
      return null;
    }
  }

  @Override
  public void ask(Builder command, ApiClient client) throws IOException {
    command.setEvacuate(request).setOrigin(overwrite.origin(siteDir));
  }
}
