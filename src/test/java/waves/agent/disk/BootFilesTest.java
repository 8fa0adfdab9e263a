package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.hypervisor.GuestRefusedException;
import waves.agent.qemu.Waiver;
import waves.agent.reference.ImageChain.Image;

final class BootFilesTest {
  @TempDir Path folder;

  @Test
  void filesThatCanBeStoredNeedNoWaiver() throws IOException {
    var files = new BootFiles(nvram(64 << 10), List.of(folder.toString()));
    assertThatNoException().isThrownBy(() -> files.requireStorable("vm", Set.of()));
  }

  @Test
  void anNvramThatCannotBeStoredIsRefusedUnlessWaived() throws IOException {
    assertNeedsWaiver(new BootFiles(nvram(4 << 20), List.of()), "over 2 MiB");
  }

  @Test
  void aTpmStateOutOfTheAgentsSightIsRefusedUnlessWaived() throws IOException {
    assertNeedsWaiver(new BootFiles(Map.of(), List.of(folder + "/hidden")), "cannot read");
    assertNeedsWaiver(new BootFiles(Map.of(), List.of("tpm")), "relative");
  }

  private Map<String, Image> nvram(int bytes) throws IOException {
    Path file = Files.write(folder.resolve("nvram"), new byte[bytes]);
    return Map.of("flash1", new Image(file.toString(), "raw"));
  }

  private static void assertNeedsWaiver(BootFiles files, String why) throws IOException {
    assertThatExceptionOfType(GuestRefusedException.class)
        .isThrownBy(() -> files.requireStorable("vm", Set.of()))
        .withMessageContainingAll(why, "&allow=unsynced-boot-files");
    files.requireStorable("vm", Set.of(Waiver.UNSYNCED_BOOT_FILES));
  }
}
