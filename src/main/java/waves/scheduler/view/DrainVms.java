package waves.scheduler.view;

import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import waves.control.ledger.Journeys;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Journey;
import waves.control.proto.Request;
import waves.scheduler.api.VmStatus;

/**
 * The VMs of one drain of hosts. Once the drain is through with a VM, no later move changes its
 * row.
 */
final class DrainVms {
  private static final Reason GIVEN_UP =
      new Reason("The drain did not move it, and no longer will.");
  private static final Reason LOST =
      new Reason("It died with its host, or in its switchover, before the drain had moved it.");
  private static final Reason LATER = new Reason("Its host's turn has not come.");

  private final Request drain;
  private final VmRows rows;
  private final Set<String> waitingHosts;

  DrainVms(Request drain, VmRows rows) {
    this.drain = drain;
    this.rows = rows;
    waitingHosts = Set.copyOf(drain.getWaitingList());
  }

  private boolean awaitsTurn(VmState vm) {
    return vm.present() && waitingHosts.contains(vm.host().name());
  }

  VmStatus row(VmState vm) {
    Journey journey =
        requireNonNullElse(Journeys.of(vm, drain.getId()), Journey.getDefaultInstance());

    if (vm.drains().contains(drain.getId()) || isLanding(vm)) {
      return rows.row(vm, journey);
    } else if (journey.getEnding() == Journey.Ending.LOST) {
      return rows.pastRow(vm, journey, VmStatus.State.GONE, LOST);
    } else if (!vm.present() && journey.getEnding() != Journey.Ending.GIVEN_UP) {
      return rows.absentRow(vm, journey);
    } else if (awaitsTurn(vm)) {
      return rows.pastRow(vm, journey, VmStatus.State.WAITING, LATER);
    }
    return journey.getSwitchedEpochMs() == 0
        ? rows.pastRow(vm, journey, VmStatus.State.CANCELLED, GIVEN_UP)
        : rows.pastRow(vm, journey, VmStatus.State.MOVED, VmRows.ARRIVED);
  }

  private boolean isLanding(VmState vm) {
    return rows.flights().get(vm.name()) instanceof OpenAttempt flight
        && flight.attempt().getDrainsList().contains(drain.getId());
  }
}
