package waves.lab.cluster;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingAgentsTest {
  private static final String CONNECTED = "INFO Schedulers - connected scheduler=s";

  @TempDir Path folder;
  private Instant now = Instant.EPOCH;
  private final StartingAgents newcomers = new StartingAgents(2, 3, () -> now);

  @Test
  void anAgentMakesRoomOnceItHasTriedEveryScheduler() throws IOException {
    start("a");
    assertThat(newcomers.haveRoom()).isTrue();
    start("b");
    says("b", CONNECTED + 0, CONNECTED + 1, "INFO Schedulers - disconnected scheduler=s1");
    assertThat(newcomers.haveRoom()).isFalse();

    says("b", "WARN Redialer - cannot reach 127.0.0.1:1: Connection refused");
    assertThat(newcomers.haveRoom()).isTrue();
    start("c");
    assertThat(newcomers.haveRoom()).isFalse();
  }

  @Test
  void whatAnEarlierLabLeftInTheLogDoesNotCount() throws IOException {
    says("a", CONNECTED + 0, CONNECTED + 1, CONNECTED + 2);
    start("a");
    start("b");
    assertThat(newcomers.haveRoom()).isFalse();
  }

  @Test
  void agentsThatAreStuckHoldTheOthersUpOnlyForAWhile() throws IOException {
    start("a");
    start("b");
    now = now.plus(StartingAgents.PATIENCE).plusMillis(1);
    assertThat(newcomers.haveRoom()).isTrue();
  }

  private void start(String agent) throws IOException {
    newcomers.add(folder.resolve(agent));
    says(agent);
  }

  private void says(String agent, String... lines) throws IOException {
    Files.write(folder.resolve(agent), List.of(lines), CREATE, APPEND);
  }
}
