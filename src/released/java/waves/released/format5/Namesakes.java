package waves.released.format5;

import waves.released.format5.proto.Reconcile;

/**
 * Tells a VM from an earlier one of its name where the files give no UUID, by the UUID that its
 * hypervisor listed before.
 */
public final class Namesakes {
  private Namesakes() {}

  /** What commands allowed an earlier guest beyond its row is not allowed this one. */
  static void apply(Ledger ledger, Reconcile record) {
    Fleet fleet = ledger.fleet();
    for (Reconcile.Identity seen : record.getIdentitiesList()) {
      if (fleet.residents(record.getHost()).contains(seen.getVm())) {
        VmState vm = fleet.get(seen.getVm());
        long before = vm.observed().getUuidHash();
        fleet.observe(vm.name(), row -> row.setUuidHash(seen.getUuidHash()));
        if (before != 0 && before != seen.getUuidHash()) {
          endLooserLimits(ledger, vm);
        }
      }
    }
  }

  private static void endLooserLimits(Ledger ledger, VmState vm) {
    ledger
        .fleet()
        .request(
            vm.name(),
            request -> {
              if (request.getMaxDowntimeS() > vm.listed().maxDowntimeS()) {
                request.clearMaxDowntimeS();
              }
              if (request.getMaxThrottle() > vm.listed().maxThrottle()) {
                request.clearMaxThrottle();
              }
            });
    ledger.reviseForChurn();
  }
}
