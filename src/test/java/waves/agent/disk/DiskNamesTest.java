package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.control.proto.Claim;
import waves.control.proto.CpuAnswer;
import waves.control.proto.GuestDisk;
import waves.control.proto.Held;

final class DiskNamesTest {
  @TempDir Path folder;

  @Test
  void aLocalDiskClaimsTheNameThatAFileThereWouldHold() throws IOException {
    Files.createFile(Files.createDirectory(folder.resolve("pool")).resolve("debian.qcow2"));
    Files.createFile(Files.createDirectory(folder.resolve(Folders.HIDDEN)).resolve("seed"));
    GuestDisk local = GuestDisk.newBuilder().setPath(folder + "/pool/debian.qcow2").build();
    GuestDisk shared = GuestDisk.newBuilder().setPath("/nfs/data").setStore("nfs").build();
    CpuAnswer found = new DiskNames(folder).claims(Map.of("web", List.of(local, shared)));
    assertThat(found.getIncomplete()).isFalse();
    assertThat(found.getHeldList())
        .extracting(Held::getKey)
        .containsExactly(DiskNames.key("pool/debian.qcow2"));
    assertThat(found.getClaimsList())
        .filteredOn(claim -> !claim.getShared())
        .extracting(Claim::getKey)
        .containsExactly(DiskNames.key("pool/debian.qcow2"));
  }

  @Test
  void aDiskThatMayBeRenamedOrHasNoPathClaimsNoName() {
    GuestDisk renamable =
        GuestDisk.newBuilder().setPath(folder + "/debian.qcow2").setMayBeRenamed(true).build();
    GuestDisk standIn = GuestDisk.newBuilder().setName(Manifest.STAND_IN).setAsFile(true).build();
    assertThat(
            new DiskNames(folder)
                .claims(Map.of("web", List.of(renamable, standIn)))
                .getClaimsList())
        .isEmpty();
  }

  @Test
  void aFolderThatCannotBeListedIsNotCalledFree() throws IOException {
    Path noFolder = Files.createFile(folder.resolve("file"));
    assertThat(new DiskNames(noFolder).claims(Map.of()).getIncomplete()).isTrue();
  }
}
