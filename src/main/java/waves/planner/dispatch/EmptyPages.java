package waves.planner.dispatch;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import waves.site.Vm;

/**
 * How much of the guests' memory is empty, and so costs a hypervisor such as QEMU nothing to send.
 * Only a finished round one shows that. Guests that have had none are taken to be like those that
 * have, and until the first, full.
 */
final class EmptyPages {
  private final Map<String, Double> emptyBytesByVm = new HashMap<>();
  private double seenBytes;
  private double seenEmptyBytes;

  /** Takes in a finished round one. */
  void found(Vm vm, double emptyBytes) {
    if (vm.isShutOff()) {
      return;
    }
    Double before = emptyBytesByVm.put(vm.name(), emptyBytes);
    seenBytes += before == null ? (double) vm.memoryBytes() : 0;
    seenEmptyBytes += emptyBytes - (before == null ? 0 : before);
  }

  /** The share of a guest's memory that round one has to send. */
  double filledShare() {
    return seenBytes > 0 ? 1 - seenEmptyBytes / seenBytes : 1;
  }

  /**
   * What round one has yet to send.
   *
   * @param unvisitedBytes the memory that it has not come to
   * @param emptyBytes what it has found empty so far
   */
  double unsentBytes(Vm vm, double unvisitedBytes, double emptyBytes) {
    if (vm.isShutOff()) {
      return unvisitedBytes;
    }
    Double own = seenEmptyBytes > 0 ? emptyBytesByVm.get(vm.name()) : null;
    return own == null
        ? filledShare() * unvisitedBytes
        : unvisitedBytes - Math.clamp(own - emptyBytes, 0, unvisitedBytes);
  }

  /** Forgets the other VMs' own figures. What they showed still counts in the share of all. */
  void keepOnly(Set<String> vms) {
    emptyBytesByVm.keySet().retainAll(vms);
  }
}
