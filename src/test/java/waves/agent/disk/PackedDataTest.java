package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.KnownBug;

class PackedDataTest {
  @Test
  @KnownBug(value = "compressed-image-is-said-to-fit", failsWith = "beyond its file")
  void anImageThatCannotBeReadIsNotTakenToBeAsSmallAsItsFile(@TempDir Path folder) {
    assertThat(
            PackedData.extraBytes(folder.resolve("hidden").toString(), "qcow2", 64 << 20, 1 << 20))
        .as("what it may hold beyond its file")
        .isPositive();
  }
}
