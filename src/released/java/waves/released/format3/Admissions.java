package waves.released.format3;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Outcome;
import waves.released.site.Constraint;
import waves.released.site.Constraint.Placed;
import waves.released.site.Host;
import waves.released.site.Limits;
import waves.released.site.SwitchWindow;
import waves.released.site.Vm;
import waves.released.site.VmRules;

/** What must be true for an attempt to begin. */
final class Admissions {
  private Admissions() {}

  /** A VM's next attempt waits until its owner has settled every earlier one. */
  public static boolean mayStart(Ledger ledger, Tracked tracked) {
    return ledger.fleet().goal(tracked) != null && isClear(ledger, tracked, tracked.host().name());
  }

  /** Whether the host may take the VM, beside all that it holds for other attempts. */
  public static boolean fits(Ledger ledger, Tracked tracked, Host host) {
    if (ledger.controls().cordoned().contains(host.name())
        || !isClear(ledger, tracked, host.name())
        || (ledger.format().atLeast(Format.V2) && !Inbound.mayEnter(ledger, tracked, host))) {
      return false;
    }
    return hasRoom(ledger, tracked, host) && broken(ledger, tracked, host) == null;
  }

  /**
   * Whether the host has memory and cores for the VM, whose own copy there is not counted twice.
   */
  static boolean hasRoom(Ledger ledger, Tracked tracked, Host host) {
    Fleet fleet = ledger.fleet();
    List<Vm> others = new ArrayList<>(fleet.listedOn(host.name()));
    Set<String> coming = new HashSet<>();
    for (Attempt attempt : ledger.attempts().awaiting(host.name())) {
      if (!fleet.residents(host.name()).contains(attempt.getVm())
          && !attempt.getVm().equals(tracked.name())) {
        coming.add(attempt.getVm());
        others.add(fleet.get(attempt.getVm()).vm());
      }
    }
    if (ledger.format().atLeast(Format.V2)) {
      fleet
          .awayFrom(host.name())
          .filter(away -> !away.name().equals(tracked.name()) && !coming.contains(away.name()))
          .forEach(away -> others.add(away.vm()));
    }
    // Sums of fractions depend on their order, and replay on these sums.
    others.addFirst(tracked.vm());
    return holds(host.withMemory(ledger.memoryBytes(host)), fleet.site().limits(), others);
  }

  static boolean holds(Host host, Limits limits, List<Vm> vms) {
    long memoryBytes = 0;
    double vcpus = 0;
    for (Vm vm : vms) {
      memoryBytes += vm.memoryBytes();
      vcpus += vm.vcpus();
    }
    return memoryBytes <= host.memoryBytes() && vcpus <= host.cores() * limits.vcpusPerCore();
  }

  /**
   * The constraint that keeps the VM off the host, if any does. None keeps a member of a split
   * group from the host that it has just left.
   */
  static @Nullable Constraint broken(Ledger ledger, Tracked tracked, Host host) {
    return broken(ledger, tracked, host, mate -> places(ledger, mate));
  }

  /** The same, with the VMs of its spread group on the given hosts. */
  public static @Nullable Constraint broken(
      Ledger ledger, Tracked tracked, Host host, Function<Tracked, List<String>> places) {
    Fleet fleet = ledger.fleet();
    if (fleet.isAway(tracked) && tracked.state().getLeftHost().equals(host.name())) {
      return null;
    }
    List<Placed> mates = new ArrayList<>();
    for (String name : fleet.spreadMembers(tracked.vm().spreadGroup())) {
      Tracked mate = fleet.get(name);
      for (String place : places.apply(mate)) {
        if (fleet.findHost(place) instanceof Host known) {
          // Earlier formats went by the arriving VM's spread_by alone.
          mates.add(
              new Placed(
                  ledger.format().atLeast(Format.V3)
                      ? mate.vm()
                      : mate.vm().withRules(VmRules.NONE),
                  known));
        }
      }
    }
    return Constraint.broken(tracked.vm(), host, mates);
  }

  /** The hosts that hold a copy of the VM, or keep room for one. */
  private static List<String> places(Ledger ledger, Tracked vm) {
    List<String> hosts = new ArrayList<>(2);
    if (vm.present()) {
      hosts.add(vm.host().name());
      hosts.add(ledger.fleet().isAway(vm) ? vm.state().getLeftHost() : "");
    }
    for (Attempt attempt : ledger.attempts().ofVm(vm.name())) {
      Stream.of(attempt.getSource(), attempt.getDestination())
          .filter(host -> Attempts.awaits(attempt, host) && !isLeftOver(ledger, attempt, host))
          .forEach(hosts::add);
    }
    return hosts;
  }

  /** A copy that is only to be dropped, by an agent that has since been lost, may never be. */
  private static boolean isLeftOver(Ledger ledger, Attempt attempt, String host) {
    long incarnation =
        host.equals(attempt.getSource())
            ? attempt.getSourceIncarnation()
            : attempt.getDestinationIncarnation();
    return ledger.format().atLeast(Format.V3)
        && !MoveRecords.undecided(attempt)
        && attempt.getOutcome() != Outcome.COMMITTED
        && ledger.agent(host).getIncarnation() != incarnation;
  }

  /** When the VM may switch over, which is only when every member of its group may. */
  public static SwitchWindow window(Ledger ledger, Vm vm, boolean staged) {
    Fleet fleet = ledger.fleet();
    List<String> unit =
        vm.affinityGroup().isEmpty() ? List.of(vm.name()) : fleet.members(vm.affinityGroup());
    SwitchWindow window =
        SwitchWindow.of(
            unit.stream().map(fleet::get).filter(Tracked::present).map(Tracked::vm).toList(),
            ledger.settings().getAcknowledgedEpochMs());
    return staged && !fleet.isSplit(vm.affinityGroup())
        ? window.forSplitting(fleet.site().limits())
        : window;
  }

  private static boolean isClear(Ledger ledger, Tracked tracked, String host) {
    AgentState agent = ledger.agent(host);
    return agent.getIncarnation() > 0
        && !agent.getOff()
        && Census.isAtRest(ledger, tracked.name(), host);
  }

  /** Whether the operator's requests, rules and settings still call for this move. */
  static boolean isWanted(Ledger ledger, Tracked tracked, Host destination, boolean staged) {
    Fleet fleet = ledger.fleet();
    Goal goal = fleet.goal(tracked);
    return goal != null
        && goal.hall().equals(destination.hall())
        && !ledger.controls().cordoned().contains(destination.name())
        && (!ledger.format().atLeast(Format.V2) || broken(ledger, tracked, destination) == null)
        && (!staged || fleet.isSplit(tracked.group()) || maySplit(ledger, tracked.group()));
  }

  /** A group is split only with leave and a budget, and while no cordon closes its way back. */
  private static boolean maySplit(Ledger ledger, String group) {
    Fleet fleet = ledger.fleet();
    Set<String> cordoned = ledger.controls().cordoned();
    return ledger.controls().allowsStaging(fleet.site(), group)
        && (!ledger.format().atLeast(Format.V3)
            || fleet.site().crossings().stream()
                .anyMatch(link -> ledger.controls().budgetBytesPerS(fleet.site(), link) > 0))
        && (!ledger.format().atLeast(Format.V2)
            || fleet.members(group).stream()
                .map(fleet::get)
                .noneMatch(vm -> fleet.inPlay(vm) && cordoned.contains(vm.host().name())));
  }
}
