package waves.agent.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedDataTest {
  @Test
  void anImageThatCannotBeReadIsNotTakenToBeAsSmallAsItsFile(@TempDir Path folder) {
    assertThat(
            PackedData.extraBytes(folder.resolve("hidden").toString(), "qcow2", 64 << 20, 1 << 20))
        .as("what it may hold beyond its file")
        .isEqualTo(63 << 20);
  }
}
