package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import waves.control.proto.AskDrain;
import waves.control.proto.Command;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.OpenFile;
import waves.control.proto.OpenFile.Trace;
import waves.scheduler.view.StatusSnapshot;
import waves.site.Store;
import waves.world.Fault;
import waves.world.World;

/**
 * Seeded halls, whose guests have files open on stores and hosts. To lose or age what a witness
 * says makes nothing safe or empty, and a failover changes no settled verdict.
 */
class LostEvidenceTest {
  private static final List<String> HOSTS = List.of("a0", "a1", "a2", "a3", "b0", "b1", "b2", "b3");

  /** Each stands in the rack of the host that it is named for, and is served from there. */
  private static final List<String> STORES = List.of("a2", "a3", "b3");

  private enum Loss {
    KILLED,
    FROZEN,
    HYPERVISOR_SILENT,
    LOOK_UPS_FAIL,
    LISTS_ONLY_WRITTEN_DISKS,
    LISTS_NO_STORAGE
  }

  /** A file that a guest has open. It is in no folder if the store is empty. */
  private record Image(String server, String store, boolean hidden) {}

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("halls", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void lessEvidenceMakesNothingSafeAndAFailoverChangesNothing(int seed) {
    var random = new Random(new Random(seed).nextLong());
    long layout = random.nextLong();
    var hall = new Hall(layout, false);
    Map<String, String> informed = hall.empty().verdicts();
    assertThat(safe(informed)).isEqualTo(hall.trulySafe());
    assertThat(hall.failOver().verdicts()).isEqualTo(informed);

    var blind = new Hall(layout, false);
    for (int i = 0; i < 3; i++) {
      String host = i == 0 ? hall.drill.runs("vm0").getLast() : pick(random, HOSTS);
      Loss loss = pick(random, List.of(Loss.values()));
      blind.lose(host, loss);
      hall.lose(host, loss);
      hall.drill.pass(20);
      Map<String, String> settled = hall.verdicts();
      assertThat(safe(settled)).as("%s", hall.losses).isSubsetOf(safe(informed));
      assertThat(hall.failOver().verdicts()).as("%s", hall.losses).isEqualTo(settled);
    }
    assertThat(safe(blind.empty().verdicts())).as("%s", blind.losses).isSubsetOf(safe(informed));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void norDoesACloudThatCannotBeRead(int seed) {
    var random = new Random(new Random(seed).nextLong());
    var hall = new Hall(random.nextLong(), true);
    SimulatedControlPlane cloud = hall.drill.simulation.halls.controlPlane;
    cloud.building = Set.copyOf(List.of(pick(random, HOSTS), pick(random, HOSTS)));
    Map<String, String> informed = hall.empty().failOver().verdicts();
    assertThat(safe(informed)).isEqualTo(Sets.difference(hall.trulySafe(), cloud.building));

    cloud.downUntilS = Double.POSITIVE_INFINITY;
    hall.drill.pass(random.nextInt(20, 60));
    assertThat(safe(hall.verdicts())).isEmpty();
    assertThat(safe(hall.failOver().verdicts())).isEmpty();

    cloud.downUntilS = 0;
    hall.drill.pass(60);
    assertThat(hall.verdicts()).isEqualTo(informed);
  }

  private static Set<String> safe(Map<String, String> verdicts) {
    return Maps.filterValues(verdicts, "EMPTY"::equals).keySet();
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static final class Hall {
    final Drill drill;
    final Map<String, Loss> losses = new TreeMap<>();
    private final Map<String, List<Image>> images = new HashMap<>();

    Hall(long seed, boolean managed) {
      var random = new Random(seed);
      for (String vm : List.of("vm0", "vm0", "vm1", "stray")) {
        String server = pick(random, HOSTS);
        String store = STORES.contains(server) && random.nextInt(4) > 0 ? server : "";
        if (random.nextInt(4) > 0) {
          images
              .computeIfAbsent(vm, _ -> new ArrayList<>())
              .add(new Image(server, store, random.nextInt(store.isEmpty() ? 12 : 2) == 0));
        }
      }
      World world =
          Drill.hall(3, vm -> random.nextBoolean() ? vm.on(vm.host().replace('a', 'b')) : vm);
      List<Store> stores =
          STORES.stream()
              .map(host ->
                  new Store(host, host.substring(0, 1), List.of("r" + host.substring(1)), 0, ""))
              .toList();
      world = managed ? Drill.managed(world) : world;
      drill =
          new Drill(world.withSite(world.site().withStores(stores)), Spoilt.listings(this::list));
    }

    /** Hall a is evacuated, and b3's rack drained. */
    Hall empty() {
      drill.evacuate().pass(10);
      drill.ask(Command.newBuilder().setDrain(AskDrain.newBuilder().setHall("b").addRacks("r3")));
      drill.pass(40);
      return this;
    }

    Set<String> trulySafe() {
      List<Image> all = images.values().stream().flatMap(List::stream).toList();
      return Sets.filter(
          Set.of("a0", "a1", "a2", "a3", "b3"),
          host ->
              all.stream()
                  .noneMatch(
                      one -> one.server.equals(host) || (one.hidden && one.store.isEmpty())));
    }

    Hall failOver() {
      drill.fault(Fault.Action.KILL, Fault.Kind.LEADER, 5).pass(25);
      return this;
    }

    void lose(String host, Loss loss) {
      if (losses.putIfAbsent(host, loss) == null) {
        drill.fault(
            loss == Loss.FROZEN ? Fault.Action.PAUSE : Fault.Action.KILL,
            host,
            loss == Loss.KILLED || loss == Loss.FROZEN ? 6_000 : 1);
      }
    }

    /** By host, as its rack or its drain has it. Events must agree. */
    Map<String, String> verdicts() {
      StatusSnapshot read = drill.lookAtRacks();
      assertThat(drill.ledger().events().safeRacks())
          .containsExactlyInAnyOrderElementsOf(read.status().racks().safe());
      Map<String, String> verdicts = new TreeMap<>();
      read.racks()
          .forEach(rack -> verdicts.put(rack.hosts().getFirst().host(), rack.state().name()));
      read.status().drains().stream()
          .flatMap(drain -> drain.hosts().stream())
          .forEach(host -> verdicts.put(host.host(), host.stage().name()));
      return verdicts;
    }

    private void list(String host, Listing.Builder listing) {
      Loss loss = losses.get(host);
      listing.addServesAt(host).clearDiskFolders();
      STORES.forEach(store -> listing.addDiskFoldersBuilder().setStore(store));
      if (host.equals("b0")) {
        listing.addGuestsBuilder().setVm("stray").setState(GuestState.PAUSED);
      }
      for (Guest.Builder guest : listing.getGuestsBuilderList()) {
        for (Image image : images.getOrDefault(guest.getVm(), List.of())) {
          OpenFile.Builder file = guest.getStorageBuilder().addFilesBuilder();
          file.setKey(image.hashCode()).setStore(image.store);
          if (loss == Loss.LOOK_UPS_FAIL) {
            file.setTrace(Trace.FAILED);
            guest.setDiskServersUnknown(true);
          } else {
            file.setTrace(image.hidden ? Trace.HIDDEN : Trace.TRACED);
            guest.addDiskServers(image.hidden ? Store.ANYWHERE : image.server);
          }
        }
      }
      if (loss == Loss.HYPERVISOR_SILENT) {
        listing.clearAnswered().clearGuests();
      } else if (loss == Loss.LISTS_ONLY_WRITTEN_DISKS || loss == Loss.LISTS_NO_STORAGE) {
        listing.clearTellsStorage().getGuestsBuilderList().forEach(Guest.Builder::clearStorage);
      }
      if (loss == Loss.LISTS_NO_STORAGE) {
        listing.clearStreamFormat().clearServesAt().clearDiskFolders();
        listing.getGuestsBuilderList().forEach(Guest.Builder::clearDiskServers);
      }
    }
  }
}
