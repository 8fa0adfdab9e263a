package waves;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The programs that the package ships run inside the agent's unit, whose /etc is read-only. */
class AgentUnitTest {
  @Test
  void lvmMayArchiveItsMetadata() throws IOException {
    assertThat(Files.readAllLines(Path.of("packaging/systemd/waves-agent.service")))
        .contains("ReadWritePaths=-/etc/lvm");
  }
}
