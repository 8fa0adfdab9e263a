package waves.scheduler.openstack;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.scheduler.openstack.ComputeServices.Compute;

/**
 * What this scheduler has seen of one booking. A new leader begins without it, and so at worst
 * waits again, or asks once more for a move that was refused.
 */
final class ObservedBooking {
  /** Nova gives up on a lost call after 60 s by itself, as it is shipped. */
  static final Duration PATIENCE = Duration.ofSeconds(70);

  /** A longer gap between two heartbeats may have been an outage. */
  private static final Duration LONGEST_BEAT = Duration.ofSeconds(15);

  /** Each look at a move that is going well takes time from Nova's API, and so from the others. */
  private static final Duration REST = Duration.ofSeconds(4);

  /** The id of the server's newest migration when Nova was first asked, or -1 before that. */
  long askedAfter = -1;

  /** The id of the record that this scheduler's request made, or 0 until that is seen. */
  long answer;

  /** The migrations and ports that Nova will no longer name if the server is deleted. */
  final Set<String> migrations = new HashSet<>();

  /** Those that were active before the move. */
  List<String> ports = List.of();

  boolean pastConductor;

  private final Stopwatch unchanged;
  private final Stopwatch sinceBeat;
  private final Stopwatch sinceAbort;
  private final Stopwatch sinceAccepted;
  private final Stopwatch sinceLook;
  private List<?> state = List.of();
  private String heartbeat = "";
  private Duration idle = Duration.ZERO;

  ObservedBooking(Ticker ticker) {
    unchanged = Stopwatch.createStarted(ticker);
    sinceBeat = Stopwatch.createStarted(ticker);
    sinceAbort = Stopwatch.createUnstarted(ticker);
    sinceAccepted = Stopwatch.createUnstarted(ticker);
    sinceLook = Stopwatch.createUnstarted(ticker);
  }

  /** Nova's API has taken the request. */
  void accepted() {
    sinceAccepted.reset().start();
  }

  boolean wasJustAccepted() {
    return isWithin(sinceAccepted, LONGEST_BEAT);
  }

  void rest() {
    sinceLook.reset().start();
  }

  boolean isResting() {
    return isWithin(sinceLook, REST);
  }

  private static boolean isWithin(Stopwatch since, Duration time) {
    return since.isRunning() && since.elapsed().compareTo(time) < 0;
  }

  /**
   * Notes how things stand. Time counts towards a stall only while the source's heartbeats arrive.
   * They pass through the queue and a conductor, so no order can then be waiting in either.
   */
  void see(Server server, NovaMigration newest, @Nullable Compute source) {
    List<?> now = List.of(server.host(), server.vmState(), server.task(), newest);
    String beat = source == null ? "" : source.heartbeat();
    if (!now.equals(state)) {
      state = now;
      idle = Duration.ZERO;
      unchanged.reset().start();
      sinceBeat.reset().start();
      sinceAbort.reset();
    } else if (!beat.equals(heartbeat)) {
      idle = idle.plus(Comparators.min(sinceBeat.elapsed(), LONGEST_BEAT));
      sinceBeat.reset().start();
    }
    heartbeat = beat;
  }

  /** Whether Nova could have gone on for a long while, and has not. */
  boolean hasStalled() {
    return idle.compareTo(PATIENCE) >= 0;
  }

  /** For a server that has been deleted, and whose migration Nova therefore no longer shows. */
  boolean mayBeWithConductor() {
    if (!state.isEmpty()) {
      state = List.of();
      unchanged.reset().start();
    }
    return !pastConductor && !isUnchangedFor(PATIENCE);
  }

  boolean isUnchangedFor(Duration time) {
    return unchanged.elapsed().compareTo(time) >= 0;
  }

  /** Nova may lose an abort, but logs each one among the server's actions. */
  boolean takeTurnToAbort() {
    boolean due = !isWithin(sinceAbort, LONGEST_BEAT);
    if (due) {
      sinceAbort.reset().start();
    }
    return due;
  }
}
