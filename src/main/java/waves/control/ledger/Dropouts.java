package waves.control.ledger;

import java.util.List;

/** Dates the VMs that leave the evacuation without moving, so that a late night stays late. */
final class Dropouts {
  private Dropouts() {}

  /** The VM is about to end, or to be excluded. */
  static void note(Ledger ledger, VmState vm, long epochMs) {
    if (!ledger.isFormat4()
        && vm.present()
        && vm.seen()
        && vm.unmet()
        && !vm.excluded()
        && isOfNight(ledger, vm)) {
      ledger.changeSettings(next -> next.setDroppedEpochMs(epochMs));
    }
  }

  /**
   * A move back is not, nor one from outside the hosts that were named. A night that was called off
   * names none, and status then judges it by every VM.
   */
  private static boolean isOfNight(Ledger ledger, VmState vm) {
    List<String> hosts = ledger.emptying().getHostsList();
    return vm.assignment().hasOriginalHost()
        || (!vm.askedHall().equals(ledger.fleet().files().fromHall())
            && (ledger.emptying().getWholeHall()
                || hosts.isEmpty()
                || hosts.contains(vm.host().name())
                || hosts.contains(vm.home())));
  }
}
