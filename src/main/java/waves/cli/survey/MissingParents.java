package waves.cli.survey;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.List;
import waves.cli.status.StatusText;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.GuestDisk;
import waves.site.Store;

/** Names the RBD clones that would be sent whole, because their new pool lacks their parent. */
final class MissingParents {
  private MissingParents() {}

  /** One for each parent and pool. None keeps a guest from moving. */
  static List<String> notes(Ledger ledger) {
    SetMultimap<String, String> vmsByLack = TreeMultimap.create();
    for (VmState vm : ledger.fleet().all()) {
      for (GuestDisk disk : vm.observed().getDisksList()) {
        if (ledger.diskRules().stores().get(disk.getStore()) instanceof Store from
            && disk.getStoresWithoutParentList().contains(from.movesTo())) {
          vmsByLack.put(
              "Store %s has no snapshot %s".formatted(from.movesTo(), disk.getRbdParent()),
              vm.name());
        }
      }
    }
    return vmsByLack.asMap().entrySet().stream()
        .map(lack ->
            "%s, so its clones will be sent whole and take their full space there: %s. To send only what differs, first copy it there with `rbd export --export-format 2` and `rbd import`."
                .formatted(lack.getKey(), StatusText.names(List.copyOf(lack.getValue()))))
        .toList();
  }
}
