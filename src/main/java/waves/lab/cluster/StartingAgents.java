package waves.lab.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The agents that are still starting. Many for each core would take the schedulers' share of the
 * machine, until handshakes timed out and were made again. It follows their logs, since the
 * schedulers may be on machines that are not up yet.
 */
final class StartingAgents {
  /** An agent that says nothing for so long is waiting for something other than a core. */
  static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Pattern DIALLED = Pattern.compile(" - (connected scheduler=|cannot reach )");

  private record Newcomer(Path log, long earlierBytes, Instant limit) {}

  private final int most;
  private final int schedulers;
  private final InstantSource clock;
  private final List<Newcomer> starting = new ArrayList<>();

  StartingAgents(int most, int schedulers, InstantSource clock) {
    this.most = most;
    this.schedulers = schedulers;
    this.clock = clock;
  }

  /** Counts an agent that is about to start, until it has tried every scheduler. */
  void add(Path log) {
    starting.add(new Newcomer(log, log.toFile().length(), clock.instant().plus(PATIENCE)));
  }

  boolean haveRoom() throws IOException {
    for (Iterator<Newcomer> each = starting.iterator(); starting.size() >= most; ) {
      if (!each.hasNext()) {
        return false;
      }
      if (isThrough(each.next())) {
        each.remove();
      }
    }
    return true;
  }

  private boolean isThrough(Newcomer agent) throws IOException {
    if (clock.instant().isAfter(agent.limit)) {
      return true;
    }
    try (InputStream log = Files.newInputStream(agent.log)) {
      log.skipNBytes(agent.earlierBytes);
      String said = new String(log.readAllBytes(), ISO_8859_1);
      return DIALLED.matcher(said).results().count() >= schedulers;
    }
  }
}
