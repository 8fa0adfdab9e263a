package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.work.Precedence;
import waves.site.HallPair;
import waves.site.Vm;

/**
 * VMs that are on their way to one commit: a declared group, a lone VM, or one of a staged group.
 */
final class CommitGroup {
  private final String unit;
  private final boolean staged;
  private final List<Migration> members = new ArrayList<>(1);
  private final List<Migration> view = Collections.unmodifiableList(members);
  private final GroupSchedule schedule;
  private final Convergence convergence;

  private int priority;
  private boolean split;
  private boolean paused;
  private boolean heldByOperator;
  private boolean early;
  private double dueInS = Double.POSITIVE_INFINITY;
  private boolean probing;
  private double wholeByS = Precedence.NOT_DUE;
  private @Nullable String abandoned;

  /**
   * A group with no members yet.
   *
   * @param unit the queue's unit that it came from, which the VMs of a staged group share
   */
  CommitGroup(
      String unit, boolean staged, ClusterView cluster, Sampler sampler, Bandwidth bandwidth) {
    this.unit = unit;
    this.staged = staged;
    schedule = new GroupSchedule(this, members);
    convergence = new Convergence(this, cluster, sampler, bandwidth);
  }

  String unit() {
    return unit;
  }

  boolean isStaged() {
    return staged;
  }

  GroupSchedule schedule() {
    return schedule;
  }

  Convergence convergence() {
    return convergence;
  }

  /** In the order in which to serve them. */
  List<Migration> members() {
    return view;
  }

  List<Vm> vms() {
    return members.stream().map(Migration::vm).toList();
  }

  /** By VM, the hall that it goes to. */
  Map<String, String> moves() {
    Map<String, String> moves = new LinkedHashMap<>();
    members.forEach(member -> moves.put(member.vm().name(), member.halls().to()));
    return moves;
  }

  HallPair halls() {
    return first().halls();
  }

  PairRoom paths() {
    return first().paths();
  }

  /** That of its drain. */
  int priority() {
    return priority;
  }

  List<Member> toJudge() {
    return members.stream().map(Migration::member).toList();
  }

  Migration first() {
    return members.getFirst();
  }

  int size() {
    return members.size();
  }

  boolean isLone() {
    return members.size() == 1;
  }

  void add(Migration member) {
    members.add(member);
    convergence.joined(member.vm());
  }

  void remove(Migration member) {
    members.remove(member);
  }

  /**
   * Takes in what the cluster says of it.
   *
   * @param apart its declared group is in both halls
   * @param holding the operator lets it move only if that is so
   * @param tooSlow so does the limit on a split
   */
  void follow(boolean apart, boolean holding, boolean tooSlow, int drainPriority) {
    priority = drainPriority;
    split = apart;
    heldByOperator = holding && !apart;
    paused = (holding || tooSlow) && !apart;
  }

  /** As of the last review, which may be older than a {@code resume} or the start time. */
  boolean isHeldByOperator() {
    return heldByOperator;
  }

  /** Its declared group is split, or about to be: it has first call on the links. */
  boolean isUrgent() {
    return split || staged;
  }

  /** Its split has no more time to make way for others' windows, and is to end by then. */
  void hurry(double byS) {
    wholeByS = byS;
  }

  /**
   * Takes in how its window stands.
   *
   * @param shut it has yet to open
   * @param closesInS infinite if it does not close
   */
  void setWindow(boolean shut, double closesInS) {
    early = shut;
    dueInS = closesInS;
  }

  double closesInS() {
    return dueInS;
  }

  /** Notes whether it is copied only to measure the path, and may not be stopped. */
  void setProbing(boolean measuring) {
    probing = measuring;
  }

  boolean isProbing() {
    return probing;
  }

  boolean isEarly() {
    return early;
  }

  boolean isHurried() {
    return wholeByS != Precedence.NOT_DUE;
  }

  double wholeByS() {
    return wholeByS;
  }

  boolean isSplit() {
    return split;
  }

  boolean isPaused() {
    return paused;
  }

  /** Gives it up. It lingers until its attempts have ended. */
  void abandon(String reason) {
    abandoned = reason;
  }

  /** Why it is being given up, once it is. */
  @Nullable String abandoned() {
    return abandoned;
  }

  /** Whether it is to go on towards its commit now. */
  boolean isActive() {
    return !paused && abandoned == null && !convergence.isParked();
  }

  boolean isBegun() {
    for (Migration member : members) {
      if (member.isBegun()) {
        return true;
      }
    }
    return false;
  }

  boolean isSending() {
    for (Migration member : members) {
      if (member.bytesPerS() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether any member has an attempt. */
  boolean isAdmitted() {
    return members.stream().anyMatch(member -> member.move() != null);
  }

  boolean isStopping() {
    for (Migration member : members) {
      if (member.isStopping()) {
        return true;
      }
    }
    return false;
  }
}
