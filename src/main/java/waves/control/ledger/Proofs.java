package waves.control.ledger;

import java.util.Set;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.Reconcile;

/**
 * Keeps the proof that a VM is on the host that its row names: that host was seen to run it, or a
 * commit gave it the VM. Files and definitions prove nothing. A proof ends with its {@linkplain
 * Eras era}, since the VM may have moved in a lost part of the log.
 */
record Proofs(Ledger ledger) {
  boolean hasProof(VmState vm) {
    return vm.observed().hasProvedInEra()
        && vm.observed().getProvedInEra() == ledger.era().getNumber();
  }

  /** Whether the VM was proved to be on its host only before the present era began. */
  boolean isOutdated(VmState vm) {
    return vm.observed().hasProvedInEra() && !hasProof(vm);
  }

  void give(ObservedVm.Builder row) {
    row.setProvedInEra(ledger.era().getNumber());
  }

  static boolean runs(Guest guest) {
    return guest.getState() == GuestState.RUNNING && !guest.getShutOff();
  }

  /** Adds the host's VMs that gain their proof, and those whose name another guest has taken. */
  void compare(String host, Listing listing, Reconcile.Builder record) {
    Set<String> residents = ledger.fleet().residents(host);
    for (Guest guest : listing.getGuestsList()) {
      if (guest.getState() == GuestState.RUNNING && residents.contains(guest.getVm())) {
        VmState vm = ledger.fleet().get(guest.getVm());
        boolean isOther = Namesakes.isOther(vm, guest);
        if (isOther && hasProof(vm)) {
          record.addDisproved(vm.name());
        } else if (!isOther && runs(guest) && !hasProof(vm)) {
          record.addProved(vm.name());
        }
      }
    }
  }

  /** Applies what {@link #compare} has added. */
  void apply(Reconcile record) {
    Fleet fleet = ledger.fleet();
    Set<String> residents = fleet.residents(record.getHost());
    record.getProvedList().stream()
        .filter(residents::contains)
        .forEach(vm -> fleet.observe(vm, this::give));
    record.getDisprovedList().stream()
        .filter(residents::contains)
        .forEach(vm -> fleet.observe(vm, ObservedVm.Builder::clearProvedInEra));
  }
}
