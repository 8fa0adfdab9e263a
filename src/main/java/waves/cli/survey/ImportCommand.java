package waves.cli.survey;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.CloudOptions;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.scheduler.openstack.CloudClient;
import waves.scheduler.openstack.CloudInventory;
import waves.site.BadInput;
import waves.site.Flow;
import waves.site.Site;
import waves.site.SiteReader;
import waves.site.SiteWriter;
import waves.site.Times;
import waves.site.imports.FlowRecords;
import waves.site.imports.OpenStack;
import waves.site.imports.RvTools;

@Command(
    name = "import",
    description = "Make a site from another system's export.",
    subcommands = {
      ImportCommand.FromRvTools.class,
      ImportCommand.FromOpenStack.class,
      ImportCommand.FromFlows.class
    })
final class ImportCommand {

  @Command(name = "rvtools", description = "Read an RVTools workbook.", sortOptions = false)
  static final class FromRvTools implements Callable<Integer> {
    @Parameters(paramLabel = "WORKBOOK", description = "An .xlsx file with vInfo and vHost.")
    Path workbook;

    @Option(
        names = "--rule",
        paramLabel = "NAME",
        description = "A cluster rule whose name has a comma in it. May be repeated.")
    List<String> commaNames = List.of();

    @Option(
        names = "--split-rules",
        description = "Confirm that every other comma among rule names separates two rules.")
    boolean splitRules;

    @Mixin ImportOptions options;

    @Override
    public Integer call() throws IOException {
      return options.write(RvTools.read(workbook, new RvTools.Commas(commaNames, splitRules)));
    }
  }

  @Command(
      name = "openstack",
      description = "Read a cloud, or the lists that openstack prints with -f json.",
      sortOptions = false)
  static final class FromOpenStack implements Callable<Integer> {
    @Mixin CloudOptions cloud;

    @Option(
        names = "--servers",
        paramLabel = "FILE",
        description = "server list --all-projects --long")
    @Nullable Path servers;

    @Option(names = "--flavors", paramLabel = "FILE", description = "flavor list --all --long")
    @Nullable Path flavors;

    @Option(
        names = "--hypervisors",
        paramLabel = "FILE",
        description = "hypervisor list --long, at compute API 2.87")
    @Nullable Path hypervisors;

    @Option(
        names = "--groups",
        paramLabel = "FILE",
        description = "server group list --all-projects --long")
    @Nullable Path groups;

    @Option(names = "--aggregates", paramLabel = "FILE", description = "aggregate list --long")
    @Nullable Path aggregates;

    @Option(
        names = "--instance-storage",
        paramLabel = "shared|local",
        description =
            "Where Nova keeps disks that are not volumes. Default: root disks are shared, and"
                + " ephemeral and swap disks local.")
    OpenStack.@Nullable Storage storage;

    @Mixin ImportOptions options;

    @Override
    public Integer call() throws IOException {
      Consumer<String> notes = options.spec.commandLine().getErr()::println;
      CloudClient client = cloud.client();
      if (client != null
          && Stream.of(servers, flavors, hypervisors, groups, aggregates)
              .allMatch(Objects::isNull)) {
        return options.write(
            new CloudInventory(client, Ticker.systemTicker()).export(storage, notes));
      } else if (client != null || servers == null || flavors == null || hypervisors == null) {
        throw new BadInput("Give either --cloud NAME, or --servers, --flavors and --hypervisors.");
      }
      return options.write(
          OpenStack.read(servers, flavors, hypervisors, groups, aggregates, storage, notes));
    }
  }

  @Command(name = "flows", description = "Write a site's traffic.csv from flow records.")
  static final class FromFlows implements Callable<Integer> {
    @Mixin Output output;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "As nfdump -o csv prints them.")
    List<Path> files;

    @Option(
        names = "--site",
        required = true,
        paramLabel = "SITE",
        description = "Its vms.csv gives each VM's ips.")
    Path folder;

    @Option(
        names = "--over",
        paramLabel = "TIME",
        description = "The time that the records cover (default: as they show).")
    @Nullable String over;

    @Option(names = "--replace", description = "Replace the traffic that the site has.")
    boolean replace;

    /** The file that was written, and what became of the records. */
    record Written(String file, int flows, FlowRecords.Tally records) {}

    @Override
    public Integer call() throws IOException {
      Consumer<String> notes = output.spec.commandLine().getErr()::println;
      Site site = SiteReader.read(folder, notes);
      Path out = folder.resolve("traffic.csv");
      if (!replace && SiteReader.hasTraffic(out)) {
        throw new BadInput(out + ": already has traffic; give --replace to lose it");
      }
      var records = new FlowRecords(site.vms(), over == null ? null : Times.seconds(over));
      for (Path file : files) {
        records.read(file);
      }
      List<Flow> traffic = records.traffic(notes);
      SiteWriter.writeTraffic(traffic, out);
      output.print(
          new Written(out.toString(), traffic.size(), records.tally()),
          words ->
              words.printf("%s: %,d flows; %s%n", out, traffic.size(), records.tally().words()));
      return Exit.OK;
    }
  }
}
