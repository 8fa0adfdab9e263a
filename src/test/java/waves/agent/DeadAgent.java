package waves.agent;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import waves.agent.hypervisor.HypervisorDriver;

/** Lets a driver's test have the real deputy act. */
public final class DeadAgent {
  private DeadAgent() {}

  /** Dies with a ticket out, and returns once its deputy is through. */
  public static void leaves(URI uri, String host, String vm, long attempt) throws IOException {
    List<Path> folders = new ArrayList<>();
    try (var deputy =
        new Deputy(tickets -> {
          folders.add(tickets);
          return Rescue.command(tickets, HypervisorDriver.of(uri), uri, host);
        })) {
      deputy.cover(attempt, vm, 0);
    }
    await().atMost(Duration.ofSeconds(90)).until(() -> Files.notExists(folders.getFirst()));
  }
}
