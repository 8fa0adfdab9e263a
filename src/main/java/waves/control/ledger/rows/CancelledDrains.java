package waves.control.ledger.rows;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.LongPredicate;
import waves.control.proto.RequestedVm;

/**
 * The drains that a cancel keeps from moving a VM: those that were open at the time, less those
 * that were told to retry it since. Requests are numbered in order, so the VM's row needs only the
 * last such drain and the exceptions, however many drains were open.
 */
public final class CancelledDrains {
  private CancelledDrains() {}

  /** Whether the VM is cancelled for this open drain. */
  public static boolean has(RequestedVm row, long drain) {
    return (drain <= row.getCancelledThrough() && !row.getRetriedDrainsList().contains(drain))
        || row.getCancelledDrainsList().contains(drain);
  }

  /** Tells the open drains for which any of these VMs is cancelled. */
  public static LongPredicate ofAny(List<VmState> vms) {
    List<RequestedVm> rows =
        vms.stream()
            .map(VmState::request)
            .filter(row -> row.getCancelledThrough() != 0 || row.getCancelledDrainsCount() > 0)
            .toList();
    return drain -> Iterables.any(rows, row -> has(row, drain));
  }

  /** Cancels the VM for every drain up to this one. With 0, it is cancelled for none. */
  public static void setThrough(RequestedVm.Builder row, long lastDrain) {
    row.clearCancelledDrains().clearRetriedDrains().setCancelledThrough(lastDrain);
  }

  /** Lets this one drain move the VM again. */
  public static void lift(RequestedVm.Builder row, long drain) {
    List<Long> listed = List.copyOf(row.getCancelledDrainsList());
    row.clearCancelledDrains().addAllCancelledDrains(Iterables.filter(listed, id -> id != drain));
    if (drain <= row.getCancelledThrough() && !row.getRetriedDrainsList().contains(drain)) {
      row.addRetriedDrains(drain);
    }
  }
}
