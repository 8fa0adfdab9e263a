package waves.control.ledger;

import java.util.List;
import waves.control.ledger.rows.VmState;
import waves.control.proto.ObservedVm.Check;
import waves.site.Subnets;
import waves.site.Vm;

/**
 * Bounds the guests that a missing network can cut off unseen. A guest that moved unchecked counts
 * as cut off until one of its network has passed in that hall, or the operator has accepted one.
 */
public final class Networks {
  private Networks() {}

  /** The VM's networks that have no place left. */
  public static List<String> full(Ledger ledger, Vm vm, String hall, boolean unprobed) {
    List<String> subnets =
        Subnets.of(vm).stream()
            .filter(network -> places(ledger, vm, network, hall, unprobed) <= 0)
            .toList();
    return subnets.isEmpty()
            && ledger.fleet().find(vm.name()) instanceof VmState state
            && new Vlans(ledger.fleet(), hall).places(state, unprobed) <= 0
        ? Vlans.words(state)
        : subnets;
  }

  /**
   * A guest can pass on any one of its networks, so it speaks only for those that have them all.
   */
  public static boolean vouches(Vm mate, Vm vm) {
    return !Subnets.of(mate).isEmpty() && Subnets.of(vm).containsAll(Subnets.of(mate));
  }

  /**
   * How many more guests of one of the VM's networks may land in a hall before any of them is
   * checked.
   *
   * @param unprobed they cannot be checked, and so leave the last place to one that can
   */
  public static long places(Ledger ledger, Vm vm, String network, String hall, boolean unprobed) {
    int failed = 0;
    int unchecked = 0;
    boolean proved = false;
    boolean isAmongThem = false;
    for (VmState mate : ledger.fleet().checkedOn(network)) {
      Check check = mate.observed().getCheck();
      isAmongThem |=
          mate.name().equals(vm.name())
              && (mate.observed().hasFailedCheck() || check == Check.UNCHECKED);
      if (mate.host().hall().equals(hall)) {
        failed += mate.observed().hasFailedCheck() ? 1 : 0;
        unchecked += check == Check.UNCHECKED ? 1 : 0;
        proved |= (check == Check.PASSED && vouches(mate.vm(), vm)) || check == Check.ACCEPTED;
      }
    }
    // A guest that may be cut off already must be able to move back.
    if (isAmongThem) {
      return Long.MAX_VALUE;
    } else if (unprobed && failed > 0) {
      return 0;
    }
    long most = Math.max(1, ledger.fleet().site().limits().maxFailedChecks());
    return proved ? Long.MAX_VALUE : most + (unprobed ? 0 : 1) - failed - unchecked;
  }
}
