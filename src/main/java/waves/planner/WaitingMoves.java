package waves.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.planner.cost.PlanningJob;
import waves.planner.work.Precedence;

/**
 * The moves of a {@link Rehearsal} that have no share of the links. Each comes up in the plan's
 * order, or when its window lets it, and from then on goes by its {@link Precedence}.
 */
final class WaitingMoves {
  /** Times closer than this are taken for the same. */
  private static final double INSTANT_S = 1e-6;

  private static final Comparator<RehearsedMigration> BY_PRECEDENCE =
      Comparator.<RehearsedMigration, Precedence>comparing(stream -> stream.job.precedence)
          .thenComparingInt(stream -> stream.turn);

  /**
   * The moves between one pair of halls.
   *
   * @param queue those whose turn has yet to come
   * @param due those that wait only for rate
   */
  private record Line(Deque<RehearsedMigration> queue, PriorityQueue<RehearsedMigration> due) {
    /** The one whose first move goes first. */
    Queue<RehearsedMigration> first() {
      return due.isEmpty()
              || (!queue.isEmpty()
                  && queue.element().job.precedence.outranks(due.element().job.precedence))
          ? queue
          : due;
    }
  }

  /** Windows and neighbours hold nothing back while the night is played backwards. */
  private final boolean forwards;

  /** Takes the rate from the moves that such a unit outranks. */
  private final Consumer<Precedence> makeWay;

  /** By the halls that they go between, since each pair has its own room. */
  private final Map<Rehearsal.Pair, Line> lines = new LinkedHashMap<>();

  private int size;

  /** Those whose turn came before their window did. */
  private final PriorityQueue<RehearsedMigration> early =
      new PriorityQueue<>(Comparator.comparingDouble(stream -> stream.job.releaseS()));

  /** Those that wait for another job to end: a neighbour that leads, or the group being staged. */
  private final List<RehearsedMigration> held = new ArrayList<>();

  /** The groups that are crossing VM by VM. Another is staged only once there is none. */
  private final List<PlanningJob> apart = new ArrayList<>();

  /** The jobs that their windows have released, until they have crossed. */
  private final Set<PlanningJob> pressing = new HashSet<>();

  WaitingMoves(boolean forwards, Consumer<Precedence> makeWay) {
    this.forwards = forwards;
    this.makeWay = makeWay;
  }

  int size() {
    return size;
  }

  private Line line(RehearsedMigration stream) {
    return lines.computeIfAbsent(
        stream.pair, _ -> new Line(new ArrayDeque<>(), new PriorityQueue<>(BY_PRECEDENCE)));
  }

  /** Adds the next move in the plan's order. */
  void add(RehearsedMigration stream) {
    (stream.job.waitedForWindow ? early : line(stream).queue).add(stream);
    size++;
  }

  /** Takes back a move that has had to make way. */
  void resume(RehearsedMigration stream) {
    line(stream).due.add(stream);
  }

  /** When a window next lets a move begin, or a split group's time in hand runs out. */
  double nextChangeS() {
    double atS = early.isEmpty() ? Double.POSITIVE_INFINITY : early.element().job.releaseS();
    for (PlanningJob job : apart) {
      atS = forwards && !job.precedence.hurried() ? Math.min(atS, job.hurriedAtS()) : atS;
    }
    return atS;
  }

  /** Gives their precedence to the units for which the time has changed it. */
  void review(double nowS) {
    while (early.peek() instanceof RehearsedMigration first
        && first.job.releaseS() <= nowS + INSTANT_S) {
      rank(first.job, nowS);
      resume(early.remove());
      if (first.job.precedence.isDue() && !first.job.staged && first.job.follows.isEmpty()) {
        pressing.add(first.job);
      }
      makeWay.accept(first.job.precedence);
    }
    for (PlanningJob job : apart) {
      if (rank(job, nowS)) {
        makeWay.accept(job.precedence);
      }
    }
  }

  /** Returns whether the job's precedence has changed. */
  private boolean rank(PlanningJob job, double nowS) {
    Precedence now =
        forwards
            ? Precedence.of(
                job.drainPriority,
                job.isSplitNow(),
                apart.contains(job),
                job.precedence.hurried() || job.hurriedAtS() <= nowS + INSTANT_S,
                job.closesS)
            : job.precedence;
    if (now.equals(job.precedence)) {
      return false;
    }
    // Only the moves of a staged group can be in line under an earlier rank.
    List<RehearsedMigration> own = job.staged ? takeDue(job) : List.of();
    job.precedence = now;
    own.forEach(this::resume);
    return true;
  }

  private List<RehearsedMigration> takeDue(PlanningJob job) {
    List<RehearsedMigration> taken = new ArrayList<>();
    lines
        .values()
        .forEach(line -> line.due.removeIf(stream -> stream.job.equals(job) && taken.add(stream)));
    return taken;
  }

  /**
   * The next move between such halls that waits for no window and for no other job, if there is
   * one.
   */
  @Nullable RehearsedMigration next(Predicate<Rehearsal.Pair> open, double nowS) {
    while (nextDue(open, nowS) instanceof RehearsedMigration stream) {
      PlanningJob job = stream.job;
      boolean setsOut = job.staged && !apart.contains(job);
      if ((setsOut && !job.split && !mayStage(job, nowS))
          || (forwards && job.follows.stream().anyMatch(leader -> !leader.crossed))) {
        held.add(stream);
      } else if (setsOut) {
        apart.add(job);
        resume(stream);
        Deque<RehearsedMigration> queue = line(stream).queue;
        while (queue.peek() instanceof RehearsedMigration mate && mate.job.equals(job)) {
          resume(queue.remove());
        }
        rank(job, nowS);
        makeWay.accept(job.precedence);
      } else {
        return stream;
      }
    }
    return null;
  }

  private boolean mayStage(PlanningJob job, double nowS) {
    return apart.isEmpty()
        && pressing.stream()
            .noneMatch(other ->
                other.closesS < job.closesS
                    && Precedence.stagingWaits(
                        job.timeS, job.maxSplitS, other.opensS - nowS, other.timeS));
  }

  private @Nullable RehearsedMigration nextDue(Predicate<Rehearsal.Pair> open, double nowS) {
    Queue<RehearsedMigration> best = null;
    for (var pair : lines.entrySet()) {
      Line line = pair.getValue();
      if (!open.test(pair.getKey())) {
        continue;
      }
      while (forwards
          && line.queue.peek() instanceof RehearsedMigration first
          && first.job.releaseS() > nowS + INSTANT_S) {
        first.job.waitedForWindow = true;
        early.add(line.queue.remove());
      }
      Queue<RehearsedMigration> own = line.first();
      if (!own.isEmpty()
          && (best == null || BY_PRECEDENCE.compare(own.element(), best.element()) < 0)) {
        best = own;
      }
    }
    if (best instanceof Deque<RehearsedMigration> queue) {
      rank(queue.element().job, nowS);
    }
    return best == null ? null : best.remove();
  }

  /** The job has switched over, so those that waited for it may go. */
  void crossed(PlanningJob job) {
    job.crossed = true;
    boolean wasInTheWay = job.staged ? apart.remove(job) : pressing.remove(job);
    if (wasInTheWay || job.leads || job.followed) {
      held.forEach(this::resume);
      held.clear();
    }
  }
}
