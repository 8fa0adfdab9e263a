package waves.released.format5;

import com.google.common.base.Ascii;
import java.util.List;
import waves.released.format5.proto.AgentState;
import waves.released.format5.proto.Attempt;
import waves.released.format5.proto.Guest;
import waves.released.format5.proto.GuestState;
import waves.released.format5.proto.ObservedVm;
import waves.released.format5.proto.ProgramResult;
import waves.released.site.SiteCheck;

/** Compares a hypervisor's listing with the ledger, where no move can explain a difference. */
public final class Census {
  private static final int MOST_FAILURE_CHARS = 600;

  private Census() {}

  /**
   * Found guests keep the ledger within the bound that an inventory was measured against the heap
   * for. One that is left out is still listed, as a stray.
   */
  static boolean hasRoom(Fleet fleet, Guest guest, int foundAlready) {
    return fleet.find(guest.getVm()) != null
        || (guest.getVm().length() <= SiteCheck.MOST_NAME_CHARS
            && fleet.all().size() + foundAlready
                < Math.min(
                    SiteCheck.MOST_VMS,
                    2 * Math.max(fleet.site().vms().size(), fleet.cloud().vms().size())
                        + LeftOut.SPARE_VMS));
  }

  /** Whether the result is of a run that the host owes, and differs from the last. */
  static boolean isNews(Fleet fleet, String host, ProgramResult result) {
    if (!fleet.residents(host).contains(result.getVm())) {
      return false;
    }
    ObservedVm state = fleet.get(result.getVm()).observed();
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
    List<Attempt> open = ledger.attempts().ofVm(vm);
    return open.isEmpty()
        || open.stream().noneMatch(one -> Attempts.isLive(one) || Attempts.awaits(one, host));
  }

  /**
   * Whether the guest should be taken for a VM that the ledger has nowhere. One that is not seen to
   * run could be a leftover copy, so it is taken only for a VM that was last on the same host, or
   * that a lost part of the log may have moved. A running guest of its name then takes its place.
   */
  static boolean isStray(Ledger ledger, Guest guest, String host) {
    VmState known = ledger.fleet().find(guest.getVm());
    boolean back =
        known != null
            && known.host().name().equals(host)
            && (guest.getState() == GuestState.PAUSED || guest.getState() == GuestState.UNKNOWN);
    boolean runs = guest.getState() == GuestState.RUNNING;
    boolean movedUnlogged =
        known != null
            && !known.present()
            && guest.getState() == GuestState.PAUSED
            && ledger.era().getNumber() != 0
            && known.observed().getPresence() != ObservedVm.Presence.GONE
            && !ledger.isFormat4();
    return (runs || back || movedUnlogged)
        && (known == null || !known.present() || (runs && known.observed().getFoundStopped()))
        && isAtRest(ledger, guest.getVm(), host);
  }
}
