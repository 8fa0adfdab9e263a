package waves.control.leader.cloud;

import java.util.List;
import java.util.Set;
import waves.control.leader.leases.Session;
import waves.control.ledger.Ledger;
import waves.control.ledger.rows.VmState;
import waves.control.proto.CloudVm;

/**
 * Finds the guests that their control plane has on a host where they do not run, with no booking to
 * correct that. Its records lag after every move, so a guest counts only at the second look.
 */
public final class MisplacedGuests {
  private static final double EVERY_S = 20;

  private final Ledger ledger;
  private Set<CloudVm> atLastLook = Set.of();
  private List<CloudVm> lasting = List.of();
  private double dueAtS = Session.LONG_AGO;

  public MisplacedGuests(Ledger ledger) {
    this.ledger = ledger;
  }

  public void tick(double nowS) {
    if (nowS >= dueAtS) {
      dueAtS = nowS + EVERY_S;
      List<CloudVm> found = ledger.fleet().cloud().vms().stream().filter(this::isWrong).toList();
      lasting = found.stream().filter(atLastLook::contains).toList();
      atLastLook = Set.copyOf(found);
    }
  }

  public List<String> warnings() {
    return lasting.stream()
        .filter(row -> row.equals(ledger.fleet().cloud().vm(row.getName())) && isWrong(row))
        .map(row ->
            "%s needs an operator: waves has it on %s, but the control plane on %s. Do not reboot or evacuate it until that is corrected"
                .formatted(
                    row.getName(), ledger.fleet().get(row.getName()).host().name(), row.getHost()))
        .toList();
  }

  private boolean isWrong(CloudVm row) {
    return ledger.fleet().find(row.getName()) instanceof VmState vm
        && vm.present()
        && !vm.host().name().equals(row.getHost())
        && ledger.bookings().of(vm.name()) == null;
  }
}
