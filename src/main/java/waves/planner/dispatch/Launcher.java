package waves.planner.dispatch;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import waves.planner.EvacuationEnd;
import waves.planner.api.ClusterView;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.cost.ResourceCosts;
import waves.planner.dispatch.Replanner.Current;
import waves.planner.links.LinkRates;
import waves.planner.room.ChatterGuard;
import waves.planner.room.ChatterGuards;
import waves.planner.work.Goal;
import waves.planner.work.Precedence;
import waves.planner.work.Unit;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/**
 * Takes units off the queue, first fit, so that moves stand ready for the rate that is about to
 * come free. Split groups, and what would otherwise end the night late, go out of turn.
 */
final class Launcher {
  /** How many units are passed over for busy hosts, except in a look at all of them. */
  private static final int LOOKAHEAD = 48;

  private static final double LOOK_AT_ALL_EVERY_S = 2;

  /** How many units that were set aside are looked at again in one round. */
  private static final int MOST_RETURNS = 50;

  /** How many of the next units have their samples brought up to date. */
  private static final int PREPARED_UNITS = 6;

  private static final double FRESH_S = 30;
  private static final double LOOK_AGAIN_S = 1;

  /**
   * How far a look along one line has come.
   *
   * @param passes how many more units may be passed over
   */
  private record Look(NavigableSet<QueueEntry> line, QueueEntry entry, int passes, int passed) {}

  /** The units that share a part of the admission window. */
  private record Kind(boolean isLocal, int priority) {}

  private final ClusterView cluster;
  private final Sampler sampler;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final Bandwidth bandwidth;
  private final AdmissionCheck admissionCheck;
  private final Windows windows;
  private final QuietSpells quietSpells;
  private final CriticalPaths criticalPaths;
  private final ChatterGuards chatter;
  private final SpareRates vacancies;
  private final BookingWindow bookings;
  private double lookedAtAllS = Double.NEGATIVE_INFINITY;

  // For one round.

  private int mayBegin;
  private int window;
  private boolean launched;
  private boolean clearing;
  private final List<CommitGroup> inTheWay = new ArrayList<>();

  /** What {@link #isShutOutByOthers} has found since the last unit started. */
  private final Map<Kind, Boolean> shutOut = new HashMap<>();

  private int wave;

  Launcher(
      ClusterView cluster,
      Sampler sampler,
      MoveQueue queue,
      CommitGroups groups,
      Bandwidth bandwidth,
      SplitGuard splits,
      Windows windows,
      QuietSpells quietSpells,
      CriticalPaths criticalPaths,
      ChatterGuards chatter,
      SpareRates vacancies) {
    this.vacancies = vacancies;
    this.chatter = chatter;
    this.cluster = cluster;
    this.sampler = sampler;
    this.queue = queue;
    this.groups = groups;
    this.bandwidth = bandwidth;
    this.windows = windows;
    this.quietSpells = quietSpells;
    this.criticalPaths = criticalPaths;
    bookings = new BookingWindow(cluster, queue, groups, bandwidth, sampler);
    admissionCheck =
        new AdmissionCheck(cluster, sampler, queue, groups, splits, windows, bandwidth);
  }

  /** The wave of the latest unit to start in its turn. */
  int wave() {
    return wave;
  }

  BookingWindow bookings() {
    return bookings;
  }

  /** Follows a new plan. */
  void adopt() {
    bookings.adopt();
    wave = 0;
  }

  /** Returns whether it launched anything. */
  boolean launch(Current plan, int vacant, double nowS) {
    mayBegin = vacant;
    window = vacant + groups.underWay();
    launched = false;
    clearing = false;
    shutOut.clear();
    bringBack(plan, nowS);
    launchSplitGroups(plan, nowS);
    launchPressing(windows.pressing(), plan, nowS);
    launchPressing(
        criticalPaths.pressing().stream()
            .filter(entry -> !clearing && !chatter.needsOrder(entry.unit.halls()))
            .toList(),
        plan,
        nowS);
    // While room is being cleared for a window, any other unit between halls would take it.
    var lines =
        Maps.filterKeys(
            queue.lines(), line -> mayMove(line) && (!clearing || line.halls().isLocal()));
    launchInTurn(lines.values().stream().map(bookings::candidates).toList(), plan, nowS);
    if (bookings.review(plan.book(), nowS)) {
      bookAhead(lines.values(), plan, nowS);
    }
    lines.forEach((line, entries) -> {
      if (entries.isEmpty() && vacancies.isIdle(line.halls())) {
        queue.endFirstWait(line, nowS); // No quiet spell is worth an idle link.
      }
    });
    if (launched) {
      queue.ready().limit(PREPARED_UNITS).forEach(next -> quietSpells.prepare(next, nowS));
    }
    return launched;
  }

  private void bookAhead(Collection<NavigableSet<QueueEntry>> lines, Current plan, double nowS) {
    for (NavigableSet<QueueEntry> line : lines) {
      if (!line.isEmpty()) {
        bookings.fill(
            line,
            vacancies.isIdle(line.first().unit.halls()) && mayBegin > 0,
            entry -> book(entry, plan, nowS),
            nowS);
      }
    }
    windows
        .releasedWithin(bookings.horizonS(), nowS)
        .forEach(entry -> bookings.expect(entry, plan.book(), nowS));
  }

  private boolean book(QueueEntry entry, Current plan, double nowS) {
    if (!awaitsSeeding(entry, nowS)
        && !awaitsQuiet(entry, plan, nowS)
        && admissionCheck.inspect(entry, plan.book().of(entry), nowS)
            instanceof AdmissionCheck.Start start) {
      bookings.book(entry, start.members(), nowS);
      return true;
    }
    return false;
  }

  private boolean mayMove(MoveQueue.Line line) {
    return !cluster.holds(line.drain()) && bandwidth.of(line.halls()).isOpen();
  }

  private void bringBack(Current plan, double nowS) {
    for (int i = 0; i < MOST_RETURNS; i++) {
      QueueEntry due = queue.nextDue(nowS);
      if (due == null) {
        return;
      } else if (!bandwidth.of(due.unit.halls()).isOpen()) {
        queue.setAside(due, due.waitingFor, nowS + LOOK_AGAIN_S);
        continue;
      }
      due.blocked = null;
      if (!(due.awaitsQuiet && awaitsQuiet(due, plan, nowS))
          && admissionCheck.inspect(due, plan.book().of(due), nowS) != null) {
        queue.lineOf(due).add(due);
      }
    }
  }

  private void launchSplitGroups(Current plan, double nowS) {
    for (ClusterView.Split split : cluster.splits()) {
      for (String vm : cluster.toCross(split.group())) {
        QueueEntry entry = queue.of(vm);
        if (entry != null && queue.isReady(entry)) {
          start(entry, plan, nowS);
        }
      }
    }
  }

  private void launchPressing(List<QueueEntry> pressing, Current plan, double nowS) {
    for (QueueEntry entry : pressing) {
      boolean free = queue.isReady(entry) || (entry.awaitsQuiet && queue.isAside(entry));
      if (!free || !mayMove(entry.line) || (mayBegin <= 0 && !entry.isPressed())) {
        continue;
      }
      vacancies.reckonFor(entry.precedence.priority());
      if ((vacancies.wantsMore(entry.unit.halls()) || !isCrowded(entry))
          && (entry.isPressed() ? !isCrowded(entry) : hasPortsIfUncompressed(entry))) {
        if (awaitsSeeding(entry, nowS)) {
          continue;
        }
        if (chatter.admits(entry.unit, nowS)) {
          start(entry, plan, nowS);
        } else if (entry.isPressed()
            && entry.closesS < Precedence.DUE_LAST
            && !clearing
            && chatter.of(entry.unit.halls()) instanceof ChatterGuard guard) {
          clearWayFor(entry, guard, plan, nowS);
        }
      }
    }
  }

  /** A unit with no time to lose does not wait for a core, since it can cross uncompressed. */
  private boolean hasPortsIfUncompressed(QueueEntry entry) {
    return bandwidth.anyHasPorts(entry.ports, false)
        || bandwidth.anyHasPorts(Lists.transform(entry.ports, ResourceCosts::raw), false);
  }

  /**
   * The links may lack room for the chatter of both a unit whose window presses and the moves under
   * way. Those that it outranks then give way, the most talkative first, if that is enough.
   */
  private void clearWayFor(QueueEntry entry, ChatterGuard guard, Current plan, double nowS) {
    List<CommitGroup> kept = new ArrayList<>(groups.all());
    List<CommitGroup> lower =
        kept.stream()
            .filter(group -> !group.isStopping() && !group.isUrgent())
            .filter(group -> entry.precedence.outranks(queue.precedence(group)))
            .filter(group -> guard.riseBytesPerS(group.moves()) > 0)
            .sorted(Comparator.comparingDouble(group -> -guard.riseBytesPerS(group.moves())))
            .toList();
    for (int count = 1; count <= lower.size() && !clearing; count++) {
      kept.remove(lower.get(count - 1));
      if (guard.wouldAdmitBeside(entry.unit, Lists.transform(kept, CommitGroup::moves))) {
        if (admissionCheck.inspect(entry, plan.book().of(entry), nowS) == null) {
          return;
        }
        clearing = true;
        lower.stream()
            .limit(count)
            .filter(group -> group.abandoned() == null)
            .forEach(inTheWay::add);
      }
    }
  }

  /** The groups that must be put back for a window's sake. Each is given once. */
  List<CommitGroup> inTheWay() {
    List<CommitGroup> found = List.copyOf(inTheWay);
    inTheWay.clear();
    return found;
  }

  /** Each unit that goes out of turn parks another, which still holds its lanes and reports. */
  private boolean isCrowded(QueueEntry entry) {
    HallPair halls = entry.unit.halls();
    double streams =
        Math.min(
                roomBytesPerS(entry),
                halls.isLocal()
                    ? cluster.inventory().limits().rackBudgetBytesPerS()
                    : LinkRates.UNLIMITED)
            / entry.ports.getFirst().topPerS();
    if (entry.isPressed()) {
      return groups.all().stream()
              .filter(group ->
                  group.isActive()
                      && group.halls().equals(halls)
                      && !group.first().awaitsWindow()
                      && !entry.precedence.outranks(queue.precedence(group)))
              .count()
          > streams;
    }
    return groups.moves(halls) > streams + EvacuationEnd.MOST_PARKED;
  }

  /**
   * Whether only other kinds of moves fill the admission window: those of a lower priority, and
   * those within halls if it crosses, or the reverse. They can last for minutes.
   */
  private boolean isShutOutByOthers(QueueEntry entry) {
    return shutOut.computeIfAbsent(
        new Kind(entry.unit.halls().isLocal(), entry.precedence.priority()), this::isShutOut);
  }

  private boolean isShutOut(Kind kind) {
    long alike =
        groups.all().stream()
            .filter(group ->
                !group.convergence().isParked()
                    && group.halls().isLocal() == kind.isLocal
                    && group.priority() >= kind.priority)
            .count();
    return alike < Math.min(window, groups.underWay());
  }

  private double roomBytesPerS(QueueEntry entry) {
    return bandwidth.of(entry.unit.halls()).now().bytesPerS();
  }

  /** Looks along all the lines at once, in the plan's order. */
  private void launchInTurn(Collection<NavigableSet<QueueEntry>> lines, Current plan, double nowS) {
    var looks = new PriorityQueue<Look>(Comparator.comparing(Look::entry, MoveQueue.BY_PLACE));
    boolean due = nowS - lookedAtAllS >= LOOK_AT_ALL_EVERY_S;
    for (NavigableSet<QueueEntry> line : lines) {
      if (!line.isEmpty()) {
        HallPair halls = line.first().unit.halls();
        vacancies.reckonFor(line.first().precedence.priority());
        boolean all = due && (vacancies.isIdle(halls) || criticalPaths.of(halls).isPortBound());
        lookedAtAllS = all ? nowS : lookedAtAllS;
        looks.add(new Look(line, line.first(), all ? Integer.MAX_VALUE : LOOKAHEAD, 0));
      }
    }
    while (looks.poll() instanceof Look(var line, QueueEntry entry, int passes, int passed)) {
      if (mayBegin <= 0 && !isShutOutByOthers(entry)) {
        continue;
      }
      HallPair halls = entry.unit.halls();
      vacancies.reckonFor(entry.precedence.priority());
      if (!vacancies.wantsMore(halls) && !criticalPaths.of(halls).isPortBound()) {
        continue;
      }
      int over = mayPass(entry, passed) && chatter.admits(entry.unit, nowS) ? 0 : 1;
      if (over == 0
          && !awaitsSeeding(entry, nowS)
          && !awaitsQuiet(entry, plan, nowS)
          && start(entry, plan, nowS)
          && passes >= LOOKAHEAD
          && !halls.isLocal()) {
        wave = Math.max(wave, entry.wave);
      }
      if (passes > over
          && !bookings.isBeingBooked(entry)
          && line.higher(entry) instanceof QueueEntry next) {
        looks.add(new Look(line, next, passes - over, passed + over * entry.ports.size()));
      }
    }
  }

  /**
   * Sets aside a unit whose chatter would take room from the disks that are still being seeded, for
   * as long as that lasts. A window, a split or the operator's wish outranks that.
   */
  private boolean awaitsSeeding(QueueEntry entry, double nowS) {
    Unit unit = entry.unit;
    if (unit.halls().isLocal()
        || unit.split()
        || entry.staging
        || Double.isFinite(unit.closesS())
        || !cluster.seedsFillLinks(unit.halls(), entry.precedence.priority())
        || (cluster.goal(unit.vms().getFirst().name()) instanceof Goal goal && goal.priority() > 0)
        || !(chatter.of(unit.halls()) instanceof ChatterGuard guard)
        || guard.riseBytesPerS(
                Maps.toMap(Lists.transform(unit.vms(), Vm::name), _ -> unit.halls().to()))
            <= 0) {
      return false;
    }
    queue.setAside(
        entry,
        "its chatter would slow the disks that are still being copied",
        nowS + Math.clamp(cluster.seedingS(unit.drain(), nowS) / 10, 1, FRESH_S));
    return true;
  }

  /** While enough moves stand ready for the links, more are launched only for critical ports. */
  private boolean mayPass(QueueEntry entry, int passed) {
    HallPair halls = entry.unit.halls();
    return (vacancies.wantsMore(halls) || bandwidth.anyHasPorts(entry.ports, true))
        && bandwidth.mayPass(entry.ports, passed, criticalPaths.of(halls).linksCanIdle());
  }

  /** Whether the unit has been set aside to wait for a quiet spell. */
  private boolean awaitsQuiet(QueueEntry entry, Current plan, double nowS) {
    if (bookings.isBooked(entry)) {
      return false;
    }
    double untilS = quietSpells.waitUntilS(entry, plan.chatter(), roomBytesPerS(entry), nowS);
    if (untilS <= nowS || chatter.needsOrder(entry.unit.halls())) {
      return false;
    }
    queue.setAside(entry, "it waits for a busy spell to end, its own or a neighbour's", untilS);
    entry.awaitsQuiet = true;
    return true;
  }

  private boolean start(QueueEntry entry, Current plan, double nowS) {
    AdmissionCheck.Start start = admissionCheck.inspect(entry, plan.book().of(entry), nowS);
    if (start == null) {
      return false;
    }
    List<Member> cleared = bookings.book(entry, start.members(), nowS);
    if (cleared.isEmpty()
        || (cleared.size() < start.members().size()
            && !(start.staged() && bookings.isApart(entry)))) {
      return false;
    }
    launched = true;
    mayBegin--;
    shutOut.clear();
    queue.remove(entry);

    // A window binds only the first commit, and the smallest is the quickest to take back.
    boolean oneAtATime = roomBytesPerS(entry) <= entry.ports.getFirst().topPerS();
    List<Member> members =
        Precedence.ofMembers(
            cleared,
            member -> member.vm().memoryBytes(),
            start.staged() && (Double.isFinite(entry.unit.closesS()) || oneAtATime));
    for (CommitGroup group : groups.launch(entry.unit.name(), members, start.staged())) {
      for (Migration migration : group.members()) {
        sampler.refresh(migration.estimator(), FRESH_S, nowS);
        Host to = migration.to();
        if (to != null) {
          plan.book().pin(migration.vm().name(), to.name());
        }
        ResourceCosts own = migration.ports();
        if (!bandwidth.hasPorts(own) && bandwidth.feedsIdleHost(own)) {
          bandwidth.allocator().charge(own, own.topPerS()); // One such move is enough for a host.
        }
      }
      ResourceCosts ports = group.first().ports();
      vacancies.take(
          group.halls(), group.size() * bandwidth.allocator().grant(ports, 0, ports.topPerS()));
    }
    chatter.started(entry.unit.halls());
    entry.staging = start.staged();
    if (entry.staging) {
      // Members that could not start yet follow as they can.
      queue.setAside(entry, "its group is crossing VM by VM", nowS + LOOK_AGAIN_S);
    }
    return true;
  }
}
