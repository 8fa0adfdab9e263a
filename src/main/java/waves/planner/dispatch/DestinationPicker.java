package waves.planner.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.planner.api.ClusterView;
import waves.planner.api.Directives.Admission;
import waves.planner.cost.CostModel;
import waves.planner.cost.JointConvergence;
import waves.planner.cost.JointConvergence.Member;
import waves.planner.model.MemoryRate;
import waves.planner.model.WireRate;
import waves.planner.placement.Destinations;
import waves.site.Host;
import waves.site.Limits;

/** Keeps to the planned destinations where they serve, and finds others where they do not. */
final class DestinationPicker {
  /** A busy estimator is sent to a host that has this many times its writes to spare. */
  private static final double RATE_MARGIN = 1.5;

  private DestinationPicker() {}

  /** The VM's planned host if it can take it now, else null. */
  static @Nullable Host planned(String vm, Destinations book, ClusterView cluster) {
    Host host = book.hostOf(vm);
    return host != null && cluster.fits(vm, host.name()) ? host : null;
  }

  /** Whether the VM is booked on the host that it prefers, and that host's agent is not heard. */
  static boolean awaitsOwnHost(String vm, Destinations book, ClusterView cluster) {
    return book.isAsPreferred(vm)
        && book.hostOf(vm) instanceof Host own
        && !cluster.reachable(own.name());
  }

  /** Another host that can take the VM now, or null. */
  static @Nullable Host other(
      String vm, Predicate<Host> suits, Destinations book, ClusterView cluster) {
    book.unpin(vm);
    return book.placeAgain(vm, host -> suits.test(host) && cluster.fits(vm, host.name()));
  }

  /**
   * The members, with those whose destination is too slow for their writes sent elsewhere. They
   * stay in their rack if they can, since the plan has shared the night out among the racks.
   *
   * @param together whether they can commit at once where they are planned, though throttled. Those
   *     on the hosts that they prefer then stay there
   */
  static List<Member> faster(
      List<Member> members,
      boolean together,
      Destinations book,
      ClusterView cluster,
      PairRoom paths) {
    CostModel costs = paths.costs();
    Limits limits = costs.limits();
    Map<String, Double> throttles =
        together ? throttlesOnAnyHost(members, costs, paths.now()) : Map.of();
    Map<String, Double> taken = new HashMap<>();
    List<Member> placed = new ArrayList<>();
    Comparator<Member> busiestFirst = Comparator.comparingDouble(m -> -m.writes().bytesPerS());
    for (Member member : members.stream().sorted(busiestFirst).toList()) {
      String vm = member.vm().name();
      var slowed =
          new MemoryRate(member.writes().throttled(throttles.getOrDefault(vm, 0.0)).bytesPerS());
      double writes = costs.encoding().wire(slowed).bytesPerS();
      double need = Math.min(RATE_MARGIN * writes, member.to(null).topBytesPerS(limits));
      Predicate<Host> inHall =
          host -> member.to() == null || host.hall().equals(member.to().hall());
      // A host that is as fast as its rack holds up no one, however many it takes.
      Predicate<Host> suits =
          inHall.and(host ->
              host.migrationBytesPerS() >= limits.rackBudgetBytesPerS()
                  || host.migrationBytesPerS() - taken.getOrDefault(host.name(), 0.0) >= need);
      Host to = book.hostOf(vm);
      if (to == null || !(suits.test(to) || (together && book.isAsPreferred(vm)))) {
        Host other = to == null ? null : other(vm, suits.and(fasterInRack(to)), book, cluster);
        other = other != null ? other : other(vm, suits, book, cluster);
        if (other == null && !together && to != null && to.migrationBytesPerS() < need) {
          // Members that cross in turn can share a host that is fast enough for each alone.
          other = other(vm, inHall.and(host -> host.migrationBytesPerS() >= need), book, cluster);
        }
        to = other != null ? other : to;
      }
      if (to != null) {
        taken.merge(to.name(), need, Double::sum);
      }
      placed.add(member);
    }
    // Making room for one may have moved another.
    return placed.stream().map(m -> m.to(book.hostOf(m.vm().name()))).toList();
  }

  /** The members, each on the fastest host that is its own or could take it. Nothing is booked. */
  static List<Member> onFastestHosts(List<Member> members, ClusterView cluster) {
    List<Member> moved = new ArrayList<>();
    for (Member member : members) {
      Host best = member.to();
      for (Host host : cluster.inventory().hosts()) {
        if (best != null
            && host.migrationBytesPerS() > best.migrationBytesPerS()
            && host.hall().equals(best.hall())
            && cluster.fits(member.vm().name(), host.name())) {
          best = host;
        }
      }
      moved.add(member.to(best));
    }
    return moved;
  }

  /** By VM, the throttles that no faster destination would spare them. */
  private static Map<String, Double> throttlesOnAnyHost(
      List<Member> members, CostModel costs, WireRate room) {
    JointConvergence.Verdict verdict =
        costs.judge(members.stream().map(member -> member.to(null)).toList(), room);
    Map<String, Double> throttles = new HashMap<>();
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      throttles.put(
          member.vm().name(), CostModel.throttleFor(verdict.throttles().get(i), member.vm()));
    }
    return throttles;
  }

  private static Predicate<Host> fasterInRack(Host slow) {
    return host ->
        host.rackKey().equals(slow.rackKey())
            && host.migrationBytesPerS() > slow.migrationBytesPerS();
  }

  /**
   * Asks for the admission of the members that are due.
   *
   * @param avoided the hosts that take a VM only if it is their own, or no other host can
   */
  static List<Admission> admit(
      CommitGroups groups,
      Books book,
      ClusterView cluster,
      BiPredicate<String, Host> avoided,
      double nowS) {
    List<Admission> admissions = new ArrayList<>();
    for (CommitGroup group : groups.all()) {
      for (Migration migration : group.members()) {
        if (group.isActive() && migration.askAdmission(nowS)) {
          String vm = migration.vm().name();
          Host to =
              cluster.mayStart(vm) && !awaitsItsSeed(migration, cluster, nowS)
                  ? destination(migration, book.of(vm), cluster, host -> avoided.test(vm, host))
                  : null;
          if (to != null) {
            book.pin(vm, to.name());
            migration.route(migration.vm(), to);
            admissions.add(new Admission(vm, to.name(), group.isStaged()));
          }
        }
      }
    }
    return admissions;
  }

  /**
   * A member whose attempt has failed stays in its group, and so passes no {@link AdmissionCheck}
   * again. But what ended the attempt, such as a shutdown, may have set its seed back.
   */
  private static boolean awaitsItsSeed(Migration migration, ClusterView cluster, double nowS) {
    return migration.failures() > 0 && cluster.seedWait(migration.vm().name(), nowS) != null;
  }

  private static @Nullable Host destination(
      Migration migration, Destinations book, ClusterView cluster, Predicate<Host> avoided) {
    Host planned = planned(migration.vm().name(), book, cluster);
    if (planned != null
        && migration.failures() <= 1
        && (!avoided.test(planned) || book.isAsPreferred(migration.vm().name()))) {
      return planned;
    } else if (!migration.group().isUrgent()
        && awaitsOwnHost(migration.vm().name(), book, cluster)) {
      return null; // Its group gives up on a member that stays unable.
    }
    Predicate<Host> another = host -> !host.equals(migration.to());
    Host other = other(migration.vm().name(), another.and(avoided.negate()), book, cluster);
    other =
        other != null || planned != null
            ? other
            : other(migration.vm().name(), another, book, cluster);
    return other != null ? other : planned;
  }
}
