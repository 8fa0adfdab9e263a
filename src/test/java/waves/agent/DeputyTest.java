package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import waves.agent.hypervisor.HypervisorDriver;

class DeputyTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path taken;
  private final List<Path> folders = new ArrayList<>();

  /** Its rescue only moves the tickets away. */
  private Deputy deputy() throws IOException {
    return new Deputy(tickets -> {
      folders.add(tickets);
      return List.of("sh", "-c", "mv \"$0\"/* \"$1\"", tickets.toString(), taken.toString());
    });
  }

  @Test
  void anAgentThatStandsStillLosesItsTicketEachTime() throws Exception {
    try (Deputy deputy = deputy()) {
      for (long attempt : List.of(1L, 2L)) {
        deputy.cover(attempt, "vm", 0);
        Path moved = taken.resolve(Long.toString(attempt));
        Path ticket = folders.getFirst().resolve(Long.toString(attempt));
        await().atMost(PATIENCE).until(() -> Files.exists(moved) && Files.notExists(ticket));
        assertThat(deputy.dismiss(attempt)).isFalse();
      }
    }
  }

  /** The shell's own {@code read} is replaced, to put the ticket out as a silence ends. */
  @Test
  void aTicketThatHasJustComeOutStartsNoRescue() throws Exception {
    Path folder = Files.createDirectory(taken.resolve("tickets"));
    new Tickets(folder).put(1, "vm");
    String script =
        """
        read() {
          if [[ $2 == -t ]]; then mv "$folder/1" "$folder/2"; return 142; fi
          [[ -e $folder/1 ]] || exit 0
        }
        """
            + Resources.toString(Resources.getResource(Deputy.class, "deputy.sh"), UTF_8);
    Process shell =
        new ProcessBuilder("bash", "-c", script, "deputy", folder.toString(), "echo", "rescue")
            .start();
    assertThat(shell.getInputStream()).isEmpty();
    assertThat(folder.resolve("2")).exists();
  }

  @Test
  void aNewAgentWaitsForItsHostsRescue() throws Exception {
    URI uri = URI.create("qemu:" + taken);
    List<String> slowRescue =
        new ArrayList<>(
            List.of("/bin/sh", "-c", "echo; sleep 0.5; touch \"$0\"; :", taken + "/resumed"));
    slowRescue.addAll(Rescue.command(taken, HypervisorDriver.of(uri), uri, "a"));
    assertThat(new ProcessBuilder(slowRescue).start().inputReader().readLine()).isEmpty();
    Rescue.await(uri, "a");
    assertThat(taken.resolve("resumed")).exists();
  }

  @Test
  void aTicketIsTakenOnce() throws Exception {
    var tickets = new Tickets(taken);
    tickets.put(1, "ready");
    tickets.put(2, "größer");
    assertThat(tickets.take(1)).isTrue();
    assertThat(tickets.takeAll()).isEqualTo(Map.of(2L, "größer"));
    assertThat(tickets.take(2)).isFalse();
  }

  @Test
  void anAgentThatDiesWithNoTicketOutLeavesNothing() throws Exception {
    deputy().close();
    await().atMost(PATIENCE).until(() -> Files.notExists(folders.getFirst()));
    assertThat(taken).isEmptyDirectory();
  }

  @Test
  void aDeputyWhoseFolderWasClearedAwayIsReplaced() throws Exception {
    try (Deputy deputy = deputy()) {
      Files.delete(folders.getFirst());
      deputy.cover(1, "vm", 0);
    }
    await().atMost(PATIENCE).until(() -> Files.notExists(folders.getLast()));
    assertThat(taken.resolve("1")).hasContent("vm");
  }

  @Test
  void aPauseThatARescueEndedIsStillTimed() throws Exception {
    try (Deputy deputy = deputy()) {
      deputy.pauses().stopped(1, Instant.EPOCH);
      assertThat(deputy.pauses().length(1)).isEmpty();
      var tickets = new Tickets(folders.getFirst());
      tickets.noteResume(1, Instant.ofEpochMilli(1730));
      assertThat(deputy.pauses().length(1)).contains(Duration.ofMillis(1730));
      assertThat(tickets.takeAll()).isEmpty();
    }
  }
}
