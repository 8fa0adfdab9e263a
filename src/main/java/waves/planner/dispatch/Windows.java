package waves.planner.dispatch;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.api.ClusterView.Split;
import waves.planner.api.Waits;
import waves.planner.order.WindowMisses;
import waves.planner.work.Obstacle;
import waves.planner.work.Precedence;
import waves.planner.work.Unit;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Times the copies so that they end within their windows. A unit waits until its window is near,
 * goes to the head of the queue once the night has used up half of the slack that the plan left it,
 * and is blocked when it can no longer be in time. A split group aims for its window too, but goes
 * on after the close. The leader and the ledger see to it that no other guest switches over outside
 * a window, whatever happens here.
 */
final class Windows {
  /** A unit is given up when its window leaves less than this share of its predicted time. */
  private static final double LEAST_TIME_SHARE = 0.5;

  /** No copy is given up for being early by less than this. */
  private static final double LEAST_FAR_S = 10;

  /**
   * A staged group is allowed this many times its planned time, and this share to its first commit.
   */
  private static final double STAGING_TIMES = 1.1;

  private static final double FIRST_COMMIT_SHARE = 0.25;
  private static final double ABOUT_TO_OPEN_S = 0.5;
  private static final double BLOCKED_LOOK_AGAIN_S = 60;

  private final ClusterView cluster;
  private final MoveQueue queue;
  private final PriorityQueue<QueueEntry> calm =
      new PriorityQueue<>(Comparator.comparingDouble(entry -> entry.unit.pressingS()));

  private final Set<String> pressed = new HashSet<>();
  private Set<String> late = Set.of();
  private final List<QueueEntry> toStage = new ArrayList<>();

  /** By request, the planned end of its last unit that waits for a window, or for such a unit. */
  private final Map<String, Double> waitingEndsS = new HashMap<>();

  private long zeroEpochMs;

  Windows(ClusterView cluster, MoveQueue queue) {
    this.cluster = cluster;
    this.queue = queue;
  }

  /**
   * Follows a new plan, which the queue has just taken. It has no new word on whether the moves
   * under way are late.
   *
   * @param revised the windows may have changed; if not, what is under way stays pressed
   */
  void adopt(Plan plan, boolean revised, double nowS) {
    late =
        plan.missedWindows().stream()
            .filter(vm -> late.contains(vm) || !plan.backlog().inFlight().containsKey(vm))
            .collect(toSet());
    pressed.retainAll(revised ? Set.of() : plan.backlog().inFlight().keySet());
    zeroEpochMs = plan.backlog().beginsEpochMs();
    waitingEndsS.clear();
    calm.clear();
    toStage.clear();
    for (Unit unit : plan.units()) {
      if (!unit.window().equals(SwitchWindow.ALWAYS)
          && queue.of(unit.vms().getFirst().name()) instanceof QueueEntry entry) {
        if (!unit.vms().stream().map(Vm::name).allMatch(late::contains)) {
          entry.closesS = Math.min(unit.closesS(), Precedence.DUE_LAST);
          if (unit.staged() && !unit.split()) {
            toStage.add(entry);
          }
        }
        if (unit.vms().stream().map(Vm::name).anyMatch(pressed::contains)) {
          queue.press(entry);
        } else {
          calm.add(entry);
        }
        if (unit.releaseS() > 0 && hopeless(unit, false) == null) {
          noteEnd(plan, unit);
        }
        if (queue.isReady(entry)) {
          holds(entry, false, nowS);
        }
      }
    }
    if (!waitingEndsS.isEmpty()) {
      plan.units().stream()
          .filter(unit -> !unit.follows().isEmpty())
          .forEach(unit -> noteEnd(plan, unit));
    }
  }

  private void noteEnd(Plan plan, Unit unit) {
    plan.requests(unit).forEach(request -> waitingEndsS.merge(request, unit.endS(), Math::max));
  }

  private double planS() {
    return (double) (cluster.epochMs() - zeroEpochMs) / 1e3;
  }

  /** The waiting units that go before all others, the first to close first. */
  List<QueueEntry> pressing() {
    while (calm.peek() instanceof QueueEntry next && next.unit.pressingS() <= planS()) {
      queue.press(calm.remove());
      next.unit.vms().forEach(vm -> pressed.add(vm.name()));
    }
    return queue.pressed();
  }

  /**
   * Sets the unit aside if it is too early or too late for its window, and returns whether it did.
   *
   * @param splitting it would begin to cross VM by VM
   */
  boolean holds(QueueEntry entry, boolean splitting, double nowS) {
    Unit unit = entry.unit;
    if (unit.window().equals(SwitchWindow.ALWAYS)) {
      return false;
    }
    Obstacle miss = hopeless(unit, splitting);
    double waitS =
        splitting ? unit.window().opensInS(cluster.epochMs()) : unit.releaseS() - planS();
    if (miss != null) {
      entry.blocked = miss;
      queue.setAside(entry, miss.words(), nowS + BLOCKED_LOOK_AGAIN_S);
    } else if (waitS > 0) {
      String opens = SwitchWindow.words(unit.window().opensEpochMs());
      entry.blocked =
          keepsSplitTooLong(unit) ? WindowMisses.opensTooLate(unit.name(), opens) : null;
      queue.setAside(entry, Waits.FOR_WINDOW + opens, nowS + Math.min(waitS, BLOCKED_LOOK_AGAIN_S));
    }
    return miss != null || waitS > 0;
  }

  /** The units that are set aside for their windows, and may begin within that time. */
  List<QueueEntry> releasedWithin(double spanS, double nowS) {
    double planS = planS();
    return queue.aside().stream()
        .takeWhile(entry -> entry.lookAtS <= nowS + spanS)
        .filter(entry ->
            entry.blocked == null
                && entry.unit.releaseS() > planS
                && entry.unit.releaseS() <= planS + spanS)
        .toList();
  }

  private @Nullable Obstacle hopeless(Unit unit, boolean splitting) {
    double neededS = unit.staged() ? 0 : LEAST_TIME_SHARE * unit.timeS();
    SwitchWindow window =
        unit.split() || split(unit).isPresent()
            ? unit.window().forRejoining()
            : usable(unit, splitting);
    return WindowMisses.hopeless(window, cluster.epochMs(), neededS);
  }

  /**
   * Whether its group is split, and its window opens too late to be whole within {@code
   * max_split_s}.
   */
  private boolean keepsSplitTooLong(Unit unit) {
    double wholeInS = unit.window().opensInS(cluster.epochMs()) + SplitGuard.MARGIN * unit.timeS();
    return split(unit).filter(split -> wholeInS > SplitGuard.leftS(split, cluster)).isPresent();
  }

  /** A group can have been split since its plan. */
  private Optional<Split> split(Unit unit) {
    return unit.declared()
        ? cluster.splits().stream().filter(split -> split.group().equals(unit.name())).findAny()
        : Optional.empty();
  }

  private SwitchWindow usable(Unit unit, boolean splitting) {
    return splitting ? unit.window().forSplitting(cluster.inventory().limits()) : unit.window();
  }

  /**
   * Whether staging this group now would cost another its window. One is staged at a time, and the
   * plan may have counted on an earlier start.
   */
  boolean isInTheWay(QueueEntry entry, Collection<CommitGroup> groups) {
    double maxSplitS = cluster.inventory().limits().maxSplitS();
    for (CommitGroup group : groups) {
      if (queue.of(group.first().vm().name()) instanceof QueueEntry other
          && other.precedence.dueS() < entry.closesS
          && Precedence.stagingWaits(
              entry.unit.timeS(),
              maxSplitS,
              other.unit.window().opensInS(cluster.epochMs()),
              other.unit.timeS())) {
        return true;
      }
    }
    double endsS = STAGING_TIMES * (entry.unit.endS() - entry.unit.startS());
    return toStage.stream()
        .filter(other -> !other.staging && other.blocked == null)
        .filter(other -> other.closesS < entry.closesS)
        .anyMatch(other -> {
          double closesS = other.closesS - planS();
          return closesS > 0 && closesS < endsS + FIRST_COMMIT_SHARE * other.unit.timeS();
        });
  }

  /** Whether the window of a group under way is not about to open yet. */
  boolean isShut(CommitGroup group) {
    return queue.of(group.first().vm().name()) instanceof QueueEntry entry
        && entry.unit.window().opensInS(cluster.epochMs()) > ABOUT_TO_OPEN_S;
  }

  /** How long a group under way has until it may no longer be stopped, by the present plan. */
  double closesInS(CommitGroup group) {
    return !group.isSplit() && queue.of(group.first().vm().name()) instanceof QueueEntry entry
        ? usable(entry.unit, group.isStaged()).closesInS(cluster.epochMs())
        : Double.POSITIVE_INFINITY;
  }

  /** Why a group under way may no longer be stopped; null while it may. */
  @Nullable Obstacle miss(CommitGroup group) {
    return group.closesInS() < 0 && queue.of(group.first().vm().name()) instanceof QueueEntry entry
        ? WindowMisses.hopeless(usable(entry.unit, group.isStaged()), cluster.epochMs(), 0)
        : null;
  }

  /**
   * Whether a group under way could be copied twice over before it need begin. Held ready for so
   * long, it would resend its writes, perhaps under a throttle.
   */
  boolean isFarOff(CommitGroup group) {
    return queue.of(group.first().vm().name()) instanceof QueueEntry entry
        && !entry.isPressed()
        && entry.unit.releaseS() - planS() > Math.max(LEAST_FAR_S, 2 * entry.unit.timeS());
  }

  /**
   * Until the request's last unit that waits for a window, or for such a unit, is to have moved.
   */
  double leftS(String request) {
    return waitingEndsS.get(request) instanceof Double endS ? endS - planS() : 0;
  }
}
