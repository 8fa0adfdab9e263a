package waves.planner;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import waves.planner.cost.Backlog;
import waves.planner.work.Blocked;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.planner.work.Unit;
import waves.site.Constraint;
import waves.site.HallPair;
import waves.site.Host;
import waves.site.Vm;

/**
 * Finds the seeds that are in the night's way, by planning again without them.
 *
 * @param plan with the seeds that yield taken away, and all others where they are
 * @param yielding the VMs that cannot move, and whose seeds hold room with which others could
 * @param misplaced the VMs that would do better elsewhere, each with the time that the links would
 *     need to make up for all the seeds that are given up with its own
 */
public record SeedReview(Plan plan, Set<String> yielding, Map<String, Double> misplaced) {
  /** How long a VM that is due waits for a destination that holds none of its data. */
  public static final double DUE_PATIENCE_S = 30;

  /** The leader takes up to this long to find such a seed, and then to act on that. */
  private static final double NOTICE_S = 20;

  /** A hall is left if the rest of its work takes so many times as long as all of it elsewhere, */
  private static final double STARVED_TIMES = 2;

  /** and this much more. */
  private static final double STARVED_S = 30;

  static SeedReview of(PlanInput input) {
    Backlog backlog = input.backlog();
    Plan plan = input.plan();
    Map<String, Double> misplaced = new HashMap<>();
    Set<String> starved = seeded(starved(plan), backlog);
    if (!starved.isEmpty()) {
      Plan freed = input.with(backlog.withoutSeeds(starved)).plan();
      Map<String, HallPair> before = halls(plan);
      halls(freed)
          .forEach((vm, halls) -> {
            if (halls.equals(before.get(vm))) {
              starved.remove(vm);
            }
          });
      misplaced.putAll(sentElsewhere(starved, backlog, freed));
    }
    Set<String> blocked = blocked(plan);
    Set<String> stuck = seeded(blocked.stream(), backlog);
    if (stuck.isEmpty()) {
      return new SeedReview(plan, Set.of(), misplaced);
    }
    Plan freed = input.with(backlog.withoutSeeds(stuck)).plan();
    Set<String> still = blocked(freed);
    if (still.size() < blocked.size() && !stuck.containsAll(Sets.difference(blocked, still))) {
      stuck.removeIf(vm -> backlog.seedHost(vm).equals(freed.destinations().get(vm)));
      return new SeedReview(freed, stuck, misplaced);
    }
    misplaced.putAll(sentElsewhere(stuck, backlog, freed));
    return new SeedReview(plan, Set.of(), misplaced);
  }

  /**
   * The work as it will stand once the night has given up the seeds that are in its way.
   *
   * @param refused the VMs that the ledger would not admit to their seeds' hosts
   */
  public static Backlog outcome(PlanInput input, Set<String> refused) {
    Backlog all = input.backlog();
    if (seeded(all.disks().keySet().stream(), all).isEmpty()) {
      return all;
    }
    Set<String> unwelcome = unwelcome(all);
    Backlog backlog = all.withoutSeeds(Sets.union(refused, unwelcome));
    SeedReview review = of(input.with(backlog));
    Map<String, Double> waitsS = new HashMap<>(review.misplaced);
    for (String vm : Sets.difference(unwelcome, refused)) {
      double copiedBytes = requireNonNull(all.disks().get(vm)).copiedBytes();
      waitsS.put(vm, copiedBytes / all.site().limits().streamBytesPerS());
    }
    Map<String, DiskMove> disks =
        new LinkedHashMap<>(
            backlog.withoutSeeds(Sets.union(review.yielding, waitsS.keySet())).disks());
    waitsS.forEach((vm, lostS) ->
        disks.computeIfPresent(vm, (_, move) -> move.after(NOTICE_S + DUE_PATIENCE_S + lostS)));
    return backlog.withDisks(disks);
  }

  /** The VMs whose seeds' hosts are failing, or have said that they cannot take them. */
  private static Set<String> unwelcome(Backlog backlog) {
    Map<String, Host> hosts = Maps.uniqueIndex(backlog.site().hosts(), Host::name);
    return backlog.site().vms().stream()
        .filter(vm ->
            hosts.get(backlog.seedHost(vm.name())) instanceof Host host
                && !(backlog.takesVms(host.name())
                    && Constraint.broken(vm, host, List.of()) == null))
        .map(Vm::name)
        .collect(toCollection(LinkedHashSet::new));
  }

  /** Whether some seed may be in this plan's way. */
  public static boolean isCalledFor(Plan plan) {
    return !plan.backlog().disks().isEmpty()
        && !seeded(Stream.concat(blocked(plan).stream(), starved(plan)), plan.backlog()).isEmpty();
  }

  private static Set<String> seeded(Stream<String> vms, Backlog backlog) {
    return vms.filter(vm -> !backlog.seedHost(vm).isEmpty() && !backlog.inFlight().containsKey(vm))
        .collect(toCollection(LinkedHashSet::new));
  }

  private static Set<String> blocked(Plan plan) {
    return plan.blocked().stream().map(Blocked::vm).collect(toCollection(LinkedHashSet::new));
  }

  private static Map<String, HallPair> halls(Plan plan) {
    Map<String, HallPair> byVm = new HashMap<>();
    plan.units().forEach(unit -> unit.vms().forEach(vm -> byVm.put(vm.name(), unit.halls())));
    return byVm;
  }

  /** The VMs whose paths have so little room that another of their halls would be far quicker. */
  private static Stream<String> starved(Plan plan) {
    Map<HallPair, Double> leftBytes = new HashMap<>();
    Map<HallPair, Double> copiedBytes = new HashMap<>();
    for (Unit unit : plan.units()) {
      leftBytes.merge(unit.halls(), unit.bytes(), Double::sum);
      for (Vm vm : unit.vms()) {
        if (plan.backlog().disks().get(vm.name()) instanceof DiskMove move) {
          leftBytes.merge(unit.halls(), move.leftBytes(), Double::sum);
          copiedBytes.merge(unit.halls(), move.copiedBytes(), Double::sum);
        }
      }
    }
    return plan.units().stream()
        .filter(unit -> {
          double ownBytes = leftBytes.getOrDefault(unit.halls(), 0.0);
          double afreshBytes = ownBytes + copiedBytes.getOrDefault(unit.halls(), 0.0);
          double hereS = ownBytes / plan.room().between(unit.halls());
          Goal goal = requireNonNull(plan.backlog().goals().get(unit.vms().getFirst().name()));
          return goal.halls().stream()
              .map(hall -> new HallPair(unit.halls().from(), hall))
              .mapToDouble(
                  to -> (afreshBytes + leftBytes.getOrDefault(to, 0.0)) / plan.room().between(to))
              .anyMatch(thereS -> hereS > STARVED_TIMES * thereS + STARVED_S);
        })
        .flatMap(unit -> unit.vms().stream())
        .map(Vm::name);
  }

  /** Those of the VMs that can move to other hosts once their seeds are gone, as misplaced. */
  private static Map<String, Double> sentElsewhere(Set<String> vms, Backlog seeded, Plan freed) {
    Map<String, HallPair> halls = halls(freed);
    halls.keySet().retainAll(Sets.difference(vms, blocked(freed)));
    halls.keySet().removeIf(vm -> seeded.seedHost(vm).equals(freed.destinations().get(vm)));
    Map<HallPair, Double> lostBytes = new HashMap<>();
    halls.forEach((vm, pair) ->
        lostBytes.merge(pair, requireNonNull(seeded.disks().get(vm)).copiedBytes(), Double::sum));
    Map<String, Double> lostS = new HashMap<>();
    halls.forEach((vm, pair) ->
        lostS.put(vm, lostBytes.getOrDefault(pair, 0.0) / Math.max(1, freed.room().between(pair))));
    return lostS;
  }
}
