package waves.control.ledger;

import java.util.List;
import waves.control.ledger.rows.VmState;

/** Dates the VMs that the evacuation may cease to count, so that a late night stays late. */
final class Dropouts {
  private Dropouts() {}

  /** The VM is about to end, to be excluded, or to be asked the other way. */
  static void note(Ledger ledger, VmState vm, long epochMs) {
    if (vm.present() && vm.seen() && vm.unmet() && !vm.excluded() && isOfNight(ledger, vm)) {
      ledger.changeSettings(next -> next.setDroppedEpochMs(epochMs));
    }
  }

  /** The VM is about to change halls, and may be moved back or deleted afterwards. */
  static void noteIfFirstLate(Ledger ledger, VmState vm, long epochMs) {
    long deadlineMs = ledger.settings().getDeadlineEpochMs();
    if (vm.due()
        && deadlineMs != 0
        && ledger.settings().getDroppedEpochMs() <= deadlineMs
        && deadlineMs < epochMs) {
      note(ledger, vm, epochMs);
    }
  }

  /**
   * A move back is not, nor one from outside the hosts that were named. A night that was called off
   * names none, and status then judges it by every VM. A return names none either, but marks its
   * own.
   */
  private static boolean isOfNight(Ledger ledger, VmState vm) {
    List<String> hosts = ledger.emptying().getHostsList();
    return vm.askedHall().equals(ledger.fleet().evacuationHall())
        && (vm.evacuation().hasHome()
            || ledger.emptying().getWholeHall()
            || (hosts.isEmpty() && !ledger.fleet().isReturning())
            || hosts.contains(vm.host().name())
            || hosts.contains(vm.home()));
  }
}
