package waves.agent.libvirt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.AgentJvm;

@Timeout(60)
class HostLockTest {
  /** An agent that takes the lock, and then does nothing until its input ends. */
  public static void main(String[] args) throws IOException {
    try (var _ = new HostLock(Path.of(args[0]))) {
      System.out.println("held");
      System.in.readAllBytes();
    }
  }

  @Test
  void anEarlierAgentThatDoesNotLetGoIsKilled(@TempDir Path folder) throws IOException {
    String classes = System.getProperty("java.class.path");
    Process frozen =
        new ProcessBuilder(AgentJvm.java(), "-cp", classes, getClass().getName(), folder.toString())
            .start();
    try {
      assertThat(frozen.inputReader().readLine()).isEqualTo("held");
      new HostLock(folder).close();
      assertThat(frozen.onExit()).succeedsWithin(Duration.ofSeconds(10));
      assertThat(frozen.exitValue()).isEqualTo(128 + 9);
    } finally {
      frozen.destroyForcibly();
    }
  }
}
