package waves.released.format3;

import com.google.common.base.Ascii;
import waves.released.format3.proto.AgentState;
import waves.released.format3.proto.Attempt;
import waves.released.format3.proto.Guest;
import waves.released.format3.proto.GuestState;
import waves.released.format3.proto.Outcome;
import waves.released.format3.proto.ProgramResult;
import waves.released.format3.proto.VmState;

/** Compares a hypervisor's listing with the ledger, where no move can explain a difference. */
final class Census {
  private static final int MOST_FAILURE_CHARS = 600;
  private static final int MOST_NAME_CHARS = 255;

  private Census() {}

  /**
   * Found guests keep the ledger within the bound that an inventory was measured against the heap
   * for. One that is left out is still listed, as a stray.
   */
  static boolean hasRoom(Fleet fleet, Guest guest, int foundAlready) {
    return fleet.find(guest.getVm()) != null
        || (guest.getVm().length() <= MOST_NAME_CHARS
            && fleet.all().size() + foundAlready
                < Math.min(LeftOut.MOST_VMS, 2 * fleet.site().vms().size() + LeftOut.SPARE_VMS));
  }

  /** Whether the result is of a run that the host owes, and differs from the last. */
  static boolean isNews(Fleet fleet, String host, ProgramResult result) {
    if (!fleet.residents(host).contains(result.getVm())) {
      return false;
    }
    VmState state = fleet.get(result.getVm()).state();
    return state.getProgramOwed()
        && (result.getFailure().isEmpty() || !failure(result).equals(state.getProgramFailure()));
  }

  static String failure(ProgramResult result) {
    return Ascii.truncate(result.getFailure(), MOST_FAILURE_CHARS, "...");
  }

  static boolean isCurrent(Ledger ledger, String host, long incarnation, long finished) {
    AgentState agent = ledger.agent(host);
    return agent.getIncarnation() == incarnation && agent.getSettled() == finished;
  }

  /** Whether no attempt could still change what this host holds of the VM. */
  static boolean isAtRest(Ledger ledger, String vm, String host) {
    for (Attempt attempt : ledger.attempts().ofVm(vm)) {
      if (MoveRecords.undecided(attempt)
          || attempt.getOutcome() == Outcome.COMMITTED
          || Attempts.awaits(attempt, host)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the guest should be taken for a VM that the ledger has nowhere. One that is not seen to
   * run could be a leftover copy, so it is taken only for a VM that was last on the same host.
   */
  static boolean isStray(Ledger ledger, Guest guest, String host) {
    Tracked known = ledger.fleet().find(guest.getVm());
    boolean back =
        known != null
            && known.host().name().equals(host)
            && (guest.getState() == GuestState.PAUSED || guest.getState() == GuestState.UNKNOWN);
    return (guest.getState() == GuestState.RUNNING || back)
        && (known == null || !known.present())
        && isAtRest(ledger, guest.getVm(), host);
  }
}
