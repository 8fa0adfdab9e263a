package waves.scheduler.view;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import waves.control.ledger.rows.VmState;
import waves.control.proto.Scope;
import waves.control.proto.Settings;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus.State;

/**
 * How far the moves have come that the evacuation is judged by. A move back is not among them, nor
 * one from outside the hosts that an {@code evacuate} named.
 *
 * @param left how many have yet to run in the other hall
 * @param lastSwitchEpochMs of those that do, or 0
 * @param givenUp how many a cancel has left behind, and {@code stranded} how many of them in a
 *     further hall
 * @param coldMoves how many cannot move live, once the start has come
 * @param blocked whether any of them is, and {@code unheard} whether any waits for a silent agent
 */
record EvacuationProgress(
    int left,
    long lastSwitchEpochMs,
    int givenUp,
    int stranded,
    int coldMoves,
    boolean blocked,
    boolean unheard) {
  /**
   * With {@code returns}, it counts only the VMs of a return, and no others that go the same way.
   */
  static EvacuationProgress of(
      Settings settings,
      Scope emptying,
      boolean returns,
      Supplier<List<VmState>> vms,
      VmRows rows,
      VmCounts tally) {
    boolean asked = settings.getAcknowledgedEpochMs() != 0;
    Set<String> hosts = emptying.getWholeHall() ? Set.of() : Set.copyOf(emptying.getHostsList());
    int cold = 0;
    if (asked && settings.getStartEpochMs() <= rows.epochMs()) {
      for (VmState vm : tally.cold) {
        cold += vm.due() || emptying.getWholeHall() || hosts.contains(vm.host().name()) ? 1 : 0;
      }
    }
    Status.Counts counts = tally.counts();
    Predicate<VmState> own =
        vm ->
            isOf(hosts, returns, vm) && !rows.isAside(vm) && !vm.goalHall().equals(rows.fromHall());
    boolean all = hosts.isEmpty() && !returns && counts.returning() == 0;
    boolean blocked =
        counts.blocked() > 0
            && (all
                || vms.get().stream().filter(own).anyMatch(vm -> rows.state(vm) == State.BLOCKED));
    boolean unheard =
        counts.unheard() > 0
            && (all
                || vms.get().stream()
                    .filter(own)
                    .anyMatch(vm -> rows.state(vm).underWay() && rows.unheard(vm) != null));
    int stranded = asked ? tally.strandedVms : 0;
    if (hosts.isEmpty() && !returns) {
      return new EvacuationProgress(
          counts.due() - counts.moved() - counts.returning(),
          tally.lastLeftEpochMs,
          asked ? tally.cancelledVms + stranded : 0,
          stranded,
          cold,
          blocked,
          unheard);
    }
    int left = 0;
    long lastSwitchEpochMs = 0;
    int givenUp = 0;
    for (VmState vm : vms.get()) {
      if (isOf(hosts, returns, vm)) {
        State state = rows.isAside(vm) ? VmRows.atRest(vm) : rows.state(vm);
        boolean inHall = vm.host().hall().equals(rows.fromHall());
        left += state.underWay() && !vm.goalHall().equals(rows.fromHall()) ? 1 : 0;
        givenUp += state == State.CANCELLED && inHall ? 1 : 0;
        if (!inHall) {
          lastSwitchEpochMs = Math.max(lastSwitchEpochMs, switchedEpochMs(vm));
        }
      }
    }
    return new EvacuationProgress(
        left, lastSwitchEpochMs, givenUp + stranded, stranded, cold, blocked, unheard);
  }

  /** Of a return from several halls, which does not swap them. */
  static EvacuationProgress ofReturn(List<VmState> vms, VmRows rows) {
    int left = 0;
    long lastSwitchEpochMs = 0;
    int givenUp = 0;
    int cold = 0;
    boolean blocked = false;
    boolean unheard = false;
    for (VmState vm : vms) {
      State state = rows.isAside(vm) ? VmRows.atRest(vm) : rows.state(vm);
      boolean home = vm.host().hall().equals(rows.fromHall());
      if (state.underWay() && vm.goalHall().equals(rows.fromHall())) {
        left++;
        cold += rows.coldMove(vm) != null ? 1 : 0;
        blocked |= state == State.BLOCKED;
        unheard |= rows.unheard(vm) != null;
      } else if (state == State.MOVED && home) {
        lastSwitchEpochMs = Math.max(lastSwitchEpochMs, vm.journey().getSwitchedEpochMs());
      }
      givenUp += state == State.CANCELLED && !home ? 1 : 0;
    }
    return new EvacuationProgress(left, lastSwitchEpochMs, givenUp, 0, cold, blocked, unheard);
  }

  /** The VM's last switchover that did the evacuation's work, even for a drain, or 0. */
  static long switchedEpochMs(VmState vm) {
    return Math.max(vm.journey().getSwitchedEpochMs(), vm.journey().getDrainedOutEpochMs());
  }

  static boolean isOf(Set<String> hosts, boolean returns, VmState vm) {
    return hosts.isEmpty()
        ? !returns || vm.isReturning()
        : hosts.contains(vm.host().name()) || hosts.contains(vm.home());
  }
}
