package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import waves.KnownBug;
import waves.agent.storage.Mounts;

final class SharedFilesTest {
  private static final String DISK = "<disk type='file'><source file='STORE/disk'/></disk>";
  private static final String TPM = "<tpm><backend><source path='STORE/tpm'/></backend></tpm>";

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "nfs4, '', false",
    "lustre, '', true",
    "fuse.other, '', true",
    "lustre, shared_filesystems = [\"STORE\"], false",
    "lustre, dynamic_ownership = 0, false"
  })
  void libvirtMustKnowThatADiskWhichStaysIsShared(String type, String setting, boolean refused)
      throws IOException {
    assertThat(of(type, setting, DISK).undeclared().isPresent()).isEqualTo(refused);
  }

  @Test
  void aLineCountsOnlyOnceLibvirtHasBeenRestarted() throws IOException {
    Files.setLastModifiedTime(
        Files.createFile(Files.createDirectory(root.resolve("run")).resolve("libvirtd.pid")),
        FileTime.fromMillis(1000));
    assertThat(of("lustre", "shared_filesystems = [\"STORE\"]", DISK).undeclared().orElse(""))
        .contains("restart libvirt");
  }

  @ParameterizedTest
  @CsvSource({"dac, false", "selinux, true"})
  void aGuestWhoseFilesKeepTheirOwnersNeedsNoLine(String model, boolean refused)
      throws IOException {
    String disk =
        DISK.replace("/>", "><seclabel model='%s' relabel='no'/></source>".formatted(model));
    assertThat(of("lustre", "", disk).undeclared().isPresent()).isEqualTo(refused);
  }

  @Test
  void aSharedTpmKeepsAGuestFromMovingLive() throws IOException {
    assertThat(of("nfs4", "", DISK + TPM).obstacle().orElse("")).contains("on local storage");
    assertThat(of("ext4", "", DISK + TPM).obstacle()).isEmpty();
  }

  @Test
  @KnownBug(value = "abort-kills-a-shared-tpm", failsWith = "its obstacle")
  void aGuestWithASharedTpmMovesLive() throws IOException {
    assertThat(of("nfs4", "", DISK + TPM).obstacle()).as("its obstacle").isEmpty();
  }

  private SharedFiles of(String type, String setting, String devices) throws IOException {
    String store = root + "/store";
    Files.writeString(
        Files.createDirectories(root.resolve("etc/libvirt")).resolve("qemu.conf"),
        setting.replace("STORE", store));
    Path table =
        Files.writeString(
            root.resolve("mounts"),
            "1 1 999:1 / / rw - ext4 /dev/sda rw\n2 1 999:2 / %s rw - %s filer:/vms rw"
                .formatted(store, type));
    String xml =
        "<domain><devices>%s</devices></domain>".formatted(devices.replace("STORE", store));
    return SharedFiles.of(
        new AllowedPaths(root, new Mounts(table)), disk -> disk, Xml.parse(xml), _ -> false);
  }
}
