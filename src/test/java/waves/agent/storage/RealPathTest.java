package waves.agent.storage;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RealPathTest {
  @Test
  void aLoopOfLinksLeadsNowhere(@TempDir Path folder) throws IOException {
    Files.createSymbolicLink(folder.resolve("one"), Path.of("other"));
    Files.createSymbolicLink(folder.resolve("other"), Path.of("one"));
    assertThatIOException()
        .isThrownBy(() -> RealPath.of(folder + "/one/disk"))
        .withMessageContaining("loop of links");
  }
}
