package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlockDevicesTest {
  @TempDir Path root;

  @Test
  void onlyARemoteVolumeThatTheHostDoesNotUseIsShared() throws IOException {
    device("pci0/ata1/block/sda");
    device("platform/host3/session1/block/sdb");
    device("pci0/host4/rport-4:0-1/block/sdc");
    device("platform/host3/session1/block/sdd");
    Files.createFile(device("platform/host3/session1/block/sdd/sdd1").resolve("partition"));
    device("virtual/block/dm-0");
    device("virtual/block/dm-1");
    stack("dm-0", "sdc");
    stack("dm-1", "sda");
    Files.writeString(
        Files.createDirectories(root.resolve("proc/self")).resolve("mounts"),
        "/dev/sdd1 / ext4 rw 0 0\n");
    Files.writeString(root.resolve("proc/swaps"), "Filename Type\n");

    assertThat(isShared("sdb")).as("an iSCSI volume").isTrue();
    assertThat(isShared("dm-0")).as("a map of a Fibre Channel volume").isTrue();
    assertThat(isShared("sdc")).as("a part of that map").isFalse();
    assertThat(isShared("sdd")).as("the volume that the host boots from").isFalse();
    assertThat(isShared("dm-1")).as("a map of a local disk").isFalse();
    assertThat(isShared("mem")).as("no block device").isFalse();
  }

  @Test
  void aVolumeIsKnownByItsWwidAndAMapAlsoByWhatItRestsOn() throws IOException {
    fact(device("platform/host3/session1/block/sdb"), "device/wwid", "naa.61");
    fact(device("platform/host3/session2/block/sdc"), "device/wwid", "naa.61");
    fact(device("platform/host3/session2/block/sdd"), "device/wwid", "naa.62");
    fact(device("pci0/ata1/block/sda"), "device/wwid", "t10.ATA QEMU HARDDISK QM00001");
    Path partition = device("platform/host3/session2/block/sdd/sdd1");
    fact(partition, "partition", "1");
    fact(partition, "start", "2048");
    fact(device("virtual/block/dm-0"), "dm/uuid", "mpath-361");
    fact(device("virtual/block/dm-1"), "dm/uuid", "LVM-web");
    fact(device("virtual/block/dm-2"), "dm/uuid", "LVM-web");
    device("virtual/block/drbd0");
    stack("dm-0", "sdb");
    stack("dm-0", "sdc");
    stack("dm-1", "dm-0");
    stack("dm-2", "sdd");
    Path session = root.resolve("sys/devices/platform/host3/session1");
    fact(session, "connection1:0/iscsi_connection/connection1:0/address", "10.0.0.5");

    assertThat(wwid("dm-0"))
        .as("two paths to one volume")
        .isEqualTo(wwid("sdb"))
        .isEqualTo("naa.61");
    assertThat(wwid("dm-1")).as("LVM on a copy").isNotEmpty().isNotEqualTo(wwid("dm-2"));
    assertThat(wwid("sdd1")).isEqualTo("naa.62 from sector 2048");
    assertThat(wwid("sda")).as("a local disk with a made-up id").isEmpty();
    assertThat(wwid("drbd0")).isEmpty();
    assertThat(new BlockDevices(root).servers(Path.of("/dev/dm-1"))).containsExactly("10.0.0.5");
  }

  @Test
  void aFibreChannelTargetIsAServer() throws IOException {
    device("pci/host1/rport-1:0-0/target1:0:0/block/sde");
    fact(
        root.resolve("sys/devices/pci/host1/rport-1:0-0"),
        "fc_remote_ports/rport-1:0-0/node_name",
        "0x500a098086a7cc55");

    assertThat(new BlockDevices(root).servers(Path.of("/dev/sde")))
        .containsExactly("fc-500a098086a7cc55");
  }

  private String wwid(String name) throws IOException {
    return new BlockDevices(root).wwid(Path.of("/dev", name));
  }

  private static void fact(Path entry, String name, String value) throws IOException {
    MoreFiles.createParentDirectories(entry.resolve(name));
    Files.writeString(entry.resolve(name), value + "\n");
  }

  private boolean isShared(String name) throws IOException {
    return new BlockDevices(root).isShared(Path.of("/dev", name));
  }

  private Path device(String place) throws IOException {
    Path entry = Files.createDirectories(root.resolve("sys/devices").resolve(place));
    Path all = Files.createDirectories(root.resolve("sys/class/block"));
    return Files.createSymbolicLink(all.resolve(entry.getFileName()), entry);
  }

  private void stack(String upper, String lower) throws IOException {
    link(upper, "slaves", lower);
    link(lower, "holders", upper);
  }

  private void link(String from, String kind, String to) throws IOException {
    Path all = root.resolve("sys/class/block");
    Files.createSymbolicLink(
        Files.createDirectories(all.resolve(from).resolve(kind)).resolve(to), all.resolve(to));
  }
}
