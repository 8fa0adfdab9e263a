package waves.scheduler.raft;

import static com.google.common.io.Files.fileTraverser;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;

/** The machines that test replicas run on: their disks, and a relay from each to each other. */
final class Network implements AutoCloseable {
  private record Route(String from, String to) {}

  private final Path root;
  private final Map<Route, Relay> relays = new HashMap<>();

  Network(Path root, List<String> ids) throws IOException {
    this.root = root;
    CertificateAuthority.open(credentials()).issue(ids.stream().map(Identity::scheduler).toList());
    for (String from : ids) {
      for (String to : ids) {
        relays.put(new Route(from, to), new Relay());
      }
    }
  }

  Path credentials() {
    return root.resolve("credentials");
  }

  Address address(String from, String to) {
    return relay(from, to).address();
  }

  Relay relay(String from, String to) {
    return Objects.requireNonNull(relays.get(new Route(from, to)));
  }

  /** The settings of a replica about to start on a free port, to which its relays now lead. */
  ReplicaConfig plugIn(String id, List<String> members) throws IOException {
    ReplicaConfig config = config(id, members, disk(id), runtime(id));
    relaysTo(id).forEach(relay -> relay.leadTo(config.listen()));
    return config;
  }

  /** Those of a second machine with this id, which reaches the others and which none reaches. */
  ReplicaConfig beside(String id, List<String> members) throws IOException {
    return config(id, members, disk("second-" + id), runtime("second-" + id));
  }

  private ReplicaConfig config(String id, List<String> members, Path disk, Path runtime)
      throws IOException {
    Address listen;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listen = new Address("127.0.0.1", probe.getLocalPort());
    }
    List<ClusterFile.Scheduler> schedulers =
        members.stream()
            .map(to -> new ClusterFile.Scheduler(to, address(id, to), listen, listen))
            .toList();
    return new ReplicaConfig(
        new ClusterFile(schedulers, credentials()),
        Credentials.load(credentials(), Identity.scheduler(id)),
        listen,
        disk,
        runtime);
  }

  void unplug(String id) {
    relaysTo(id).forEach(relay -> relay.leadTo(null));
  }

  void cut(String id, boolean cut) {
    relays.forEach((route, relay) -> {
      if (route.from().equals(id) || route.to().equals(id)) {
        relay.cut(cut);
      }
    });
  }

  Path disk(String id) {
    return root.resolve("disk-" + id);
  }

  /** The files on a replica's disk whose names match a pattern. */
  List<Path> files(String id, String pattern) {
    List<Path> found = new ArrayList<>();
    for (File file : fileTraverser().breadthFirst(disk(id).toFile())) {
      if (file.getName().matches(pattern)) {
        found.add(file.toPath());
      }
    }
    return found;
  }

  void wipe(String id) throws IOException {
    FileUtils.deleteFully(disk(id));
  }

  void reboot(String id) throws IOException {
    FileUtils.deleteFully(runtime(id));
  }

  /** Swaps a replica's disk and mark for those of a second machine, which is at first empty. */
  void changeMachine(String id) throws IOException {
    for (Path folder : List.of(disk(id), runtime(id))) {
      Path other = Files.createDirectories(folder.resolveSibling("other-" + folder.getFileName()));
      Path held = Files.move(folder, root.resolve("held"));
      Files.move(other, folder);
      Files.move(held, other);
    }
  }

  void backUp(String id) throws IOException {
    try (Stream<Path> files = Files.walk(disk(id))) {
      for (Path file : files.toList()) {
        Files.copy(file, backup(id).resolve(disk(id).relativize(file)));
      }
    }
  }

  void rewind(String id) throws IOException {
    wipe(id);
    Files.move(backup(id), disk(id));
  }

  @Override
  public void close() throws IOException {
    for (Relay relay : relays.values()) {
      relay.close();
    }
  }

  private Stream<Relay> relaysTo(String id) {
    return relays.entrySet().stream()
        .filter(entry -> entry.getKey().to().equals(id))
        .map(Map.Entry::getValue);
  }

  Path runtime(String id) {
    return root.resolve("run-" + id);
  }

  private Path backup(String id) {
    return root.resolve("backup-" + id);
  }
}
