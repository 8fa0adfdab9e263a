package waves.scheduler.view;

import java.util.List;
import java.util.Set;
import waves.control.ledger.Tracked;
import waves.control.proto.Settings;
import waves.scheduler.api.Status;
import waves.scheduler.api.VmStatus.State;

/**
 * How far the moves have come that the evacuation is judged by. A move back is not among them, nor
 * one from outside the hosts that an {@code evacuate} named.
 *
 * @param left how many have yet to run in the other hall
 * @param lastSwitchEpochMs of those that do, or 0
 * @param givenUp how many a cancel has left in the hall
 * @param coldMoves how many cannot move live, once the start has come
 */
record Errand(int left, long lastSwitchEpochMs, int givenUp, int coldMoves) {
  static Errand of(Settings settings, List<Tracked> vms, VmRows rows, VmCounts tally) {
    boolean asked = settings.getAcknowledgedEpochMs() != 0;
    Set<String> hosts =
        settings.getWholeHall() ? Set.of() : Set.copyOf(settings.getEmptyingHostsList());
    int cold = 0;
    if (asked && settings.getStartEpochMs() <= rows.epochMs()) {
      for (Tracked vm : tally.cold) {
        cold += vm.due() || settings.getWholeHall() || hosts.contains(vm.host().name()) ? 1 : 0;
      }
    }
    if (hosts.isEmpty()) {
      Status.Counts counts = tally.counts();
      return new Errand(
          counts.due() - counts.moved() - counts.returning(),
          tally.lastLeftEpochMs,
          asked ? tally.cancelledVms : 0,
          cold);
    }
    return ofHosts(hosts, vms, rows, cold);
  }

  private static Errand ofHosts(Set<String> hosts, List<Tracked> vms, VmRows rows, int cold) {
    int left = 0;
    long lastSwitchEpochMs = 0;
    int givenUp = 0;
    for (Tracked vm : vms) {
      if (hosts.contains(vm.host().name()) || hosts.contains(vm.state().getHome())) {
        State state = rows.state(vm);
        boolean inHall = vm.host().hall().equals(rows.fromHall());
        left += state.underWay() && !vm.state().getGoalHall().equals(rows.fromHall()) ? 1 : 0;
        givenUp += state == State.CANCELLED && inHall ? 1 : 0;
        if (state == State.MOVED && !inHall) {
          lastSwitchEpochMs = Math.max(lastSwitchEpochMs, vm.state().getSwitchedEpochMs());
        }
      }
    }
    return new Errand(left, lastSwitchEpochMs, givenUp, cold);
  }
}
