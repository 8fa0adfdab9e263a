package waves.scheduler.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.scheduler.LocalCluster;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.Transport;
import waves.site.Json;

/** This machine's copy of the cluster's file and certificates. */
record Ground(ClusterFile cluster, Path folder) {
  private static final int FIRST_PORT = 12_000;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  static Ground onLoopback(Path folder) throws IOException {
    return onLoopback(folder, 3);
  }

  static Ground onLoopback(Path folder, int schedulers) throws IOException {
    return new Ground(new LocalCluster(folder, schedulers).file, folder);
  }

  /** One scheduler on each machine, under the authority of which every machine has a copy. */
  static Ground across(List<String> machines, Path authority, Path folder) throws IOException {
    List<ClusterFile.Scheduler> schedulers = new ArrayList<>();
    for (String machine : machines) {
      schedulers.add(
          new ClusterFile.Scheduler(
              "s" + schedulers.size(),
              new Address(machine, FIRST_PORT),
              new Address(machine, FIRST_PORT + 1),
              new Address(machine, FIRST_PORT + 2)));
    }
    Path credentials = Files.createDirectories(folder.resolve("credentials"));
    for (String name : List.of("ca.pem", "ca.key")) {
      Files.copy(authority.resolve(name), credentials.resolve(name));
    }
    var ground = new Ground(new ClusterFile(schedulers, credentials), folder);
    CertificateAuthority.open(credentials).issueSchedulers(ground.cluster);
    ground.issue(List.of(LocalCluster.OPERATOR));
    Json.write(ground.clusterPath(), ground.cluster.toJson());
    return ground;
  }

  Path clusterPath() {
    return folder.resolve("cluster.json");
  }

  void issue(List<Identity> identities) throws IOException {
    CertificateAuthority.open(cluster.credentials()).issue(identities);
  }

  ApiClient client() throws IOException {
    return new ApiClient(cluster, operator(), PATIENCE);
  }

  Transport transport(List<ClusterFile.Scheduler> to) throws IOException {
    return new Transport(new ClusterFile(to, cluster.credentials()), operator(), PATIENCE);
  }

  private Credentials operator() throws IOException {
    return Credentials.load(cluster.credentials(), LocalCluster.OPERATOR);
  }
}
