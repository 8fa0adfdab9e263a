package waves.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import waves.agent.hypervisor.Storage;
import waves.agent.storage.Disk;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;

final class DiskServersTest implements Storage {
  private final List<Disk> plugged = new ArrayList<>();

  @Test
  void storageThatHangsLeavesOnlyItsOwnGuestUnknownAndAHungGuestKeepsItsServers() {
    var hung = new CompletableFuture<Set<String>>();
    var servers =
        new DiskServers(this, disk -> disk.name().equals("/db") ? hung.join() : Set.of("10.0.0.5"));
    List<Guest> both = List.of(guest("db", GuestState.RUNNING), guest("web", GuestState.RUNNING));
    assertThat(servers.addTo(both))
        .extracting(Guest::getDiskServersUnknown)
        .containsExactly(true, false);

    hung.complete(Set.of("10.0.0.6"));
    await().until(() -> !servers.addTo(both).getFirst().getDiskServersUnknown());
    assertThat(
            servers.addTo(List.of(guest("db", GuestState.UNKNOWN))).getFirst().getDiskServersList())
        .containsExactly("10.0.0.6");
  }

  @Test
  void aDiskThatIsPluggedInOutdatesTheListingUnlessItsGuestIsLeftAlone() {
    var servers = new DiskServers(this, _ -> Set.of());
    List<Guest> web = List.of(guest("web", GuestState.RUNNING));
    var _ = servers.addTo(web);
    assertThat(servers.isOutdated(Set.of())).isFalse();
    plugged.add(Disk.file("/more", false));
    assertThat(servers.isOutdated(Set.of("web"))).isFalse();
    assertThat(servers.isOutdated(Set.of())).isTrue();
    var _ = servers.addTo(web);
    assertThat(servers.isOutdated(Set.of())).isFalse();
  }

  @Override
  public List<Disk> disks(String vm) {
    return Stream.concat(Stream.of(Disk.file("/" + vm, false)), plugged.stream()).toList();
  }

  @Override
  public List<String> shutOff() {
    return List.of();
  }

  private static Guest guest(String vm, GuestState state) {
    return Guest.newBuilder().setVm(vm).setState(state).build();
  }
}
