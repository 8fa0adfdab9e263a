package waves.planner.dispatch;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import waves.planner.api.AttemptView;
import waves.planner.api.ClusterView;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.work.Controls;
import waves.planner.work.DrainTerms;
import waves.planner.work.Goal;
import waves.planner.work.Obstacle;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/** The groups that are on their way. After a failover they are rebuilt from the moves. */
final class CommitGroups {
  private final ClusterView cluster;
  private final Sampler sampler;
  private final Bandwidth bandwidth;
  private final List<CommitGroup> all = new ArrayList<>();
  private final Map<String, Migration> byVm = new HashMap<>();

  /** In the order of the moves as last seen, which spares looking each up in every round. */
  private final List<Migration> followed = new ArrayList<>();

  CommitGroups(ClusterView cluster, Sampler sampler, Bandwidth bandwidth) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.bandwidth = bandwidth;
  }

  /** Oldest first. */
  Collection<CommitGroup> all() {
    return all;
  }

  /** How many are not parked. */
  int underWay() {
    return (int) all.stream().filter(group -> !group.convergence().isParked()).count();
  }

  /** How many of those go from one hall to another. */
  int crossing() {
    return (int)
        all.stream()
            .filter(group -> !group.convergence().isParked() && !group.halls().isLocal())
            .count();
  }

  /** How many VMs they hold that go between these halls. */
  int moves(HallPair halls) {
    return all.stream()
        .filter(group -> group.halls().equals(halls))
        .mapToInt(CommitGroup::size)
        .sum();
  }

  /** By VM that changes halls, the one that it goes to. */
  Map<String, String> crossings() {
    Map<String, String> moves = new LinkedHashMap<>();
    all.stream()
        .filter(group -> !group.halls().isLocal())
        .forEach(group -> moves.putAll(group.moves()));
    return moves;
  }

  /** Those of the most urgent drain that the group serves. */
  DrainTerms terms(CommitGroup group) {
    Controls controls = cluster.controls();
    DrainTerms best = null;
    for (Migration member : controls.drains().isEmpty() ? List.<Migration>of() : group.members()) {
      if (cluster.goal(member.vm().name()) instanceof Goal goal
          && (best == null || controls.termsOf(goal).priority() > best.priority())) {
        best = controls.termsOf(goal);
      }
    }
    return best == null ? controls.termsOf(Goal.EVACUATION) : best;
  }

  @Nullable Migration of(String vm) {
    return byVm.get(vm);
  }

  /** Follows the attempts, and returns whether rates must be handed out again. */
  boolean follow(Collection<? extends AttemptView> moves, double nowS) {
    boolean changed = false;
    int place = 0;
    for (AttemptView move : moves) {
      if (place == followed.size() || !move.equals(followed.get(place).move())) {
        followed.subList(place, followed.size()).clear();
        followed.add(migrationOf(move, nowS));
      }
      changed |= followed.get(place++).follow(move, nowS);
    }
    followed.subList(place, followed.size()).clear();
    if (bandwidth.slow(cluster.slowHosts())) {
      all.forEach(
          group -> group.members().forEach(member -> member.route(member.vm(), member.to())));
      return true;
    }
    return changed;
  }

  private Migration migrationOf(AttemptView move, double nowS) {
    Migration migration = byVm.get(move.vm().name());
    if (migration == null) {
      migration = adopt(move, nowS);
    }
    if (migration.move() == null) {
      migration.route(move.vm(), move.destination());
    }
    return migration;
  }

  private Migration adopt(AttemptView move, double nowS) {
    Vm vm = move.vm();
    String declared = move.halls().isLocal() ? "" : vm.affinityGroup();
    String hall = move.destination().hall();
    CommitGroup group = open(declared.isEmpty() ? vm.name() : declared, move.staged());
    Migration first = join(group, vm, move.source(), hall);
    if (!declared.isEmpty() && !move.staged()) {
      for (String name : cluster.toCross(declared)) {
        Vm mate = cluster.vm(name);
        if (mate != null && !byVm.containsKey(name)) {
          join(group, mate, cluster.host(mate.host()), hall);
        }
      }
    }
    group.members().forEach(migration -> sampler.refresh(migration.estimator(), 1, nowS));
    return first;
  }

  /** Sets the members on their way: as one group, or one each if they are staged. */
  List<CommitGroup> launch(String unit, List<Member> members, boolean staged) {
    List<CommitGroup> launched = new ArrayList<>();
    for (Member member : members) {
      if (staged || launched.isEmpty()) {
        launched.add(open(unit, staged));
      }
      join(
              launched.getLast(),
              member.vm(),
              member.from(),
              Objects.requireNonNull(member.to()).hall())
          .route(member.vm(), member.to());
    }
    return launched;
  }

  private CommitGroup open(String unit, boolean staged) {
    var group = new CommitGroup(unit, staged, cluster, sampler, bandwidth);
    all.add(group);
    return group;
  }

  private Migration join(CommitGroup group, Vm vm, Host from, String hall) {
    var migration = new Migration(group, vm, from, hall, sampler.of(vm), bandwidth);
    group.add(migration);
    byVm.put(vm.name(), migration);
    return migration;
  }

  /** Follows a new plan. What has not been admitted at all goes back to the queue. */
  void adopt(Books book) {
    for (Migration migration : all.stream().flatMap(group -> group.members().stream()).toList()) {
      String name = migration.vm().name();
      Vm vm = cluster.vm(name);
      AttemptView move = migration.move();
      if (move != null) {
        migration.route(move.vm(), move.destination());
      } else if (vm == null || cluster.goal(name) == null || !migration.group().isAdmitted()) {
        remove(migration);
        continue;
      } else {
        migration.route(vm, book.hostOf(name));
      }
      Host to = migration.to();
      if (to != null) {
        book.pin(name, to.name());
      }
    }
  }

  /**
   * Whether a VM that must commit with these is not among them, so that they never could. Files or
   * a boot can add one between their launch and their admission.
   */
  boolean lacksAMember(CommitGroup group) {
    if (group.isStaged() || group.halls().isLocal()) {
      return false;
    }
    String checked = "";
    for (Migration member : group.members()) {
      Vm vm =
          member.move() instanceof AttemptView move ? move.vm() : cluster.vm(member.vm().name());
      if (vm == null || vm.affinityGroup().isEmpty() || vm.affinityGroup().equals(checked)) {
        continue;
      }
      checked = vm.affinityGroup();
      for (String name : cluster.toCross(checked)) {
        Migration mate = byVm.get(name);
        if (mate == null || !mate.group().equals(group)) {
          return true;
        }
      }
    }
    return false;
  }

  /** By VM, the share of its memory that each move under way has yet to send. */
  Map<String, Double> leftShares() {
    return Map.copyOf(
        Maps.transformValues(
            byVm, move -> Math.min(1, move.left().bytes() / (double) move.vm().memoryBytes())));
  }

  /** By VM, why those that are parked for good cannot move. */
  Map<String, Obstacle> blocked() {
    Map<String, Obstacle> blocked = new HashMap<>();
    for (CommitGroup group : all) {
      Obstacle obstacle = group.convergence().blocked();
      if (obstacle != null) {
        group.members().forEach(member -> blocked.put(member.vm().name(), obstacle));
      }
    }
    return blocked;
  }

  void remove(Migration migration) {
    byVm.remove(migration.vm().name());
    followed.remove(migration);
    migration.group().remove(migration);
    if (migration.group().size() == 0) {
      all.remove(migration.group());
    }
  }
}
