package waves.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import waves.net.SecureSocket;

/**
 * Has a stopped guest resumed if this agent dies or freezes before the attempt is {@code READY}. A
 * shell waits beside the agent, and runs the {@link Rescue} if the agent's pipe closes, or is
 * silent for a second, while one of its {@link Tickets} is out. It is used on the agent's loop.
 */
final class Deputy implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Deputy.class);
  private static final double BEAT_S = 0.2;

  /** A ticket is taken within a pause, which must not wait for a disk. */
  private static final Path MEMORY = Path.of("/dev/shm");

  private record Shell(Process process, Tickets tickets) {}

  private final Function<Path, List<String>> rescue;
  private final Set<Long> out = new HashSet<>();
  private final PauseTimes pauses = new PauseTimes(this::rescuedAt);
  private volatile Shell shell;
  private double beatAtS;

  /** {@code rescue} gives the command for a folder of tickets. */
  Deputy(Function<Path, List<String>> rescue) throws IOException {
    this.rescue = rescue;
    shell = start(rescue);
  }

  private static Shell start(Function<Path, List<String>> rescue) throws IOException {
    String script =
        Resources.toString(Resources.getResource(Deputy.class, "deputy.sh"), UTF_8)
            .replaceAll("(?m)^#.*\n", "");
    Path folder = Files.createTempDirectory(MEMORY, "waves-tickets-");
    // In a session of its own, so that it is spared a signal to the agent's whole group.
    List<String> command =
        new ArrayList<>(List.of("setsid", "bash", "-c", script, "deputy", folder.toString()));
    command.addAll(rescue.apply(folder));
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    return new Shell(process, new Tickets(folder));
  }

  /** Those of all this agent's incarnations, with the rescues. */
  PauseTimes pauses() {
    return pauses;
  }

  private Optional<Instant> rescuedAt(long attempt) {
    return shell.tickets().resumedAt(attempt);
  }

  /** Comes before the stop, which must not be made if this fails. */
  void cover(long attempt, String vm, double nowS) throws IOException {
    if (!shell.process().isAlive() || !Files.isDirectory(shell.tickets().folder())) {
      LOG.warn("the deputy has gone, and is started again");
      close();
      shell = start(rescue);
    }
    out.add(attempt);
    shell.tickets().put(attempt, vm);
    beat(nowS);
  }

  /** Returns whether it is now certain that the deputy will not resume the attempt's guest. */
  boolean dismiss(long attempt) {
    try {
      return out.remove(attempt) && shell.tickets().take(attempt);
    } catch (IOException e) {
      LOG.warn("cannot take a ticket back attempt={} cause=\"{}\"", attempt, e.toString());
      return false;
    }
  }

  /** For when another attachment has charge of the guests, which a rescue would only cut off. */
  void dismissAll() {
    List.copyOf(out).forEach(this::dismiss);
  }

  /** Whether some guest is stopped, or about to be, and its attempt is not yet {@code READY}. */
  boolean coversAny() {
    return !out.isEmpty();
  }

  double dueAtS() {
    return out.isEmpty() ? Double.POSITIVE_INFINITY : beatAtS;
  }

  /** Shows that the agent is awake. */
  void beatIfDue(double nowS) {
    try {
      if (nowS >= dueAtS()) {
        beat(nowS);
      }
    } catch (IOException e) {
      LOG.debug("the deputy has gone", e);
    }
  }

  private void beat(double nowS) throws IOException {
    beatAtS = nowS + BEAT_S;
    shell.process().getOutputStream().write('\n');
    shell.process().getOutputStream().flush();
  }

  /** Is to the deputy as the agent's death. */
  @Override
  public void close() {
    SecureSocket.closeQuietly(shell.process().getOutputStream());
  }
}
