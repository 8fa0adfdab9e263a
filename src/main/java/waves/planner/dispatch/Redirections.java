package waves.planner.dispatch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import waves.planner.Plan;
import waves.planner.api.ClusterView;
import waves.planner.room.ChatterGuards;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.SwitchWindow;
import waves.site.Vm;

/**
 * Follows the commands that name VMs by changing the queue in place, since a new plan would cost as
 * much as the hall is large. A unit that is cancelled leaves the queue. One that is asked for again
 * returns to its place, and one that is put first goes to the head of its line. Each keeps the
 * hosts that the plan gave it. See journal/commands-in-place.md.
 */
final class Redirections {
  private final ClusterView cluster;
  private final MoveQueue queue;
  private final CommitGroups groups;
  private final ChatterGuards chatter;

  /** The VMs that commands have named since the latest plan was begun. */
  private final Set<String> named = new LinkedHashSet<>();

  /** Those of them whose goals the queue could not follow. */
  private final Set<String> unplanned = new LinkedHashSet<>();

  Redirections(ClusterView cluster, MoveQueue queue, CommitGroups groups, ChatterGuards chatter) {
    this.cluster = cluster;
    this.queue = queue;
    this.groups = groups;
    this.chatter = chatter;
  }

  /** How many VMs the latest plan may have wrong. */
  int count() {
    return named.size();
  }

  /** Whether a command has named the VM, and the queue is true to its present goal. */
  boolean hasFollowed(String vm, Plan plan) {
    return named.contains(vm) && follow(vm, plan);
  }

  /** Whether only a plan can give some VM a place, or free it of an obstacle. */
  boolean needsPlan() {
    return !unplanned.isEmpty();
  }

  /** A plan has been begun that knows every goal. */
  void forget() {
    named.clear();
    unplanned.clear();
  }

  /**
   * The queue has just been made from a plan that was begun before the latest commands. Returns the
   * VMs that the old queue had followed, and this one cannot.
   */
  List<String> followAgain(Plan plan) {
    Set<String> before = Set.copyOf(unplanned);
    follow(List.copyOf(named), plan);
    return unplanned.stream().filter(vm -> !before.contains(vm)).toList();
  }

  /** {@code vms} has every member of their declared groups. {@code plan} is the queue's. */
  void follow(Iterable<String> vms, Plan plan) {
    for (String vm : vms) {
      named.add(vm);
      if (follow(vm, plan)) {
        unplanned.remove(vm);
      } else {
        unplanned.add(vm);
      }
    }
  }

  /** Returns whether the queue is now true to the VM's goal. */
  private boolean follow(String vm, Plan plan) {
    Goal goal = cluster.goal(vm);
    if (!(queue.of(vm) instanceof QueueEntry entry)) {
      return goal == null && !queue.isHomeless(vm);
    } else if (entry.staging || bindsOthers(entry.unit)) {
      return false;
    } else if (entry.unit.vms().stream().allMatch(one -> cluster.goal(one.name()) == null)) {
      queue.remove(entry);
      return true;
    } else if (goal == null
        || goal.priority() < entry.goalPriority
        || !entry.unit.vms().stream().allMatch(one -> isAsPlanned(one, goal.priority(), plan))) {
      return false;
    }
    if (goal.priority() > entry.goalPriority) {
      queue.putFirst(entry, goal.priority());
    }
    if (!queue.isAside(entry) && (groups.of(vm) == null || isGivenUp(vm))) {
      queue.lineOf(entry).add(entry);
    }
    return true;
  }

  private boolean isGivenUp(String vm) {
    return groups.of(vm) instanceof Migration migration && migration.group().abandoned() != null;
  }

  /** Whether the turns of other units may rest on this one's. */
  private boolean bindsOthers(Unit unit) {
    return unit.split()
        || unit.staged()
        || !unit.follows().isEmpty()
        || !unit.window().equals(SwitchWindow.ALWAYS)
        || chatter.needsOrder(unit.halls());
  }

  /** Whether the plan has the VM as it is now, but for having this priority. */
  private boolean isAsPlanned(Vm vm, int priority, Plan plan) {
    return vm.equals(cluster.vm(vm.name()))
        && plan.backlog().goals().get(vm.name()) instanceof Goal planned
        && planned.withPriority(priority).equals(cluster.goal(vm.name()));
  }
}
