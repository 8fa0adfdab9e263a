package waves.scheduler.view;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.Set;
import waves.control.ledger.DrainJourneys;
import waves.control.ledger.rows.VmState;
import waves.control.proto.HostDrain;
import waves.control.proto.Journey;
import waves.scheduler.api.VmStatus;

/** The VMs of one drain of hosts. The row of one that the drain is through with never changes. */
final class DrainVms {
  private static final Reason GIVEN_UP =
      new Reason("The drain did not move it, and no longer will.");
  private static final Reason LATER = new Reason("Its host's turn has not come.");

  private final HostDrain drain;
  private final VmRows rows;
  private final Set<String> waitingHosts;
  private final Map<String, String> leftOn;

  DrainVms(HostDrain drain, VmRows rows) {
    this.drain = drain;
    this.rows = rows;
    waitingHosts = Set.copyOf(drain.getWaitingList());
    leftOn =
        drain.getLeftList().stream()
            .collect(toMap(HostDrain.Left::getVm, HostDrain.Left::getHost, (first, _) -> first));
  }

  private boolean awaitsTurn(VmState vm) {
    return vm.present() && waitingHosts.contains(vm.host().name());
  }

  VmStatus row(VmState vm) {
    Journey journey =
        requireNonNullElse(DrainJourneys.of(vm, drain.getId()), Journey.getDefaultInstance());
    if (journey.getFirstHost().isEmpty()) {
      journey = journey.toBuilder().setFirstHost(leftOn.getOrDefault(vm.name(), "")).build();
    }
    if (vm.drains().contains(drain.getId()) || isLanding(vm)) {
      return rows.row(vm, journey);
    } else if (awaitsTurn(vm)) {
      return rows.pastRow(vm, journey, VmStatus.State.WAITING, LATER);
    }
    return journey.getSwitchedEpochMs() == 0 || leftOn.containsKey(vm.name())
        ? rows.pastRow(vm, journey, VmStatus.State.CANCELLED, GIVEN_UP)
        : rows.pastRow(vm, journey, VmStatus.State.MOVED, VmRows.ARRIVED);
  }

  private boolean isLanding(VmState vm) {
    return rows.flights().get(vm.name()) instanceof OpenAttempt flight
        && flight.attempt().getDrainsList().contains(drain.getId());
  }
}
