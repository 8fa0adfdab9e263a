package waves.cli.steer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.Exit;
import waves.cli.common.Overwrite;
import waves.cli.status.DisksCommand;
import waves.cli.status.SteeringCommand;
import waves.control.ledger.inventory.Inventories;
import waves.control.proto.Command.Builder;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DiskStatus;
import waves.site.BadInput;
import waves.site.Site;
import waves.site.SiteReader;

@Command(
    name = "prepare",
    description = "Seed and index disks for the site's evacuation, and keep the seeds fresh.")
final class PrepareCommand extends SteeringCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "SITE",
      description = "The site's folder. Default: the inventory that the cluster has.")
  @Nullable Path siteDir;

  @Option(
      names = "--watch",
      description = "Wait until each disk is seeded and indexed, or cannot be.")
  boolean watch;

  @Option(
      names = "--end",
      description = "Stop, and delete the seeds of the VMs that have not been asked to move.")
  boolean end;

  @Option(
      names = "--reindex",
      description = "Make the indexes of the disks that stay again. The seeds are kept.")
  boolean reindex;

  @Mixin Overwrite overwrite;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setSetPreparing(!end).setReindex(reindex);
  }

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (end && (watch || reindex || siteDir != null)) {
      throw new BadInput("--end takes no site, and no --watch or --reindex.");
    }
    Ack ack = siteDir == null ? send(client) : surveyAndSend(siteDir, client);
    if (!watch || !ack.accepted()) {
      print(ack, out -> describe(ack, out));
      return exitStatus(ack);
    }
    DiskStatus disks = new PrepareWatch(client).follow();
    if (disks.preparingSinceEpochMs() == null) {
      print(disks, out -> out.println("The preparation was ended before it was complete."));
      return Exit.DOES_NOT_FIT;
    }
    print(
        disks,
        out -> {
          out.println(
              disks.vms() == 0
                  ? "No disk has to move."
                  : disks.blocked() > 0
                      ? "Some disks cannot be seeded."
                      : "Every disk is seeded, and is kept fresh.");
          DisksCommand.describe(disks, disks.blocked(), out);
        });
    return disks.blocked() > 0 ? Exit.DOES_NOT_FIT : Exit.OK;
  }

  /** These are two commands, and a refusal must mean that neither has changed anything. */
  private Ack surveyAndSend(Path folder, ApiClient client) throws IOException {
    // Under a taken id nothing changes, so the cluster can say first whether this is a repeat.
    if (givenId != null && client.actions().stream().anyMatch(old -> old.id().equals(givenId))) {
      Ack repeat = send(client);
      if (!repeat.accepted()) {
        return repeat;
      }
    }
    Ack survey = survey(folder, client);
    if (!survey.accepted()) {
      return survey;
    }
    printChanges(survey, spec.commandLine().getErr());
    Ack ack = send(client);
    if (!ack.accepted()) {
      throw new IOException(
          "The cluster has taken the files, but does not prepare: " + ack.message() + ".");
    }
    return ack;
  }

  private Ack survey(Path folder, ApiClient client) throws IOException {
    Site site = SiteReader.read(folder, spec.commandLine().getErr()::println);
    if (!site.hasEvacuation()) {
      throw new BadInput("The site has no `evacuate` to prepare for.");
    }
    String id = givenId == null ? UUID.randomUUID().toString() : givenId + "-survey";
    return cluster.send(
        client,
        waves.control.proto.Command.newBuilder()
            .setId(id)
            .setSurvey(Inventories.encode(site))
            .setOrigin(overwrite.origin(folder)));
  }
}
