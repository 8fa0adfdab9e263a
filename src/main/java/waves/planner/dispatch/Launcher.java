package waves.planner.dispatch;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import waves.planner.ClusterView;
import waves.planner.JointConvergence.Member;
import waves.planner.Lookahead;
import waves.planner.Needs;
import waves.planner.NightEnd;
import waves.planner.Precedence;
import waves.planner.dispatch.Replanner.Current;
import waves.planner.room.ChatterGuard;
import waves.site.Host;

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
  private static final double STAGED_LOOK_AGAIN_S = 1;

  private final ClusterView cluster;
  private final Sampler sampler;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final Bandwidth bandwidth;
  private final AdmissionCheck admissionCheck;
  private final Windows windows;
  private final QuietSpells quietSpells;
  private final CriticalPath criticalPath;
  private final ChatterGuard chatter;
  private double lookedAtAllS = Double.NEGATIVE_INFINITY;

  // For one round.
  private double wantedBytesPerS;
  private boolean launched;
  private boolean clearing;
  private final List<CommitGroup> inTheWay = new ArrayList<>();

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
      CriticalPath criticalPath,
      ChatterGuard chatter) {
    this.chatter = chatter;
    this.cluster = cluster;
    this.sampler = sampler;
    this.queue = queue;
    this.groups = groups;
    this.bandwidth = bandwidth;
    this.windows = windows;
    this.quietSpells = quietSpells;
    this.criticalPath = criticalPath;
    admissionCheck =
        new AdmissionCheck(cluster, sampler, queue, groups, splits, windows, bandwidth);
  }

  /** The wave of the latest unit to start in its turn. */
  int wave() {
    return wave;
  }

  /** Follows a new plan. */
  void adopt() {
    wave = 0;
  }

  /**
   * Returns whether it launched anything.
   *
   * @param holding only split groups may move
   */
  boolean launch(Current plan, RateScheduler rates, boolean holding, double nowS) {
    double idleBytesPerS = rates.idleBytesPerS();
    wantedBytesPerS = idleBytesPerS + rates.endingBytesPerS();
    launched = false;
    clearing = false;
    bringBack(plan, nowS);
    launchSplitGroups(plan, nowS);
    if (!holding) {
      launchPressing(windows.pressing(), plan, nowS);
      if (clearing) {
        return launched; // Any other unit would take the room that is being cleared.
      } else if (!chatter.needsOrder()) {
        launchPressing(criticalPath.pressing(), plan, nowS);
      }
      launchInTurn(plan, idleBytesPerS > 0, nowS);
      if (wantedBytesPerS > rates.endingBytesPerS() && queue.ready().isEmpty()) {
        queue.endFirstWait(nowS); // No quiet spell is worth an idle link.
      }
    }
    if (launched) {
      queue.ready().stream().limit(PREPARED_UNITS).forEach(next -> quietSpells.prepare(next, nowS));
    }
    return launched;
  }

  private void bringBack(Current plan, double nowS) {
    for (int i = 0; i < MOST_RETURNS; i++) {
      QueueEntry due = queue.nextDue(nowS);
      if (due == null) {
        return;
      }
      due.blocked = null;
      if (!(due.awaitsQuiet && awaitsQuiet(due, plan, nowS))
          && admissionCheck.inspect(due, plan.book(), nowS) != null) {
        queue.ready().add(due);
      }
    }
  }

  private void launchSplitGroups(Current plan, double nowS) {
    for (ClusterView.Split split : cluster.splits()) {
      for (String vm : cluster.members(split.group())) {
        QueueEntry entry = queue.of(vm);
        if (entry != null && queue.ready().contains(entry)) {
          start(entry, plan, nowS);
        }
      }
    }
  }

  private void launchPressing(List<QueueEntry> pressing, Current plan, double nowS) {
    for (QueueEntry entry : pressing) {
      boolean free = queue.ready().contains(entry) || (entry.awaitsQuiet && queue.isAside(entry));
      if (free
          && (wantedBytesPerS > 0 || !isCrowded(entry))
          && (entry.isPressed() ? !isCrowded(entry) : hasPorts(entry, false))) {
        if (chatter.admits(entry.unit, nowS)) {
          start(entry, plan, nowS);
        } else if (entry.isPressed() && entry.closesS < Precedence.DUE_LAST && !clearing) {
          clearWayFor(entry, plan, nowS);
        }
      }
    }
  }

  /**
   * The links may lack room for the chatter of both a unit whose window presses and the moves under
   * way. Those that it outranks then give way, the most talkative first, if that is enough.
   */
  private void clearWayFor(QueueEntry entry, Current plan, double nowS) {
    List<CommitGroup> kept = new ArrayList<>(groups.all());
    List<CommitGroup> lower =
        kept.stream()
            .filter(group -> !group.isStopping() && !group.isUrgent())
            .filter(group -> entry.precedence.outranks(queue.precedence(group)))
            .filter(group -> chatter.riseBytesPerS(group.vms()) > 0)
            .sorted(Comparator.comparingDouble(group -> -chatter.riseBytesPerS(group.vms())))
            .toList();
    for (int count = 1; count <= lower.size() && !clearing; count++) {
      kept.remove(lower.get(count - 1));
      if (chatter.wouldAdmitBeside(entry.unit, Lists.transform(kept, CommitGroup::vms))) {
        if (admissionCheck.inspect(entry, plan.book(), nowS) == null) {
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
    double streams = bandwidth.usableBytesPerS() / entry.ports.getFirst().topPerS();
    if (entry.isPressed()) {
      return groups.all().stream()
              .filter(group ->
                  group.isActive()
                      && !group.first().awaitsWindow()
                      && !entry.precedence.outranks(queue.precedence(group)))
              .count()
          > streams;
    }
    return groups.moves() > streams + NightEnd.MOST_PARKED;
  }

  private void launchInTurn(Current plan, boolean idle, double nowS) {
    int passes = LOOKAHEAD;
    int passed = 0;
    if ((idle || criticalPath.isPortBound()) && nowS - lookedAtAllS >= LOOK_AT_ALL_EVERY_S) {
      lookedAtAllS = nowS;
      passes = Integer.MAX_VALUE;
    }
    QueueEntry entry = queue.ready().isEmpty() ? null : queue.ready().first();
    while (entry != null && passes > 0 && (wantedBytesPerS > 0 || criticalPath.isPortBound())) {
      if (!mayPass(entry, passed) || !chatter.admits(entry.unit, nowS)) {
        passes--;
        passed++;
      } else if (!awaitsQuiet(entry, plan, nowS)
          && start(entry, plan, nowS)
          && passes >= LOOKAHEAD) {
        wave = Math.max(wave, entry.wave);
      }
      entry = queue.ready().higher(entry);
    }
  }

  /** Whether the unit has ports to start on, and reason to go before that many which have none. */
  private boolean mayPass(QueueEntry entry, int passed) {
    int members = entry.ports.size();
    boolean far = passed >= Lookahead.NEAR;
    boolean early = (far || (members > 1 && passed > 0)) && criticalPath.linksCanIdle();
    // Some member of a large group always has ports.
    return hasPorts(entry, wantedBytesPerS <= 0 || early)
        && (!far || 2 * entry.ports.stream().filter(bandwidth::hasPorts).count() > members);
  }

  /** Whether the unit has been set aside to wait for a quiet spell. */
  private boolean awaitsQuiet(QueueEntry entry, Current plan, double nowS) {
    double untilS = quietSpells.waitUntilS(entry, plan.cut(), bandwidth.usableBytesPerS(), nowS);
    if (untilS <= nowS || chatter.needsOrder()) {
      return false;
    }
    queue.setAside(entry, "it waits for a busy spell to end, its own or a neighbour's", untilS);
    entry.awaitsQuiet = true;
    return true;
  }

  private boolean hasPorts(QueueEntry entry, boolean onlyCritical) {
    for (Needs path : entry.ports) {
      if (((!onlyCritical || bandwidth.backlogs().isCritical(path)) && bandwidth.hasPorts(path))
          || bandwidth.feedsIdleHost(path)) {
        return true;
      }
    }
    return false;
  }

  private boolean start(QueueEntry entry, Current plan, double nowS) {
    AdmissionCheck.Start start = admissionCheck.inspect(entry, plan.book(), nowS);
    if (start == null) {
      return false;
    }
    launched = true;
    queue.remove(entry);

    // A window binds only the first commit, and the smallest is the quickest to take back.
    boolean oneAtATime = bandwidth.usableBytesPerS() <= entry.ports.getFirst().topPerS();
    List<Member> members =
        Precedence.ofMembers(
            start.members(),
            member -> member.vm().memoryBytes(),
            start.staged() && (Double.isFinite(entry.unit.closesS()) || oneAtATime));
    for (CommitGroup group : groups.launch(entry.unit.name(), members, start.staged())) {
      for (Migration migration : group.members()) {
        sampler.refresh(migration.estimator(), FRESH_S, nowS);
        Host to = migration.to();
        if (to != null) {
          plan.book().pin(migration.vm().name(), to.name());
        }
        Needs own = migration.ports();
        if (!bandwidth.hasPorts(own) && bandwidth.feedsIdleHost(own)) {
          bandwidth.allocator().charge(own, own.topPerS()); // One such move is enough for a host.
        }
      }
      Needs ports = group.first().ports();
      wantedBytesPerS -= group.size() * bandwidth.allocator().grant(ports, 0, ports.topPerS());
    }
    chatter.started();
    entry.staging = start.staged();
    if (entry.staging) {
      // Members that could not start yet follow as they can.
      queue.setAside(entry, "its group is crossing VM by VM", nowS + STAGED_LOOK_AGAIN_S);
    }
    return true;
  }
}
