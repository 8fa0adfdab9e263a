package waves.control.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import waves.control.ledger.rows.VmState;
import waves.site.Host;
import waves.site.Vm;

/**
 * Finds the hosts that a split group needs in order to turn back. A member that a move took across
 * has kept the host that it left. Any other gets one reserved by the entry that turns the group, so
 * that no member goes back while another is stranded.
 */
public final class WaysBack {
  private final Ledger ledger;
  private final Fleet fleet;
  private final Map<String, String> hostByVm = new TreeMap<>();
  private final ListMultimap<String, Vm> vmsByHost = ArrayListMultimap.create();

  private WaysBack(Ledger ledger) {
    this.ledger = ledger;
    fleet = ledger.fleet();
  }

  /**
   * By member that has no way back, one of the usable hosts. It is null if the group cannot turn,
   * or not all of those members can be placed together.
   */
  public static @Nullable Map<String, String> find(
      Ledger ledger, String group, Predicate<String> usable) {
    String hall = ledger.fleet().groups().hallToTurnTo(group);
    if (hall == null) {
      return null;
    }
    var ways = new WaysBack(ledger);
    // No host is kept for a group that was only found split, since a cancel may still hold it.
    List<String> members =
        ways.fleet.isCrossing(group) ? ways.fleet.toCross(group, hall) : List.of();
    for (VmState vm : ways.fleet.get(members)) {
      if (!ways.hasWayBack(vm, hall) && !ways.place(vm, hall, usable)) {
        return null;
      }
    }
    return ways.hostByVm;
  }

  private boolean hasWayBack(VmState vm, String hall) {
    String left = vm.leftHost();
    return fleet.files().hasHostIn(hall, left)
        && !ledger.controls().cordoned().contains(left)
        && !ledger.agent(left).getOff();
  }

  private boolean place(VmState vm, String hall, Predicate<String> usable) {
    for (Host host : fleet.files().hostsOf(hall)) {
      if (usable.test(host.name()) && fitsBesideMates(vm, host)) {
        hostByVm.put(vm.name(), host.name());
        vmsByHost.put(host.name(), vm.vm());
        return true;
      }
    }
    return false;
  }

  private boolean fitsBesideMates(VmState vm, Host host) {
    Host rest = host.beside(vmsByHost.get(host.name()), fleet.site().limits());
    return Admissions.wouldFit(ledger, vm, rest)
        && Admissions.broken(
                ledger,
                vm,
                host,
                mate ->
                    hostByVm.get(mate.name()) instanceof String kept ? List.of(kept) : List.of())
            == null;
  }
}
