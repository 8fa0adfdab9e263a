package waves.agent.hypervisor;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;

/** Implements {@link GuestMonitoring#awaitGuestsOtherThan} by a cheap look now and then. */
public final class Glances {
  public static final Duration EVERY = Duration.ofMillis(250);

  /** Gives the guests' names, and asks no guest anything. */
  public interface Glance {
    Set<String> take() throws IOException;
  }

  private Glances() {}

  public static Set<String> untilOtherThan(Set<String> known, Glance glance) throws IOException {
    while (true) {
      try {
        Thread.sleep(EVERY);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      Set<String> names = glance.take();
      if (!names.equals(known)) {
        return names;
      }
    }
  }
}
