package waves.control.ledger;

import java.util.Collection;
import java.util.List;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.inventory.SiteIndex;
import waves.control.ledger.rows.VmState;
import waves.control.proto.DeclaredVm.Source;
import waves.site.Limits;
import waves.site.Vm;
import waves.site.VmRules;

/** Which VMs the ledger keeps though these files have no row for them, and as what. */
record LeftOut(Ledger ledger, SiteIndex files) {
  /** The ledger grows to twice the VMs that are listed, and this many more, at most. */
  static final int SPARE_VMS = 10_000;

  /** Or a series of inventories, each within the limits, could fill any memory. */
  void requireBounded() throws Refusal {
    int listed = listed();
    Collection<VmState> known = ledger.fleet().all();
    if (known.size() <= listed + SPARE_VMS) {
      return;
    }
    long kept = known.stream().filter(vm -> files.row(vm.name()) == null && keeps(vm)).count();
    if (kept > listed + SPARE_VMS && listed + kept > known.size()) {
      throw new Refusal(
          "the files leave out %,d VMs that run, have moved, have rules, or that a command named; list them"
              .formatted(kept));
    }
  }

  /** Whether the log knows something of it that neither files nor hypervisors could give back. */
  boolean matters(VmState vm) {
    return vm.hasOpenRequest() || vm.observed().getTried() || isSingledOut(vm);
  }

  private static boolean isSingledOut(VmState vm) {
    return vm.excluded()
        || vm.evacuation().getCancelled()
        || vm.request().hasMaxDowntimeS()
        || vm.request().hasMaxThrottle();
  }

  /** Whether it runs or may, a command has named it, or this evacuation's record needs it. */
  boolean keeps(VmState vm) {
    boolean goesOn = ledger.fleet().files().hasHallsOf(files);
    boolean hasHost = files.findHost(vm.host().name()) != null;
    return isSingledOut(vm)
        || vm.hasMove()
        || vm.stranded()
        || isNeededByADrain(vm)
        || !ledger.attempts().ofVm(vm.name()).isEmpty()
        || (hasHost && vm.keepsDistance() && !vm.inFiles())
        || (hasHost && (vm.due() || (vm.seen() && (vm.present() || vm.awaited()))))
        || (goesOn && (vm.journey().getAttempts() > 0 || (vm.seen() && vm.pending())));
  }

  /**
   * For its report, or to move the VM back. Most such VMs were deleted, so they never take more
   * than half of the spare room.
   */
  private boolean isNeededByADrain(VmState vm) {
    return (vm.observed().hasDrainedFrom()
            || Journeys.requests(vm).anyMatch(ledger.fleet().hostDrains()::has))
        && ledger.fleet().all().size() <= listed() + SPARE_VMS / 2;
  }

  private int listed() {
    return Math.max(files.site().vms().size(), ledger.fleet().cloud().vms().size());
  }

  /** Takes VMs out of the ledger. A row with rules counts again if a guest of its name is found. */
  void forget(List<VmState> vms) {
    ledger.fleet().remove(vms);
    for (VmState vm : vms) {
      if (hasOwnRules(row(vm))) {
        ledger.withdrawn().add(Inventories.encode(row(vm)));
      }
    }
  }

  /** Its last row, which follows the site's limits as far as it had none of its own. */
  Vm row(VmState vm) {
    Limits now = files.site().limits();
    Vm own = ledger.fleet().ownRow(vm);
    return vm.declared().getSource() == Source.AGENT
        ? own.withLimits(now.maxDowntimeS(), now.maxThrottle())
        : tightened(own);
  }

  Vm tightened(Vm vm) {
    Limits before = ledger.fleet().site().limits();
    Limits now = files.site().limits();
    return vm.withLimits(
        tightened(vm.maxDowntimeS(), before.maxDowntimeS(), now.maxDowntimeS()),
        tightened(vm.maxThrottle(), before.maxThrottle(), now.maxThrottle()));
  }

  /** A row may have stated the site's limit as its own, so that is never loosened. */
  private static double tightened(double own, double sitesBefore, double sitesNow) {
    return own == sitesBefore ? Math.min(own, sitesNow) : own;
  }

  private boolean hasOwnRules(Vm vm) {
    Limits usual = files.site().limits();
    return !vm.affinityGroup().isEmpty()
        || !vm.spreadGroup().isEmpty()
        || vm.maxDowntimeS() != usual.maxDowntimeS()
        || vm.maxThrottle() != usual.maxThrottle()
        || !vm.compression().allowed()
        || vm.coldMoveReason() != null
        || !vm.rules().equals(VmRules.NONE);
  }
}
