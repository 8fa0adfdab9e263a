package waves.startup;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Identity;
import waves.site.Json;

/** A cluster on loopback with an authority of its own, so that training can touch no real one. */
public final class TrainingCluster {
  /** A host of the demo's hall. */
  public static final Identity AGENT = Identity.agent("a-1");

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private TrainingCluster() {}

  /** Writes the certificates and the cluster file, and returns the file. */
  static Path write(Path folder) throws IOException {
    List<ClusterFile.Scheduler> schedulers = new ArrayList<>();
    try (Closer held = Closer.create()) {
      for (String id : List.of("s0", "s1", "s2")) {
        schedulers.add(new ClusterFile.Scheduler(id, free(held), free(held), free(held)));
      }
    }
    var cluster = new ClusterFile(schedulers, folder.resolve("credentials"));
    CertificateAuthority authority = CertificateAuthority.open(cluster.credentials());
    authority.issueSchedulers(cluster);
    authority.issue(List.of(Identity.operator("trainer"), AGENT));
    Path file = folder.resolve("cluster.json");
    Json.write(file, cluster.toJson());
    return file;
  }

  /** The main class and arguments of an agent that checks itself, and attaches to nothing. */
  static List<String> agentCheck(Path clusterFile) {
    return List.of(
        "waves.cli.Main",
        "agent",
        "--check",
        "--cluster=" + clusterFile,
        "--host=" + AGENT.name(),
        "--listen=" + new Address(LOOPBACK.getHostAddress(), 0),
        "--hypervisor=qemu:/unused?start=/bin/sh");
  }

  private static Address free(Closer held) throws IOException {
    int port = held.register(new ServerSocket(0, 1, LOOPBACK)).getLocalPort();
    return new Address(LOOPBACK.getHostAddress(), port);
  }
}
