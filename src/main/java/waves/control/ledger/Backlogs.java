package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.ledger.rows.VmTable;
import waves.control.proto.Scope;
import waves.control.proto.SplitState;
import waves.control.proto.Transfer;
import waves.planner.cost.Backlog;
import waves.planner.work.Controls;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.site.Host;
import waves.site.Site;
import waves.site.Target;
import waves.site.Vm;

/** Turns the ledger into the planner's input. */
public final class Backlogs {
  /** A few VMs may choose among this many hosts of each hall, and one more for every two VMs. */
  private static final int LEAST_HOSTS = 16;

  private static final Comparator<Map.Entry<Host, Long>> BY_SPEED =
      Comparator.comparingDouble(free -> free.getKey().migrationBytesPerS());

  private Backlogs() {}

  /** Copies what it needs now, and leaves the rest to any thread. */
  static Supplier<Backlog> of(Ledger ledger, boolean withPrepared, long epochMs) {
    return of(
        ledger,
        ledger.fleet().site(),
        ledger.fleet().copyOfAll(),
        _ -> true,
        ledger.diskRules(),
        withPrepared,
        epochMs);
  }

  /** The work if the VMs were in these states, which are read on the supplier's thread. */
  static Supplier<Backlog> supposing(
      Ledger ledger, Iterable<VmState> vms, DiskRules rules, long epochMs) {
    return of(ledger, ledger.fleet().site(), vms, _ -> true, rules, false, epochMs);
  }

  /**
   * The work of these VMs and their groups, in a site of their own hosts, those of their spread
   * groups, and the roomiest and the fastest that are usable.
   */
  public static Supplier<Backlog> near(
      Ledger ledger, List<String> names, Predicate<String> usable, long epochMs) {
    Fleet fleet = ledger.fleet();
    List<VmState> movers =
        fleet.withMates(names.stream().map(fleet::find).filter(Objects::nonNull).toList());
    Set<String> hosts = new HashSet<>();
    Set<String> halls = new TreeSet<>();
    Set<Target> racks = new HashSet<>();
    for (VmState vm : movers) {
      hosts.add(vm.host().name());
      ledger.attempts().ofVm(vm.name()).forEach(attempt -> hosts.add(attempt.getDestination()));
      if (ledger.transfers().seedOf(vm.name()) instanceof Transfer seed) {
        hosts.add(seed.getDestination());
      }
      if (vm.goal() instanceof Goal goal) {
        halls.addAll(goal.halls());
        hosts.add(goal.home());
        Target target = vm.vm().rules().target();
        if (!target.rack().isEmpty() && racks.add(target)) {
          fleet.files().hostsOf(target.hall()).stream()
              .filter(target::contains)
              .forEach(host -> hosts.add(host.name()));
        }
      }
    }
    Set<String> moving = movers.stream().map(VmState::name).collect(toSet());
    ledger.bookings().all().stream()
        .filter(one -> moving.contains(one.getVm()))
        .forEach(one -> hosts.add(one.getDestination()));
    movers.stream()
        .map(vm -> vm.vm().spreadGroup())
        .distinct()
        .flatMap(group -> fleet.index().spreadMembers.get(group).stream())
        .forEach(mate -> hosts.add(fleet.get(mate).host().name()));
    Controls controls = ledger.controls();
    long largestBytes = movers.stream().mapToLong(vm -> vm.vm().roomBytes()).max().orElse(0);
    for (String hall : halls) {
      List<Map.Entry<Host, Long>> open =
          fleet.files().hostsOf(hall).stream()
              .filter(host ->
                  controls.takesVms(host.name())
                      && usable.test(host.name())
                      && !fleet.scopes().closes(host))
              .map(host ->
                  Map.entry(
                      host,
                      controls.emptiedLater().contains(host.name()) ? 0 : fleet.freeBytes(host)))
              .toList();
      List<Map.Entry<Host, Long>> roomiest =
          open.stream()
              .collect(
                  Comparators.greatest(
                      LEAST_HOSTS + movers.size() / 2, Map.Entry.comparingByValue()));
      List<Map.Entry<Host, Long>> fastest =
          open.stream()
              .filter(free -> free.getValue() >= largestBytes)
              .collect(
                  Comparators.greatest(LEAST_HOSTS, BY_SPEED.thenComparing(Map.Entry::getValue)));
      Iterables.concat(roomiest, fastest).forEach(free -> hosts.add(free.getKey().name()));
    }
    hosts.removeIf(host -> fleet.findHost(host) == null);
    VmTable all = fleet.copyOfAll();
    return of(
        ledger,
        fleet
            .site()
            .withHosts(hosts.stream().sorted().map(fleet::host).toList())
            .withTraffic(List.of()),
        Iterables.filter(all, vm -> hosts.contains(vm.host().name())),
        moving::contains,
        ledger.diskRules(),
        false,
        epochMs);
  }

  private static Supplier<Backlog> of(
      Ledger ledger,
      Site listed,
      Iterable<VmState> all,
      Predicate<String> moving,
      DiskRules rules,
      boolean withPrepared,
      long epochMs) {
    Map<String, Transfer> seeds = ledger.transfers().copyOfSeeds();

    Site site = SeedRoom.left(ledger, asAgentsHaveIt(ledger, listed));

    SiteIndex files = ledger.fleet().files();
    Set<String> retreating =
        ledger.fleet().splits().stream()
            .filter(SplitState::getRetreating)
            .map(SplitState::getGroup)
            .collect(toSet());
    Controls controls =
        withWaysBack(ledger, retreating).withClosed(ledger.fleet().scopes().reopenable(files));
    Scope emptying = ledger.emptying();
    String evacuationHall = ledger.fleet().evacuationHall();
    Map<String, String> inFlight = new LinkedHashMap<>();
    // A booking is still open just after its commit, when its VM may already have its next goal.
    ledger.bookings().all().stream()
        .filter(one -> Bookings.isOpen(one) && ledger.fleet().get(one.getVm()).goal() != null)
        .filter(one -> ledger.fleet().get(one.getVm()).host().name().equals(one.getSource()))
        .forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    ledger.attempts().undecided().forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    inFlight.keySet().removeIf(moving.negate());
    return () -> {
      Set<String> named = Set.copyOf(emptying.getWholeHall() ? List.of() : emptying.getHostsList());
      List<Vm> vms = new ArrayList<>();
      Map<String, Goal> goals = new LinkedHashMap<>();
      Map<String, DiskMove> disks = new LinkedHashMap<>();
      List<Vm> reserved = new ArrayList<>();
      for (VmState vm : all) {
        if (vm.present() || vm.keepsPlace()) {
          vms.add(toPlace(vm, retreating));
        } else if (vm.keepsDistance() && files.findHost(vm.host().name()) != null) {
          vms.add(vm.vm().asPlaceholder());
        }
        Transfer seed = seeds.get(vm.name());
        Goal goal = !moving.test(vm.name()) ? null : withPrepared ? rules.goal(vm) : vm.goal();
        if (goal != null && rules.move(vm) instanceof DiskMove move) {
          boolean seeded = seed != null && seed.getSeededEpochMs() != 0;
          disks.put(
              vm.name(),
              seed != null
                      && goal.halls().stream()
                          .anyMatch(hall -> files.hasHostIn(hall, seed.getDestination()))
                  ? move.seedingOn(seed.getDestination(), seeded, seeded ? 0 : move.leftBytes(), 1)
                  : move);
        } else if (seed != null && !seed.getMayHaveRun()) {
          reserved.add(vm.vm().on(seed.getDestination()));
        }
        if (goal != null) {
          boolean ofEvacuation =
              vm.goalHall().equals(evacuationHall)
                  && (named.isEmpty()
                      || named.contains(vm.host().name())
                      || named.contains(vm.home()));
          boolean asItIs = ofEvacuation || !goal.drain().equals(Goal.EVACUATION);
          goals.put(vm.name(), asItIs ? goal : goal.forRequest(Goal.MOVES));
        }
      }
      return new Backlog(without(reserved, site).withVms(vms), goals, inFlight, controls, epochMs)
          .withDisks(disks);
    };
  }

  /** No drain closes a host to the group that turns back to it. Admission keeps all others off. */
  private static Controls withWaysBack(Ledger ledger, Set<String> retreating) {
    Controls controls = ledger.controls();
    Set<String> hosts =
        controls.emptied().stream()
            .filter(host ->
                ledger
                    .fleet()
                    .groups()
                    .awayFrom(host)
                    .anyMatch(vm -> retreating.contains(vm.group())))
            .collect(toSet());
    return hosts.isEmpty()
        ? controls
        : controls.withDrains(
            controls.drains(),
            Set.copyOf(Sets.difference(controls.emptied(), hosts)),
            Set.copyOf(Sets.union(controls.emptiedLater(), hosts)));
  }

  /** The site without the room that seeds hold for VMs which the plan does not move. */
  private static Site without(List<Vm> reserved, Site site) {
    if (reserved.isEmpty()) {
      return site;
    }
    ListMultimap<String, Vm> byHost = Multimaps.index(reserved, Vm::host);
    return site.withHosts(
        site.hosts().stream()
            .map(host -> host.beside(byHost.get(host.name()), site.limits()))
            .toList());
  }

  private static Vm toPlace(VmState vm, Set<String> retreating) {
    if (!vm.present()) {
      return vm.vm().withoutGroup();
    } else if (!retreating.contains(vm.group()) || vm.goal() == null) {
      return vm.vm();
    }
    // A group that turns back is exempt on the hosts that it left. Admission guards the rest.
    Vm free = vm.vm().withoutConstraints();
    List<String> closed =
        free.rules().emptiedHosts().stream().filter(host -> !host.equals(vm.leftHost())).toList();
    return free.withRules(free.rules().withEmptiedHosts(closed));
  }

  private static Site asAgentsHaveIt(Ledger ledger, Site listed) {
    Site site = ledger.assumesMtu() ? listed.withAssumedMtu() : listed;
    return ledger.excessBytes().isEmpty() && ledger.fleet().cloud().isEmpty()
        ? site
        : site.withHosts(site.hosts().stream().map(ledger::usable).toList());
  }
}
