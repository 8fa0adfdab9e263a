package waves.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.lab.relay.Relay;

class RealTimeTest {
  @Test
  void onlyTheRelayComesBeforeOrdinaryWork(@TempDir Path folder) throws IOException {
    assumeTrue(RealTime.permitted());
    Path sleep = Path.of("/bin/sleep");
    Path relay = Files.createSymbolicLink(folder.resolve(Relay.THREAD), sleep);

    assertThat(granted(relay)).contains("SCHED_FIFO").endsWith("priority: 1");
    assertThat(granted(sleep)).contains("SCHED_OTHER");
  }

  private static String granted(Path program) throws IOException {
    Process process = new ProcessBuilder(program.toString(), "600").start();
    try {
      RealTime.grant(process.toHandle(), LinkCores.allowed(ProcessHandle.current()));
      Process asked = new ProcessBuilder("chrt", "--pid", Long.toString(process.pid())).start();
      return String.join(" ", asked.inputReader().readAllLines().subList(0, 2));
    } finally {
      process.destroyForcibly();
    }
  }
}
