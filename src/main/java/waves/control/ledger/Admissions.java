package waves.control.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.DiskCopies;
import waves.control.ledger.rows.VmState;
import waves.control.proto.AgentState;
import waves.control.proto.Attempt;
import waves.control.proto.Booking;
import waves.control.proto.Transfer;
import waves.planner.work.DiskMove;
import waves.planner.work.Goal;
import waves.site.Constraint;
import waves.site.Constraint.Placed;
import waves.site.Dedicated;
import waves.site.Host;
import waves.site.Limits;
import waves.site.LinkPath;
import waves.site.Site;
import waves.site.SwitchWindow;
import waves.site.Vm;

/** What must be true for an attempt to begin. */
public final class Admissions {
  private Admissions() {}

  /** A VM's next attempt waits until its owner has settled every earlier one. */
  public static boolean mayStart(Ledger ledger, VmState tracked) {
    return tracked.goal() != null && isClear(ledger, tracked, tracked.host().name());
  }

  /** Whether the VM's disks may begin to be copied to the host. */
  static boolean maySeed(Ledger ledger, VmState vm, Host host) {
    DiskCopies transfers = ledger.transfers();
    String source = vm.host().name();
    return ledger.diskRules().goal(vm) instanceof Goal goal
        && goal.halls().contains(host.hall())
        && !host.name().equals(source)
        && ledger.diskRules().move(vm) instanceof DiskMove move
        && move.obstacle() == null
        && vm.observed().getDisksCount() > 0
        && transfers.seedOf(vm.name()) == null
        && !transfers.hasOn(vm.name(), source)
        && !transfers.hasOn(vm.name(), host.name())
        && isClear(ledger, vm, source)
        && fits(ledger, vm, host);
  }

  /** Whether the host may take the VM, beside all that it holds for other attempts. */
  public static boolean fits(Ledger ledger, VmState tracked, Host host) {
    return !(ledger.bookings().openOf(tracked.name()) instanceof Booking own
            && !own.getDestination().equals(host.name()))
        && wouldFit(ledger, tracked, host);
  }

  /** The same, were the VM not booked elsewhere. */
  public static boolean wouldFit(Ledger ledger, VmState tracked, Host host) {
    return !ledger.controls().cordoned().contains(host.name())
        && isClear(ledger, tracked, host.name())
        && Inbound.mayEnter(ledger, tracked, host)
        && joinsItsGroup(ledger, tracked, host)
        && hasRoom(ledger, tracked, host)
        && SeedRoom.hasSpace(ledger, tracked, host)
        && broken(ledger, tracked, host) == null;
  }

  /** Whether the members that are crossing already are bound for the host's hall too. */
  private static boolean joinsItsGroup(Ledger ledger, VmState vm, Host host) {
    Fleet fleet = ledger.fleet();
    return !(vm.goal() instanceof Goal goal && goal.halls().size() > 1)
        || fleet.members(vm.group()).stream()
            .flatMap(mate -> ledger.attempts().ofVm(mate).stream())
            .filter(AttemptEntries::undecided)
            .allMatch(one -> fleet.host(one.getDestination()).hall().equals(host.hall()));
  }

  /**
   * Whether the host has memory, cores and dedicated parts for the VM, whose own copy there is not
   * counted twice.
   */
  static boolean hasRoom(Ledger ledger, VmState tracked, Host host) {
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
    Stream.concat(
            fleet.groups().awayFrom(host.name()),
            fleet.absentFrom(host.name()).stream().filter(VmState::keepsPlace))
        .filter(away -> !away.name().equals(tracked.name()) && !coming.contains(away.name()))
        .forEach(away -> others.add(away.vm()));
    Stream.concat(
            SeedRoom.ahead(ledger, tracked, host.name()), bookedAhead(ledger, tracked, host.name()))
        .filter(claimant -> coming.add(claimant.name()))
        .forEach(claimant -> others.add(claimant.vm()));
    // Sums of fractions depend on their order, and replay on these sums.
    others.addFirst(tracked.vm());
    Limits limits = fleet.site().limits();
    Dedicated wanted = tracked.vm().rules().dedicated();
    return holds(ledger.usable(host), limits, others)
        && (wanted.isEmpty()
            || host.beside(others.subList(1, others.size()), limits).dedicated().lack(wanted) == 0);
  }

  /** The VMs for which only a booking keeps room on the host, ahead of this one. */
  private static Stream<VmState> bookedAhead(Ledger ledger, VmState vm, String host) {
    Fleet fleet = ledger.fleet();
    return ledger.bookings().ahead(vm.name(), host).stream()
        .map(fleet::find)
        .filter(Objects::nonNull)
        .filter(other -> !other.host().name().equals(host))
        .filter(other -> !(fleet.groups().isAway(other) && other.leftHost().equals(host)));
  }

  static boolean holds(Host host, Limits limits, List<Vm> vms) {
    long memoryBytes = 0;
    double vcpus = 0;
    for (Vm vm : vms) {
      memoryBytes += vm.roomBytes();
      vcpus += vm.vcpus();
    }
    return memoryBytes <= host.memoryBytes() && vcpus <= host.cores() * limits.vcpusPerCore();
  }

  /**
   * The constraint that keeps the VM off the host, if any does. None keeps a member of a split
   * group from the host that it has just left.
   */
  public static @Nullable Constraint broken(Ledger ledger, VmState tracked, Host host) {
    return broken(ledger, tracked, host, mate -> places(ledger, mate));
  }

  /** The same, with the VMs of its spread group on the given hosts. */
  public static @Nullable Constraint broken(
      Ledger ledger, VmState tracked, Host host, Function<VmState, List<String>> places) {
    Fleet fleet = ledger.fleet();
    if (fleet.groups().isAway(tracked) && tracked.leftHost().equals(host.name())) {
      return null;
    }
    List<Placed> mates = new ArrayList<>();
    for (VmState mate : fleet.get(fleet.index().spreadMembers.get(tracked.vm().spreadGroup()))) {
      for (String place : places.apply(mate)) {
        if (fleet.findHost(place) instanceof Host known) {
          mates.add(new Placed(mate.vm(), known));
        }
      }
    }
    return Constraint.broken(tracked.vm(), host, mates);
  }

  /** The hosts that hold a copy of the VM, or keep room for one. */
  private static List<String> places(Ledger ledger, VmState vm) {
    List<String> hosts = new ArrayList<>(2);
    if (vm.present() || vm.keepsPlace() || vm.keepsDistance()) {
      hosts.add(vm.host().name());
      hosts.add(ledger.fleet().groups().isAway(vm) ? vm.leftHost() : "");
    }
    // Plans know only the room of a seed whose VM is not to move. It is placed again if it must be.
    if (ledger.transfers().seedOf(vm.name()) instanceof Transfer seed
        && ledger.diskRules().goal(vm) != null) {
      hosts.add(seed.getDestination());
    }
    if (ledger.bookings().openOf(vm.name()) instanceof Booking booking) {
      hosts.add(booking.getDestination());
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
    return !Attempts.isLive(attempt) && ledger.agent(host).getIncarnation() != incarnation;
  }

  /** When the VM may switch over, which is only when every member of its group may. */
  public static SwitchWindow window(Ledger ledger, Vm vm, boolean staged) {
    Fleet fleet = ledger.fleet();
    boolean alone = fleet.get(vm.name()).staysInHall();
    List<String> unit =
        alone || vm.affinityGroup().isEmpty()
            ? List.of(vm.name())
            : fleet.members(vm.affinityGroup());
    SwitchWindow window =
        SwitchWindow.of(
            unit.stream()
                .map(fleet::get)
                .filter(one -> one.present() && (alone || !one.staysInHall()))
                .map(VmState::vm)
                .toList(),
            ledger.settings().getAcknowledgedEpochMs());
    if (alone) {
      return window;
    } else if (fleet.isSplit(vm.affinityGroup())) {
      return window.forRejoining();
    }
    return staged ? window.forSplitting(fleet.site().limits()) : window;
  }

  private static boolean isClear(Ledger ledger, VmState tracked, String host) {
    AgentState agent = ledger.agent(host);
    return agent.getIncarnation() > 0
        && !agent.getOff()
        && ListingCheck.isAtRest(ledger, tracked.name(), host);
  }

  /** Whether the operator's requests, rules and settings still call for this move. */
  static boolean isWanted(Ledger ledger, VmState tracked, Host destination, boolean staged) {
    return tracked.goal() instanceof Goal goal
        && goal.halls().contains(destination.hall())
        && !destination.name().equals(tracked.host().name())
        && (!ledger.fleet().hostDrains().out().contains(destination.name())
            || Inbound.mayEnter(ledger, tracked, destination))
        && !ledger.controls().cordoned().contains(destination.name())
        && broken(ledger, tracked, destination) == null
        && SeedRoom.hasDisksOn(ledger, tracked, destination.name())
        && (!staged
            || tracked.staysInHall()
            || ledger.fleet().isSplit(tracked.group())
            || maySplit(ledger, tracked, destination));
  }

  /** A group is split only with leave and a budget, and while no cordon closes its way back. */
  private static boolean maySplit(Ledger ledger, VmState member, Host destination) {
    String group = member.group();
    Fleet fleet = ledger.fleet();
    Set<String> cordoned = ledger.controls().cordoned();
    return ledger.controls().allowsStaging(fleet.site(), group)
        && !pathsWithBudget(ledger, member.host().hall(), destination.hall()).isEmpty()
        && fleet.get(fleet.members(group)).stream()
            .noneMatch(vm -> vm.inPlay() && cordoned.contains(vm.host().name()));
  }

  static List<LinkPath> pathsWithBudget(Ledger ledger, String from, String to) {
    Site site = ledger.fleet().site();
    return site.paths(from, to).stream()
        .filter(path ->
            path.links().stream()
                .allMatch(link -> ledger.controls().budgetBytesPerS(site, link) > 0))
        .toList();
  }
}
