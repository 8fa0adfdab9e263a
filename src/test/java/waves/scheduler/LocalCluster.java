package waves.scheduler;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import waves.control.ControlPlane;
import waves.control.Tuning;
import waves.net.Address;
import waves.net.CertificateAuthority;
import waves.net.ClusterFile;
import waves.net.Credentials;
import waves.net.Identity;
import waves.net.ProcessClock;
import waves.planner.api.ClusterView;
import waves.planner.api.Dispatcher;
import waves.scheduler.api.ApiClient;
import waves.scheduler.raft.ReplicaConfig;
import waves.site.Json;

/** A cluster's file and certificates on loopback, and its schedulers inside this process. */
public final class LocalCluster implements AutoCloseable {
  /** Each keeps other tests' clusters off its TCP port, even while its scheduler is stopped. */
  private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

  public static final Identity OPERATOR = Identity.operator("olga");
  public static final Identity VIEWER = Identity.viewer("vera");

  public final ClusterFile file;
  public final Path path;
  private final Path folder;
  private final CertificateAuthority authority;
  private final Map<String, Scheduler> running = new HashMap<>();

  public LocalCluster(Path folder, int size) throws IOException {
    this(folder, "s", size);
  }

  /** The schedulers' ids are the prefix and a number from 0. */
  public LocalCluster(Path folder, String prefix, int size) throws IOException {
    this.folder = folder;
    List<Address> free = freeAddresses(3 * size);
    List<ClusterFile.Scheduler> schedulers = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      schedulers.add(
          new ClusterFile.Scheduler(
              prefix + i, free.get(3 * i), free.get(3 * i + 1), free.get(3 * i + 2)));
    }
    file = new ClusterFile(schedulers, folder.resolve("credentials"));
    authority = CertificateAuthority.open(file.credentials());
    authority.issueSchedulers(file);
    authority.issue(List.of(OPERATOR, VIEWER));
    path = folder.resolve("cluster.json");
    Json.write(path, file.toJson());
  }

  private LocalCluster(LocalCluster old, ClusterFile file) throws IOException {
    this.file = file;
    folder = old.folder;
    authority = old.authority;
    authority.issueSchedulers(file);
    path = folder.resolve("next-cluster.json");
    Json.write(path, file.toJson());
  }

  /** The cluster by a new file, which has a new scheduler in one's place. */
  public LocalCluster replacing(String dead, String id) throws IOException {
    List<Address> free = freeAddresses(3);
    var fresh = new ClusterFile.Scheduler(id, free.get(0), free.get(1), free.get(2));
    var next = file.schedulers().stream().map(one -> one.id().equals(dead) ? fresh : one).toList();
    return new LocalCluster(this, new ClusterFile(next, file.credentials()));
  }

  /** The cluster by a new file, which declares where the first schedulers stand. */
  public LocalCluster placing(ClusterFile.Place... places) throws IOException {
    List<ClusterFile.Scheduler> next = new ArrayList<>(file.schedulers());
    for (int i = 0; i < places.length; i++) {
      ClusterFile.Scheduler one = next.get(i);
      next.set(
          i, new ClusterFile.Scheduler(one.id(), one.raft(), one.agent(), one.api(), places[i]));
    }
    var placed = new LocalCluster(this, new ClusterFile(next, file.credentials()));
    return new LocalCluster(placed, ClusterFile.read(placed.path));
  }

  /** Empties the disk of a scheduler that is stopped. */
  public void wipe(String id) throws IOException {
    MoreFiles.deleteRecursively(folder.resolve(id), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Copies every stopped scheduler's data folder into this one. */
  public LocalCluster backUp(Path backup) throws IOException {
    for (ClusterFile.Scheduler one : file.schedulers()) {
      copy(folder.resolve(one.id()), backup.resolve(one.id()));
    }
    return this;
  }

  /** Puts those back. A scheduler that the backup lacks gets an empty disk. */
  public LocalCluster restore(Path backup) throws IOException {
    for (ClusterFile.Scheduler one : file.schedulers()) {
      wipe(one.id());
      copy(Files.createDirectories(backup.resolve(one.id())), folder.resolve(one.id()));
    }
    return this;
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path each : all.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)));
      }
    }
  }

  public LocalCluster startAll(Function<ClusterView, Dispatcher> dispatchers) throws IOException {
    for (ClusterFile.Scheduler one : file.schedulers()) {
      start(one.id(), dispatchers);
    }
    return this;
  }

  public void start(String id, Function<ClusterView, Dispatcher> dispatchers) throws IOException {
    ClusterFile.Scheduler own = file.scheduler(id);
    var replica =
        new ReplicaConfig(
            file,
            credentials(Identity.scheduler(id)),
            own.raft(),
            folder.resolve(id),
            folder.resolve(id + "-run"));
    Tuning tuning = Tuning.forScale(1);
    running.put(
        id,
        new Scheduler(
            new Scheduler.Config(
                replica,
                own.agent(),
                own.api(),
                tuning,
                dispatchers,
                ProcessClock.machine(),
                List.of(),
                ControlPlane.NONE)));
  }

  /** Waits for a scheduler to stop by itself, and returns why it did. */
  public Throwable awaitFailure(String id) {
    return Objects.requireNonNull(running.get(id)).awaitFailure();
  }

  public void stop(String id) {
    Objects.requireNonNull(running.remove(id)).close();
  }

  public Credentials credentials(Identity identity) throws IOException {
    authority.issue(List.of(identity));
    return Credentials.load(file.credentials(), identity);
  }

  public ApiClient client(Identity identity) throws IOException {
    return new ApiClient(file, credentials(identity), Duration.ofSeconds(60));
  }

  @Override
  public void close() {
    running.values().parallelStream().forEach(Scheduler::close);
  }

  private static List<Address> freeAddresses(int count) throws IOException {
    List<ServerSocket> probes = new ArrayList<>();
    try {
      while (probes.size() < count) {
        // Below the range from which outgoing connections take theirs.
        int port = ThreadLocalRandom.current().nextInt(20_000, 32_000);
        try {
          CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
          probes.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (BindException taken) {
          continue;
        }
      }
      return probes.stream().map(probe -> new Address("127.0.0.1", probe.getLocalPort())).toList();
    } finally {
      for (ServerSocket probe : probes) {
        probe.close();
      }
    }
  }
}
