package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    assertThat(mounts.typeOf(0x10002c)).contains("nfs4");
    assertThat(mounts.typeOf(0x10302)).contains("ext4");
    assertThat(mounts.typeOf(0x801)).isEmpty();
  }

  @Test
  void itReadsThisMachinesTable() throws IOException {
    assertThat(Mounts.OWN.typeOf(Mounts.device(Path.of("/proc/self")))).contains("proc");
  }
}
