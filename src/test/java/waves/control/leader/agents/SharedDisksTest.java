package waves.control.leader.agents;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import waves.control.guests.AgentRevision;
import waves.control.guests.ImageUses;
import waves.control.proto.Guest;
import waves.control.proto.GuestDisk;
import waves.control.proto.Listing;

final class SharedDisksTest {
  private final SharedDisks disks = new SharedDisks();

  private static GuestDisk.Builder disk(String store, String path) {
    return GuestDisk.newBuilder().setStore(store).setPath(path);
  }

  private static Guest.Builder guest(String vm, GuestDisk.Builder disk) {
    return Guest.newBuilder().setVm(vm).addDisks(disk);
  }

  private static Listing.Builder listing() {
    return Listing.newBuilder().setAnswered(true).setAgentRevision(AgentRevision.CURRENT);
  }

  private String obstacleOnA1(Listing.Builder listing) {
    var _ = disks.listed("a1", listing.build());
    return disks.marked("a1", listing.build()).getGuests(0).getDisks(0).getObstacle();
  }

  private void shutOffOnA2(Guest.Builder guest) {
    var _ = disks.listed("a2", listing().addShutOffGuests(guest).build());
  }

  @Test
  void twoWritersOnTwoHostsOfAStoreBlockEachOtherUntilOneLetsGo() {
    shutOffOnA2(guest("rescue", disk("nfs", "/elsewhere/data").addImageKeys(5)));
    Listing.Builder a1 =
        listing().addGuests(guest("prod", disk("nfs", "/mnt/data").addImageKeys(5)));
    assertThat(obstacleOnA1(a1)).startsWith("rescue on a2 writes /mnt/data too");
    assertThat(disks.listed("a2", listing().build())).containsExactly("a1");
    assertThat(obstacleOnA1(a1)).isEmpty();
  }

  @Test
  void aHostKeepsItsSayUntilItIsDeclaredOff() {
    shutOffOnA2(guest("rescue", disk("nfs", "/mnt/data")));
    Listing.Builder a1 = listing().addGuests(guest("prod", disk("nfs", "/mnt/data")));
    assertThat(disks.listed("a2", Listing.getDefaultInstance())).isEmpty();
    assertThat(obstacleOnA1(a1)).isNotEmpty();
    assertThat(disks.declaredOff("a2")).containsExactly("a1");
    assertThat(obstacleOnA1(a1)).isEmpty();
  }

  @Test
  void twoNamesOfOneLocalFileAreOneDisk() {
    assertThat(
            obstacleOnA1(
                listing()
                    .addGuests(guest("prod", disk("", "/images/data").addImageKeys(5)))
                    .addShutOffGuests(guest("rescue", disk("", "/images/link").addImageKeys(5)))))
        .startsWith("rescue on a1 writes");
  }

  @Test
  void localDisksOfOnePathOnTwoHostsAreNot() {
    shutOffOnA2(guest("rescue", disk("", "/images/data")));
    assertThat(obstacleOnA1(listing().addGuests(guest("prod", disk("", "/images/data")))))
        .isEmpty();
  }

  @Test
  void aVmsOwnDefinitionOnAnotherHostIsNoSecondWriterButANamesakeIs() {
    Listing.Builder a1 = listing().addGuests(guest("prod", disk("nfs", "/mnt/data")).setUuid("1"));
    shutOffOnA2(guest("prod", disk("nfs", "/mnt/data")).setUuid("1"));
    assertThat(obstacleOnA1(a1)).isEmpty();
    shutOffOnA2(guest("prod", disk("nfs", "/mnt/data")).setUuid("2"));
    assertThat(obstacleOnA1(a1)).startsWith("prod on a2 writes");
  }

  @Test
  void aSnapshotIsNoWriterButCannotTakeADiskThatAnotherGuestWrites() {
    Guest.Builder writer = guest("db", disk("nfs", "/mnt/data"));
    Guest.Builder former = guest("former", disk("nfs", "/mnt/data").setOnlyInSnapshots(true));
    shutOffOnA2(former);
    assertThat(obstacleOnA1(listing().addGuests(writer))).isEmpty();
    assertThat(obstacleOnA1(listing().addGuests(former.clone().setVm("sibling")))).isEmpty();
    shutOffOnA2(writer);
    assertThat(obstacleOnA1(listing().addGuests(former))).contains("which db on a2 writes now");
  }

  @Test
  void aReaderBlocksOnlyAnOlderAgent() {
    Guest.Builder clone = Guest.newBuilder().setVm("clone");
    clone
        .getStorageBuilder()
        .addFilesBuilder()
        .setStore("nfs")
        .setKey(ImageUses.keyOf("/mnt/data"));
    shutOffOnA2(clone);
    Listing.Builder a1 = listing().addGuests(guest("golden", disk("nfs", "/mnt/data")));
    assertThat(obstacleOnA1(a1)).isEmpty();
    assertThat(obstacleOnA1(a1.clearAgentRevision()))
        .startsWith("clone on a2 needs")
        .endsWith("upgrade that agent");
  }
}
