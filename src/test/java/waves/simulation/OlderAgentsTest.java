package waves.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.control.leader.impediments.UnprovedKinds;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;
import waves.site.VmDisks;
import waves.world.World;

/** Agents that list no revision are given only the kinds of guest that they move safely. */
class OlderAgentsTest {
  @ParameterizedTest
  @CsvSource({
    "a, /images/plain, false, 0, true",
    "a, /images/snapshots, true, 0, false",
    "a, /dev/vg0/volume, false, 0, false",
    "a, rbd:vms/image, false, 0, false",
    "b, /images/plain, false, 0, true",
    "b, /dev/vg0/volume, false, 0, true",
    "b, /images/snapshots, true, 0, false",
    "b, /images/with-an-iso, false, 1, false",
    "none, /images/snapshots, true, 1, true"
  })
  void aDiskMovesOnlyBetweenAgentsThatCannotHarmIt(
      String olderHall, String path, boolean asFile, int readOnlyFiles, boolean moves) {
    Drill drill =
        withDisk(
            olderHall,
            disk -> disk.setPath(path).setAsFile(asFile).setReadOnlyFiles(readOnlyFiles));
    assertThat(drill.evacuate().pass(90).runs("vm0"))
        .last()
        .asString()
        .startsWith(moves ? "b" : "a");
  }

  private static Drill withDisk(String olderHall, Consumer<GuestDisk.Builder> kind) {
    World world = Drill.hall(1, vm -> vm.withDisks(new VmDisks("", 64L << 20, null)));
    return new Drill(
        world,
        Spoilt.listings((host, listing) -> {
          if (host.startsWith(olderHall)) {
            listing.clearAgentRevision();
          }
          listing
              .getGuestsBuilderList()
              .forEach(guest -> guest.getDisksBuilderList().forEach(kind));
        }));
  }

  @Test
  void anOlderAgentMovesNoShutOffVm() {
    Listing listing = Listing.newBuilder().addShutOffGuests(Guest.newBuilder().setVm("vm")).build();
    assertThat(UnprovedKinds.withheld("a0", listing).getShutOffGuests(0).getObstacle())
        .contains("the agent of a0 is too old");
  }
}
