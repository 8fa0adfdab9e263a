package waves.released.format3;

import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.SplitState;
import waves.released.format3.proto.VmState;
import waves.released.site.Host;

/** Works out, before the first entry of format 3, what its rules need and older ones left out. */
final class Upgrade {
  private Upgrade() {}

  static void toFormat3(Ledger ledger) {
    Fleet fleet = ledger.fleet();
    for (SplitState split : fleet.splits()) {
      fleet.members(split.getGroup()).forEach(vm -> restoreWayBack(ledger, fleet.get(vm), split));
    }
    for (Attempt attempt : ledger.attempts().all()) {
      if (attempt.getOutcome() == Outcome.COMMITTED && fleet.find(attempt.getVm()) != null) {
        fleet.update(attempt.getVm(), state -> state.setLeftHost(attempt.getSource()));
      }
    }
    for (Tracked vm : fleet.copyOfAll()) {
      // Requests used to pass over excluded VMs.
      if (vm.state().getExcluded()
          && vm.state().hasOriginalHost()
          && vm.state().getGoalHall().isEmpty()
          && !vm.state().getCancelled()) {
        fleet.update(vm.name(), state -> state.setGoalHall(fleet.inventory().getToHall()));
      }
      if (vm.state().hasFound()) {
        fleet.update(vm.name(), state -> state.setTurnedUp(true));
      }
    }
    ledger.changeSettings(
        s -> s.setStagingAhead(s.getStagingAll() && s.getAcknowledgedEpochMs() == 0));
  }

  /**
   * Format 1 kept no room on the host that a member had left, and turned a group back to where each
   * had begun. Format 2 left that host out on purpose, where a group was found split.
   */
  private static void restoreWayBack(Ledger ledger, Tracked member, SplitState split) {
    VmState state = member.state();
    boolean crossedInSplit = state.getSwitchedEpochMs() >= split.getSinceEpochMs();
    if (crossedInSplit
        && state.getLeftHost().isEmpty()
        && ledger.fleet().isAway(member)
        && ledger.fleet().findHost(state.getHome()) instanceof Host home
        && home.hall().equals(split.getFromHall())
        && !ledger.events().safeRacks().contains(home.rack())) {
      ledger.fleet().update(member.name(), next -> next.setLeftHost(home.name()));
    }
  }
}
