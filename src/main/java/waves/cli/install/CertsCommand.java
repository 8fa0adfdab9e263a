package waves.cli.install;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import waves.cli.common.ClusterOptions;
import waves.cli.common.Exit;
import waves.cli.common.Output;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.net.Role;
import waves.site.BadInput;
import waves.site.SiteReader;

@Command(
    name = "certs",
    header = "Make a cluster's certificates.",
    description = {
      "Fills the cluster file's credentials folder with an authority and a certificate for each"
          + " scheduler, for each host of a site, and for each IDENTITY. A new folder also gets"
          + " operator:admin, unless an operator is named.",
      "It is safe to repeat, and then renews those, and every user in the folder, if they end"
          + " within 180 days."
    })
final class CertsCommand implements Callable<Integer> {
  private static final int FIRST_PORT = 7400;

  @Mixin Output output;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      defaultValue = ClusterOptions.FILE_FROM_ENVIRONMENT,
      description = ClusterOptions.FILE_HELP)
  Path clusterFile;

  @Option(
      names = "--schedulers",
      split = ",",
      paramLabel = "ADDRESS",
      description = "First write a new cluster file, with a scheduler at each of these machines.")
  List<String> machines = List.of();

  @Option(names = "--site", paramLabel = "SITE", description = "Issue to the agent of every host.")
  @Nullable Path site;

  @Parameters(paramLabel = "IDENTITY", description = "operator:NAME, viewer:NAME or agent:HOST.")
  List<String> named = new ArrayList<>();

  /** The folder, and how many of its certificates are new. */
  record Issued(String credentials, int issued) {}

  @Override
  public Integer call() throws IOException {
    if (!machines.isEmpty()) {
      writeClusterFile();
    }
    ClusterFile cluster = ClusterFile.read(clusterFile);
    List<Identity> identities = new ArrayList<>(named.stream().map(CertsCommand::parse).toList());
    if (site != null) {
      SiteReader.read(site).hosts().forEach(host -> identities.add(Identity.agent(host.name())));
    }
    if (!CertificateAuthority.existsIn(cluster.credentials())
        && identities.stream().noneMatch(identity -> identity.role() == Role.OPERATOR)) {
      identities.add(Identity.operator("admin"));
    }
    CertificateAuthority authority = CertificateAuthority.open(cluster.credentials());
    identities.addAll(authority.users());
    int issued = authority.issueSchedulers(cluster) + authority.issue(identities);
    output.print(
        new Issued(cluster.credentials().toString(), issued),
        out ->
            out.printf(
                "New certificates in %s: %,d.%nKeep ca.key off the cluster's machines. `waves"
                    + " invite` brings them in.%n",
                cluster.credentials(), issued));
    return Exit.OK;
  }

  private void writeClusterFile() throws IOException {
    if (Set.copyOf(machines).size() < machines.size()) {
      throw new BadInput("--schedulers names a machine twice.");
    }
    List<ClusterFile.Scheduler> schedulers = new ArrayList<>();
    for (String machine : machines) {
      if (!InetAddresses.isInetAddress(machine) && !InternetDomainName.isValid(machine)) {
        throw new BadInput("'" + machine + "' is not a machine's address or name, without a port.");
      }
      schedulers.add(
          new ClusterFile.Scheduler(
              "scheduler-" + schedulers.size(),
              new Address(machine, FIRST_PORT),
              new Address(machine, FIRST_PORT + 1),
              new Address(machine, FIRST_PORT + 2)));
    }
    if (!Files.exists(clusterFile)) {
      Files.writeString(clusterFile, MachineFolder.clusterText(schedulers));
    } else if (!ClusterFile.read(clusterFile).schedulers().equals(schedulers)) {
      throw new BadInput(
          clusterFile + " has other schedulers. Edit it, and leave out --schedulers.");
    }
  }

  private static Identity parse(String text) {
    try {
      return Identity.parse(text);
    } catch (IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }
}
