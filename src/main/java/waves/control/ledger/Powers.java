package waves.control.ledger;

import java.util.List;
import waves.control.ledger.inventory.Inventories;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Attempt;
import waves.control.proto.EventRecord.Kind;
import waves.control.proto.Guest;
import waves.control.proto.GuestState;
import waves.control.proto.Listing;
import waves.control.proto.ObservedVm;
import waves.control.proto.Reconcile;
import waves.site.Power;
import waves.site.Vm;

/**
 * The part of a {@link ListingCheck} that follows VMs which their owners start and shut off. Such a
 * VM keeps its row, its requests and its seed. Only an attempt under way ends, since an attempt
 * moves either a process or a definition.
 */
record Powers(Ledger ledger, AttemptEntries moves, Presences presences) {
  /** The VM as it moves now. A hypervisor's word outranks the declared row's. */
  static Vm inForce(Vm row, ObservedVm observed) {
    if (observed.hasShutOff()) {
      ObservedVm.ShutOff off = observed.getShutOff();
      return row.withPower(Inventories.power(true, off.getSaved())).asItMoves(off.getStateBytes());
    }
    return observed.getSeen() ? row.withPower(Power.ON) : row.asItMoves();
  }

  /** Adds the host's VMs that were started or shut off. The listing need not be current. */
  static void compare(Ledger ledger, String host, Listing listing, Reconcile.Builder record) {
    for (Guest guest : listing.getGuestsList()) {
      if (guest.getState() == GuestState.RUNNING && isNews(ledger, host, guest)) {
        record
            .addPowersBuilder()
            .setVm(guest.getVm())
            .setShutOff(guest.getShutOff())
            .setSaved(guest.getSaved())
            .setStateBytes(guest.getStateBytes());
      }
    }
  }

  private static boolean isNews(Ledger ledger, String host, Guest guest) {
    if (!ledger.fleet().residents(host).contains(guest.getVm())) {
      return false;
    }
    VmState vm = ledger.fleet().get(guest.getVm());
    ObservedVm.ShutOff known = vm.observed().getShutOff();
    boolean differs =
        guest.getShutOff()
            ? !vm.observed().hasShutOff()
                || known.getSaved() != guest.getSaved()
                || known.getStateBytes() != guest.getStateBytes()
            : vm.shutOff();
    return differs && !ledger.attempts().mayRevert(vm.name());
  }

  /** Applies what {@link #compare} has added. */
  void apply(String host, List<Guest> guests) {
    Fleet fleet = ledger.fleet();
    for (Guest guest : guests) {
      if (!isNews(ledger, host, guest)) {
        continue;
      }
      VmState before = fleet.get(guest.getVm());
      boolean stopped = guest.getShutOff() && !before.shutOff();
      boolean suspect = stopped && !guest.getSaved() && presences.mayHaveCrashed(before);
      fleet.observe(
          before.name(),
          row -> {
            note(row.setHost(host).setSeen(true), guest);
            if (suspect) {
              row.getShutOffBuilder().setMayHaveCrashed(true);
            }
          });
      if (guest.getShutOff() != before.shutOff()) {
        tell(before.name(), stopped, suspect);
      }
      fleet.groups().followRequests(before.group());
      ledger.revise();
    }
    if (!guests.isEmpty()) {
      moves.abortUnwanted("a VM was started on " + host);
    }
  }

  private void tell(String vm, boolean stopped, boolean suspect) {
    presences
        .told()
        .ofVm(stopped ? Kind.SHUT_OFF : Kind.STARTED, vm, suspect ? "it may have crashed" : "");
    for (Attempt attempt : ledger.attempts().ofVm(vm)) {
      if (AttemptEntries.undecided(attempt)) {
        moves.abort(attempt, stopped ? "the guest was shut off" : "its owner started it");
      }
    }
  }

  /** Puts the guest's state in its row. A VM that has no process owes no resume program. */
  static void note(ObservedVm.Builder row, Guest guest) {
    if (guest.getShutOff()) {
      row.clearProgramOwed().clearProgramFailure();
      row.getShutOffBuilder().setSaved(guest.getSaved()).setStateBytes(guest.getStateBytes());
    } else {
      row.clearShutOff();
    }
  }
}
