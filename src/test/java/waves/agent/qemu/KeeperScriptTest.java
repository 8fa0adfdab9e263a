package waves.agent.qemu;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class KeeperScriptTest {
  @Test
  void itRunsItsProgramAndEndsThoughItsLogCannotBeOpened(@TempDir Path folder) throws Exception {
    String log = folder.resolve("gone/log").toString();
    Path ran = folder.resolve("ran");
    Process keeper =
        new ProcessBuilder(
                "bash", "-c", StreamKeeper.SCRIPT, "keeper", "0", log, "touch", ran.toString())
            .start();
    try {
      keeper.getOutputStream().close();

      assertThat(keeper.waitFor(Duration.ofSeconds(20))).as("it has ended").isTrue();
      assertThat(ran).exists();
    } finally {
      keeper.destroyForcibly();
    }
  }
}
