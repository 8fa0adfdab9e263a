package waves.scheduler.view;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.function.Supplier;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Listing;
import waves.site.Shell;

/** Tells of the VMs whose autostart a move has left off, since no boot will start them. */
final class Withheld {
  private final Supplier<ListMultimap<String, String>> hostsByVm;

  Withheld(List<HostFacts> facts) {
    hostsByVm = Suppliers.memoize(() -> byVm(facts));
  }

  /** The reason, with whatever its operator must know or do about the VM's autostart. */
  Reason explain(VmState vm, Reason reason) {
    List<String> hosts = hostsByVm.get().get(vm.name());
    String last = vm.host().name();
    if (!vm.present() && !vm.missing() && !hosts.isEmpty()) {
      String host = hosts.contains(last) ? last : hosts.getFirst();
      return new Reason(
          ("%s A move that was cut short left its definition on %s with autostart off, so nothing"
                  + " will start it. If it should run, check that no host runs it, then start it on"
                  + " %s.")
              .formatted(reason.text(), host, host),
          Shell.option("virsh start --domain", vm.name()));
    } else if (vm.present() && hosts.contains(last)) {
      return new Reason(
          reason.text()
              + " Its autostart stays off until every other host is seen not to run it, or is"
              + " declared off.",
          reason.fix(),
          reason.routine());
    }
    return reason;
  }

  private static ListMultimap<String, String> byVm(List<HostFacts> facts) {
    ListMultimap<String, String> found = ArrayListMultimap.create();
    for (HostFacts host : facts) {
      if (host.listing() instanceof Listing listing) {
        listing.getWithheldList().forEach(vm -> found.put(vm, host.host().name()));
      }
    }
    return found;
  }
}
