package waves.control.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.Reconcile;
import waves.site.Limits;
import waves.site.Vm;

/**
 * Tells a VM from an earlier one of its name where the files give no UUID, by the UUID that its
 * hypervisor listed before. A guest with no UUID at all is known only by its process, so a new boot
 * counts as a new VM.
 */
public final class Namesakes {
  private Namesakes() {}

  /**
   * Whether the guest has replaced one whose row has a group, or allows more than the site does.
   */
  public static boolean mayNotHaveRow(VmState vm, Guest guest, Limits site) {
    Vm row = vm.listed();
    return vm.observed().getUuidHash() != 0
        && vm.vm().uuid().isEmpty()
        && isNews(vm, guest)
        && (!row.affinityGroup().isEmpty()
            || row.maxDowntimeS() > site.maxDowntimeS()
            || row.maxThrottle() > site.maxThrottle());
  }

  /** Whether the guest's UUID shows that it is not this VM. */
  public static boolean isOther(VmState vm, Guest guest) {
    return vm.vm().isOtherThan(guest.getUuid())
        || (vm.observed().getUuidHash() != 0 && isNews(vm, guest));
  }

  /** Whether the guest's UUID is known to be the VM's, or its hypervisor gives it none. */
  static boolean isSame(VmState vm, Guest guest) {
    return !isOther(vm, guest)
        && (guest.getUuid().isEmpty()
            || !vm.vm().uuid().isEmpty()
            || vm.observed().getUuidHash() != 0);
  }

  private static boolean isNews(VmState vm, Guest guest) {
    return !guest.getUuid().isEmpty()
        && !vm.vm().isOtherThan(guest.getUuid())
        && hash(guest) != vm.observed().getUuidHash();
  }

  private static long hash(Guest guest) {
    return Hashing.farmHashFingerprint64().hashString(guest.getUuid(), UTF_8).asLong();
  }

  /** Adds the host's VMs whose UUID or process the log should take. */
  static void compare(Fleet fleet, String host, Listing listing, Reconcile.Builder record) {
    for (Guest guest : listing.getGuestsList()) {
      if (guest.getState() == GuestState.RUNNING && fleet.residents(host).contains(guest.getVm())) {
        VmState vm = fleet.get(guest.getVm());
        if (isNews(vm, guest) && !mayNotHaveRow(vm, guest, fleet.site().limits())) {
          record.addIdentitiesBuilder().setVm(vm.name()).setUuidHash(hash(guest));
        } else if (guest.getUuid().isEmpty()
            && guest.getProcessHash() != 0
            && guest.getProcessHash() != vm.observed().getProcessHash()) {
          record.addIdentitiesBuilder().setVm(vm.name()).setProcessHash(guest.getProcessHash());
        }
      }
    }
  }

  /** What commands allowed an earlier guest beyond its row is not allowed this one. */
  static void apply(Ledger ledger, Reconcile record) {
    Fleet fleet = ledger.fleet();
    for (Reconcile.Identity seen : record.getIdentitiesList()) {
      if (fleet.residents(record.getHost()).contains(seen.getVm())) {
        VmState vm = fleet.get(seen.getVm());
        ObservedVm before = vm.observed();
        fleet.observe(
            vm.name(),
            row -> row.setUuidHash(seen.getUuidHash()).setProcessHash(seen.getProcessHash()));
        if (differs(before.getUuidHash(), seen.getUuidHash())
            || differs(before.getProcessHash(), seen.getProcessHash())) {
          endLooserLimits(ledger, vm);
        }
      }
    }
  }

  private static boolean differs(long known, long seen) {
    return known != 0 && known != seen;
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
