package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.ceph.CephLogin;
import waves.agent.ceph.ClusterMap;
import waves.agent.hypervisor.HostStorage;
import waves.agent.storage.Disk;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.OpenFile.Trace;

final class DiskServersTest implements HostStorage {
  private final List<Disk> plugged = new ArrayList<>();
  private List<String> files = List.of();
  private Map<String, Path> folders = Map.of();
  private CephClusters ceph = new CephClusters(_ -> new ClusterMap("f1", Set.of("10.0.0.8")));

  @Test
  void anRbdDiskIsServedByItsWholeCluster() {
    assertThat(listWithRbdDisk().getDiskServersList()).containsExactly("10.0.0.7", "ceph-f1");
    assertThat(ceph.machines())
        .extracting(machine -> machine.getAt() + " " + machine.getTo())
        .containsExactly("ceph-f1 10.0.0.8");
  }

  @Test
  void anRbdDiskMayBeServedAnywhereIfItsClustersMapsCannotBeRead() {
    ceph =
        new CephClusters(_ -> {
          throw new IOException("access denied");
        });
    assertThat(listWithRbdDisk().getStorage().getFiles(1).getTrace()).isEqualTo(Trace.HIDDEN);
  }

  @Test
  void aListingForAReadHasTheNewestOsdOrSaysThatTheDiskMayBeServedAnywhere() {
    Set<String> osds = new CopyOnWriteArraySet<>(Set.of("10.0.0.8"));
    var nowNs = new AtomicLong();
    ceph =
        new CephClusters(
            _ -> {
              if (osds.isEmpty()) {
                throw new IOException("no monitor answers");
              }
              return new ClusterMap("f1", Set.copyOf(osds));
            },
            new Ticker() {
              @Override
              public long read() {
                return nowNs.addAndGet(Duration.ofSeconds(4).toNanos());
              }
            });
    plugged.add(new Disk("rbd", List.of("10.0.0.7"), "vms/web", "", false));
    var servers = servers(disk -> Set.copyOf(disk.servers()));
    List<Guest> web = List.of(guest("web", GuestState.RUNNING));
    await().until(() -> !servers.addTo(web, Set.of(), Map.of()).getFirst().getDiskServersUnknown());

    osds.add("10.0.0.9");
    servers.renewCephMaps();
    assertThat(servers.addTo(web, Set.of(), Map.of()).getFirst().getDiskServersList())
        .containsExactly("10.0.0.7", "ceph-f1");
    assertThat(ceph.machines()).extracting(machine -> machine.getTo()).contains("10.0.0.9");

    osds.clear();
    servers.renewCephMaps();
    assertThat(
            servers.addTo(web, Set.of(), Map.of()).getFirst().getStorage().getFiles(1).getTrace())
        .isEqualTo(Trace.HIDDEN);
  }

  private Guest listWithRbdDisk() {
    plugged.add(new Disk("rbd", List.of("10.0.0.7"), "vms/web", "", false));
    return servers(disk -> Set.copyOf(disk.servers()))
        .addTo(List.of(guest("web", GuestState.RUNNING)), Set.of(), Map.of())
        .getFirst();
  }

  @Test
  void aLocalProxyIsFollowedAfreshForEachListing() {
    plugged.add(new Disk("nbd", List.of("127.0.0.1:10809"), "", "", false));
    List<String> backends = new ArrayList<>(List.of("10.0.0.1", "10.0.0.2"));
    var servers = servers(_ -> Set.of(backends.getFirst()));
    List<Guest> web = List.of(guest("web", GuestState.RUNNING));
    var _ = servers.addTo(web, Set.of(), Map.of());
    backends.removeFirst();
    assertThat(servers.addTo(web, Set.of(), Map.of()).getFirst().getDiskServersList())
        .contains("10.0.0.2");
  }

  @Test
  void everyOpenFileIsListedWithItsStoreThoughALinkLeadsToIt(@TempDir Path temp)
      throws IOException {
    Path root = temp.toRealPath();
    folders = Map.of("isos", root.resolve("isos"), "vars", root.resolve("vars"));
    Path iso = Files.createFile(Files.createDirectory(root.resolve("isos")).resolve("a.iso"));
    plugged.add(Disk.file(Files.createSymbolicLink(root.resolve("cd"), iso).toString(), true));
    files = List.of(root + "/vars/web.fd", "/usr/share/firmware.fd");
    Guest web =
        servers(_ -> Set.of())
            .addTo(List.of(guest("web", GuestState.RUNNING)), Set.of(), Map.of())
            .getFirst();
    assertThat(web.getStorage().getFilesList())
        .extracting(file -> file.getStore() + ":" + file.getTrace())
        .containsExactly(":TRACED", "isos:LOCAL", "vars:LOCAL", ":LOCAL");
  }

  @Test
  void aDiskThatIsPluggedIntoAStoppedGuestIsListed() {
    var servers = servers(_ -> Set.of());
    List<Guest> web = List.of(guest("web", GuestState.PAUSED));
    var _ = servers.addTo(web, Set.of(), Map.of());
    plugged.add(Disk.file("/more", false));
    assertThat(servers.isOutdated(Set.of())).isTrue();
    assertThat(servers.addTo(web, Set.of(), Map.of()).getFirst().getStorage().getFilesCount())
        .isEqualTo(2);
  }

  @Test
  void storageThatHangsLeavesOnlyItsOwnGuestUnknownAndAHungGuestKeepsItsServers() {
    var hung = new CompletableFuture<Set<String>>();
    var servers = servers(disk -> disk.name().equals("/db") ? hung.join() : Set.of("10.0.0.5"));
    List<Guest> both = List.of(guest("db", GuestState.RUNNING), guest("web", GuestState.RUNNING));
    assertThat(servers.addTo(both, Set.of(), Map.of()))
        .extracting(Guest::getDiskServersUnknown)
        .containsExactly(true, false);

    hung.complete(Set.of("10.0.0.6"));
    await().until(() -> servers.isOutdated(Set.of()));
    await()
        .until(() -> !servers.addTo(both, Set.of(), Map.of()).getFirst().getDiskServersUnknown());
    assertThat(
            servers
                .addTo(List.of(guest("db", GuestState.UNKNOWN)), Set.of(), Map.of())
                .getFirst()
                .getDiskServersList())
        .containsExactly("10.0.0.6");
  }

  @Test
  void aDiskThatIsPluggedInOutdatesTheListingUnlessItsGuestIsLeftAlone() {
    var servers = servers(_ -> Set.of());
    List<Guest> web = List.of(guest("web", GuestState.RUNNING));
    var _ = servers.addTo(web, Set.of(), Map.of());
    assertThat(servers.isOutdated(Set.of())).isFalse();
    plugged.add(Disk.file("/more", false));
    assertThat(servers.isOutdated(Set.of("web"))).isFalse();
    assertThat(servers.isOutdated(Set.of())).isTrue();
    var _ = servers.addTo(web, Set.of(), Map.of());
    assertThat(servers.isOutdated(Set.of())).isFalse();
  }

  @Test
  void aStoppedGuestIsAskedAfreshUnlessItMoves() {
    var servers = servers(_ -> Set.of());
    List<Guest> web = List.of(guest("web", GuestState.PAUSED));
    var _ = servers.addTo(web, Set.of(), Map.of());
    plugged.add(Disk.file("/more", false));
    assertThat(servers.addTo(web, Set.of("web"), Map.of()).getFirst().getStorage().getFilesCount())
        .isOne();
    assertThat(servers.addTo(web, Set.of(), Map.of()).getFirst().getStorage().getFilesCount())
        .isEqualTo(2);
  }

  @Test
  void aProxyAtTheHostsOwnAddressIsFollowedAfreshTooAndPortsAreListedApart() {
    List<String> backends = new ArrayList<>(List.of("10.0.0.1", "10.0.0.2"));
    var servers = servers(_ -> Set.of("10.0.0.9#7000", backends.getFirst()));
    List<Guest> web = List.of(guest("web", GuestState.RUNNING));
    var _ = servers.addTo(web, Set.of(), Map.of());
    backends.removeFirst();
    Guest listed = servers.addTo(web, Set.of(), Map.of()).getFirst();
    assertThat(listed.getDiskServersList()).containsExactly("10.0.0.2", "10.0.0.9");
    assertThat(listed.getStorage().getFiles(0).getEndpointsList()).containsExactly("10.0.0.9#7000");
  }

  private DiskServers servers(DiskServers.Finder finder) {
    return new DiskServers(this, finder, ceph, "10.0.0.9"::equals);
  }

  @Override
  public Opened opened(String vm) {
    return new Opened(
        Stream.concat(Stream.of(Disk.file("/" + vm, false)), plugged.stream()).toList(), files);
  }

  @Override
  public Optional<CephLogin> cephLogin(String vm, Disk disk) {
    return Optional.of(new CephLogin(disk.servers(), "", "", ""));
  }

  @Override
  public Map<String, Path> storeFolders() {
    return folders;
  }

  @Override
  public List<String> shutOff() {
    return List.of();
  }

  private static Guest guest(String vm, GuestState state) {
    return Guest.newBuilder().setVm(vm).setState(state).build();
  }
}
