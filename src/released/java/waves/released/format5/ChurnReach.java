package waves.released.format5;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import waves.released.format5.proto.Booking;
import waves.released.format5.proto.Guest;
import waves.released.format5.proto.Reconcile;
import waves.released.format5.proto.Transfer;

/**
 * Tells whether the VMs that come or go on a host can bear on any attempt. In a region few do, and
 * to judge every attempt for each of them would stall the leader in a burst.
 */
final class ChurnReach {
  private ChurnReach() {}

  /** Whether an attempt uses a host that holds, or keeps room for, these VMs or their mates. */
  static boolean touchesAnAttempt(Ledger ledger, Reconcile record) {
    Fleet fleet = ledger.fleet();
    List<VmState> named =
        Stream.concat(
                record.getGoneList().stream(), record.getFoundList().stream().map(Guest::getVm))
            .map(fleet::find)
            .filter(Objects::nonNull)
            .toList();
    Set<String> vms = new HashSet<>();
    Stream.concat(named.stream(), fleet.withMates(named).stream())
        .forEach(vm -> {
          vms.add(vm.name());
          vms.addAll(fleet.index().spreadMembers.get(vm.vm().spreadGroup()));
        });
    Set<String> hosts = new HashSet<>(Set.of(record.getHost()));
    for (VmState vm : fleet.get(vms)) {
      hosts.add(vm.host().name());
      hosts.add(vm.leftHost());
      if (ledger.transfers().seedOf(vm.name()) instanceof Transfer seed) {
        hosts.add(seed.getDestination());
      }
      if (ledger.bookings().openOf(vm.name()) instanceof Booking booking) {
        hosts.add(booking.getDestination());
      }
    }
    return hosts.stream().anyMatch(host -> !ledger.attempts().awaiting(host).isEmpty());
  }
}
