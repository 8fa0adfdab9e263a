package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.agent.storage.Mounts.Mount;

final class MountsTest {
  @TempDir Path folder;

  @Test
  void anAutomountedShareCountsAsWhatIsMountedOnTop() throws IOException {
    Path table =
        Files.writeString(
            folder.resolve("mountinfo"),
            """
            25 1 259:2 / / rw shared:1 - ext4 /dev/nvme0n1p2 rw
            40 25 0:41 / /srv/guest\\040disks rw shared:20 - autofs systemd-1 rw,direct
            90 40 0:300 / /srv/guest\\040disks rw shared:50 - nfs4 filer:/disks rw
            """);
    var mounts = new Mounts(table);
    assertThat(mounts.of(RealPath.of("/srv/guest disks/web/disk")).type()).isEqualTo("nfs4");
    assertThat(mounts.of(RealPath.of("/srv/guest")).type()).isEqualTo("ext4");
  }

  /** No file has the number that the table gives a btrfs. */
  @Test
  void aShareThatABtrfsHidesDoesNotCount() throws IOException {
    Path table =
        Files.writeString(
            folder.resolve("mountinfo"),
            """
            25 1 4000:1 / / rw - ext4 /dev/sda rw
            40 25 4000:2 / /srv/vms rw - nfs4 filer:/vms rw
            41 25 4000:3 / /srv rw - btrfs /dev/sdb rw
            42 41 4000:4 / /srv/later rw - nfs4 filer:/later rw
            """);
    assertThat(new Mounts(table).of(RealPath.of("/srv/vms/disk")).type()).isEqualTo("btrfs");
    assertThat(new Mounts(table).of(RealPath.of("/srv/later/disk")).type()).isEqualTo("nfs4");
  }

  @Test
  void aFolderWhoseListedMountIsMissingIsKnown() throws IOException {
    Path store = Files.createDirectories(folder.resolve("a store/vms"));
    Path fstab =
        Files.writeString(
            folder.resolve("fstab"),
            """
            /dev/sda / ext4 defaults
            #/dev/sdc %1$s ext4 defaults
            /dev/sdb %1$s/a\\040store ext4 nofail
            """
                .formatted(folder));
    var root = new Mount("8:0", "/", Path.of("/"), "ext4", "/dev/sda", "rw");
    var mounted = new Mount("8:16", "/", folder.resolve("a store"), "ext4", "/dev/sdb", "rw");
    assertThat(root.standsInFor(fstab, store)).isTrue();
    assertThat(root.standsInFor(fstab, folder)).isFalse();
    assertThat(mounted.standsInFor(fstab, store)).isFalse();
  }

  @Test
  void itReadsThisMachinesTable() throws IOException {
    assertThat(Mounts.OWN.of(RealPath.of("/proc/self")).type()).isEqualTo("proc");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "nfs4 | filer:/vms | rw,clientaddr=10.0.0.9,addr=10.0.0.5 | 10.0.0.5 | /vms/web",
        "nfs | [fd00::5]:/vms/ | rw | [fd00::5] | /vms/web",
        "cifs | //filer/vms | rw,addr=10.0.0.5 | 10.0.0.5 | /vms/web",
        "ceph | 10.0.0.5:6789,10.0.0.6:6789:/vms | rw | 10.0.0.5:6789 10.0.0.6:6789 | /vms/web",
        "ceph | me@1f.fs=/vms | mon_addr=10.0.0.5:1/10.0.0.6:1 | 10.0.0.5:1 10.0.0.6:1 |"
            + " /me@1f.fs=/vms/web",
        "fuse.glusterfs | brick:vms | rw | brick | /vms/web",
        "lustre | 10.0.0.5@tcp:10.0.0.6@tcp:/vms | rw | 10.0.0.5 10.0.0.6 | /vms/web"
      })
  void aShareNamesItsServersAndItsExport(
      String type, String source, String options, String servers, String exported) {
    var mount = new Mount("0:50", "/", Path.of("/mnt"), type, source, options);
    assertThat(String.join(" ", mount.servers())).isEqualTo(servers);
    assertThat(mount.exported(Path.of("/mnt/web"))).isEqualTo(exported);
  }
}
