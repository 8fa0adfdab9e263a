package waves.cli.survey;

import static waves.site.Units.GBPS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import waves.cli.common.Exit;
import waves.cli.common.NewFolder;
import waves.cli.common.Output;
import waves.site.Site;
import waves.site.SiteWriter;
import waves.site.Times;
import waves.site.imports.Export;
import waves.site.imports.ImportLayout;
import waves.site.imports.SiteImport;

/** What an operator adds to any export to make it a site. */
final class ImportOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Mixin Output output;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
  Path out;

  @Option(
      names = "--from",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "The hosts, clusters, data centres or zones to empty. A * stands for any text.")
  List<String> from;

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "NAME",
      description = "Those to move to (default: all the others).")
  List<String> to = List.of("*");

  @Option(
      names = "--link-gbps",
      required = true,
      split = ",",
      paramLabel = "GBPS",
      description = "Each link between the halls, as in 40,40.")
  List<Double> linkGbps;

  @Option(
      names = "--host-gbps",
      paramLabel = "GBPS",
      description = "What a host may use for migration (default: 10).")
  double hostGbps = 10;

  @Option(
      names = "--rack-gbps",
      paramLabel = "GBPS",
      description = "A rack's uplink (default: 100).")
  double rackGbps = 100;

  @Option(
      names = "--racks",
      paramLabel = "FILE",
      description = "CSV with the columns host and rack.")
  @Nullable Path racks;

  @Option(names = "--within", paramLabel = "TIME", description = "The deadline (default: 6h).")
  String within = "6h";

  /** The site that was made. {@code vms} counts those to move. */
  record Made(String site, int vms, int hosts) {}

  int write(Export export) throws IOException {
    NewFolder.require(out);
    Consumer<String> notes = spec.commandLine().getErr()::println;
    var layout =
        new ImportLayout(
            from,
            to,
            linkGbps.stream().map(gbps -> gbps * GBPS).toList(),
            hostGbps * GBPS,
            rackGbps * GBPS,
            Times.seconds(within),
            racks == null ? Map.of() : ImportLayout.readRacks(racks, notes));
    Site site = SiteImport.of(export, layout, notes);
    SiteWriter.write(site, out);
    var made = new Made(out.toString(), site.moving().size(), site.hosts().size());
    output.print(
        made,
        words ->
            words.printf(
                "%s: %,d VMs to move, %,d hosts. Check the limits in site.yaml, then run: waves"
                    + " plan %1$s%n",
                out, made.vms(), made.hosts()));
    return Exit.OK;
  }
}
