package waves.control.ledger;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import waves.control.proto.Scope;
import waves.control.proto.SplitState;
import waves.control.proto.Transfer;
import waves.planner.Backlog;
import waves.planner.Controls;
import waves.planner.DiskMove;
import waves.planner.Goal;
import waves.site.Site;
import waves.site.Vm;

/** Turns the ledger into the planner's input. */
final class Backlogs {
  private Backlogs() {}

  /** Copies what it needs now, and leaves the rest to any thread. */
  static Supplier<Backlog> of(Ledger ledger, boolean withPrepared, long epochMs) {
    DiskRules rules = ledger.diskRules();
    Map<String, Transfer> seeds = ledger.transfers().copyOfSeeds();
    VmTable all = ledger.fleet().copyOfAll();
    Site site = SeedRoom.left(ledger, asAgentsHaveIt(ledger));

    SiteIndex files = ledger.fleet().files();
    Set<String> retreating =
        ledger.fleet().splits().stream()
            .filter(SplitState::getRetreating)
            .map(SplitState::getGroup)
            .collect(toSet());
    Controls controls = withWaysBack(ledger, retreating);
    Scope emptying = ledger.emptying();
    Map<String, String> inFlight = new LinkedHashMap<>();
    ledger.bookings().all().stream()
        .filter(one -> Bookings.isOpen(one) && ledger.fleet().get(one.getVm()).goal() != null)
        .forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    ledger.attempts().undecided().forEach(one -> inFlight.put(one.getVm(), one.getDestination()));
    return () -> {
      Set<String> named = Set.copyOf(emptying.getWholeHall() ? List.of() : emptying.getHostsList());
      List<Vm> vms = new ArrayList<>();
      Map<String, Goal> goals = new LinkedHashMap<>();
      Map<String, DiskMove> disks = new LinkedHashMap<>();
      List<Vm> reserved = new ArrayList<>();
      for (VmState vm : all) {
        if (vm.present() || vm.keepsPlace()) {
          vms.add(toPlace(vm, retreating));
        }
        Transfer seed = seeds.get(vm.name());
        Goal goal = withPrepared ? rules.goal(vm) : vm.goal();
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
              vm.goalHall().equals(site.evacuation().to())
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
    }
    // A group that turns back is exempt on the hosts that it left. Admission guards the rest.
    return retreating.contains(vm.group()) && vm.goal() != null
        ? vm.vm().withoutConstraints()
        : vm.vm();
  }

  private static Site asAgentsHaveIt(Ledger ledger) {
    Site listed = ledger.fleet().site();
    Site site = ledger.assumesMtu() ? listed.withAssumedMtu() : listed;
    return ledger.excessBytes().isEmpty() && ledger.fleet().cloud().isEmpty()
        ? site
        : site.withHosts(site.hosts().stream().map(ledger::usable).toList());
  }
}
