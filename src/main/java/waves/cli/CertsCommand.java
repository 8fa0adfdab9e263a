package waves.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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
      "No file is ever replaced, so it is safe to repeat."
    })
final class CertsCommand implements Callable<Integer> {
  @Mixin Output output;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      defaultValue = ClusterOptions.FILE_FROM_ENVIRONMENT,
      description = ClusterOptions.FILE_HELP)
  Path clusterFile;

  @Option(names = "--site", paramLabel = "SITE", description = "Issue to the agent of every host.")
  @Nullable Path site;

  @Parameters(paramLabel = "IDENTITY", description = "operator:NAME, viewer:NAME or agent:HOST.")
  List<String> named = new ArrayList<>();

  /** The folder, and how many of its certificates are new. */
  record Issued(String credentials, int issued) {}

  @Override
  public Integer call() throws IOException {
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
    int issued = authority.issueSchedulers(cluster) + authority.issue(identities);
    output.print(
        new Issued(cluster.credentials().toString(), issued),
        out ->
            out.printf(
                "New certificates in %s: %,d.%nGive each machine ca.pem and its own ROLE/NAME.pem."
                    + " Keep ca.key off them all.%n",
                cluster.credentials(), issued));
    return Exit.OK;
  }

  private static Identity parse(String text) {
    try {
      return Identity.parse(text);
    } catch (IllegalArgumentException e) {
      throw new BadInput(String.valueOf(e.getMessage()), e);
    }
  }
}
