package waves.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The moves of a {@link Rehearsal} that have no share of the links. Each comes up in the plan's
 * order, or when its window lets it, and from then on goes by its {@link Precedence}.
 */
final class WaitingMoves {
  /** Times closer than this are taken for the same. */
  private static final double INSTANT_S = 1e-6;

  /** Windows and neighbours hold nothing back while the night is played backwards. */
  private final boolean forwards;

  /** Takes the rate from the moves that such a unit outranks. */
  private final Consumer<Precedence> makeWay;

  /** Those whose turn has yet to come. */
  private final Deque<Transfer> queue = new ArrayDeque<>();

  /** Those whose turn came before their window did. */
  private final PriorityQueue<Transfer> early =
      new PriorityQueue<>(Comparator.comparingDouble(stream -> stream.job.releaseS()));

  /** Those that wait for another job to end: a neighbour that leads, or the group being staged. */
  private final List<Transfer> held = new ArrayList<>();

  /** Those that wait only for rate. */
  private final PriorityQueue<Transfer> due =
      new PriorityQueue<>(
          Comparator.<Transfer, Precedence>comparing(stream -> stream.job.precedence)
              .thenComparingInt(stream -> stream.turn));

  /** The groups that are crossing VM by VM. Another is staged only once there is none. */
  private final List<Job> apart = new ArrayList<>();

  /** The jobs that their windows have released, until they have crossed. */
  private final Set<Job> pressing = new HashSet<>();

  WaitingMoves(boolean forwards, Consumer<Precedence> makeWay) {
    this.forwards = forwards;
    this.makeWay = makeWay;
  }

  int size() {
    return queue.size() + early.size();
  }

  /** Adds the next move in the plan's order. */
  void add(Transfer stream) {
    (stream.job.waitedForWindow ? early : queue).add(stream);
  }

  /** Takes back a move that has had to make way. */
  void resume(Transfer stream) {
    due.add(stream);
  }

  /** When a window next lets a move begin, or a split group's time in hand runs out. */
  double nextChangeS() {
    double atS = early.isEmpty() ? Double.POSITIVE_INFINITY : early.element().job.releaseS();
    for (Job job : apart) {
      atS = forwards && !job.precedence.hurried() ? Math.min(atS, job.hurriedAtS()) : atS;
    }
    return atS;
  }

  /** Gives their precedence to the units for which the time has changed it. */
  void review(double nowS) {
    while (early.peek() instanceof Transfer first && first.job.releaseS() <= nowS + INSTANT_S) {
      rank(first.job, nowS);
      due.add(early.remove());
      if (first.job.precedence.isDue() && !first.job.staged && first.job.follows.isEmpty()) {
        pressing.add(first.job);
      }
      makeWay.accept(first.job.precedence);
    }
    for (Job job : apart) {
      if (rank(job, nowS)) {
        makeWay.accept(job.precedence);
      }
    }
  }

  /** Returns whether the job's precedence has changed. */
  private boolean rank(Job job, double nowS) {
    Precedence now =
        forwards
            ? Precedence.of(
                job.isSplitNow(),
                apart.contains(job),
                job.precedence.hurried() || job.hurriedAtS() <= nowS + INSTANT_S,
                job.closesS)
            : Precedence.IN_TURN;
    if (now.equals(job.precedence)) {
      return false;
    }
    // Only the moves of a staged group can be in line under an earlier rank.
    List<Transfer> own = job.staged ? take(due, stream -> stream.job.equals(job)) : List.of();
    job.precedence = now;
    due.addAll(own);
    return true;
  }

  private static List<Transfer> take(PriorityQueue<Transfer> from, Predicate<Transfer> such) {
    List<Transfer> taken = from.stream().filter(such).toList();
    from.removeIf(such);
    return taken;
  }

  /** The next move that waits for no window and for no other job, if there is one. */
  @Nullable Transfer next(double nowS) {
    while (nextDue(nowS) instanceof Transfer stream) {
      Job job = stream.job;
      boolean setsOut = job.staged && !apart.contains(job);
      if ((setsOut && !job.split && !mayStage(job, nowS))
          || (forwards && job.follows.stream().anyMatch(leader -> !leader.crossed))) {
        held.add(stream);
      } else if (setsOut) {
        apart.add(job);
        due.add(stream);
        while (queue.peek() instanceof Transfer mate && mate.job.equals(job)) {
          due.add(queue.remove());
        }
        rank(job, nowS);
        makeWay.accept(job.precedence);
      } else {
        return stream;
      }
    }
    return null;
  }

  private boolean mayStage(Job job, double nowS) {
    return apart.isEmpty()
        && pressing.stream()
            .noneMatch(other ->
                other.closesS < job.closesS
                    && Precedence.stagingWaits(
                        job.timeS, job.maxSplitS, other.opensS - nowS, other.timeS));
  }

  private @Nullable Transfer nextDue(double nowS) {
    if (!due.isEmpty()) {
      return due.remove();
    }
    while (forwards
        && queue.peek() instanceof Transfer first
        && first.job.releaseS() > nowS + INSTANT_S) {
      first.job.waitedForWindow = true;
      early.add(queue.remove());
    }
    if (queue.peek() instanceof Transfer first) {
      rank(first.job, nowS);
    }
    return queue.poll();
  }

  /** The job has switched over, so those that waited for it may go. */
  void crossed(Job job) {
    job.crossed = true;
    boolean wasInTheWay = job.staged ? apart.remove(job) : pressing.remove(job);
    if (wasInTheWay || job.leads) {
      due.addAll(held);
      held.clear();
    }
  }
}
