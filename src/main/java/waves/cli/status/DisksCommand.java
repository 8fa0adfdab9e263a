package waves.cli.status;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import waves.cli.common.Exit;
import waves.cli.common.When;
import waves.control.proto.Command.Builder;
import waves.control.proto.DeleteSetAside;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.DiskStatus;
import waves.site.Units;

@Command(
    name = "disks",
    description = "List the seeds, and list or delete the disks that moves have set aside.")
public final class DisksCommand extends SteeringCommand {
  @Option(
      names = "--delete",
      split = ",",
      paramLabel = "VM",
      description = "Delete this VM's set-aside disks, for good.")
  List<String> vms = new ArrayList<>();

  @Option(
      names = "--delete-all",
      description = "Delete all that are set aside now, for good, but for those listed as kept.")
  boolean everything;

  @Override
  public void ask(Builder command, ApiClient client) {
    command.setDeleteSetAside(DeleteSetAside.newBuilder().addAllVms(vms).setEverything(everything));
  }

  @Override
  public int run(ApiClient client) throws IOException, InterruptedException {
    if (everything || !vms.isEmpty()) {
      return super.run(client);
    }
    DiskStatus disks = client.disks();
    print(
        disks,
        out -> {
          describe(disks, Integer.MAX_VALUE, out);
          disks
              .setAside()
              .forEach(image ->
                  out.printf(
                      "  %s: %s on %s, %s%s%n",
                      image.vm(),
                      Units.size(image.bytes()),
                      image.host(),
                      image.path(),
                      remark(image)));
          if (disks.vms() + disks.setAsideCount() == 0) {
            out.println("No disk has to move, and none is set aside.");
          }
        });
    return Exit.OK;
  }

  private static String remark(DiskStatus.SetAsideImage image) {
    if (image.heldBecause() instanceof String why) {
      return " (%s: %s)".formatted(image.deleting() ? "waits to be deleted" : "kept", why);
    } else if (image.deleting()) {
      return " (being deleted)";
    }
    return image.kept()
        ? " (kept, as somebody may have used it while the agent was away; if no guest needs it, run: waves disks --delete %s)"
            .formatted(image.vm())
        : "";
  }

  public static void describe(DiskStatus disks, int mostSeeds, PrintWriter out) {
    if (disks.vms() > 0) {
      out.println("  " + line(disks));
    }
    disks.seeds().stream()
        .filter(seed -> seed.state() != DiskStatus.SeedState.MOVED)
        .limit(mostSeeds)
        .forEach(seed -> out.printf("  %s: %s%n", seed.vm(), seed.words()));
    if (disks.indexes() instanceof DiskStatus.Indexes indexes) {
      out.println("  " + indexes.words());
      indexes.failures().stream()
          .limit(Math.max(1, mostSeeds))
          .forEach(index -> out.printf("  %s: its index is %s%n", index.vm(), index.words()));
    }
    if (disks.setAsideCount() > 0) {
      out.printf(
          "  Set aside: %,d, with %s, until you run: waves disks --delete-all%n",
          disks.setAsideCount(), Units.size(disks.setAsideBytes()));
    }
  }

  public static String line(DiskStatus disks) {
    return disks.words()
        + (disks.forecastEpochMs() instanceof Long atMs
            ? "; forecast " + When.words(atMs, System.currentTimeMillis())
            : "");
  }
}
