package waves.released.format3;

import waves.released.format3.proto.VmSpec;
import waves.released.format3.proto.VmState;
import waves.released.site.Limits;
import waves.released.site.Vm;
import waves.released.site.VmRules;

/** Which VMs the ledger keeps though the next inventory leaves them out, and as what. */
final class LeftOut {
  /** The ledger grows to twice the VMs that are listed, and this many more, at most. */
  static final int SPARE_VMS = 10_000;

  static final int MOST_VMS = 500_000;

  private final Ledger ledger;
  private final Fleet next;
  private final boolean sameHalls;

  LeftOut(Ledger ledger, Fleet next, boolean sameHalls) {
    this.ledger = ledger;
    this.next = next;
    this.sameHalls = sameHalls;
  }

  /** Or a series of inventories, each within the limits, could fill any memory. */
  void requireBounded(Fleet old) throws Refusal {
    int listed = next.all().size();
    if (old.all().size() <= listed + SPARE_VMS) {
      return;
    }
    long kept = old.all().stream().filter(this::keeps).count();
    if (kept > listed + SPARE_VMS && listed + kept > old.all().size()) {
      throw new Refusal(
          "the files leave out %,d VMs that run, have moved, have rules, or that a command named; list them"
              .formatted(kept));
    }
  }

  static boolean wasTried(VmState state) {
    return state.getAttempts() > 0 || state.getTriedEarlier();
  }

  /** Whether the log knows something of it that neither files nor hypervisors could give back. */
  static boolean matters(Tracked vm) {
    VmState state = vm.state();
    return vm.due() || wasTried(state) || isSingledOut(state);
  }

  private static boolean isSingledOut(VmState state) {
    return state.getExcluded()
        || state.getCancelled()
        || state.getCalledOff()
        || state.hasMaxDowntimeS()
        || state.hasMaxThrottle();
  }

  boolean keeps(Tracked known) {
    if (next.find(known.name()) != null) {
      return false;
    }
    boolean hasHost = next.findHost(known.host().name()) != null;
    if (ledger.format().atLeast(Format.V3)
        && known.seen()
        && ((known.present() && hasHost) || isMoreThanAHypervisorTells(known))) {
      return true;
    }
    return (matters(known) || runsUnderRules(known)) && (hasHost || outlastsItsHost(known));
  }

  /** Whether a VM that is not kept leaves a row that would matter if it ran after all. */
  boolean withdraws(Tracked known) {
    return ledger.format().atLeast(Format.V3)
        && next.find(known.name()) == null
        && needsItsRow(known);
  }

  private boolean isMoreThanAHypervisorTells(Tracked known) {
    return needsItsRow(known) || (sameHalls && known.pending());
  }

  private boolean needsItsRow(Tracked known) {
    Vm vm = asKept(known).listed();
    return hasOwnRules(vm) || vm.coldMoveReason() != null;
  }

  /** It is gone if its host is, and follows the site's limits as far as it had none of its own. */
  Tracked asKept(Tracked known) {
    if (!ledger.format().atLeast(Format.V3)) {
      return known;
    }
    Vm vm = known.listed();
    Limits now = next.site().limits();
    Vm limited =
        known.state().getNeverListed()
            ? vm.withLimits(now.maxDowntimeS(), now.maxThrottle())
            : tightened(vm);
    boolean gone = !known.present() || next.findHost(known.host().name()) == null;
    return Tracked.of(limited, known.host(), known.state().toBuilder().setGone(gone).build());
  }

  /** A row that earlier files dropped follows the site's limits as a kept VM does. */
  VmSpec asWithdrawn(VmSpec row) {
    return Inventories.encode(tightened(Inventories.decode(row)));
  }

  private Vm tightened(Vm vm) {
    Limits before = ledger.fleet().site().limits();
    Limits now = next.site().limits();
    return vm.withLimits(
        tightened(vm.maxDowntimeS(), before.maxDowntimeS(), now.maxDowntimeS()),
        tightened(vm.maxThrottle(), before.maxThrottle(), now.maxThrottle()));
  }

  /** A row may have stated the site's limit as its own, so that is never loosened. */
  private static double tightened(double own, double sitesBefore, double sitesNow) {
    return own == sitesBefore ? Math.min(own, sitesNow) : own;
  }

  /**
   * Whether a VM that is gone has costs to report, or would be treated otherwise if it ran again
   * and had been forgotten.
   */
  private boolean outlastsItsHost(Tracked gone) {
    return ledger.format().atLeast(Format.V2)
        && (isSingledOut(gone.state())
            || !ledger.attempts().ofVm(gone.name()).isEmpty()
            || hasOwnRules(gone.listed())
            || (ledger.format().atLeast(Format.V3)
                && (gone.listed().coldMoveReason() != null
                    || (sameHalls && gone.state().getAttempts() > 0))));
  }

  private boolean hasOwnRules(Vm vm) {
    Limits usual = next.site().limits();
    return !vm.affinityGroup().isEmpty()
        || !vm.spreadGroup().isEmpty()
        || vm.maxDowntimeS() != usual.maxDowntimeS()
        || vm.maxThrottle() != usual.maxThrottle()
        || !vm.compression().allowed()
        || !vm.rules().equals(VmRules.NONE);
  }

  /** Its agent would find it again at once, and it would then be moved with no rules. */
  private boolean runsUnderRules(Tracked known) {
    Vm vm = known.listed();
    return ledger.format().atLeast(Format.V2)
        && known.present()
        && known.seen()
        && next.findHost(known.host().name()) != null
        && !(vm.rules().equals(VmRules.NONE) && vm.spreadGroup().isEmpty());
  }
}
